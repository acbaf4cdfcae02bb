"""The traffic of a gateway's own addresses."""

import signal

from carrier.host_traffic import (check_flows, check_tcp, create_flows, create_forbidden_flows,
                                  create_two_way_flows)
from carrier.network import parse_networks
from support.hosts import Host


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


def test_unprotected_loopback_address_needs_no_router(testbed):
    pair = testbed.prepare_pair()
    loopback = add_loopback_addresses(pair.beta.gateway, "203.0.113.1", "2001:db8:eeee::1")
    pair.enrol()

    pair.beta.gateway.router.kill()

    check_flows(create_two_way_flows(pair.non_member, loopback))
    check_tcp(pair.non_member, loopback)


def test_unlisted_link_reaches_its_own_address_but_no_inside_address(testbed, pair):
    gateway = pair.beta.gateway
    operator = testbed.network.create_host("operator")
    link = testbed.network.connect(operator, "uplink", gateway.host, pair.beta.get_subnets(9))
    operator.addresses = link.addresses
    link.add_default_routes()
    management = Host(gateway.host.namespace, link.peer.addresses.values())

    for _ in "with the watcher", "without it":
        check_flows(create_two_way_flows(operator, management) + create_forbidden_flows(
            operator, gateway.get_inside_host(), pair.alpha.host.addresses))
        gateway.signal_watcher(signal.SIGKILL)
        gateway.host.run("nft", "flush ruleset")
