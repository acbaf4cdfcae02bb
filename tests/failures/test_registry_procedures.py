"""Administration commands give the right result while one node is faulty."""

import subprocess
import time

import pytest

from support.administration import Alliance, create_identity
from support.control import ControlConnection, encode_public_key
from support.node import format_endpoint
from support.program import BINARY, run_zanmere
from support.waiting import wait_until

REGION = "/t0/r0"
ROUTER_REPORT = 16
CHANGE_BURST_COUNT = 64


@pytest.fixture
def region(lab):
    lab.up("--shape", "1x1x2")
    return Alliance(lab, REGION)


def test_deposed_leader_does_not_deny_a_new_administrator(lab, region, firewall, tmp_path):
    replicas = region.list_nodes("replica")
    firewall.track(*replicas)
    leader = lab.wait_for_leader(REGION)
    lab.pause(leader)
    firewall.partition([leader], [replica for replica in replicas if replica != leader])
    region.run("admin", "add", "second", create_identity(tmp_path / "second", "admin"))

    lab.resume(leader)

    for index in range(10):
        region.run("member", "add", f"new{index}", "--identity", tmp_path / "second")


def test_leader_whose_clock_is_a_day_behind_saves_changes(lab, region):
    lab.set_clock_offset(lab.wait_for_leader(REGION), -25 * 3_600_000)
    time.sleep(1)

    region.run("member", "remove", region.list_nodes("member")[0])

    first_entry, *_, last_entry = region.read_audit_log()
    assert last_entry["time"] >= first_entry["time"]


def test_replacement_finishes_after_another_replica_restarts(lab, region, tmp_path):
    lost, restarted, _ = region.list_nodes("replica")
    control = format_endpoint(*lost.find_control_endpoint())
    lab.kill(lost)
    region.run("replica", "replace", 0,
               create_identity(tmp_path / "identity", "replica", "--control", control))
    lab.kill(restarted)
    lab.start(restarted)

    region.run("alliance", "export", tmp_path / "alliance.toml")

    config_file = tmp_path / "config.toml"
    config_file.write_text(
        'format = "zanmere-replica-config/1"\nidentity_directory = "identity"\n'
        'data_directory = "data"\nalliance_file = "alliance.toml"\n'
        f'metrics = "{format_endpoint(*lost.metrics)}"\ncontrol = "{control}"\n')
    with subprocess.Popen([BINARY, "replica", "run", config_file]) as replacement:
        try:
            region.run("member", "remove", region.list_nodes("member")[0], "--timeout", 60)
        finally:
            replacement.kill()


def test_key_rotation_resumes_after_a_recorded_refusal(lab, region, tmp_path):
    member = region.list_nodes("member")[0]
    directory = region.get_identity_directory(member)
    run_zanmere("identity", "create", tmp_path / "spare")
    (tmp_path / "spare/exchange-1.pem").rename(directory / "exchange-2.pem")
    refused_key = encode_public_key(lab.read_key(member, "exchange-2.pem"))
    # The rotation's idempotency key is its public key. Using it up makes the registry refuse.
    region.run("seed", "rotate", member, "--identity", directory,
               "--idempotency-key", refused_key.hex())

    run_zanmere("router", "rotate-key", lab.get_config_path(member), "--timeout", 80)

    assert [path.name for path in directory.glob("exchange-*")] == ["exchange-3.pem"]


def test_router_reports_cause_a_limited_number_of_revisions(lab, region):
    endpoint = lab.wait_for_leader(REGION).find_control_endpoint()
    first_revision = lab.read_registry(REGION)["revision"]

    with ControlConnection(endpoint, lab.read_key(region.list_nodes("member")[0])) as link:
        for index in range(1000):
            link.send(ROUTER_REPORT, index % 2 == 0, True)
            time.sleep(0.01)

    # A change of the witnesses also makes a revision.
    assert lab.read_registry(REGION)["revision"] - first_revision <= 2 * CHANGE_BURST_COUNT


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_drain_is_refused_if_the_only_sibling_is_offline(lab, region, fault):
    member = region.list_nodes("member")[0]
    sibling = lab.add_second_router(member)
    lab.wait_until_ready(sibling)
    getattr(lab, fault)(sibling)
    wait_until(lambda: not region.read_routers()[sibling.name]["online"], "the sibling is offline")

    region.assert_refused("no sibling in service", "router", "drain", member)


def test_replica_is_switched_on_after_the_confirmation(lab, region):
    key = encode_public_key(lab.read_key(region.list_nodes("replica")[2]))

    region.run("witness", "on", f"@replica2-{key.hex()[:8]}")

    region.assert_refused("not a witness", "witness", "on", f"@replica1-{key.hex()[:8]}")


def test_running_replica_is_not_replaced_while_another_is_down(lab, region, tmp_path):
    lab.kill(region.list_nodes("replica")[0])
    public_file = create_identity(tmp_path / "new", "replica", "--control", "127.0.0.1:20002")

    region.assert_refused("slot 0 does not sign", "replica", "replace", 1, public_file)

    region.run("member", "remove", region.list_nodes("member")[0])


def test_replacement_with_the_key_of_a_parent_replica_is_refused(lab, region, tmp_path):
    public_file = tmp_path / "replica.toml"
    run_zanmere("identity", "export", "replica", region.get_identity_directory("t0-replica0"),
                public_file, "--control", "127.0.0.1:20002")
    metric = f'zanmere_replica_parent_connected{{alliance="{REGION}"}}'
    wait_until(lambda: lab.wait_for_leader(REGION).fetch_metrics().get(metric),
               "the leader follows the parent")

    region.assert_refused("already has a role in alliance /t0", "replica", "replace", 0,
                          public_file)
