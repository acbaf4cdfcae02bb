"""The traffic of a gateway's own addresses."""

import shutil
import signal
import socket

import pytest

from carrier.deliveries import connect_neighbor, count_deliveries, wait_for_deliveries
from carrier.host_traffic import (TcpConnection, check_flows, check_tcp, create_flows,
                                  create_forbidden_flows, create_two_way_flows, open_socket)
from carrier.network import VERSIONS, parse_networks
from support.hosts import Host
from support.waiting import DEFAULT_TIMEOUT_S, wait_until
from tun.programs import has_program

BGP_PORT = 179
NODE_PORT = 65_000


def add_loopback_addresses(gateway, *addresses):
    for prefix in parse_networks(*addresses):
        gateway.host.run("ip", "address", "add", prefix, "dev", "lo")
        gateway.uplink.peer.add_route(prefix)
        gateway.upstream.announce_prefix(prefix)
    return Host(gateway.host.namespace, addresses)


def test_protected_address_of_the_host_behaves_like_a_subscribers(pair):
    loopback = add_loopback_addresses(pair.beta.gateway, "10.2.255.1", "2001:db8:2:ff::1")

    for host in loopback, pair.beta.gateway.get_inside_host():
        partners = pair.alpha.host, pair.non_member
        flows = create_forbidden_flows(pair.non_member, host, pair.alpha.host.addresses)
        for partner in partners:
            flows += create_flows(partner, host)
        check_flows(flows + create_flows(pair.non_member, host, size=4000))
        for partner in partners:
            check_tcp(partner, host)
            check_tcp(host, partner)


def test_devices_get_no_copy_of_an_address(testbed):
    """FRR forgets a session's IPv6 next hop when any link reports a change of that address."""
    gateway = testbed.add_site("alpha", testbed.west).gateway
    gateway.set_up()

    addresses = gateway.host.run("ip", "-brief", "address", "show", "type", "tun")

    assert [line.split()[2:] for line in addresses.splitlines()] == [[], []]


def test_error_about_a_tagged_packet_has_a_source_that_gets_a_tag(testbed):
    pair = testbed.prepare_pair()
    # The kernel prefers an address of `lo`, and one that shares a long prefix with the destination.
    add_loopback_addresses(pair.beta.gateway, "203.0.113.1", "2001:db8::1")
    gateway = pair.beta.gateway.get_inside_host()
    pair.enrol()

    for version, address in pair.beta.host.addresses.items():
        assert pair.alpha.host.trace_route(address)[1:] == [gateway.addresses[version], address]


def test_inbound_connection_to_a_node_port_is_validated(pair):
    host = add_loopback_addresses(pair.beta.gateway, "10.2.255.1", "2001:db8:2:ff::1")

    with open_socket(host, socket.AF_INET) as server:
        server.bind((host.addresses[4], NODE_PORT))
        server.listen()
        with open_socket(pair.non_member, socket.AF_INET) as client, pytest.raises(TimeoutError):
            client.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
            client.settimeout(1)
            client.bind((pair.alpha.host.addresses[4], 0))
            client.connect((host.addresses[4], NODE_PORT))
        assert not host.run("ss", "-Htn", "state", "syn-recv")
        for partner in pair.non_member, pair.alpha.host:
            with open_socket(partner, socket.AF_INET) as client:
                client.settimeout(DEFAULT_TIMEOUT_S)
                client.connect((host.addresses[4], NODE_PORT))


def test_unprotected_loopback_address_outlasts_the_lease_only_for_routing_and_nodes(testbed):
    alpha, beta = (testbed.add_site(name, testbed.east) for name in ("alpha", "beta"))
    non_member = testbed.add_host("non-member", testbed.west)
    open_host = add_loopback_addresses(alpha.gateway, "203.0.113.2", "2001:db8:eeee::2")
    host = add_loopback_addresses(beta.gateway, "203.0.113.1", "2001:db8:eeee::1")
    alpha.configure_routers(deliver_bare_without_lease=True)
    alliance = testbed.create_alliance("federation", testbed.west,
                                       [host, testbed.add_host("replica", testbed.west), open_host])
    alliance.enrol(alpha, beta)

    for site in alpha, beta:
        site.gateway.router.kill()

    assert count_deliveries(non_member, host) == 50
    wait_until(lambda: all(count_deliveries(non_member, host, version, count=5) == 0
                           for version in VERSIONS), "the lease has ended")
    check_flows(create_two_way_flows(non_member, open_host)
                + create_two_way_flows(beta.host, host))
    check_tcp(non_member, open_host)
    with TcpConnection(non_member, host, 6, BGP_PORT):
        # The replica on `host` is now part of every majority.
        alliance.replicas[2].kill()
        beta.gateway.router.start()
        beta.wait_until_ready()
    wait_for_deliveries(non_member, host)


