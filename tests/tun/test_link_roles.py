"""The links of real carriers: to customers, to other sites, and without Ethernet."""

import contextlib
import fcntl
import os
import select
import signal
import struct

import pytest

from carrier.deliveries import PORT, connect_neighbor, count_deliveries, wait_for_deliveries
from carrier.host_traffic import (HostTraffic, check_flows, check_tcp, create_flows,
                                  create_forbidden_flows, create_two_way_flows)
from carrier.network import VERSIONS, add_filter, parse_networks
from support.hosts import Host
from support.namespaces import enter_network_namespace
from support.traffic import BackgroundTask
from support.waiting import wait_until
from tun.programs import has_program
from tun.test_translated_fragments import PUBLIC_ADDRESSES, add_nat_rule

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
UNROUTED_ADDRESSES = {4: "203.0.113.9", 6: "2001:db8:eeee::9"}
# The router inspects the packets of this source, because it embeds an IPv4 address.
INSPECTED_SOURCE = "64:ff9b::c000:201"


def connect_network(testbed, gateway):
    """Returns a non-member behind a new link of `gateway`, and the gateway's name of that link."""
    link = connect_neighbor(testbed, gateway)
    link.host.addresses = link.addresses
    for network in link.networks.values():
        gateway.uplink.peer.add_route(network)
        gateway.upstream.announce_prefix(network)
    return link.host, link.peer.name


def test_unprotected_network_behind_an_inside_link_needs_no_list(testbed, pair):
    gateway = pair.beta.gateway
    customer, link = connect_network(testbed, gateway)

    gateway.run_setup_command(link, gateway.uplink.name)

    partners = pair.non_member, pair.alpha.host, pair.beta.host
    check_flows([flow for partner in partners for flow in create_two_way_flows(customer, partner)]
                + create_forbidden_flows(customer, pair.non_member, UNROUTED_ADDRESSES)
                + create_forbidden_flows(customer, pair.beta.host, pair.alpha.host.addresses))
    add_filter(gateway.host, "prerouting", "meta mark set 0")
    check_flows(create_flows(pair.beta.host, pair.non_member)
                + create_forbidden_flows(customer, pair.non_member, UNROUTED_ADDRESSES))


def test_customer_uses_only_the_sources_that_are_routed_to_it(testbed, pair):
    gateway = pair.beta.gateway
    customer, link = connect_network(testbed, gateway)
    partners = pair.non_member, pair.alpha.host, pair.beta.host
    spoofed_flows = [flow for partner in partners
                     for sources in (pair.beta.host.addresses, UNROUTED_ADDRESSES)
                     for flow in create_forbidden_flows(customer, partner, sources)]

    gateway.run_setup_command("--customer", link)

    assert f"customer links: {link}\n" in gateway.run_setup_command("--status")
    check_flows([flow for partner in partners for flow in create_two_way_flows(customer, partner)]
                + spoofed_flows, rate_per_flow=20)
    wait_until(lambda: gateway.router.fetch_metrics()[
        'zanmere_dropped_packets_total{reason="source_not_owned"}'] > 0, "the drops are counted")
    gateway.signal_watcher(signal.SIGKILL)
    gateway.host.run("nft", "flush ruleset")
    check_flows(create_flows(pair.beta.host, pair.alpha.host) + spoofed_flows, rate_per_flow=20)


def test_backbone_carries_validated_packets_to_the_other_site(testbed):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, testbed.west)
    non_member = testbed.add_host("non-member", testbed.west)
    first, second = beta.gateways
    backbone = testbed.network.connect(first.host, "backbone", second.host, beta.get_subnets(9))
    for prefix in parse_networks(*beta.host.addresses.values()):
        backbone.add_route(prefix)
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    for gateway, link in (first, backbone), (second, backbone.peer):
        gateway.run_setup_command("--sibling", link.name)
    for version in VERSIONS:
        wait_for_deliveries(alpha.host, beta.host, version)

    check_flows(create_flows(alpha.host, beta.host, count=8) + create_flows(non_member, beta.host)
                + create_forbidden_flows(non_member, beta.host, alpha.host.addresses),
                rate_per_flow=20)

    # A host that is no gateway any more forwards whatever it gets.
    first.router.kill()
    first.run_setup_command("--undo")
    spoofer = Host(first.host.namespace, alpha.host.addresses.values())
    wait_until(lambda: count_deliveries(spoofer, beta.host, count=5) == 0, "the link is closed")
    wait_for_deliveries(Host(first.host.namespace, [UNROUTED_ADDRESSES[4]]), beta.host, count=5)


