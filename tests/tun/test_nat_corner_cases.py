"""NAT leads no spoofed packet to an enforced address, whatever path it takes in the kernel."""

import signal
import socket
import time

import pytest

from carrier.capture import ETH_P_ALL
from carrier.deliveries import PORT, receive_datagrams, wait_for_deliveries
from carrier.frames import add_ether_type, open_frame_socket
from carrier.host_traffic import open_receiver, open_sender, open_socket
from carrier.network import parse_networks
from support.hosts import Host
from support.known_issues import check_no_spoofing
from support.packets import build_udp_packet
from support.waiting import wait_until
from tun.test_inspected_packets import PADDING_OPTIONS
from tun.test_kernel_path import read_mac_address
from tun.test_nat import add_rule
from tun.test_translated_fragments import PUBLIC_ADDRESSES

pytestmark = pytest.mark.long

FOREIGN_MAC_ADDRESS = bytes.fromhex("020000000099")
# Longer than the lifetime of a resume point.
PAUSE_DURATION_S = 4


def test_nat_leads_no_fragment_with_an_extension_header_to_an_enforced_address(pair):
    """During a capture, the kernel copies a reassembled packet into new fragments."""
    gateway, server = pair.beta.gateway, pair.beta.host
    service = Host(server.namespace, gateway.uplink.addresses.values())
    add_rule(gateway, 6, "prerouting", f"udp dport {PORT} dnat to {server.addresses[6]}")
    wait_for_deliveries(pair.non_member, service, 6, count=1)

    with (open_socket(gateway.host, socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL)),
          open_receiver(server, PORT) as receiver):
        for payload, owner in (b"S", pair.alpha.host), (b"G", pair.non_member):
            with open_sender(pair.non_member, 6, owner.addresses[6]) as sender:
                sender.setsockopt(*PADDING_OPTIONS[6])
                sender.sendto(payload * 3000, (service.addresses[6], PORT))
        payloads = [payload[:1] for payload in receive_datagrams(receiver, 1)]

    assert b"G" in payloads
    check_no_spoofing(payloads.count(b"S"))


def test_bridge_translates_no_spoofed_frame_for_another_station(testbed):
    pair = testbed.prepare_pair()
    gateway, uplink = pair.beta.gateway, pair.beta.gateway.uplink
    gateway.host.run("sh", "-ec", "ip address flush dev uplink; ip link add wan up type bridge; "
                     "ip link set uplink master wan; sysctl net.bridge.bridge-nf-call-iptables=1")
    uplink.name = "wan"
    for version, address in uplink.addresses.items():
        gateway.host.run("ip", "address", "add", f"{address}/{uplink.networks[version].prefixlen}",
                         "dev", "wan", *["nodad"] * (version == 6))
    uplink.add_default_routes()
    pair.enrol()
    (private,) = parse_networks("192.168.7.1")
    pair.beta.host.run("ip", "address", "add", private, "dev", "lo")
    gateway.downlink.add_route(private)
    add_rule(gateway, 4, "prerouting", f"ip daddr {PUBLIC_ADDRESSES[4]} dnat to {private[0]}")
    wait_for_deliveries(pair.non_member, Host(pair.beta.host.namespace, [PUBLIC_ADDRESSES[4]]),
                        count=1)
    packet = build_udp_packet(pair.alpha.host.addresses[4], PUBLIC_ADDRESSES[4],
                              destination_port=PORT)

    with open_frame_socket(uplink.peer) as sender, open_receiver(pair.beta.host, PORT) as receiver:
        sender.send(FOREIGN_MAC_ADDRESS + read_mac_address(uplink.peer) + add_ether_type(packet))

        check_no_spoofing(len(receive_datagrams(receiver)))


def test_nat_leads_no_packet_of_a_paused_router_to_an_enforced_address(pair):
    gateway, server, (prefix,) = pair.beta.gateway, pair.beta.host, parse_networks("203.0.113.0/24")
    service = Host(server.namespace, [prefix[1]])
    pair.alliance.administer("prefix", "add", pair.beta.name, prefix, "--trial")
    pair.beta.announce_prefix(prefix)
    add_rule(gateway, 4, "prerouting", f"ip daddr {prefix} dnat to {server.addresses[4]}")
    wait_for_deliveries(pair.non_member, service, count=1)

    with (open_receiver(server, PORT) as receiver,
          open_sender(pair.non_member, 4, pair.alpha.host.addresses[4]) as sender):
        gateway.router.send_signal(signal.SIGSTOP)
        wait_until(lambda: all(line.startswith("T") for line in gateway.host.run(
            "ps", "-Lo", "stat=", gateway.router.get_pid()).splitlines()), "the router has stopped")
        sender.sendto(b"spoofed", (service.addresses[4], PORT))
        time.sleep(PAUSE_DURATION_S)
        gateway.router.send_signal(signal.SIGCONT)
        gateway.router.wait_until_ready()

        check_no_spoofing(len(receive_datagrams(receiver)))


def test_nat_leads_no_packet_of_a_flood_to_an_enforced_address(pair):
    """The pause stands for a flood that is much faster than the router."""
    gateway, server, (prefix,) = pair.beta.gateway, pair.beta.host, parse_networks("203.0.113.0/24")
    service = Host(server.namespace, [prefix[1]])
    pair.alliance.administer("prefix", "add", pair.beta.name, prefix, "--trial")
    pair.beta.announce_prefix(prefix)
    add_rule(gateway, 4, "prerouting", f"ip daddr {prefix} dnat to {server.addresses[4]}")
    wait_for_deliveries(pair.non_member, service, count=1)

    with (open_receiver(server, PORT) as receiver,
          open_sender(pair.non_member, 4, pair.alpha.host.addresses[4]) as sender):
        gateway.router.send_signal(signal.SIGSTOP)
        wait_until(lambda: all(line.startswith("T") for line in gateway.host.run(
            "ps", "-Lo", "stat=", gateway.router.get_pid()).splitlines()), "the router has stopped")
        for port in [PORT, *2 * list(range(PORT + 1, 65_536))]:
            sender.sendto(b"spoofed", (service.addresses[4], port))
        gateway.router.send_signal(signal.SIGCONT)
        gateway.router.wait_until_ready()

        check_no_spoofing(len(receive_datagrams(receiver)))