def test_unlisted_link_reaches_its_own_address_but_no_inside_address(testbed, pair):
    gateway = pair.beta.gateway
    operator = testbed.network.create_host("operator")
    link = testbed.network.connect(operator, "uplink", gateway.host, pair.beta.get_subnets(9))
    operator.addresses = link.addresses
    link.add_default_routes()
    management = Host(gateway.host.namespace, link.peer.addresses.values())
    wait_until(lambda: has_program(gateway.host, link.peer.name), "the link has its program")

    for _ in "with the watcher", "without it":
        check_flows(create_two_way_flows(operator, management) + create_forbidden_flows(
            operator, gateway.get_inside_host(), pair.alpha.host.addresses))
        gateway.signal_watcher(signal.SIGKILL)
        gateway.host.run("nft", "flush ruleset")


def test_new_address_is_reachable_before_the_watcher_has_seen_it(testbed, pair):
    gateway = pair.beta.gateway
    link = connect_neighbor(testbed, gateway)
    operator = Host(link.host.namespace, link.addresses.values())
    wait_until(lambda: has_program(gateway.host, link.peer.name), "the link has its program")
    gateway.signal_watcher(signal.SIGKILL)

    loopback = add_loopback_addresses(gateway, "203.0.113.1", "2001:db8:eeee::1")
    protected = add_loopback_addresses(gateway, "10.2.255.1", "2001:db8:2:ff::1")
    management = Host(gateway.host.namespace, [address + "0" for address in
                                               link.peer.addresses.values()])
    for address in management.addresses.values():
        gateway.host.run("ip", "address", "add", address, "dev", link.peer.name)

    def create_spoofed_flows():
        return [flow for sender in (operator, pair.non_member)
                for flow in create_forbidden_flows(sender, protected, pair.alpha.host.addresses)
                ] + create_forbidden_flows(operator, pair.beta.host, operator.addresses)

    check_flows([flow for ends in ((operator, management), (operator, loopback),
                                   (pair.non_member, loopback), (pair.alpha.host, protected))
                 for flow in create_flows(*ends)] + create_spoofed_flows(), rate_per_flow=20)
    gateway.host.run("nft", "flush ruleset")
    check_flows(create_flows(operator, management) + create_spoofed_flows(), rate_per_flow=20)


def test_router_connects_from_a_protected_loopback_address(testbed):
    pair = testbed.prepare_pair()
    gateway = pair.beta.gateway
    loopback = add_loopback_addresses(gateway, "10.2.255.1", "2001:db8:2:ff::1")
    gateway.uplink.add_route(*parse_networks("0.0.0.0/0"), "src", loopback.addresses[4])
    gateway.set_outside_address(loopback.addresses[4])

    pair.enrol()

    check_flows(pair.create_flows()
                + create_forbidden_flows(pair.non_member, loopback, pair.alpha.host.addresses))
    assert "10.2.255.1:6" in gateway.host.run("ss", "-Htn", "state", "established")


def test_replicas_run_on_the_protected_addresses_of_gateways(testbed):
    sites = [testbed.add_site(name, testbed.west) for name in ("alpha", "beta", "gamma")]
    alliance = testbed.create_alliance("federation", testbed.west,
                                       [site.gateway.get_inside_host() for site in sites])
    for site in sites:
        alliance.enrol(site)

    routers = [site.gateway.router for site in sites]
    for router in routers:
        router.kill()
        shutil.rmtree(router.data_directory)
    for router in routers:
        router.start()

    for router in routers:
        router.wait_until_ready()
    check_flows(create_two_way_flows(sites[0].host, sites[1].host))


def test_routing_session_with_a_protected_address_of_the_host_needs_no_tag(testbed):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, uplink_networks=alpha.get_subnets(9))
    loopback = add_loopback_addresses(beta.gateway, "10.2.255.1", "2001:db8:2:ff::1")
    neighbor = Host(testbed.east.host.namespace, beta.gateway.uplink.peer.addresses.values())
    beta.configure_routers(
        routing_peers=[*loopback.addresses.values(), *neighbor.addresses.values()])
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)

    for host in loopback, beta.gateway.host:
        with TcpConnection(host, neighbor, 4, BGP_PORT), TcpConnection(neighbor, host, 6, BGP_PORT):
            pass