def test_routes_through_a_sibling_admit_no_source_on_another_link(testbed, pair):
    gateway = pair.beta.gateway
    sibling, link = connect_network(testbed, gateway)
    gateway.run_setup_command("--sibling", link)
    for prefix in parse_networks("200.0.0.0/5", "2001:db8:e000::/36"):
        gateway.host.run("ip", "route", "add", prefix, "via", sibling.addresses[prefix.version])
    customer = Host(sibling.namespace, UNROUTED_ADDRESSES.values())

    check_flows(create_flows(customer, pair.non_member)
                + create_forbidden_flows(pair.beta.host, pair.non_member, UNROUTED_ADDRESSES))


class PointToPointLink(BackgroundTask):
    """Joins two hosts with a link "tunnel" that has no link layer, like PPP or WireGuard."""

    def __init__(self, stack, *hosts):
        self._descriptors = []
        for host in hosts:
            with enter_network_namespace(host.namespace):
                descriptor = os.open("/dev/net/tun", os.O_RDWR)
            stack.callback(os.close, descriptor)
            fcntl.ioctl(descriptor, TUNSETIFF,
                        struct.pack("16sH22x", b"tunnel", IFF_TUN | IFF_NO_PI))
            host.run("ip", "link", "set", "tunnel", "up")
            self._descriptors.append(descriptor)

    def _run(self):
        while not self._stop_event.is_set():
            for descriptor in select.select(self._descriptors, [], [], 0.1)[0]:
                os.write(sum(self._descriptors) - descriptor, os.read(descriptor, 65536))


def test_upstream_link_without_ethernet(testbed):
    pair = testbed.prepare_pair()
    gateway, transit = pair.beta.gateway, testbed.east.host
    with contextlib.ExitStack() as stack:
        stack.enter_context(PointToPointLink(stack, gateway.host, transit))
        for prefix in parse_networks("0.0.0.0/0", "::/0"):
            gateway.host.run("ip", "route", "replace", prefix, "dev", "tunnel")
        for prefix in pair.beta.prefixes:
            transit.run("ip", "route", "replace", prefix, "dev", "tunnel")
        gateway.host.run("ip", "route", "replace", "0.0.0.0/0", "dev", "tunnel",
                         "src", gateway.uplink.addresses[4])
        gateway.run_setup_command(gateway.downlink.name, "tunnel", "root")
        pair.enrol()

        check_flows(pair.create_flows(), rate_per_flow=20)
        check_tcp(pair.alpha.host, pair.beta.host)
        inspected = Host(pair.non_member.namespace, [INSPECTED_SOURCE] * 2)
        wait_for_deliveries(inspected, pair.beta.host, 6, 5)


def test_several_upstream_links_with_strict_reverse_path_filters(testbed, pair):
    gateway = pair.beta.gateway
    link = testbed.network.connect(gateway.host, "peering", testbed.west.host)
    inspected = Host(pair.non_member.namespace, [INSPECTED_SOURCE] * 2)
    for prefix in pair.alpha.prefixes:
        link.add_route(prefix)
    link.peer.add_route(pair.beta.prefixes[1])
    gateway.host.run("sysctl", "net.ipv4.conf.all.rp_filter=1")
    gateway.host.run("nft", "add table ip6 operator; add chain ip6 operator forward { type filter "
                     "hook forward priority 0; }; add rule ip6 operator forward "
                     f"ip6 saddr {INSPECTED_SOURCE} iifname != peering drop")

    gateway.run_setup_command(gateway.downlink.name, link.name)

    check_flows(pair.create_flows())
    # An inspected packet continues on the link on which it has arrived.
    wait_for_deliveries(inspected, pair.beta.host, 6, 5)


