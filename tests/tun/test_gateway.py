"""Member routers on hosts that `zanmere-gateway` has set up, with native upstream traffic.

    subscriber -- gateway -- transit -- gateway -- subscriber
                                |
                            non-member
"""

import contextlib
import dataclasses
import ipaddress
import os
import re

import pytest

from support.hosts import DNS_ANSWER, DNS_NAME, Host, attach_host, create_host
from support.lab import Lab
from support.node import Node, is_process_running
from support.program import REPOSITORY_ROOT
from support.waiting import wait_until

GATEWAY_SCRIPT = REPOSITORY_ROOT / "packaging/zanmere-gateway"
DEVICE_MTU = 1412
IPERF_PORT = 5201
RULE_TABLES = (7301, 7302)

pytestmark = pytest.mark.parametrize("version", [4, 6])


@dataclasses.dataclass
class Site:
    router: Node
    gateway: Host
    subscriber: Host


class Network:
    """Three member sites and a non-member around a transit network that filters nothing."""

    def __init__(self, lab, stack):
        self.lab = lab
        self._stack = stack
        self._transit = self._create_host("transit")
        self._transit.run("sysctl", "net.ipv4.ip_forward=1", "net.ipv6.conf.all.forwarding=1")
        self.non_member = self._create_host("non-member", ["192.0.2.2", "2001:db8:ffff::2"])
        self._attach_to_transit(self.non_member, 0)
        self.sites = [self._create_site(member, index)
                      for index, member in enumerate(lab.list_nodes("member"), start=1)]
        lab.wait_until_ready()

    def _create_host(self, name, addresses=()):
        return self._stack.enter_context(create_host(f"test-{os.getpid()}-{name}", addresses))

    def _attach_to_transit(self, host, index, routed_networks=()):
        links = [ipaddress.ip_network(text)
                 for text in (f"192.0.2.{4 * index}/30", f"2001:db8:ffff:{index}::/64")]
        attach_host(host, self._transit, f"link{index}", links)
        for network, link in zip(routed_networks, links):
            self._transit.run("ip", "route", "add", network, "via", link[2])

    def _create_site(self, member, index):
        networks = list(map(ipaddress.ip_network, member.prefixes))
        gateway = self._create_host(f"gateway{index}", [network[1] for network in networks])
        subscriber = self._create_host(f"subscriber{index}", [network[2] for network in networks])
        attach_host(subscriber, gateway, "downlink", networks)
        self._attach_to_transit(gateway, index, networks)
        set_up_gateway(gateway)

        path = self.lab.get_config_path(member)
        path.write_text(path.read_text().partition("[member]")[0] + f"""[member]
            inside_device = "zm-inside"
            upstream_device = "zm-upstream"
            device_namespace = "{gateway.namespace}"
            """)
        self.lab.kill(member)
        self.lab.start(member)
        return Site(member, gateway, subscriber)


def set_up_gateway(gateway):
    gateway.run(GATEWAY_SCRIPT, "downlink", "uplink", "root")


@contextlib.contextmanager
def bypass_routers(sites):
    """Turns each gateway into an ordinary IP router."""
    try:
        for site in sites:
            for table in RULE_TABLES:
                site.gateway.run("ip", "-4", "rule", "flush", "table", table)
                site.gateway.run("ip", "-6", "rule", "flush", "table", table)
        yield
    finally:
        for site in sites:
            set_up_gateway(site.gateway)


def send_dns_query(sender, source, server_address):
    """Sends one query with any `source` address, and does not require an answer."""
    sender.run("ip", "address", "add", source, "dev", "lo")
    sender.run("dig", "-b", source, "+tries=1", "+timeout=1", f"@{server_address}", DNS_NAME,
               check=False)
    sender.run("ip", "address", "flush", "dev", "lo", "to", source)


def count_unsolicited_datagrams(host):
    return host.read_counter("UdpNoPorts") + host.read_counter("Udp6NoPorts")


@pytest.fixture(scope="module")
def network(is_isolated, tmp_path_factory):
    if not is_isolated:
        pytest.skip("creating TUN devices needs root")
    with contextlib.ExitStack() as stack, Lab(tmp_path_factory.mktemp("gateway") / "lab") as lab:
        lab.up("--shape", "3x1x1", "--borders", 1)
        yield Network(lab, stack)


