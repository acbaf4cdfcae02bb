"""An enforcement does not cut off the prefixes that a member routes but has not registered."""

import signal

import pytest

from support.administration import Alliance
from support.known_issues import PacketLossError, check_no_loss, mark_known_issue
from support.rpki_cache import RpkiCache
from support.verdicts import (assert_dropped, assert_passed, build_udp_packets, count_delivered,
                              reload_member_settings)
from support.waiting import DEFAULT_TIMEOUT_S

REGION = "/t0/r0"
NON_MEMBER_ADDRESS = "192.0.2.1"


@pytest.fixture
def member(lab):
    """A member on trial."""
    lab.up("--shape", "1x1x2", "--borders", 1)
    node = lab.list_nodes("member")[0]
    lab.administer(REGION, "prefix", "relax", node)
    return node


def send_outbound(member, source, destination=NON_MEMBER_ADDRESS):
    assert_passed(member.inside, member.upstream, build_udp_packets(source, destination))


def send_inbound(member, destination):
    assert_passed(member.outside, member.deliver,
                  build_udp_packets(NON_MEMBER_ADDRESS, destination))


def list_cut_traffic(lab, member):
    document = Alliance(lab, REGION).read_json("prefix", "enforce", member, "--dry-run")
    return {row["prefix"]: (row["direction"], row["outcome"]) for row in document["traffic"]}


@pytest.mark.asan
def test_enforcement_is_refused_until_each_prefix_is_listed(lab, member, tmp_path):
    region = Alliance(lab, REGION)
    send_outbound(member, "198.51.100.70")
    send_inbound(member, "198.51.100.70")
    send_inbound(member, "203.0.113.1")
    send_outbound(member, "3fff:1::1", "3fff:2::1")
    send_outbound(member, "fe80::1", "3fff:2::1")

    assert list_cut_traffic(lab, member) == {"198.51.100.0/24": ("both", "keep"),
                                             "203.0.113.0/24": ("inbound", "refuse"),
                                             "3fff:1::/48": ("outbound", "refuse")}
    cause = "203.0.113.0/24, 3fff:1::/48"
    region.assert_refused(cause, "prefix", "enforce", member)
    for alliance in (REGION, "/t0", "/"):
        Alliance(lab, alliance).assert_refused(cause, "prefix", "enforce", member.prefixes[0])
    assert cause in lab.run("enforce", member, expected_status=1).stderr
    prefix_file = tmp_path / "prefixes.txt"
    prefix_file.write_text("10.0.200.0/24\n")
    region.assert_refused("198.51.100.0/24, " + cause, "prefix", "import", member, prefix_file)
    region.assert_refused("198.51.100.0/24, " + cause, "prefix", "add", member, "10.0.200.0/24")

    reload_member_settings(lab, member, customer_prefixes=["198.51.100.64/26", "3fff:1::1/128"])
    for alliance, name in (("/", "t0"), ("/t0", "r0"), (REGION, member)):
        lab.administer(alliance, "prefix", "add", name, "203.0.113.0/24", "--trial")
    assert list_cut_traffic(lab, member) == {}
    region.run("prefix", "enforce", member)
    send_outbound(member, "198.51.100.70")
    send_inbound(member, "203.0.113.1")


def test_prefix_with_traffic_in_both_directions_stays_native(lab, member):
    region = Alliance(lab, REGION)
    send_outbound(member, "198.51.100.1")
    send_inbound(member, "198.51.100.1")
    Alliance(lab, "/").assert_refused("198.51.100.0/24", "prefix", "enforce", member.prefixes[0])

    command = ("prefix", "enforce", member, "--idempotency-key", "enforcement")
    assert "198.51.100.0/24" in region.run(*command).stderr
    region.run(*command)

    assert region.read_members()[member.name]["stage"] == "enforced"
    send_outbound(member, "198.51.100.2")
    send_inbound(member, "198.51.100.2")
    assert_dropped(member, member.inside, build_udp_packets("198.51.101.1", NON_MEMBER_ADDRESS),
                   "source_not_owned")


