"""Replicas, endpoints and transit routers with members' addresses: carriers have no others."""

import time

import pytest

from carrier.host_traffic import (TcpConnection, check_flows, check_tcp, create_forbidden_flows,
                                  create_two_way_flows)
from carrier.network import VERSIONS, add_filter, enable_forwarding, parse_networks, remove_filters
from support.hosts import Host
from support.promises import LEASE_S
from support.waiting import wait_until

BGP_PORT = 179
OUTAGE_DURATION_S = LEASE_S + 5


@pytest.fixture
def sites(testbed):
    """Three networks whose gateways are still ordinary IP routers."""
    sites = [testbed.add_site(name, testbed.west) for name in ("alpha", "beta", "gamma")]
    for site in sites:
        enable_forwarding(site.gateway.host)
    return sites


def check_recovery_from_transit_outage(testbed, sites):
    flows = create_two_way_flows(sites[0].host, sites[-1].host)
    flows += create_forbidden_flows(testbed.west.host, sites[1].host, sites[0].host.addresses)
    check_flows(flows)

    add_filter(testbed.west.host, "forward", "drop")
    time.sleep(OUTAGE_DURATION_S)
    assert not all(site.gateway.router.is_ready() for site in sites)
    remove_filters(testbed.west.host)

    for site in sites:
        site.wait_until_ready()
    check_flows(flows)


def test_replicas_inside_members_prefixes_recover_from_a_transit_outage(testbed, sites):
    alliance = testbed.create_alliance("federation", testbed.west, [site.host for site in sites])
    for site in sites:
        alliance.enrol(site)

    check_recovery_from_transit_outage(testbed, sites)


def test_borders_and_parent_replicas_inside_members_prefixes_recover_too(testbed, sites):
    hosts = [site.host for site in sites]
    root = testbed.create_alliance("federation", testbed.west, hosts)
    region = testbed.create_alliance("region", testbed.west, hosts)
    region.attach(root, [testbed.create_border(f"{site}-border", site.host) for site in sites])
    for site in sites:
        region.enrol(site)
    hub = testbed.add_site("hub", testbed.west)
    root.enrol(hub)

    check_recovery_from_transit_outage(testbed, [*sites, hub])


@pytest.mark.parametrize("outer_version, address", [
    (4, "203.0.113.1"), (4, "10.2.255.1"), (6, "2001:db8:2:ff::1")])
def test_outside_endpoint_on_a_loopback_address(testbed, address):
    pair = testbed.prepare_pair()
    gateway = pair.beta.gateway
    (prefix,) = parse_networks(address)
    gateway.host.run("ip", "address", "add", prefix, "dev", "lo")
    gateway.uplink.peer.add_route(prefix)
    gateway.upstream.announce_prefix(prefix)
    gateway.set_outside_address(address)

    pair.enrol()

    check_flows(pair.create_flows())


def test_gateway_with_its_members_address_reaches_a_registry_behind_another(testbed):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east,
                            uplink_networks=parse_networks("10.2.9.0/24", "2001:db8:2:9::/64"))
    enable_forwarding(alpha.gateway.host)
    alliance = testbed.create_alliance("federation", testbed.west, [alpha.host] * 3)
    alliance.enrol(alpha)
    alliance.enrol(beta)

    check_flows(create_two_way_flows(alpha.host, beta.host), duration_s=OUTAGE_DURATION_S)


def build_pair_behind_transit_of_alpha(testbed):
    """Returns alpha, beta and their alliance. Beta's transit link has addresses of alpha."""
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, uplink_networks=alpha.get_subnets(9))
    for network in beta.gateway.uplink.networks.values():
        alpha.gateway.uplink.add_route(network)
    return alpha, beta, testbed.create_alliance("federation", testbed.west)


def test_bgp_session_through_the_gateway_needs_no_tag_and_no_lease(testbed):
    alpha, beta, alliance = build_pair_behind_transit_of_alpha(testbed)
    neighbour = Host(testbed.east.host.namespace, beta.gateway.uplink.peer.addresses.values())
    beta.configure_routers(
        routing_peers=[*beta.host.addresses.values(), *neighbour.addresses.values()])
    alliance.enrol(alpha, beta)

    with (TcpConnection(beta.host, neighbour, 4, BGP_PORT),
          TcpConnection(neighbour, beta.host, 6, BGP_PORT)):
        check_flows(create_forbidden_flows(neighbour, beta.host, neighbour.addresses)
                    + create_two_way_flows(alpha.host, beta.host))
        for replica in alliance.replicas:
            replica.kill()
        wait_until(lambda: not beta.gateway.router.is_ready(), "the lease has ended")
        time.sleep(1)


@pytest.mark.parametrize("version", VERSIONS)
def test_packet_too_big_from_a_members_address_reaches_the_sender(testbed, version):
    alpha, beta, alliance = build_pair_behind_transit_of_alpha(testbed)
    non_member = testbed.add_host("non-member", testbed.west)
    alliance.enrol(alpha, beta)

    (prefix,) = parse_networks(non_member.addresses[version])
    testbed.east.core.add_route(prefix, "mtu", "lock", 1300)
    # P1 forbids an untagged message with alpha's address, so TCP must not depend on one.
    add_filter(beta.host, "input", f"ip saddr {alpha.prefixes[0]} drop",
               f"ip6 saddr {alpha.prefixes[1]} drop")

    check_tcp(beta.host, non_member, [version])
