"""The kernel of a gateway must not join a spoofed fragment with validated ones."""

import socket
import struct
import time

import pytest

from carrier.deliveries import PORT, connect_neighbor, receive_datagrams, wait_for_deliveries
from carrier.host_traffic import FAMILIES, open_receiver, open_socket
from carrier.network import VERSIONS, add_filter
from support.packets import IP_HEADER_SIZES, build_ip_packet, build_udp_packet

DATAGRAM_COUNT = 10
FIRST_FRAGMENT_SIZE = 1200
# Both have the same checksum.
GENUINE_PAYLOAD, SPOOFED_PAYLOAD = b"GGGG" * 400, b"FFHH" * 400


def build_fragments(version, source, destination, identification, payload):
    """Returns both fragments of a UDP datagram. A raw socket corrects the IPv4 header checksum."""
    datagram = build_udp_packet(source, destination, payload,
                                destination_port=PORT)[IP_HEADER_SIZES[version]:]
    fragments = []
    for offset, has_more in (0, 1), (FIRST_FRAGMENT_SIZE, 0):
        part = datagram[offset:offset + FIRST_FRAGMENT_SIZE]
        if version == 6:
            header = struct.pack("!BxHI", socket.IPPROTO_UDP, offset | has_more, identification)
            packet = build_ip_packet(source, destination, socket.IPPROTO_FRAGMENT, header + part)
        else:
            packet = bytearray(build_ip_packet(source, destination, socket.IPPROTO_UDP, part))
            struct.pack_into("!HH", packet, 4, identification, has_more << 13 | offset // 8)
        fragments.append(packet)
    return fragments


def check_reassembly(attacker, sender, receiver):
    """Each genuine datagram follows a spoofed first or last fragment with its identification."""
    for version in VERSIONS:
        wait_for_deliveries(sender, receiver, version, count=5)
        source, destination = sender.addresses[version], receiver.addresses[version]
        spoofing, genuine = (open_socket(host, FAMILIES[version], socket.SOCK_RAW,
                                         socket.IPPROTO_RAW) for host in (attacker, sender))
        with spoofing, genuine, open_receiver(receiver, PORT) as receiving:
            for identification in range(1, DATAGRAM_COUNT + 1):
                key = version, source, destination, identification
                spoofing.sendto(build_fragments(*key, SPOOFED_PAYLOAD)[identification % 2],
                                (destination, 0))
                time.sleep(0.01)
                for fragment in build_fragments(*key, GENUINE_PAYLOAD):
                    genuine.sendto(fragment, (destination, 0))
            payloads = receive_datagrams(receiving, DATAGRAM_COUNT)
        assert [payload == GENUINE_PAYLOAD for payload in payloads] == [True] * DATAGRAM_COUNT


@pytest.mark.parametrize("link", ["upstream", "unlisted", "inside"])
def test_connection_tracking_joins_no_spoofed_fragment(testbed, pair, link):
    gateway = pair.beta.gateway
    add_filter(gateway.host, "input", "ct state established,related accept")
    attacker = pair.non_member
    if link != "upstream":
        interface = connect_neighbor(testbed, gateway)
        attacker = interface.host
        if link == "inside":
            gateway.run_setup_command(interface.peer.name, gateway.uplink.name)
            # iBGP installs such routes if a sibling has the better path to alpha.
            for prefix in pair.alpha.prefixes:
                gateway.downlink.add_route(prefix)

    check_reassembly(attacker, pair.alpha.host, pair.beta.host)
    check_reassembly(attacker, pair.alpha.host, gateway.get_inside_host())
    for version in VERSIONS:
        wait_for_deliveries(pair.non_member, pair.beta.host, version, count=5, size=3000)
        wait_for_deliveries(pair.beta.host, pair.non_member, version, count=5, size=3000)


def test_outsiders_fragment_joins_no_datagram_that_gets_a_tag(pair):
    gateway = pair.beta.gateway
    add_filter(gateway.host, "input", "ct state established,related accept")
    attacker = gateway.uplink.peer.host
    for prefix in pair.alpha.prefixes:
        gateway.uplink.peer.add_route(prefix)

    check_reassembly(attacker, pair.beta.host, pair.alpha.host)


def test_local_delivery_joins_no_fragment_from_an_unlisted_link(testbed, pair):
    gateway = pair.beta.gateway

    check_reassembly(connect_neighbor(testbed, gateway).host, pair.alpha.host,
                     gateway.get_inside_host())
