"""A DPDK router needs no change of the two routers whose link it is in."""

import socket

import pytest

from carrier.back_ends import DpdkGateway
from carrier.frames import add_ether_type, check_frames
from carrier.host_traffic import check_flows, check_tcp, create_flows, create_forbidden_flows
from carrier.test_infrastructure import build_pair_behind_transit_of_alpha
from support.hosts import Host
from support.packets import build_ip_packet, build_udp_packet
from support.waiting import wait_until

BFD_ECHO_PORT, MICRO_BFD_PORT = 3785, 6784
DHCP_SERVER_PORT, DHCP_CLIENT_PORT = 67, 68
OSPF_PROTOCOL = 89
# Per-VLAN spanning tree, CDP, IS-IS in a jumbo frame, and IEEE 802.1X.
LINK_PROTOCOL_HEADERS = ("81000064 0032 aaaa03 00000c 010b", "0032 aaaa03 00000c 2000",
                         "8870 fefe03 83", "888e")


@pytest.fixture
def gateway_class():
    return DpdkGateway


@pytest.mark.parametrize("is_upstream_a_member", [False, True])
def test_edge_router_reports_a_narrow_lan_from_an_address_of_its_upstream(testbed,
                                                                          is_upstream_a_member):
    if is_upstream_a_member:
        alpha, beta, alliance = build_pair_behind_transit_of_alpha(testbed)
        non_member = testbed.add_host("non-member", testbed.west)
    else:
        alliance, alpha, beta, non_member = testbed.prepare_pair()
    alliance.enrol(alpha, beta)
    uplink = beta.gateway.uplink
    for prefix in beta.prefixes:
        beta.gateway.downlink.add_route(prefix, "mtu", "lock", 1300)

    for client in non_member, alpha.host:
        check_tcp(client, beta.host)
    edge_router = Host(uplink.host.namespace, uplink.addresses.values())
    check_flows(create_flows(edge_router, non_member) + create_flows(non_member, edge_router)
                + create_forbidden_flows(beta.host, non_member, {4: uplink.peer.addresses[4]}))


@pytest.mark.asan
def test_protocols_of_the_neighbors_pass_without_a_state(testbed):
    alliance, _, beta, _ = testbed.prepare_pair()
    uplink, router = beta.gateway.uplink, beta.gateway.router
    beta.configure_routers(
        routing_peers=[*uplink.addresses.values(), *uplink.peer.addresses.values()])
    beta.start_routers(alliance)
    router.wait_until_started()
    wait_until(lambda: "lease" in router.fetch_page("/readyz")[1], "the links are up")

    for entry in uplink, uplink.peer:
        expected = [
            build_udp_packet("0.0.0.0", "255.255.255.255", b"", DHCP_CLIENT_PORT, DHCP_SERVER_PORT),
            build_udp_packet(entry.addresses[4], entry.peer.addresses[4], b"", DHCP_SERVER_PORT,
                             DHCP_CLIENT_PORT)]
        dropped = []
        for version, own in entry.addresses.items():
            neighbor, subscriber = entry.peer.addresses[version], beta.host.addresses[version]
            expected += [build_udp_packet(own, own, destination_port=BFD_ECHO_PORT),
                         build_udp_packet(neighbor, neighbor, destination_port=BFD_ECHO_PORT),
                         build_udp_packet(own, neighbor, destination_port=MICRO_BFD_PORT),
                         build_ip_packet(own, neighbor, OSPF_PROTOCOL, bytes(24))]
            dropped += [build_udp_packet(own, subscriber, destination_port=BFD_ECHO_PORT),
                        build_ip_packet(subscriber, neighbor, OSPF_PROTOCOL, bytes(24)),
                        build_ip_packet(own, neighbor, socket.IPPROTO_GRE, bytes(24))]
        link_frames = [bytes.fromhex(text).ljust(56, b"\0") for text in LINK_PROTOCOL_HEADERS]
        check_frames(entry, [*map(add_ether_type, expected), *link_frames],
                     map(add_ether_type, dropped))
