"""An address that is enforced while its router is down must receive no spoofed packet."""

import pytest

from carrier.deliveries import PORT, connect_neighbor, count_deliveries, wait_for_deliveries
from carrier.network import parse_networks
from support.hosts import Host
from tun.test_nat import add_rule

pytestmark = pytest.mark.long
(PREFIX,) = parse_networks("10.77.0.0/24")


@pytest.mark.parametrize("target_link", [pytest.param("downlink", id="control"),
                                         "uplink"])
def test_nat_from_a_routed_address_admits_no_spoofed_packet(pair, target_link):
    gateway = pair.beta.gateway
    service = Host(gateway.host.namespace, [PREFIX[1]])
    gateway.downlink.add_route(PREFIX)
    gateway.uplink.peer.add_route(PREFIX)
    gateway.upstream.announce_prefix(PREFIX)
    add_rule(gateway, 4, "prerouting", f"ip daddr {PREFIX[1]} udp dport {PORT} "
             f"dnat to {getattr(gateway, target_link).addresses[4]}")
    wait_for_deliveries(pair.non_member, service, count=5)

    gateway.router.kill()
    pair.alliance.administer("prefix", "add", pair.beta.name, PREFIX)

    spoofer = Host(pair.non_member.namespace, pair.alpha.host.addresses.values())
    assert count_deliveries(spoofer, service) == 0


@pytest.mark.parametrize("is_router_down", [pytest.param(False, id="control"),
                                            True])
def test_unlisted_link_reaches_no_enforced_loopback_address(testbed, pair, is_router_down):
    gateway = pair.beta.gateway
    service = Host(gateway.host.namespace, [PREFIX[1]])
    link = connect_neighbor(testbed, gateway)
    gateway.host.run("ip", "address", "add", PREFIX[1], "dev", "lo")
    wait_for_deliveries(Host(link.host.namespace, link.addresses.values()), service, count=5)
    gateway.run_setup_command(gateway.downlink.name, gateway.uplink.name)
    wait_for_deliveries(Host(link.host.namespace, link.addresses.values()), service, count=5)

    if is_router_down:
        gateway.router.kill()
    pair.alliance.administer("prefix", "add", pair.beta.name, PREFIX)

    spoofer = Host(link.host.namespace, pair.alpha.host.addresses.values())
    assert count_deliveries(spoofer, service) == 0
