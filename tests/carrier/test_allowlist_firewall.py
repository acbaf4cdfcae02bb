"""A firewall that passes all permitted traffic must not keep a gateway out of routing."""

import time

import pytest

from carrier import test_withdrawal
from carrier.deliveries import PORT, count_deliveries, wait_for_deliveries
from carrier.host_traffic import open_sender
from carrier.network import add_filter, remove_filters
from support.known_issues import ReadinessError, mark_known_issue
from support.waiting import wait_until

member = test_withdrawal.member
RECOVERY_TIME_S = 5


@pytest.mark.parametrize("protocols", ["tcp, icmp, icmpv6", "icmp, icmpv6"])
def test_filtered_packets_do_not_withdraw_a_gateway_permanently(member, protocols):
    sender, receiver = member._alpha.host, member.site.host
    for gateway in member.site.gateways:
        add_filter(gateway.host, "forward", "ct state established,related accept",
                   f"meta l4proto {{ {protocols} }} accept", f"udp dport {PORT} accept", "drop")
    wait_for_deliveries(sender, receiver)

    # One flow reaches only one gateway.
    with open_sender(sender, 4, sender.addresses[4]) as sending_socket:
        for _ in range(12):
            sending_socket.sendto(b"scan", (receiver.addresses[4], 23))
    time.sleep(RECOVERY_TIME_S)

    delivered_count = count_deliveries(sender, receiver, count=200)
    pages = [gateway.router.fetch_page("/readyz") for gateway in member.site.gateways]
    assert (delivered_count, [status for status, _ in pages]) == (200, [200, 200])


def test_reason_names_the_rule_that_lets_the_probes_pass(testbed):
    pair = testbed.build_pair()
    gateway = pair.beta.gateway
    add_filter(gateway.host, "forward", f"udp dport {PORT} accept", "drop")
    count_deliveries(pair.non_member, pair.beta.host, port=23)
    wait_until(lambda: "source port 7301" in gateway.router.fetch_page("/readyz")[1],
               "the reason has the remedy")

    remove_filters(gateway.host)
    add_filter(gateway.host, "forward", "udp sport 7301 accept", "drop")

    gateway.router.wait_until_ready()
    assert count_deliveries(pair.non_member, pair.beta.host, port=23) == 0
    assert gateway.router.is_ready()


@mark_known_issue("the watcher knows no flow that passes", ReadinessError, is_deterministic=False)
def test_filtered_packets_before_the_first_permitted_one_leave_a_gateway_ready(testbed):
    pair = testbed.build_pair()
    gateway = pair.beta.gateway
    add_filter(gateway.host, "forward", f"udp dport {PORT} accept", "drop")

    assert count_deliveries(pair.non_member, pair.beta.host, port=23) == 0

    if "firewall" in (reason := gateway.router.fetch_page("/readyz")[1]):
        raise ReadinessError(reason)
