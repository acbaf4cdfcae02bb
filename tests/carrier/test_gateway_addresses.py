"""The protected addresses of a router's own host accept no spoofed packet."""

import ipaddress

import pytest

from carrier.back_ends import DpdkGateway
from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.gateways import TunGateway
from carrier.host_traffic import (TcpConnection, check_flows, check_tcp, create_flows,
                                  create_forbidden_flows, create_two_way_flows)
from carrier.network import VERSIONS, add_filter, parse_networks, remove_filters
from carrier.test_infrastructure import BGP_PORT
from support.hosts import Host
from support.known_issues import check_no_loss, check_no_spoofing
from support.waiting import wait_until

OWN_LINK_NETWORKS = parse_networks("10.2.9.0/24", "2001:db8:2:9::/64")
LOOPBACK_ADDRESS = "10.9.0.1"


def check_spoofing(sender, source, receiver):
    check_no_spoofing(count_deliveries(Host(sender.namespace, [source]), receiver))


@pytest.fixture
def sites(testbed):
    """Returns alpha, beta and a non-member. Beta's upstream link has addresses of beta."""
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, uplink_networks=OWN_LINK_NETWORKS)
    for network in OWN_LINK_NETWORKS:
        beta.gateway.downlink.peer.add_route(network)
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    return alpha, beta, testbed.add_host("non-member", testbed.west)


@pytest.mark.parametrize("outer_version", VERSIONS)
def test_own_address_of_an_upstream_link_is_validated(testbed, sites):
    alpha, beta, non_member = sites
    gateway = beta.gateway
    host, neighbor = (Host(end.host.namespace, end.addresses.values())
                      for end in (gateway.uplink, gateway.uplink.peer))
    for version in VERSIONS:
        wait_for_deliveries(host, alpha.host, version, count=5)

    check_flows(create_two_way_flows(alpha.host, host) + create_two_way_flows(non_member, host)
                + create_two_way_flows(alpha.host, beta.host)
                + create_forbidden_flows(non_member, host, alpha.host.addresses))
    check_tcp(non_member, host)

    # Routing needs no router, and the next router gets a lease.
    gateway.router.kill()
    for end in host, neighbor:
        end.run("ip", "neighbor", "flush", "all")
    with TcpConnection(host, neighbor, 4, BGP_PORT), TcpConnection(neighbor, host, 6, BGP_PORT):
        check_spoofing(non_member, alpha.host.addresses[4], host)
    gateway.router.start()
    gateway.router.wait_until_ready()


@pytest.mark.parametrize("gateway_class", [DpdkGateway])
@pytest.mark.parametrize("outer_version", VERSIONS)
def test_own_address_of_a_host_device_is_validated(sites, outer_version):
    alpha, beta, non_member = sites
    host = beta.gateway.router.host
    wait_for_deliveries(non_member, host, count=5)

    check_spoofing(non_member, alpha.host.addresses[4], host)

    wait_for_deliveries(alpha.host, host, outer_version, count=5)
    check_flows(create_two_way_flows(non_member, host) + create_flows(host, alpha.host)
                + create_two_way_flows(alpha.host, beta.host)
                + create_forbidden_flows(non_member, host, alpha.host.addresses))
    for client in alpha.host, beta.host, non_member:
        check_tcp(client, host, [outer_version])


@pytest.mark.parametrize("gateway_class", [DpdkGateway])
def test_host_device_keeps_its_sessions_without_a_lease(testbed, sites):
    alpha, beta, non_member = sites
    router, upstream = beta.gateway.router, beta.gateway.uplink.peer
    neighbor = Host(upstream.host.namespace, upstream.addresses.values())
    add_filter(testbed.west.host, "forward",
               *(f"ip {field} {router.host.addresses[4]} ip protocol tcp drop"
                 for field in ("saddr", "daddr")))
    wait_until(lambda: "no lease" in router.fetch_page("/readyz")[1], "the lease has ended")

    check_spoofing(non_member, alpha.host.addresses[4], router.host)

    with (TcpConnection(router.host, neighbor, 4, BGP_PORT),
          TcpConnection(neighbor, router.host, 6, BGP_PORT)):
        check_tcp(beta.host, router.host, [4])
    remove_filters(testbed.west.host)
    router.wait_until_ready()


