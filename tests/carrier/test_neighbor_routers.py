"""A DPDK router needs no change of the two routers whose link it is in."""

import re
import socket

import pytest

from carrier.back_ends import DpdkGateway
from carrier.frames import add_ether_type, check_frames
from carrier.host_traffic import check_flows, check_tcp, create_flows, create_forbidden_flows
from carrier.network import VERSIONS
from carrier.test_infrastructure import build_pair_behind_transit_of_alpha
from support.dpdk import prepare_veth_end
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


@pytest.mark.asan
def test_packet_above_the_mtu_of_the_inside_is_fragmented_or_reported(testbed):
    pair = testbed.prepare_pair()
    pair.beta.gateway.link["mtu"] = pair.beta.gateway.router.settings["path_mtu"] = 1300
    pair.enrol()
    sender, addresses = pair.alpha.host, pair.beta.host.addresses

    # The sender's kernel splits the larger request, so the router splits fragments.
    for size in 1472, 4000:
        sender.ping(addresses[4], "-M", "dont", "-s", size)
    for address in addresses.values():
        wait_until(lambda: re.search("mtu ?= ?1300",
                                     sender.ping(address, "-M", "do", "-s", 1300, check=False)),
                   "the sender gets Packet Too Big")


def split_link(gateway, second_link_match):
    """Replaces the router's link by two, and returns their settings.

    As on an aggregated link, the neighbours accept frames from both. They send those that match
    the nftables expression `second_link_match` on the second, which has no host device.
    """
    wire, links = gateway.router.host, [gateway.link, dict(gateway.link)]
    del links[1]["host_device"]

    def add_chain(device, rules):
        wire.run("sysctl", f"net.ipv6.conf.{device}.disable_ipv6=1")
        wire.run("nft", f"add table netdev bond; add chain netdev bond {device} "
                 f"{{ type filter hook ingress device {device} priority 1; {rules}; }}")

    for side in "inside", "outside":
        for index, link in enumerate(links):
            name = f"{side}{index}"
            wire.run("ip", "link", "add", f"{name}p", "up", "type", "veth", "peer", name)
            link[f"{side}_device"] = prepare_veth_end(wire, name)
            add_chain(f"{name}p", f"fwd to {side}")
        add_chain(side, f"{second_link_match} fwd to {side}1p; fwd to {side}0p")
    gateway.router.settings["dpdk"]["link"] = links
    return links


@pytest.mark.parametrize("outer_version", VERSIONS)
def test_links_of_an_aggregate_share_the_host_device_and_one_mac_address(testbed, outer_version):
    pair = testbed.prepare_pair()
    wire, upstream = pair.beta.gateway.router.host, pair.beta.gateway.upstream.host
    split_link(pair.beta.gateway, "")
    pair.enrol()
    mac_address = wire.run("cat", "/sys/class/net/outside0/address").strip()

    def check_traffic():
        check_tcp(wire, pair.non_member)
        check_flows(pair.create_flows())
        assert mac_address in upstream.run("ip", "neighbor", "show", wire.addresses[outer_version])

    check_traffic()
    for side in "inside", "outside":
        wire.run("ip", "link", "set", f"{side}0p", "down")
    check_traffic()


def test_host_device_receives_from_a_separate_link(testbed):
    pair = testbed.prepare_pair()
    _, second_link = split_link(pair.beta.gateway, "meta l4proto tcp")
    second_link |= {"prefixes": [], "outside_routes": [], "outside_next_hop": "02:00:00:00:0a:01"}
    del second_link["inside_device"], second_link["inside_next_hop"]

    pair.enrol()

    check_tcp(pair.beta.gateway.router.host, pair.non_member, [4])


def test_link_with_a_large_mtu_can_have_a_host_device(testbed):
    pair = testbed.prepare_pair()
    pair.beta.gateway.link["mtu"] = 1600

    pair.enrol()

    check_tcp(pair.beta.gateway.router.host, pair.non_member)
