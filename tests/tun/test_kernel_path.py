"""What the kernel passes and drops by itself, and what must never get past it."""

import signal
import socket
import struct
import time

import pytest

from carrier.deliveries import (PORT, connect_neighbor, count_deliveries, receive_datagrams,
                                wait_for_deliveries)
from carrier.frames import add_ether_type, open_frame_socket
from carrier.gateways import OUTSIDE_PORT
from carrier.host_traffic import (FAMILIES, HostTraffic, check_flows, create_forbidden_flows,
                                  create_two_way_flows, open_receiver, open_sender, open_socket)
from carrier.network import VERSIONS, add_filter, parse_networks
from support.hosts import Host
from support.packets import build_ip_packet, build_udp_packet
from support.waiting import wait_until
from tun.test_fragments import build_fragments

MISSING_TAG_METRIC = 'zanmere_dropped_packets_total{reason="missing_tag"}'
# More than the kernel gives the router as samples.
FLOOD_PACKET_COUNT = 5000
NODE_PORT = 65_000
DHCP_CLIENT_PORT = 68
ETH_P_IP = 0x0800


def read_mac_address(interface):
    text = interface.host.run("cat", f"/sys/class/net/{interface.name}/address")
    return bytes.fromhex(text.replace(":", ""))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_restart_of_the_only_router_loses_no_packet_of_a_non_member(pair, signal_number):
    router = pair.beta.gateway.router
    flows = create_two_way_flows(pair.non_member, pair.beta.host) + pair.create_spoofed_flows()

    with HostTraffic(flows) as traffic:
        router.kill(signal_number)
        time.sleep(1)
        router.start()
        router.wait_until_ready()
        time.sleep(0.5)

    traffic.assert_delivered()
    assert router.fetch_metrics()["zanmere_forwarded_packets_total"] == 0


def test_router_without_a_watcher_ends_the_table_of_its_predecessor(pair):
    gateway, (prefix,) = pair.beta.gateway, parse_networks("203.0.113.0/24")
    spoofer = Host(pair.non_member.namespace, [prefix[1]])
    wait_for_deliveries(spoofer, pair.beta.host, count=5)
    gateway.signal_watcher(signal.SIGKILL)
    gateway.router.kill()
    gateway.router.start()

    pair.alliance.administer("prefix", "add", pair.alpha.name, prefix)

    assert count_deliveries(spoofer, pair.beta.host) == 0
    wait_for_deliveries(pair.non_member, pair.beta.host, count=5)


