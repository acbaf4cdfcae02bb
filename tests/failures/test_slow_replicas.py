"""Slow disks and large changes delay a registry's changes, but cause no election."""

import ipaddress
import subprocess
import time

import pytest

from support.administration import Alliance
from support.disks import delay_syncs
from support.promises import LEASE_S
from support.traffic import Traffic

SYNC_DELAY_S = 2


@pytest.fixture(autouse=True)
def assert_no_loss(lab):
    lab.up("--shape", "1x1x2")
    with Traffic(lab.list_nodes("member")) as traffic:
        yield
    traffic.report.assert_delivered()


def read_metric(replica, name):
    (value,) = (value for series, value in replica.fetch_metrics().items()
                if series.startswith(f"zanmere_replica_{name}{{"))
    return value


def test_changes_complete_on_slow_disks_without_an_election(lab):
    region = Alliance(lab, "/t0/r0")
    leader = lab.wait_for_leader(region.path)
    term = read_metric(leader, "term")
    with delay_syncs(region.list_nodes("replica"), SYNC_DELAY_S):
        for _ in range(3):
            region.run("seed", "rotate", "--all", "--timeout", 90)
        assert read_metric(leader, "write_seconds") > SYNC_DELAY_S / 2
    assert read_metric(leader, "term") == term


def test_dead_leader_is_replaced_on_slow_disks(lab):
    region = Alliance(lab, "/t0/r0")
    leader = lab.wait_for_leader(region.path)
    with delay_syncs(set(region.list_nodes("replica")) - {leader}, SYNC_DELAY_S):
        lab.kill(leader)
        region.run("seed", "rotate", "--all", "--timeout", 90)


def list_connections(node):
    rows = subprocess.check_output(["ss", "--tcp", "--numeric", "--processes"], text=True)
    return {tuple(row.split()[3:5]) for row in rows.splitlines() if f"pid={node.pid}," in row}


def test_starved_registry_causes_no_new_connection(lab):
    member, replicas = lab.list_nodes("member")[0], lab.list_nodes("replica", "/t0/r0")
    time.sleep(LEASE_S + 1)
    expected = list_connections(member)
    lab.pause(*replicas)
    time.sleep(LEASE_S + 1)
    assert list_connections(member) == expected
    lab.resume(*replicas)
    lab.administer("/t0/r0", "seed", "rotate", "--all")
    assert list_connections(member) == expected


def test_full_routing_table_is_applied_without_an_election(lab, tmp_path):
    members_file = tmp_path / "members.csv"
    members_file.write_text("alliance,member,prefix\n" + "".join(
        f"/,as{index % 3000},{ipaddress.IPv4Address((32 << 24) + (index << 9))}/24\n"
        for index in range(700_000)))
    leaders = [lab.wait_for_leader(path) for path in ("/", "/t0", "/t0/r0")]
    terms = [read_metric(leader, "term") for leader in leaders]
    lab.administer("/", "member", "apply", members_file, "--alliance", "/", "--timeout", 120)
    assert [read_metric(leader, "term") for leader in leaders] == terms