def test_no_command_ends_a_trial_by_giving_an_enforced_address(lab, require_namespaces, tmp_path):
    members_file = tmp_path / "members.csv"
    members_file.write_text("alliance,member,prefix\n/north,a,10.1.0.0/16\n"
                            "/north,b,10.2.0.0/16\n/north,b,10.1.9.0/24\n")
    lab.up("--members", members_file, "--borders", 1)
    member, region = lab.get_node("a"), Alliance(lab, "/north")
    lab.administer("/", "prefix", "add", "north", "10.0.0.0/8", "--timeout", DEFAULT_TIMEOUT_S)
    for command in (["remove", "b", "10.1.9.0/24"], ["exclude", "a", "10.1.128.0/17"],
                    ["relax", "a", "10.1.0.0/17"]):
        region.run("prefix", *command, "--timeout", DEFAULT_TIMEOUT_S)
    send_outbound(member, "198.51.100.1")
    send_inbound(member, "198.51.100.1")
    members_file.write_text("alliance,member,prefix\n/north,a,10.1.0.0/16\n"
                            "/north,b,10.2.0.0/16\n/north,a,10.3.0.0/16\n")

    with RpkiCache(tmp_path) as cache:
        cache.publish_roas([(64500, "10.3.0.0/16")])
        cache.start()
        sync_file = cache.write_sync_file(tmp_path / "sync.toml", {"a": [64500]})
        for command in (["prefix", "sync", sync_file, "--once"],
                        ["member", "apply", members_file, "--alliance", "/north"],
                        ["prefix", "transfer", "a", "10.2.1.0/24"],
                        ["prefix", "transfer", "a", "10.2.1.0/24", "--prepare"],
                        ["prefix", "include", "a", "10.1.128.0/17"],
                        ["prefix", "release", "10.1.9.0/24"]):
            region.assert_refused("cut off addresses in 198.51.100.0/24", *command)

    region.run("prefix", "enforce", "a", "--timeout", DEFAULT_TIMEOUT_S)
    region.run("prefix", "release", "10.1.9.0/24", "--timeout", DEFAULT_TIMEOUT_S)
    send_outbound(member, "198.51.100.1")


def test_refusal_outlasts_a_restart_and_yields_to_force(lab, member):
    send_outbound(member, "198.51.100.1")
    lab.kill(member, signal_number=signal.SIGTERM)
    lab.start(member)
    lab.wait_until_ready(member)

    Alliance(lab, REGION).assert_refused("198.51.100.0/24", "prefix", "enforce", member)
    lab.administer(REGION, "prefix", "enforce", member, "--force")

    assert_dropped(member, member.inside, build_udp_packets("198.51.100.1", NON_MEMBER_ADDRESS),
                   "source_not_owned")


def test_another_members_address_counts_only_if_its_traffic_flows_both_ways(lab, member):
    other = lab.list_nodes("member")[1]
    send_outbound(member, other.get_address())
    assert list_cut_traffic(lab, member) == {other.prefixes[0]: ("outbound", "drop")}
    lab.administer(REGION, "prefix", "enforce", member)

    lab.administer(REGION, "prefix", "relax", member)
    send_inbound(member, other.get_address())
    Alliance(lab, REGION).assert_refused(other.prefixes[0], "prefix", "enforce", member)


@pytest.mark.long
@pytest.mark.parametrize("verb", ["sync", pytest.param("enforce", marks=mark_known_issue(
    "`prefix enforce` only warns of a router that does not report", PacketLossError))])
def test_router_that_is_down_keeps_its_unlisted_traffic(require_namespaces, lab, member, verb,
                                                        tmp_path):
    sibling = lab.add_second_router(member)
    lab.wait_until_ready(sibling)
    for alliance, name in (("/", "t0"), ("/t0", "r0")):
        lab.administer(alliance, "prefix", "add", name, "203.0.113.0/24", "--trial")
    with RpkiCache(tmp_path) as cache:
        def run_sync(**settings):
            path = cache.write_sync_file(tmp_path / "sync.toml", {member: [64500]}, **settings)
            return lab.administer(REGION, "prefix", "sync", path, "--once", "--timeout",
                                  DEFAULT_TIMEOUT_S, expected_status=None)

        cache.publish_roas([(64500, "203.0.113.0/24")])
        cache.start()
        assert run_sync().returncode == 0
        send_outbound(sibling, "198.51.100.1")
        send_inbound(sibling, "198.51.100.1")
        lab.kill(sibling, signal_number=signal.SIGTERM)

        result = run_sync(enforce_after_seconds=0) if verb == "sync" else lab.administer(
            REGION, "prefix", "enforce", member, "--timeout", DEFAULT_TIMEOUT_S,
            expected_status=None)

    lab.start(sibling)
    lab.wait_until_ready(sibling)
    check_no_loss(count_delivered(sibling.inside, sibling.upstream,
                                  build_udp_packets("198.51.100.1", NON_MEMBER_ADDRESS)))
    assert f"{sibling} has not reported" in result.stderr


def test_silent_router_is_named_at_every_level(lab, member):
    lab.pause(member)
    for alliance in (REGION, "/"):
        result = lab.administer(alliance, "prefix", "enforce", member.prefixes[0], "--dry-run")
        assert f"{member} has not reported" in result.stderr
