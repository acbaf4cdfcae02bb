"""A parent removes a child alliance, and adds it again while the child still has its old grant."""

import posixpath
import time

import pytest

from support.administration import Alliance
from support.flows import create_mesh_flows
from support.internet import accepts_untagged, is_delivered
from support.program import run_zanmere
from support.traffic import Traffic
from support.verdicts import reload_member_settings
from support.waiting import DEFAULT_TIMEOUT_S, sleep_until, wait_until

PREFIX = "198.51.100.0/24"
ADDRESS = "198.51.100.1"
NON_MEMBER_ADDRESS = "198.18.0.1"
JOIN_DEADLINE_S = 20


def add_child_alliance(region, output_directory, expected_status=0):
    """Adds `region` to its parent with its borders and its members' prefixes, in one request."""
    parent, name = posixpath.split(region.path)
    options = [f"--prefix={prefix}" for member in region.lab.list_nodes("member")
               if f"{member.alliance}/".startswith(f"{region.path}/") for prefix in member.prefixes]
    for border in region.list_nodes("border"):
        config, path = region.read_config(border), output_directory / f"{border}.toml"
        path.unlink(missing_ok=True)
        run_zanmere("identity", "export", "router", region.get_identity_directory(border), path,
                    "--name", border, "--outside", config["outside"],
                    "--control", config["border"]["control"])
        options.append(f"--router={path}")

    def submit_addition():
        return region.lab.administer(
            parent, "member", "add", name, "--child", region.get_descriptor_file(), *options,
            "--idempotency-key", "addition",
            "--timeout", 8 if expected_status else DEFAULT_TIMEOUT_S,
            expected_status=expected_status).stderr

    if expected_status:
        # The addition first waits for the leases of borders that have died.
        wait_until(lambda: "to apply the current address space" in submit_addition(),
                   f"the addition waits for the registry of {region.path}")
    else:
        submit_addition()


@pytest.mark.parametrize("change", ["earlier_join", "join", "enforce"])
def test_child_with_an_outdated_grant_gets_no_traffic(lab, tmp_path, change):
    lab.up("--shape", "1x2x1")
    region = Alliance(lab, "/t0/r1")
    sender, receiver = lab.get_node("t0-r0-m0"), lab.get_node("t0-r1-m0")
    join = ("join", "new", "--alliance", sender.alliance, "--prefix", PREFIX)
    if change == "enforce":
        lab.run(*join, "--trial")
    lab.administer("/t0", "member", "remove", "r1")
    if change == "earlier_join":
        lab.run(*join)
    time.sleep(6)  # The parent's leader discards the region's cached reports meanwhile.
    replicas = region.list_nodes("replica")[:2]
    lab.kill(*replicas)
    add_child_alliance(region, tmp_path, expected_status=3)
    if change != "earlier_join":
        lab.run(*join if change == "join" else ("enforce", "new"))
    time.sleep(JOIN_DEADLINE_S)

    assert not is_delivered(lab, sender.inside, sender.get_address(), receiver)
    assert not is_delivered(lab, receiver.inside, receiver.get_address(), sender)

    lab.start(*replicas)
    wait_until(lambda: is_delivered(lab, sender.inside, sender.get_address(), receiver),
               "the region exchanges traffic with the federation")
    assert not accepts_untagged(lab, ADDRESS, receiver)
    assert is_delivered(lab, lab.get_node("new").inside, ADDRESS, receiver)


@pytest.mark.parametrize("fault", ["outage", "partition", "isolation"])
def test_child_with_an_outdated_grant_delivers_no_spoofed_packet(lab, tmp_path, firewall, fault):
    lab.up("--shape", "1x2x1")
    region = Alliance(lab, "/t0/r1")
    replicas, parent_replicas = region.list_nodes("replica"), lab.list_nodes("replica", "/t0")
    borders = region.list_nodes("border")
    firewall.track(*replicas, *parent_replicas)
    lab.administer("/t0", "member", "remove", "r1")
    lab.join("new", "/t0/r0", PREFIX)
    time.sleep(6)  # The parent's leader discards the region's cached reports meanwhile.
    if fault == "outage":
        lab.kill(*replicas[:2])
    else:
        firewall.partition(replicas, parent_replicas)
    if fault == "isolation":
        lab.kill(*borders)
    deadline = time.time() + JOIN_DEADLINE_S
    add_child_alliance(region, tmp_path, expected_status=3)
    sleep_until(deadline)
    assert lab.read_members("/t0")["r1"]["state"] == "joining"
    # An isolated child cannot tell that address from a non-member's, which is a documented limit.
    assert fault == "isolation" or not accepts_untagged(lab, ADDRESS, lab.get_node("t0-r1-m0"))
    assert accepts_untagged(lab, NON_MEMBER_ADDRESS, lab.get_node("t0-r1-m0"))

    if fault == "outage":
        lab.start(*replicas[:2])
    else:
        firewall.remove_rules()
    if fault == "isolation":
        lab.start(*borders)
    add_child_alliance(region, tmp_path)
    assert lab.read_members("/t0")["r1"]["state"] == "active"
    assert not accepts_untagged(lab, ADDRESS, lab.get_node("t0-r1-m0"))


