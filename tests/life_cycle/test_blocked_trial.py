"""A trial runs only while tagged datagrams reach the member's router."""

import contextlib

import pytest

from support.firewall import run_nft
from support.known_issues import IncompleteChangeError, convert_timeout, mark_known_issue
from support.verdicts import assert_passed, build_udp_packets
from support.waiting import DEFAULT_TIMEOUT_S, wait_until

REGION = "/t0/r0"


@contextlib.contextmanager
def block_datagrams(router, sender_match=""):
    run_nft(f"""table inet blocked_trial {{ chain output {{
        type filter hook output priority filter
        {sender_match} udp dport {router.outside[1]} drop; }}; }}""")
    try:
        yield
    finally:
        run_nft("delete table inet blocked_trial")


def test_trial_falls_back_and_does_not_start_behind_a_firewall(lab, require_namespaces):
    def read_stage():
        return lab.read_members(REGION)[member.name]["stage"]

    lab.up("--shape", "1x1x2")
    member, sender = lab.list_nodes("member")
    packets = build_udp_packets(sender.get_address(), member.get_address())
    trial_command = ("prefix", "add", member, *member.prefixes, "--trial", "--timeout")
    lab.administer(REGION, "prefix", "relax", member, "--timeout", DEFAULT_TIMEOUT_S)

    with block_datagrams(member):
        wait_until(lambda: read_stage() == "announced", "the trial is suspended")
        lab.administer(REGION, "prefix", "relax", member, "--announced",
                       "--timeout", DEFAULT_TIMEOUT_S)
        lab.administer(REGION, *trial_command, 5, expected_status=3)
        assert_passed(sender.inside, sender.upstream, packets)

    wait_until(lambda: read_stage() == "trial", "the trial has started")
    lab.administer(REGION, *trial_command, DEFAULT_TIMEOUT_S)
    assert_passed(sender.inside, member.deliver, packets)


def test_trial_starts_while_no_other_router_runs(lab, tmp_path):
    members_file = tmp_path / "members.csv"
    members_file.write_text("alliance,member,prefix\n/,a,10.1.0.0/24\n/,b,10.2.0.0/24\n")
    lab.up("--members", members_file)
    lab.kill("b")

    lab.administer("/", "prefix", "relax", "a", "--announced", "--timeout", DEFAULT_TIMEOUT_S)
    wait_until(lambda: not lab.get_node("a").is_ready(), "no peer answers a")
    lab.administer("/", "prefix", "add", "a", "10.1.0.0/24", "--trial", "--timeout", 40)

    assert lab.read_members("/")["a"]["stage"] == "trial"


@pytest.mark.long
@mark_known_issue("one answering peer keeps a trial", IncompleteChangeError)
def test_trial_falls_back_if_a_firewall_blocks_one_peer(lab, firewall):
    lab.up("--shape", "1x1x2")
    member, sender = lab.list_nodes("member")
    firewall.track(sender)
    lab.administer(REGION, "prefix", "relax", member, "--timeout", DEFAULT_TIMEOUT_S)

    with (block_datagrams(member, f"meta skgid {lab.group_ids[sender.name]}"),
          convert_timeout(IncompleteChangeError)):
        wait_until(lambda: lab.read_members(REGION)[member.name]["stage"] == "announced",
                   "the trial is suspended", timeout_s=35)