def test_upstream_link_without_carrier_loses_no_packet_for_a_member(testbed, pair):
    """The routes stay, as they do until BGP has converged. The tagged datagrams use `uplink`."""
    gateway = pair.beta.gateway
    link = testbed.network.connect(gateway.host, "peering", testbed.west.host)
    for prefix in pair.alpha.prefixes:
        link.add_route(prefix)
    gateway.run_setup_command(gateway.downlink.name, link.name)

    with HostTraffic(create_two_way_flows(pair.alpha.host, pair.beta.host)) as traffic:
        link.peer.set_link("down")
        wait_until(lambda: "linkdown" in gateway.host.run("ip", "route"), "the carrier is lost")
        traffic.wait_for_delivery()

    traffic.assert_delivered()


@pytest.mark.parametrize("uses_netfilter", [0, 1])
def test_upstream_bridge_validates_before_nat(testbed, uses_netfilter):
    pair = testbed.prepare_pair()
    gateway, uplink = pair.beta.gateway, pair.beta.gateway.uplink
    gateway.host.run("sh", "-ec", "ip address flush dev uplink; ip link add wan up type bridge; "
                     "ip link set uplink master wan")
    gateway.host.run("sysctl", *(f"net.bridge.bridge-nf-call-{name}={uses_netfilter}"
                                 for name in ("iptables", "ip6tables")))
    uplink.name = "wan"
    for version, address in uplink.addresses.items():
        gateway.host.run("ip", "address", "add", f"{address}/{uplink.networks[version].prefixlen}",
                         "dev", "wan", *["nodad"] * (version == 6))
    uplink.add_default_routes()
    pair.enrol()
    (private,) = parse_networks("192.168.7.1")
    pair.beta.host.run("ip", "address", "add", private, "dev", "lo")
    gateway.downlink.add_route(private)
    add_nat_rule(gateway.host, "prerouting", "dstnat",
                 f"iifname wan ip daddr {PUBLIC_ADDRESSES[4]} "
                 f"udp dport {PORT} dnat to {private[0]}")
    service = Host(pair.beta.host.namespace, [PUBLIC_ADDRESSES[4]])

    check_flows(pair.create_flows())
    for client in pair.non_member, pair.alpha.host:
        wait_for_deliveries(client, service, count=5)
    spoofer = Host(pair.non_member.namespace, pair.alpha.host.addresses.values())
    assert count_deliveries(spoofer, service) == 0


def test_recreated_link_stays_closed_until_it_has_its_programs(testbed, pair):
    gateway = pair.beta.gateway
    link = testbed.network.connect(gateway.host, "peering", testbed.network.create_host("old"))
    gateway.run_setup_command(gateway.downlink.name, link.name)
    gateway.signal_watcher(signal.SIGKILL)
    gateway.host.run("ip", "link", "delete", link.name)

    link = testbed.network.connect(gateway.host, "peering", testbed.network.create_host("new"))
    link.peer.add_default_routes()

    for host, end in (gateway.host, link), (link.peer.host, link.peer):
        for address in end.peer.addresses.values():
            mac_address = end.peer.host.run("cat", f"/sys/class/net/{end.peer.name}/address")
            host.run("ip", "neighbor", "replace", address, "lladdr", mac_address.strip(),
                     "dev", end.name)
    assert not has_program(gateway.host, link.name)
    peer = Host(link.peer.host.namespace, link.peer.addresses.values())
    spoofed_flows = [flow for receiver in (pair.beta.host, gateway.get_inside_host())
                     for flow in create_forbidden_flows(peer, receiver, pair.alpha.host.addresses)]
    check_flows(create_flows(pair.non_member, pair.beta.host) + spoofed_flows)
    gateway.set_up()
    check_flows(create_flows(peer, pair.beta.host) + spoofed_flows)


def test_hosts_own_tc_filters_shape_and_mirror_the_traffic(testbed, pair):
    gateway = pair.beta.gateway
    monitor = connect_neighbor(testbed, gateway).peer
    gateway.host.run("ip", "link", "add", "shaper", "up", "type", "ifb")
    for link, action in ((gateway.uplink, "redirect dev shaper"),
                         (gateway.downlink, f"mirror dev {monitor.name}")):
        gateway.host.run("tc", "qdisc", "replace", "dev", link.name, "clsact")
        gateway.host.run(*f"tc filter add dev {link.name} ingress u32 match u32 0 0 flowid 1:1 "
                         f"action mirred egress {action}".split())

    gateway.set_up()

    check_flows(pair.create_flows())