@pytest.mark.parametrize("gateway_class", [DpdkGateway])
def test_host_device_address_that_is_enforced_while_the_router_is_down_is_validated(testbed):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east)
    non_member, router = testbed.add_host("non-member", testbed.west), beta.gateway.router
    alliance = testbed.create_alliance("federation", testbed.west)
    alliance.enrol(alpha, beta)
    wait_for_deliveries(non_member, router.host, count=5)
    router.kill()
    alliance.administer("prefix", "add", beta.name, beta.gateway.uplink.networks[4])
    check_spoofing(non_member, alpha.host.addresses[4], router.host)
    add_filter(testbed.west.host, "forward",
               *(f"ip {field} {router.host.addresses[4]} ip protocol tcp drop"
                 for field in ("saddr", "daddr")))
    router.start()
    upstream = beta.gateway.uplink.peer
    neighbor = Host(upstream.host.namespace, upstream.addresses.values())

    with TcpConnection(neighbor, router.host, 4, BGP_PORT):
        check_spoofing(non_member, alpha.host.addresses[4], router.host)
    remove_filters(testbed.west.host)
    router.wait_until_ready()


@pytest.mark.parametrize("gateway_class", [DpdkGateway])
@pytest.mark.parametrize("is_on_trial", [True, False])
def test_member_reaches_an_upstream_router_with_an_own_address(testbed, is_on_trial):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, uplink_networks=OWN_LINK_NETWORKS)
    upstream = Host(testbed.east.host.namespace, beta.gateway.uplink.peer.addresses.values())
    alliance = testbed.create_alliance("federation", testbed.west)
    alliance.enrol(alpha)
    beta.configure_routers(pass_until_enrolled=is_on_trial)
    beta.start_routers(alliance)
    alliance.add_member(beta, *["--trial"] * is_on_trial)
    beta.wait_until_ready()
    # That router is outside the gateway, so it cannot exchange packets between enforced addresses.
    if not is_on_trial:
        alliance.administer("prefix", "exclude", beta.name,
                            *(f"{address}/{ipaddress.ip_address(address).max_prefixlen}"
                              for address in upstream.addresses.values()))

    for version in VERSIONS:
        wait_for_deliveries(alpha.host, beta.host, version, count=5)
        check_no_loss(count_deliveries(alpha.host, upstream, version))
        check_no_loss(count_deliveries(upstream, alpha.host, version))


@pytest.mark.parametrize("gateway_class", [DpdkGateway])
@pytest.mark.parametrize("outer_version, version", [(4, 6), (6, 4)])
def test_member_reaches_a_further_address_of_a_host_device(sites, version):
    alpha, beta, non_member = sites
    host = beta.gateway.router.host
    wait_for_deliveries(non_member, host, version, count=5)

    check_no_loss(count_deliveries(alpha.host, host, version))
    for client in alpha.host, beta.host:
        check_tcp(client, host, [version])


@pytest.mark.parametrize("gateway_class", [TunGateway])
@pytest.mark.parametrize("is_killed", [True, False])
def test_address_that_is_enforced_while_the_router_has_no_lease_is_validated(testbed, is_killed):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, testbed.east)
    non_member, gateway = testbed.add_host("non-member", testbed.west), beta.gateway
    (prefix,), host = parse_networks(LOOPBACK_ADDRESS), Host(gateway.host.namespace,
                                                             [LOOPBACK_ADDRESS])
    host.run("ip", "address", "add", LOOPBACK_ADDRESS, "dev", "lo")
    beta.announce_prefix(prefix, [gateway])
    alliance = testbed.create_alliance("federation", testbed.west)
    alliance.enrol(alpha, beta)
    wait_for_deliveries(non_member, host, count=5)
    if is_killed:
        gateway.router.kill()
    else:
        add_filter(testbed.west.host, "forward",
                   *(f"ip {field} {gateway.uplink.addresses[4]} ip protocol tcp drop"
                     for field in ("saddr", "daddr")))

    alliance.administer("prefix", "add", beta.name, prefix)

    check_spoofing(non_member, alpha.host.addresses[4], host)


@pytest.mark.parametrize("gateway_class", [TunGateway])
def test_upstream_address_that_is_enforced_while_the_router_is_down_is_validated(testbed):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, testbed.east)
    non_member, uplink = testbed.add_host("non-member", testbed.west), beta.gateway.uplink
    host = Host(uplink.host.namespace, uplink.addresses.values())
    alliance = testbed.create_alliance("federation", testbed.west)
    alliance.enrol(alpha, beta)
    wait_for_deliveries(non_member, host, count=5)
    beta.gateway.router.kill()

    alliance.administer("prefix", "add", beta.name, uplink.networks[4])

    check_spoofing(non_member, alpha.host.addresses[4], host)
