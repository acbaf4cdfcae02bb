"""The router's inspection exempts a packet from no later check, and diverts no other packet."""

import socket

import pytest

from carrier.deliveries import PORT, receive_datagrams, wait_for_deliveries
from carrier.host_traffic import FAMILIES, open_receiver, open_sender, open_socket
from carrier.network import VERSIONS, add_filter, parse_networks
from support.hosts import Host
from support.packets import build_ip_packet, build_udp_packet
from tun.test_link_roles import UNROUTED_ADDRESSES, connect_network
from tun.test_nat import add_rule
from tun.test_translated_fragments import FAMILY_NAMES

pytestmark = pytest.mark.long
PUBLIC_PREFIXES = parse_networks("203.0.113.0/24", "2001:db8:eeee::/48")
# The arguments of `setsockopt` for options that contain only padding.
PADDING_OPTIONS = {4: (socket.SOL_IP, socket.IP_OPTIONS, bytes([1, 1, 1, 1])),
                   6: (socket.IPPROTO_IPV6, socket.IPV6_DSTOPTS, bytes([0, 0, 1, 4, 0, 0, 0, 0]))}
# By IP version: the protocol, and the type Destination Unreachable.
ICMP_ERRORS = {4: (socket.IPPROTO_ICMP, 3), 6: (socket.IPPROTO_ICMPV6, 1)}


@pytest.mark.parametrize("public_stage", ["customer", "trial"])
def test_nat_leads_no_inspected_packet_to_an_enforced_address(testbed, public_stage):
    """The router inspects all bare packets on trial, and those with options for a customer."""
    pair = testbed.prepare_pair()
    gateway, sender, server = pair.beta.gateway, pair.non_member, pair.beta.host
    if public_stage == "customer":
        pair.beta.configure_routers(customer_prefixes=PUBLIC_PREFIXES)
    pair.enrol()
    if public_stage == "trial":
        pair.alliance.administer("prefix", "add", pair.beta.name, *PUBLIC_PREFIXES, "--trial")
    service = Host(server.namespace, UNROUTED_ADDRESSES.values())
    for prefix in PUBLIC_PREFIXES:
        pair.beta.announce_prefix(prefix)
        version = prefix.version
        add_rule(gateway, version, "prerouting", f"{FAMILY_NAMES[version]} daddr {prefix} "
                 f"udp dport {PORT} dnat to {server.addresses[version]}")
        wait_for_deliveries(sender, service, version, count=1)

    with open_receiver(server, PORT) as receiver:
        for version in VERSIONS:
            for payload, owner in (b"spoofed", pair.alpha.host), (b"genuine", sender):
                with open_sender(sender, version, owner.addresses[version]) as sending_socket:
                    sending_socket.setsockopt(*PADDING_OPTIONS[version])
                    sending_socket.sendto(payload, (service.addresses[version], PORT))

        assert receive_datagrams(receiver, len(VERSIONS)) == [b"genuine"] * len(VERSIONS)


def test_spoofed_icmp_error_diverts_no_tagged_packet_to_its_link(testbed, pair):
    gateway = pair.beta.gateway
    spoofer, link = connect_network(testbed, gateway)
    gateway.run_setup_command(gateway.downlink.name, link)
    add_filter(gateway.host, "forward", f"iifname {link} fib saddr . iif oif missing drop")

    for version, (protocol, error_type) in ICMP_ERRORS.items():
        wait_for_deliveries(spoofer, pair.beta.host, version, count=1)
        source, destination = (site.host.addresses[version] for site in (pair.alpha, pair.beta))
        message = bytes([error_type]) + bytes(7) + build_udp_packet(destination, source)
        with open_socket(spoofer, FAMILIES[version], socket.SOCK_RAW, socket.IPPROTO_RAW) as sender:
            sender.sendto(build_ip_packet(source, destination, protocol, message), (destination, 0))

        pair.alpha.host.ping(destination)


def test_inspection_on_trial_loses_no_tagged_packet_after_the_enforcement(pair):
    (prefix,), sender, server = parse_networks("203.0.113.0/24"), pair.alpha.host, pair.beta.host
    pair.alliance.administer("prefix", "add", pair.beta.name, prefix, "--trial")
    server.run("ip", "address", "add", prefix[1], "dev", "lo")
    pair.beta.announce_prefix(prefix)
    service = str(prefix[1]), PORT

    with (open_receiver(server, PORT) as receiver,
          open_sender(pair.non_member, 4, sender.addresses[4], PORT) as bare_socket,
          open_sender(sender, 4, sender.addresses[4], PORT) as tagged_socket):
        bare_socket.sendto(b"bare", service)
        pair.alliance.administer("prefix", "enforce", pair.beta.name)
        tagged_socket.sendto(b"tagged", service)

        assert receive_datagrams(receiver, 2) == [b"bare", b"tagged"]
