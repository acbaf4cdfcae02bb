"""What passes without validation carries no member's address to another destination."""

import ipaddress
import socket
import struct

import pytest

from carrier.back_ends import DpdkGateway
from carrier.frames import add_ether_type, check_frames, open_frame_socket
from carrier.gateways import TunGateway
from carrier.host_traffic import UDP_PORT, open_receiver
from carrier.network import enable_forwarding, parse_networks
from support.packets import IP_HEADER_SIZES, build_ip_packet, build_udp_packet

LINK_DESTINATIONS = {4: ["224.0.0.1", "224.0.0.5", "255.255.255.255"], 6: ["fe80::1", "ff02::1"]}
CUSTOMER_ADDRESS = "2001:db8:cccc::1"
SEGMENT_ROUTING_TYPE = 4


def build_segment_routed_packet(source, waypoint, destination, payload):
    """Returns a UDP packet that is addressed to `waypoint`, which forwards it (RFC 8754)."""
    segments = b"".join(ipaddress.ip_address(text).packed for text in (destination, waypoint))
    header = struct.pack("!BBBBB3x", socket.IPPROTO_UDP, len(segments) // 8,
                         SEGMENT_ROUTING_TYPE, 1, 1)
    udp = build_udp_packet(source, destination, payload, destination_port=UDP_PORT)
    return build_ip_packet(source, waypoint, socket.IPPROTO_ROUTING,
                           header + segments + udp[IP_HEADER_SIZES[6]:])


@pytest.mark.asan
@pytest.mark.parametrize("gateway_class", [DpdkGateway])
def test_only_stations_of_the_link_reach_its_local_and_multicast_addresses(testbed):
    _, alpha, beta, _ = testbed.build_pair()

    def build_frames(source_addresses):
        return [add_ether_type(build_udp_packet(source, destination))
                for version, source in source_addresses.items()
                for destination in LINK_DESTINATIONS[version]]

    for entry in beta.gateway.uplink.peer, beta.gateway.uplink:
        check_frames(entry, build_frames(entry.addresses) + build_frames({6: "fe80::2"}),
                     dropped=build_frames(alpha.host.addresses))


@pytest.mark.parametrize("gateway_class, waypoint", [(DpdkGateway, "fe80::1"),
                                                     (TunGateway, CUSTOMER_ADDRESS)])
def test_segment_routing_header_takes_no_spoofed_packet_to_an_inside_host(testbed, waypoint):
    pair = testbed.prepare_pair()
    _, alpha, beta, non_member = pair
    uplink, downlink = beta.gateway.uplink, beta.gateway.downlink
    (customer_prefix,) = parse_networks(CUSTOMER_ADDRESS)
    beta.announce_prefix(customer_prefix)
    beta.configure_routers(customer_prefixes=[customer_prefix])
    uplink.set_link("address", "02:00:00:00:0b:01")
    for interface, address in (uplink, "fe80::1"), (downlink.peer, CUSTOMER_ADDRESS):
        interface.host.run("ip", "address", "add", address, "dev", interface.name)
        interface.host.run("sysctl", *(f"net.ipv6.conf.{name}.seg6_enabled=1"
                                       for name in ("all", interface.name)))
    pair.enrol()

    with open_frame_socket(uplink.peer) as sender, open_receiver(beta.host) as receiver:
        def send_packet(source_host, first_segment, payload):
            sender.send(bytes.fromhex("020000000b01 020000000b02") + add_ether_type(
                build_segment_routed_packet(source_host.addresses[6], first_segment,
                                            beta.host.addresses[6], payload)))

        send_packet(alpha.host, waypoint, b"spoofed")
        for _ in range(2):
            send_packet(non_member, CUSTOMER_ADDRESS, b"genuine")
            assert receiver.recv(100) == b"genuine"


@pytest.mark.parametrize("gateway_class", [DpdkGateway])
def test_host_device_takes_no_spoofed_packet_to_an_inside_host(testbed):
    _, alpha, beta, non_member = testbed.build_pair()
    wire = beta.gateway.router.host
    management = testbed.network.connect(wire, "management", beta.host)
    management.add_route(beta.prefixes[0])
    enable_forwarding(wire)
    mac_address = wire.run("cat", "/sys/class/net/zm-host/address").replace(":", "")

    with (open_frame_socket(beta.gateway.uplink.peer) as sender,
          open_receiver(beta.host) as receiver, open_receiver(wire) as relay):
        for source, destination in (alpha.host, beta.host), (non_member, wire):
            sender.send(bytes.fromhex(mac_address + "020000000b02") + add_ether_type(
                build_udp_packet(source.addresses[4], destination.addresses[4],
                                 source.namespace.encode(), destination_port=UDP_PORT)))
        relay.sendto(relay.recv(100), (f"::ffff:{beta.host.addresses[4]}", UDP_PORT))

        assert receiver.recv(100) == non_member.namespace.encode()
