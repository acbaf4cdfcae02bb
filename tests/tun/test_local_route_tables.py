"""A `local` route gives a gateway protected addresses, whichever routing table has it."""

import pytest

from carrier.deliveries import connect_neighbor, count_deliveries, wait_for_deliveries
from carrier.host_traffic import check_flows, create_forbidden_flows
from carrier.network import VERSIONS, parse_networks
from support.hosts import Host
from tun.test_nat import PUBLIC_PORT, SERVICE_PORT, add_rule, check_tcp_connection
from tun.test_translated_fragments import PUBLIC_ADDRESSES


def add_local_routes(gateway, prefixes, table, *selector):
    for prefix in prefixes:
        gateway.host.run("ip", "route", "add", "local", prefix, "dev", "lo", "table", table)
        if selector:
            gateway.host.run("ip", f"-{prefix.version}", "rule", "add", "priority", 9000,
                             *(word.format(prefix) for word in selector), "table", table)


@pytest.mark.parametrize("table, selector", [("main", ()), (1000, ("to", "{}"))])
def test_local_route_of_another_table_is_validated(testbed, pair, table, selector):
    gateway, prefixes = pair.beta.gateway, pair.beta.get_subnets(254)
    spoofer = Host(connect_neighbor(testbed, gateway).host.namespace,
                   pair.alpha.host.addresses.values())
    service = Host(gateway.host.namespace, [prefix[1] for prefix in prefixes])
    service.run("sysctl", "net.ipv6.ip_nonlocal_bind=1")

    add_local_routes(gateway, prefixes, table, *selector)

    wait_for_deliveries(service, pair.alpha.host, 6)
    for version in VERSIONS:
        wait_for_deliveries(pair.alpha.host, service, version, count=5)
        wait_for_deliveries(pair.non_member, service, version, count=5)
        assert count_deliveries(spoofer, service, version) == 0
    check_flows(create_forbidden_flows(pair.non_member, service, pair.alpha.host.addresses)
                + pair.create_genuine_flows())


def test_routes_of_a_transparent_proxy_and_an_aggregate_claim_no_address(pair):
    gateway = pair.beta.gateway

    add_local_routes(gateway, parse_networks("0.0.0.0/0", "::/0"), 100, "fwmark", "1/1")
    add_local_routes(gateway, [prefix.supernet(1) for prefix in pair.beta.prefixes], "main")
    gateway.run_setup_command(gateway.downlink.name, gateway.uplink.name)

    check_flows(pair.create_flows())


def test_port_forwarding_reaches_a_subnet_that_overrides_a_local_route(pair):
    gateway, subnet = pair.beta.gateway, pair.beta.get_subnets(6)[0]
    address, endpoint = str(subnet[1]), (PUBLIC_ADDRESSES[4], PUBLIC_PORT)
    pair.beta.host.run("ip", "address", "add", address, "dev", "lo")
    gateway.downlink.add_route(subnet)
    add_local_routes(gateway, [subnet.supernet(2)], "main")
    add_rule(gateway, 4, "prerouting",
             f"ip daddr {endpoint[0]} tcp dport {PUBLIC_PORT} dnat to {address}:{SERVICE_PORT}")
    gateway.run_setup_command(gateway.downlink.name, gateway.uplink.name)
    server = Host(pair.beta.host.namespace, [address])

    for client in pair.alpha.host, pair.non_member:
        wait_for_deliveries(client, server, count=5)
        check_tcp_connection(client, client.addresses[4], server, address, endpoint)


def test_unlisted_link_cannot_reach_a_conditional_local_route(testbed, pair):
    gateway, prefix = pair.beta.gateway, pair.beta.get_subnets(254)[0]
    spoofer = Host(connect_neighbor(testbed, gateway).host.namespace,
                   pair.alpha.host.addresses.values())
    add_local_routes(gateway, [prefix], 100, "to", "{}", "ipproto", "udp")
    gateway.run_setup_command(gateway.downlink.name, gateway.uplink.name)

    assert count_deliveries(spoofer, Host(gateway.host.namespace, [prefix[1]])) == 0
