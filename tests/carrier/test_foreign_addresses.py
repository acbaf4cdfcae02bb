"""Another member's enforced addresses on a gateway's link, or among its customers."""

import pytest

from carrier.back_ends import DpdkGateway
from carrier.host_traffic import check_flows, create_flows, create_forbidden_flows
from carrier.network import parse_networks
from carrier.test_infrastructure import build_pair_behind_transit_of_alpha
from support.hosts import Host
from support.packets import build_udp_packet
from support.sockets import MAX_DATAGRAM_SIZE, bind_receiver, send_datagrams
from support.verdicts import assert_passed, reload_member_settings

BFD_PORT = 3784


@pytest.mark.parametrize("gateway_class", [DpdkGateway])
@pytest.mark.parametrize("outer_version", [4, 6])
def test_inside_host_cannot_send_with_an_unused_address_of_the_link(testbed):
    alpha, beta, alliance = build_pair_behind_transit_of_alpha(testbed)
    non_member = testbed.add_host("non-member", testbed.west)
    alliance.enrol(alpha, beta)

    check_flows(create_flows(beta.host, non_member) + create_forbidden_flows(
        beta.host, non_member, {4: str(beta.gateway.uplink.networks[4][5])}))


@pytest.mark.parametrize("gateway_class, outer_version", [(DpdkGateway, 4)])
def test_inside_host_cannot_send_to_the_upstream_router_with_an_address_of_the_link(testbed):
    alpha, beta, alliance = build_pair_behind_transit_of_alpha(testbed)
    uplink = beta.gateway.uplink
    upstream_router = Host(testbed.east.host.namespace, uplink.peer.addresses.values())
    alliance.enrol(alpha, beta)

    check_flows(create_flows(beta.host, alpha.host) + create_forbidden_flows(
        beta.host, upstream_router, {4: str(uplink.networks[4][5])}))


@pytest.mark.parametrize("gateway_class, outer_version", [(DpdkGateway, 4)])
@pytest.mark.parametrize("is_unnumbered", [False, True])
def test_inside_host_cannot_send_with_the_upstream_routers_address(testbed, is_unnumbered):
    alpha, beta, alliance = build_pair_behind_transit_of_alpha(testbed)
    non_member, uplink = testbed.add_host("non-member", testbed.west), beta.gateway.uplink
    beta.configure_routers(
        routing_peers=[*uplink.addresses.values(), *uplink.peer.addresses.values()])
    if is_unnumbered:
        beta.gateway.link["prefixes"] = [
            uplink.networks[4], *parse_networks(uplink.addresses[6], uplink.peer.addresses[6])]
    alliance.enrol(alpha, beta)
    edge_router = Host(uplink.host.namespace, uplink.addresses.values())

    check_flows(create_flows(beta.host, non_member) + create_flows(edge_router, non_member)
                + create_forbidden_flows(beta.host, non_member, uplink.peer.addresses))


@pytest.mark.parametrize("owner_alliance", ["/t0/r0", "/t0/r1"])
def test_provider_validates_for_a_members_subnet_without_a_router(lab, owner_alliance):
    lab.up("--shape", "1x2x3", "--borders", 1)
    provider, spoofed_member, _ = lab.list_nodes("member", "/t0/r0")
    owner = lab.list_nodes("member", owner_alliance)[-1]
    # A routing peer can be the outer end of a session.
    reload_member_settings(lab, provider, customer_prefixes=owner.prefixes,
                           routing_peers=[str(provider.get_address()), owner.outside[0]])
    spoofed_packet, native_packet = (
        build_udp_packet(source, owner.get_address(), destination_port=BFD_PORT)
        for source in (spoofed_member.get_address(), "198.18.0.1"))

    with bind_receiver(provider.deliver) as receiver:
        send_datagrams(provider.outside, spoofed_packet, native_packet)
        assert receiver.recv(MAX_DATAGRAM_SIZE) == native_packet


def test_provider_passes_node_traffic_to_a_listed_host_of_another_alliance(lab):
    lab.up("--shape", "1x2x2", "--borders", 1)
    provider, sender, customer, _ = lab.list_nodes("member")
    reload_member_settings(lab, provider,
                           customer_prefixes=[*customer.prefixes, f"{customer.get_address()}/32"])

    assert_passed(provider.outside, provider.deliver, [build_udp_packet(
        sender.get_address(), customer.get_address(), destination_port=BFD_PORT)])


@pytest.mark.parametrize("gateway_class", [DpdkGateway])
@pytest.mark.parametrize("outer_version", [4, 6])
def test_edge_router_with_permanent_neighbors_keeps_its_addresses_after_a_restart(testbed):
    alpha, beta, alliance = build_pair_behind_transit_of_alpha(testbed)
    non_member, uplink = testbed.add_host("non-member", testbed.west), beta.gateway.uplink
    alliance.enrol(alpha, beta)
    flows = create_flows(Host(uplink.host.namespace, uplink.addresses.values()), non_member)
    check_flows(flows)
    # Neither neighbour then sends ARP or neighbour discovery by itself.
    for end in uplink, uplink.peer:
        for address in end.peer.addresses.values():
            end.host.run("ip", "neighbour", "change", address, "dev", end.name, "nud", "permanent")

    beta.gateway.router.kill()
    beta.gateway.router.start()
    beta.wait_until_ready()

    check_flows(flows)