@pytest.mark.parametrize("stopped_alliance", ["/t0", "/t0/r0"])
def test_region_below_an_outdated_grant_delivers_no_spoofed_packet(lab, tmp_path, stopped_alliance):
    lab.up("--shape", "2x1x1", "--borders", 1)
    receiver = lab.get_node("t0-r0-m0")
    lab.administer("/", "member", "remove", "t0", "--timeout", DEFAULT_TIMEOUT_S)
    lab.join("new", "/t1/r0", PREFIX)
    time.sleep(6)  # The parent's leader discards the child's cached reports meanwhile.
    lab.kill(*lab.list_nodes("replica", stopped_alliance)[:2])
    deadline = time.time() + JOIN_DEADLINE_S
    add_child_alliance(Alliance(lab, "/t0"), tmp_path, expected_status=3)
    sleep_until(deadline)

    assert not accepts_untagged(lab, ADDRESS, receiver)
    assert accepts_untagged(lab, NON_MEMBER_ADDRESS, receiver)


@pytest.mark.parametrize("command", ["lab_attach", "member_add"])
def test_quarantine_in_the_parent_stops_no_internal_packet(lab, tmp_path, command):
    lab.up("--shape", "1x2x2")
    region = Alliance(lab, "/t0/r1")
    members = region.list_nodes("member")
    with Traffic(members, create_mesh_flows(members), 2000) as traffic:
        lab.kill("t0-r0-border0")
        lab.administer("/t0", "member", "remove", "r1")
        time.sleep(2)
        if command == "lab_attach":
            lab.run("attach", region.path)
        else:
            add_child_alliance(region, tmp_path)
        time.sleep(2)
    traffic.report.assert_delivered()


@pytest.mark.parametrize("prefix", [PREFIX, "10.1.0.128/25"], ids=["portable", "nested"])
@pytest.mark.parametrize("should_detach", [False, True], ids=["removed", "detached"])
def test_lab_attach_keeps_every_stage(lab, prefix, should_detach):
    lab.up("--shape", "1x2x2", "--borders", 1)
    region = Alliance(lab, "/t0/r1")
    member = lab.join("trial", region.path, prefix)
    region.run("prefix", "relax", "trial")
    reload_member_settings(lab, member, pass_until_enrolled=True)
    wait_until(lambda: region.read_members()["trial"]["routers"][0]["pass_until_enrolled"],
               "the registry has the setting")
    lab.administer("/t0", "member", "remove", "r1")
    if should_detach:
        region.run("alliance", "detach")

    lab.run("attach", region.path)

    assert region.read_members()["trial"]["stage"] == "trial"
    receiver = lab.get_node("t0-r1-m1")
    assert accepts_untagged(lab, member.get_address(), receiver)
    assert not accepts_untagged(lab, lab.get_node("t0-r1-m0").get_address(), receiver)


def test_lab_attach_completes_a_request_of_the_removed_alliance(lab):
    lab.up("--shape", "1x2x1", "--borders", 1)
    region = Alliance(lab, "/t0/r1")
    lab.run("join", "trial", "--alliance", region.path, "--prefix", PREFIX, "--trial")
    lab.administer("/t0", "member", "remove", "r1")
    command = ("prefix", "enforce", "trial", "--idempotency-key", "enforcement")
    region.run(*command, "--timeout", 3, expected_status=3)

    lab.run("attach", region.path)

    region.run(*command)
    assert not accepts_untagged(lab, ADDRESS, lab.get_node("t0-r0-m0"))


@pytest.mark.parametrize("condition", ["removed", "detached", "relaxed_later", "released"])
def test_lab_attach_keeps_the_stages_of_a_partial_trial(lab, condition):
    lab.up("--shape", "1x2x1", "--borders", 1)
    region = Alliance(lab, "/t0/r1")
    lab.join("partial", region.path, PREFIX)
    relax_command = ("prefix", "relax", "partial", "198.51.100.0/25")
    if condition != "relaxed_later":
        region.run(*relax_command)
    lab.administer("/t0", "member", "remove", "r1")
    if condition != "removed":
        region.run("alliance", "detach")
    if condition == "relaxed_later":
        region.run(*relax_command)
    if condition == "released":
        lab.administer("/", "prefix", "remove", "t0", PREFIX)
        lab.administer("/", "prefix", "release", PREFIX)

    lab.run("attach", region.path)

    receiver = lab.get_node("t0-r0-m0")
    assert region.read_members()["partial"]["stage"] == "trial"
    assert accepts_untagged(lab, ADDRESS, receiver)
    assert not accepts_untagged(lab, "198.51.100.129", receiver)