def test_flood_is_counted_and_reaches_no_state_of_the_kernel(pair):
    gateway, source = pair.beta.gateway, pair.alpha.host.addresses
    add_filter(gateway.host, "input", "ct state established,related accept")
    initial_count = gateway.router.fetch_metrics()[MISSING_TAG_METRIC]
    syn = struct.pack("!HHIIBBHHH", 1024, 80, 1, 0, 5 << 4, 2, 1000, 0, 0)

    for version in VERSIONS:
        ends = source[version], pair.beta.host.addresses[version]
        with open_socket(pair.non_member, FAMILIES[version], socket.SOCK_RAW,
                         socket.IPPROTO_RAW) as sender:
            for index in range(FLOOD_PACKET_COUNT // 4):
                for packet in (build_fragments(version, *ends, index + 1, bytes(1600))[0],
                               build_ip_packet(*ends, socket.IPPROTO_TCP, syn)):
                    sender.sendto(packet, (ends[1], 0))

    wait_until(lambda: gateway.router.fetch_metrics()[MISSING_TAG_METRIC]
               == initial_count + FLOOD_PACKET_COUNT, "each packet is counted once")
    assert [gateway.host.read_counter(name) for name in ("IpReasmReqds", "Ip6ReasmReqds")] == [0, 0]
    assert int(gateway.host.run("sysctl", "-n", "net.netfilter.nf_conntrack_count")) < 100
    for version in VERSIONS:
        assert count_deliveries(pair.non_member, pair.beta.host, version, 5, size=3000) == 5


@pytest.mark.parametrize("tag_count", [0, 1, 2, 3])
def test_priority_tags_and_padding_hide_no_spoofed_packet(pair, tag_count):
    """The kernel removes all tags with the VLAN ID 0, but runs tc only after the first."""
    link = pair.beta.gateway.uplink
    header = (read_mac_address(link) + read_mac_address(link.peer)
              + bytes.fromhex("81000000") * tag_count)
    # The router inspects a packet whose source embeds an IPv4 address.
    sources = {b"spoofed": pair.alpha.host.addresses[6], b"native": pair.non_member.addresses[6],
               b"inspected": "64:ff9b::c000:201"}

    with open_frame_socket(link.peer) as sender, open_receiver(pair.beta.host, PORT) as receiver:
        for payload, source in sources.items():
            packet = build_udp_packet(source, pair.beta.host.addresses[6], payload,
                                      destination_port=PORT)
            sender.send(header + add_ether_type(packet) + bytes(8))
        expected = [b"inspected", b"native"] if tag_count < 2 else []
        assert sorted(receive_datagrams(receiver, len(expected))) == expected


def test_dhcp_client_gets_a_unicast_offer_without_a_router(testbed):
    """The packet socket of systemd-networkd takes only IPv4, which it gets after the programs."""
    site = testbed.add_site("alpha", testbed.west)
    gateway = site.gateway
    management = connect_neighbor(testbed, gateway).peer
    gateway.set_up()

    for link in gateway.uplink, management:
        header = read_mac_address(link) + read_mac_address(link.peer)
        offers = [build_udp_packet("192.0.2.1", site.host.addresses[4], bytes(28) + client,
                                   DHCP_CLIENT_PORT - 1, DHCP_CLIENT_PORT)
                  for client in (read_mac_address(link.peer), read_mac_address(link))]
        with (open_frame_socket(link.peer) as sender,
              open_socket(gateway.host, socket.AF_PACKET, socket.SOCK_DGRAM) as client_socket,
              open_receiver(site.host, DHCP_CLIENT_PORT) as subscriber_socket):
            client_socket.bind((link.name, ETH_P_IP))
            for offer in offers:
                sender.send(header + add_ether_type(offer))

            assert receive_datagrams(client_socket, 1) == offers[1:]
            assert receive_datagrams(subscriber_socket) == []


def test_lookalikes_of_the_routers_traffic_reach_no_other_socket(pair):
    host, source = pair.beta.gateway.get_inside_host(), pair.alpha.host.addresses[4]
    segment = struct.pack("!HHIIBBHHH", 7000, NODE_PORT, 1, 1, 5 << 4, 0x10, 1000, 0, 0)

    with (open_receiver(host, PORT) as receiver,
          open_socket(host, socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP) as tcp_receiver,
          open_sender(pair.non_member, 4, source, OUTSIDE_PORT) as sender,
          open_socket(pair.non_member, socket.AF_INET, socket.SOCK_RAW,
                      socket.IPPROTO_RAW) as tcp_sender):
        tcp_receiver.bind((host.addresses[4], 0))
        sender.sendto(b"\x20" + bytes(99), (host.addresses[4], PORT))
        tcp_sender.sendto(build_ip_packet(source, host.addresses[4], socket.IPPROTO_TCP, segment),
                          (host.addresses[4], 0))

        assert receive_datagrams(receiver) + receive_datagrams(tcp_receiver) == []


def test_inside_host_reaches_the_gateway_with_no_other_members_source(pair):
    host = pair.beta.gateway.get_inside_host()

    check_flows(create_two_way_flows(pair.beta.host, host)
                + create_forbidden_flows(pair.beta.host, host, pair.alpha.host.addresses))


def test_nat_from_an_unprotected_address_leads_no_spoofed_packet_to_an_enforced_one(pair):
    gateway = pair.beta.gateway
    public = Host(pair.beta.host.namespace, [gateway.uplink.addresses[4]])
    gateway.host.run("nft", "add table ip operator; add chain ip operator prerouting { type nat "
                     "hook prerouting priority dstnat; }; add rule ip operator prerouting "
                     f"udp dport {PORT} dnat to {pair.beta.host.addresses[4]}")

    wait_for_deliveries(pair.non_member, public, count=5)

    spoofer = Host(pair.non_member.namespace, pair.alpha.host.addresses.values())
    assert count_deliveries(spoofer, public) == 0
