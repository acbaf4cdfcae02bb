"""`router top` against the packets that were sent."""

import ipaddress
import json

import pytest

from support.packets import build_udp_packet
from support.program import run_zanmere
from support.sockets import send_datagrams
from support.waiting import wait_until

BURST_SIZE = 104


def run_top(lab, node, *options):
    return run_zanmere("router", "top", lab.get_config_path(node), *options).stdout


def get_counts(rows):
    return [(row["prefix"], row["reason"], row["count"]) for row in rows]


def get_prefix(address, length):
    return str(ipaddress.ip_network((address, length), strict=False))


@pytest.mark.asan
@pytest.mark.tsan
def test_top_has_the_true_counts_of_a_large_and_a_small_flood(lab):
    lab.up("--shape", "1x1x2", "--borders", 1, "--workers", 2)
    receiver, victim = lab.list_nodes("member")
    series = 'zanmere_dropped_packets_total{reason="missing_tag"}'

    for burst_count, version in enumerate([4] * 20 + [6] + [4] * 20, start=1):
        packet = build_udp_packet(victim.get_address(version), receiver.get_address(version))
        send_datagrams(receiver.outside, *[packet] * BURST_SIZE)
        wait_until(lambda: receiver.fetch_metrics()[series] == burst_count * BURST_SIZE,
                   "the burst is dropped")

    assert get_prefix(victim.get_address(), 24) in run_top(lab, receiver, "--limit", 1)
    assert get_prefix(victim.get_address(6), 48) not in run_top(lab, receiver, "--limit", 1)
    dropped = json.loads(run_top(lab, receiver, "--json", "--reset"))["dropped"]
    assert dropped["reasons"][0] == {"reason": "missing_tag", "count": 41 * BURST_SIZE}
    assert get_counts(dropped["sources"]) == [
        (get_prefix(victim.get_address(), 24), "missing_tag", 40 * BURST_SIZE),
        (get_prefix(victim.get_address(6), 48), "missing_tag", BURST_SIZE)]
    assert get_counts(dropped["destinations"])[0] == (
        get_prefix(receiver.get_address(), 32), "missing_tag", 40 * BURST_SIZE)
    assert json.loads(run_top(lab, receiver, "--json"))["dropped"]["sources"] == []
    assert receiver.fetch_metrics()[series] == 41 * BURST_SIZE


def test_untagged_packets_of_a_trial_are_listed_and_counted(lab):
    lab.up("--shape", "1x1x1", "--borders", 1)
    [receiver] = lab.list_nodes("member")
    run_zanmere("lab", "join", lab.directory, "joiner", "--alliance", receiver.alliance,
                "--prefix", "198.51.100.0/24", "--trial")

    send_datagrams(receiver.outside,
                   *[build_udp_packet("198.51.100.7", receiver.get_address())] * BURST_SIZE)

    wait_until(lambda: lab.get_node(receiver).would_drop_count == BURST_SIZE,
               "the packets are counted")
    top = json.loads(run_top(lab, receiver, "--json"))
    assert get_counts(top["would_drop"]["sources"]) == [
        ("198.51.100.0/24", "missing_tag", BURST_SIZE)]
    assert top["dropped"]["sources"] == []
