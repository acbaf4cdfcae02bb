"""Spoofed sources that are wrapped in another packet or in another address."""

import ipaddress
import time

import pytest

from carrier.gateways import OUTSIDE_PORT
from carrier.host_traffic import (UDP_PORT, HostTraffic, Route, check_flows, create_flow,
                                  create_flows, open_sender)
from carrier.network import VERSIONS
from support.packets import build_udp_packet

UNPROTECTED_ADDRESSES = {4: "203.0.113.9", 6: "2001:db8:eeee::9"}
TEREDO_SERVER = 0xC0000201
# Each maps an IPv4 address to an IPv6 address, both as integers.
EMBEDDINGS = {
    "nat64": lambda address: 0x0064FF9B << 96 | address,
    # The layout of a /48, with a suffix that a translator ignores.
    "local-nat64": lambda address: (0x0064FF9B0001 << 80 | address >> 16 << 64
                                    | address % 2**16 << 40 | 1),
    "6to4": lambda address: 0x2002 << 112 | address << 80 | 1,
    "teredo": lambda address: 0x20010000 << 96 | TEREDO_SERVER << 64 | address ^ 0xFFFFFFFF,
}


@pytest.mark.parametrize("outer_version", VERSIONS)
def test_gateway_unwraps_no_bare_packet_from_its_outside_endpoint(testbed, outer_version):
    pair = testbed.build_pair()
    endpoint = pair.beta.gateway.uplink.addresses[outer_version], OUTSIDE_PORT

    with HostTraffic(create_flows(pair.non_member, pair.beta.host)) as traffic:
        for host in pair.non_member, pair.alpha.host:
            with open_sender(host, outer_version, host.addresses[outer_version]) as sender:
                for version, source in UNPROTECTED_ADDRESSES.items():
                    sender.sendto(build_udp_packet(source, pair.beta.host.addresses[version],
                                                   b"unwrapped", destination_port=UDP_PORT),
                                  endpoint)
        time.sleep(1)

    traffic.assert_delivered()


def test_source_that_embeds_a_member_address_is_dropped(testbed):
    def embed_address(host):
        ipv4_address = int(ipaddress.IPv4Address(host.addresses[4]))
        return [str(ipaddress.IPv6Address(embed(ipv4_address))) for embed in EMBEDDINGS.values()]

    pair = testbed.build_pair()
    hosts = pair.non_member, pair.beta.host

    check_flows([create_flow(Route(*hosts, 6, source), is_genuine=owner is pair.non_member)
                 for owner in (pair.non_member, pair.alpha.host)
                 for source in embed_address(owner)])
