"""The loss of one filter must not admit spoofed packets to a local service behind NAT."""

import signal

import pytest

from carrier.deliveries import PORT, count_deliveries, wait_for_deliveries
from support.hosts import Host
from support.known_issues import SpoofedDeliveryError, check_no_spoofing, mark_known_issue
from tun.test_nat import add_rule
from tun.test_translated_fragments import PUBLIC_ADDRESSES

pytestmark = pytest.mark.long
KNOWN_ISSUE = mark_known_issue("only nftables guards a routed address", SpoofedDeliveryError)


@pytest.mark.parametrize("command", [
    pytest.param("ip xfrm policy flush", id="control"),
    pytest.param("nft delete table ip zanmere", id="nftables", marks=KNOWN_ISSUE)])
def test_either_filter_alone_guards_a_translated_service(pair, command):
    gateway = pair.beta.gateway
    service = Host(gateway.host.namespace, [PUBLIC_ADDRESSES[4]])
    add_rule(gateway, 4, "prerouting", f"ip daddr {PUBLIC_ADDRESSES[4]} udp dport {PORT} "
             f"dnat to {gateway.downlink.addresses[4]}")
    wait_for_deliveries(pair.alpha.host, service, count=5)
    gateway.signal_watcher(signal.SIGKILL)

    gateway.host.run("sh", "-ec", command)

    spoofer = Host(pair.non_member.namespace, pair.alpha.host.addresses.values())
    check_no_spoofing(count_deliveries(spoofer, service))