@pytest.mark.parametrize("is_sender_member", [False, True])
def test_dns_reflection_reaches_victim_only_without_routers(network, version, is_sender_member):
    server, victim, member = (site.subscriber for site in network.sites)
    sender = member if is_sender_member else network.non_member
    initial_count = count_unsolicited_datagrams(victim)
    with server.start_dns_server():
        send_dns_query(sender, victim.addresses[version], server.addresses[version])
        # These answers would follow a reflected one along both parts of its path.
        assert sender.query_dns(server.addresses[version]) == DNS_ANSWER
        assert victim.query_dns(server.addresses[version]) == DNS_ANSWER
        assert count_unsolicited_datagrams(victim) == initial_count

        with bypass_routers(network.sites):
            send_dns_query(sender, victim.addresses[version], server.addresses[version])
            wait_until(lambda: count_unsolicited_datagrams(victim) == initial_count + 1,
                       "the victim receives the reflected answer")


def test_inside_address_of_gateway_receives_no_spoofed_packet(network, version):
    gateway, victim = network.sites[0].gateway, network.sites[1].subscriber
    initial_count = count_unsolicited_datagrams(gateway)
    send_dns_query(network.non_member, victim.addresses[version], gateway.addresses[version])
    victim.ping(gateway.addresses[version])
    assert count_unsolicited_datagrams(gateway) == initial_count


def test_traceroute_shows_both_gateways(network, version):
    source, destination = network.sites[:2]
    hops = [source.gateway, destination.gateway, destination.subscriber]
    expected = [hop.addresses[version] for hop in hops]
    assert source.subscriber.trace_route(expected[-1]) == expected


def test_traceroute_with_non_member_has_no_gap(network, version):
    hosts = [network.non_member, network.sites[0].subscriber]
    for source, destination in (hosts, reversed(hosts)):
        hops = source.trace_route(destination.addresses[version])
        assert "*" not in hops and hops[-1] == destination.addresses[version]


def test_full_sized_packet_gets_packet_too_big_and_passes_in_fragments(network, version):
    client, server = (site.subscriber for site in network.sites[:2])
    address = server.addresses[version]
    output = client.ping(address, "-M", "do", "-s", 1450, check=False)
    assert re.search(rf"(Frag needed and DF set \(mtu = |Packet too big: mtu=){DEVICE_MTU}", output)
    # An IPv6 server learns the MTU from the Packet Too Big for its first reply.
    client.ping(address, "-s", 1450, "-w", 20)
    if version == 4:
        client.run("ip", "route", "flush", "cache")
        client.ping(address, "-M", "dont", "-s", 1472)


def test_tcp_fits_the_path_by_mss_clamping(network, version):
    client, server = (site.subscriber for site in network.sites[1:])
    with server.start_server(IPERF_PORT, "iperf3", "--server"):
        client.run("iperf3", "--client", server.addresses[version], "--bidir", "--time", 1)
    for source, destination in ((client, server), (server, client)):
        assert "mtu" not in source.run("ip", "route", "get", destination.addresses[version])


@pytest.mark.parametrize("are_devices_deleted", [False, True])
def test_dead_router_fails_closed(network, version, are_devices_deleted):
    site = network.sites[2]
    hosts = [network.non_member, site.subscriber]
    counter = {4: "IcmpInEchos", 6: "Icmp6InEchos"}[version]
    if are_devices_deleted:
        pid = network.lab.get_node(site.router).pid
        for device in ("zm-inside", "zm-upstream"):
            site.gateway.run("ip", "link", "delete", device)
        wait_until(lambda: not is_process_running(pid), "the router exits")
    else:
        network.lab.kill(site.router)
    try:
        for source, destination in (hosts, reversed(hosts)):
            initial_count = destination.read_counter(counter)
            source.ping(destination.addresses[version], check=False)
            assert destination.read_counter(counter) == initial_count
    finally:
        set_up_gateway(site.gateway)
        network.lab.start(site.router)
        network.lab.wait_until_ready()
    network.non_member.ping(site.subscriber.addresses[version])
