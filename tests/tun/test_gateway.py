"""Member routers on hosts that `zanmere-gateway` has set up, with native upstream traffic."""

import contextlib
import random
import re
import signal
import socket
import time

import pytest

from support.gateways import GATEWAY_PROGRAM, Network, set_up_gateway, wait_until_in_force
from support.hosts import DNS_ANSWER, DNS_NAME
from support.namespaces import enter_network_namespace
from support.waiting import wait_until

INNER_MTU = 1404
DEVICE_QUEUE_LENGTH = 4096
DISCARD_PORT = 9
LEASE_DURATION_S = 15
IPERF_PORT = 5201

pytestmark = pytest.mark.parametrize("version", [4, 6])


@contextlib.contextmanager
def bypass_routers(sites):
    """Turns each gateway into an ordinary IP router."""
    try:
        for site in sites:
            site.gateway.run(GATEWAY_PROGRAM, "--undo")
            site.gateway.run("sysctl", "net.ipv4.ip_forward=1", "net.ipv6.conf.all.forwarding=1")
        yield
    finally:
        for site in sites:
            set_up_gateway(site.gateway)
            wait_until_in_force(site.gateway)


def send_dns_query(sender, source, server_address):
    """Sends one query with any `source` address, and does not require an answer."""
    sender.run("ip", "address", "add", source, "dev", "lo")
    output = sender.run("dig", "-b", source, "+tries=1", "+timeout=1", f"@{server_address}",
                        DNS_NAME, check=False)
    assert "timed out" in output
    sender.run("ip", "address", "flush", "dev", "lo", "to", source)


def count_unsolicited_datagrams(host):
    return host.read_counter("UdpNoPorts") + host.read_counter("Udp6NoPorts")


@pytest.fixture(scope="module")
def network(is_isolated, tmp_path_factory):
    if not is_isolated:
        pytest.skip("creating TUN devices needs root")
    with contextlib.ExitStack() as stack:
        yield Network(tmp_path_factory.mktemp("gateway"), stack)


@pytest.fixture(autouse=True)
def forbid_outer_fragments(network):
    initial_count = network.count_outer_fragments()
    yield
    assert network.count_outer_fragments() == initial_count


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


def test_traceroute_with_non_member_shows_the_gateway_once(network, version):
    hosts = [network.non_member, network.sites[0].subscriber]
    for source, destination in (hosts, reversed(hosts)):
        hops = source.trace_route(destination.addresses[version])
        assert "*" not in hops and hops[2:] == [destination.addresses[version]]


def test_full_sized_packet_gets_packet_too_big_and_passes_in_fragments(network, version):
    client, server = (site.subscriber for site in network.sites[:2])
    address = server.addresses[version]
    output = client.ping(address, "-M", "do", "-s", 1450, check=False)
    assert re.search(rf"(Frag needed and DF set \(mtu = |Packet too big: mtu=){INNER_MTU}", output)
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


def test_curl_downloads_intact_file(network, version, tmp_path):
    client, server = (site.subscriber for site in network.sites[1:])
    path = tmp_path / "served"
    path.write_bytes(random.randbytes(4_000_000))
    with server.start_http_server(tmp_path):
        client.run(*server.make_download_command(version, path, tmp_path / "copy"))
    assert (tmp_path / "copy").read_bytes() == path.read_bytes()


def test_overflow_of_a_device_queue_is_in_the_metrics(network, version):
    site, metric = network.sites[0], "zanmere_device_dropped_packets_total"
    initial_count = site.router.fetch_metrics()[metric]
    family = {4: socket.AF_INET, 6: socket.AF_INET6}[version]
    (pid,) = site.lab.send_signal(signal.SIGSTOP, site.router)
    wait_until(lambda: set(site.gateway.run("ps", "-Lo", "state=", pid).split()) == {"T"},
               "every thread of the router has stopped")
    with (enter_network_namespace(site.subscriber.namespace),
          socket.socket(family, socket.SOCK_DGRAM) as sender):
        for _ in range(2 * DEVICE_QUEUE_LENGTH):
            sender.sendto(b"", (network.sites[1].subscriber.addresses[version], DISCARD_PORT))
    site.lab.resume(site.router)
    network.wait_until_ready()

    drop_count = site.router.fetch_metrics()[metric] - initial_count
    # The gateway's kernel can add a few packets of its own.
    assert drop_count == pytest.approx(DEVICE_QUEUE_LENGTH, rel=0.01)


def test_dead_router_fails_closed_with_its_lease(network, version):
    site = network.sites[2]
    hosts = [network.non_member, site.subscriber]
    counter = {4: "IcmpInEchos", 6: "Icmp6InEchos"}[version]
    site.lab.kill(site.router)
    try:
        time.sleep(LEASE_DURATION_S)
        for source, destination in (hosts, reversed(hosts)):
            initial_count = destination.read_counter(counter)
            source.ping(destination.addresses[version], check=False)
            assert destination.read_counter(counter) == initial_count
    finally:
        site.lab.start(site.router)
        network.wait_until_ready()
    network.non_member.ping(site.subscriber.addresses[version])
