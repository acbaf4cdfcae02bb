"""`member leave` changes nothing if it exits 1, and otherwise completes without a repetition."""

from support.administration import Alliance, parse_retry_options
from support.internet import accepts_untagged, is_delivered
from support.lab import Lab
from support.promises import LEASE_S
from support.release_data import REGION, extract_files
from support.waiting import wait_until

NON_MEMBER_ADDRESS = "203.0.113.1"


def test_refused_leave_changes_nothing(lab):
    lab.up("--shape", "1x1x2", "--borders", 1)
    member, other_member = lab.list_nodes("member")
    top, region = Alliance(lab, "/t0"), Alliance(lab, REGION)
    top.assert_refused("is an alliance", "member", "leave", "r0")
    assert top.read_members()["r0"]["stage"] == "enforced"
    region.run("prefix", "transfer", member, other_member.prefixes[0], "--prepare")
    region.assert_refused("cannot leave", "member", "leave", member)
    assert region.read_members()[member.name]["stage"] == "enforced"
    assert not accepts_untagged(lab, member.get_address(), other_member)


def test_refused_leave_changes_nothing_before_the_activation(tmp_path, require_namespaces):
    extract_files("0.2.0", tmp_path)
    with Lab(tmp_path / "lab") as lab:
        replicas = lab.list_nodes("replica", "/t0")
        lab.start(*replicas)
        lab.wait_for_leader("/t0")
        Alliance(lab, "/t0").assert_refused("alliance activate", "member", "leave", "r0")


def test_saved_leave_completes_by_itself(federation):
    region, member = Alliance(federation, REGION), federation.get_node("t0-r0-m0")
    replicas = federation.list_nodes("replica", "/t1/r1")
    federation.pause(*replicas)
    result = region.run("member", "leave", member, "--timeout", 5, expected_status=3)
    federation.resume(*replicas)
    assert "saved as revision" in result.stderr
    wait_until(lambda: member.name not in region.read_members(), "the member is removed",
               timeout_s=60)
    region.run("member", "leave", member, *parse_retry_options(result))


def test_member_without_addresses_leaves(lab):
    lab.up("--shape", "1x1x2", "--borders", 1)
    region, member = Alliance(lab, REGION), lab.get_node("t0-r0-m0")
    region.run("prefix", "remove", member, *member.prefixes)
    region.run("member", "leave", member)
    assert member.name not in region.read_members()
    assert is_delivered(lab, member.outside, NON_MEMBER_ADDRESS, member)


def test_router_that_reaches_only_witnesses_learns_of_its_departure(lab, firewall):
    lab.up("--shape", "1x1x2")
    member, replicas = lab.get_node("t0-r0-m0"), lab.list_nodes("replica", REGION)
    firewall.track(member, *replicas)
    firewall.partition([member], replicas)
    lab.administer(REGION, "member", "leave", member, "--timeout", 8 * LEASE_S)
    assert (member.data_directory / "departure").exists()
