"""The loss of one filter must not admit spoofed packets to a local service behind NAT."""

import signal

import pytest

from carrier.deliveries import PORT, count_deliveries, wait_for_deliveries
from support.hosts import Host
from tun.programs import detach_programs
from tun.test_nat import add_rule
from tun.test_translated_fragments import PUBLIC_ADDRESSES

pytestmark = pytest.mark.long


@pytest.mark.parametrize("removed_filter", ["programs", "nftables"])
def test_either_filter_alone_guards_a_translated_service(pair, removed_filter):
    gateway = pair.beta.gateway
    service = Host(gateway.host.namespace, [PUBLIC_ADDRESSES[4]])
    add_rule(gateway, 4, "prerouting", f"ip daddr {PUBLIC_ADDRESSES[4]} udp dport {PORT} "
             f"dnat to {gateway.downlink.addresses[4]}")
    wait_for_deliveries(pair.alpha.host, service, count=5)
    gateway.signal_watcher(signal.SIGKILL)

    if removed_filter == "programs":
        detach_programs(gateway.host, gateway.uplink.name)
    else:
        gateway.host.run("nft", "delete table ip zanmere")

    spoofer = Host(pair.non_member.namespace, pair.alpha.host.addresses.values())
    assert count_deliveries(spoofer, service) == 0
