"""Paths whose MTU is below that of the gateways' own links."""

import random
import re
import time

import pytest

from carrier.capture import LinkCapture
from carrier.host_traffic import HostTraffic, TcpConnection, check_flows, check_tcp, create_flows
from carrier.network import VERSIONS, add_filter
from support.packets import IP_HEADER_SIZES
from support.waiting import wait_until

ICMP_HEADER_SIZE = 8
# The outer headers, and the step of the search for the path MTU.
MAX_MTU_REDUCTION = 160
BURST_OPTIONS = {"rate_per_flow": 600, "burst_size": 30}

for_each_path = pytest.mark.parametrize("outer_version, mtu, is_icmp_dropped", [
    (4, 1400, True), (6, 1400, True), (6, 1492, True), (4, 1400, False)])


def narrow_core_link(testbed, mtu, is_icmp_dropped=True):
    """Lowers the MTU between the transit routers, which from now on drop fragments."""
    for transit in testbed.west, testbed.east:
        add_filter(transit.host, "forward", "ip frag-off & 0x3fff != 0 drop",
                   "exthdr frag exists drop")
        if is_icmp_dropped:
            add_filter(transit.host, "output", "icmp type destination-unreachable drop",
                       "icmpv6 type packet-too-big drop")
    testbed.west.core.set_mtu(mtu)


@for_each_path
def test_tcp_crosses_a_narrow_path(testbed, mtu, is_icmp_dropped):
    narrow_core_link(testbed, mtu, is_icmp_dropped)
    pair = testbed.build_pair()

    check_tcp(pair.alpha.host, pair.beta.host)


@for_each_path
def test_bursts_of_small_packets_cross_a_narrow_path(testbed, mtu, is_icmp_dropped):
    narrow_core_link(testbed, mtu, is_icmp_dropped)
    pair = testbed.build_pair()

    check_flows(create_flows(pair.alpha.host, pair.beta.host, size=200), duration_s=3,
                **BURST_OPTIONS)


@pytest.mark.parametrize("outer_version, mtu", [(4, 1200), (4, 576)])
def test_large_state_crosses_an_ipv4_path_below_the_ipv6_minimum(testbed, mtu):
    pair = testbed.build_pair()
    narrow_core_link(testbed, mtu)
    addresses = random.Random(1).sample(range(1 << 16), 1000)
    prefixes = [f"10.1.{address >> 8}.{address % 256}/32" for address in addresses]
    pair.alliance.administer("prefix", "add", pair.alpha, *prefixes)

    # A new process gets a lease only with the current state.
    pair.beta.gateway.router.kill()
    pair.beta.gateway.router.start()
    pair.beta.wait_until_ready()

    check_tcp(pair.alpha.host, pair.beta.host, [4])


@pytest.mark.parametrize("outer_version", [6])
def test_control_connections_and_large_datagrams_cross_a_path_of_1280_bytes(testbed):
    narrow_core_link(testbed, 1280)
    pair = testbed.build_pair()

    check_flows([flow for size in (1280, 1500, 4000)
                 for flow in create_flows(pair.alpha.host, pair.beta.host, size)])
    check_tcp(pair.alpha.host, pair.beta.host)


def test_traffic_continues_when_a_path_between_borders_narrows(testbed):
    sites = testbed.add_site("alpha", testbed.west), testbed.add_site("beta", testbed.east)
    for region, site in zip(testbed.build_hierarchy(), sites):
        region.enrol(site)
    hosts = [site.host for site in sites]

    with (HostTraffic(create_flows(*hosts, size=200), **BURST_OPTIONS) as traffic,
          TcpConnection(*hosts, 4), TcpConnection(*hosts, 6)):
        time.sleep(2)
        narrow_core_link(testbed, 1400)
        time.sleep(3)

    traffic.assert_delivered()


@pytest.mark.parametrize("version", VERSIONS)
def test_sending_host_is_told_an_mtu_that_passes(testbed, version):
    narrow_core_link(testbed, 1400)
    pair = testbed.build_pair()

    def send_ping(size, **options):
        return pair.alpha.host.ping(pair.beta.host.addresses[version], "-M", "do", "-s",
                                    size - IP_HEADER_SIZES[version] - ICMP_HEADER_SIZE, **options)

    match = wait_until(lambda: re.search(r"mtu ?= ?(\d+)", send_ping(1400, check=False)),
                       "the sender gets Packet Too Big", timeout_s=15)
    assert int(match[1]) >= 1400 - MAX_MTU_REDUCTION
    send_ping(int(match[1]))


def test_configured_path_mtu_limits_every_outer_packet(testbed):
    pair = testbed.build_pair(path_mtu=1400)

    with LinkCapture(testbed.west.core) as capture:
        check_tcp(pair.alpha.host, pair.beta.host)

    assert 1400 - MAX_MTU_REDUCTION < max(packet.size for packet in capture.packets) <= 1400
    assert pair.alpha.gateway.host.read_counter("IpFragCreates") == 0
