"""Overload, large updates and slow peers must not disturb traffic that they do not concern."""

import contextlib
import ipaddress
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.flows import create_flows
from support.promises import LEASE_S
from support.report import Report
from support.traffic import Recorder, Traffic
from support.waiting import wait_until

REGION = "/t0/r0"


@pytest.mark.tsan
def test_large_table_updates_cost_no_packet(lab):
    lab.up("--shape", "2x1x1", "--workers", 2)
    first, second = members = lab.list_nodes("member")
    path = [("/", "t0"), ("/t0", "r0"), (REGION, first)]

    with Traffic(members, create_flows([(first, second), (second, first)] * 8)) as traffic:
        for block in range(3):
            base = ipaddress.ip_address(f"3fff:{block}::")
            prefixes = [f"{base + 2 * index}/128" for index in range(20_000)]
            for alliance, participant in path:
                lab.administer(alliance, "prefix", "add", participant, *prefixes, "--timeout", 120)
        traffic.wait_for_delivery()

    traffic.report.assert_delivered()


@pytest.mark.tsan
def test_overload_costs_no_lease_and_ends_with_the_load(lab):
    lab.up("--shape", "1x2x1", "--workers", 2)
    routers = lab.list_nodes("member") + lab.list_nodes("border")

    with ThreadPoolExecutor() as executor:
        load = executor.submit(lab.run, "load", "--rate", 1_000_000, "--flood", 1_000_000,
                               "--threads", 1, "--duration", LEASE_S + 5, "--json",
                               expected_status=None)
        while not load.done():
            assert [router for router in routers if not router.is_ready()] == []
            lab.administer(REGION, "seed", "rotate", "--all")
            time.sleep(2)

    report = json.loads(load.result().stdout)
    assert report["received_count"] > 0
    assert report["spoofed_count"] == report["duplicate_count"] == report["corrupt_count"] == 0
    with Traffic(lab.list_nodes("member")) as traffic:
        start_time = time.time()
        time.sleep(1)
    traffic.report.assert_delivered(start_time=start_time)


def test_no_packet_is_lost_one_second_after_an_overload(lab):
    lab.up("--shape", "1x2x1", "--workers", 2)
    members = lab.list_nodes("member")
    # The timeout kills the command, which would otherwise wait for its missing packets.
    with pytest.raises(subprocess.TimeoutExpired):
        lab.run("load", "--rate", 1_000_000, "--flood", 1_000_000, "--threads", 1,
                "--duration", 60, timeout=LEASE_S + 5)

    def create_recorder():
        with contextlib.suppress(OSError):
            return Recorder(members)

    with wait_until(create_recorder, "the sink of the load has ended") as recorder:
        template_count = None
        while template_count != len(recorder.deliveries):
            template_count = len(recorder.deliveries)
            time.sleep(1)
    with Traffic(members) as traffic:
        start_time = time.time()
        time.sleep(1)
    # Late packets of the load are genuine, but belong to none of these flows.
    templates = {flow.template for flow in traffic.flows}
    deliveries = {template: items for template, items in traffic.report.deliveries.items()
                  if template in templates}
    Report(traffic.report.logs, deliveries).assert_delivered(start_time=start_time)


@pytest.mark.long
def test_border_at_twice_its_capacity_keeps_its_leases_and_gets_few_resends(lab):
    lab.up("--shape", "1x2x1", "--borders", 1)
    [border] = lab.list_nodes("border", REGION)
    # Without offload, its capacity is far below the generator's.
    path = lab.get_config_path(border)
    path.write_text(path.read_text().replace("use_offload = true", "use_offload = false"))
    lab.down()
    lab.up()
    [sender] = lab.list_nodes("member", REGION)

    with ThreadPoolExecutor() as executor:
        load = executor.submit(lab.run, "load", "--rate", 1_000_000, "--from", sender,
                               "--duration", 2 * LEASE_S, "--json", expected_status=1)
        while not load.done():
            assert border.is_ready()
            time.sleep(0.2)

    report = json.loads(load.result().stdout)
    border = lab.get_node(border)
    resent_count = sender.fetch_metrics()["zanmere_resent_packets_total"]
    print(f"{report['sent_count']=} {report['received_count']=} {resent_count=}")
    assert report["sent_count"] >= 2 * border.forwarded_count > 0
    assert report["received_count"] >= 0.9 * border.forwarded_count
    assert border.drop_counts["no_lease"] == report["spoofed_count"] == 0
    assert resent_count <= report["sent_count"] / 4


def test_new_seed_is_not_used_before_the_peer_has_it(lab, firewall):
    def count_seeds():
        participants = lab.read_registry(REGION, "--verbose")["members"]
        return max(len(participant["routers"][0]["seeds"]) for participant in participants)

    lab.up("--shape", "1x1x2")
    members = lab.list_nodes("member")
    firewall.track(members[1])

    with Traffic(members) as traffic:
        firewall.isolate(members[1])
        lab.administer(REGION, "seed", "rotate", "--all", "--timeout", 3, expected_status=None)
        # The isolated router's lease outlasts this.
        time.sleep(4)
        assert count_seeds() == 2
        firewall.remove_rules()
        wait_until(lambda: count_seeds() == 1, "the old seeds are retired")
        traffic.wait_for_delivery()

    traffic.report.assert_delivered()
