"""A gateway that routes every used subnet must stay ready, whatever routes it had earlier."""

import time

import pytest

from carrier.back_ends import DpdkGateway
from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.gateways import TunGateway
from carrier.host_traffic import HostTraffic, create_flows
from carrier.network import parse_networks
from support.hosts import Host
from support.known_issues import PacketLossError, check_no_loss, mark_known_issue
from support.waiting import wait_until

SURVEY_TIME_S = 3


def check_failover(alpha, beta):
    """Asserts that both routers are ready, and that the loss of one inside link loses nothing."""
    time.sleep(SURVEY_TIME_S)
    wait_for_deliveries(alpha.host, beta.host)
    beta.wait_until_ready()
    if isinstance(beta.gateway, TunGateway):
        beta.gateway.downlink.peer.set_link("down")
    else:
        beta.gateway.uplink.set_link("down")
    time.sleep(SURVEY_TIME_S)
    delivered_count = count_deliveries(alpha.host, beta.host, count=200)
    assert delivered_count == 200


def replace_aggregates(site, *command):
    """Routes the only used subnet to the inside, and applies `ip route COMMAND` to each prefix."""
    for gateway in site.gateways:
        for prefix, subnet in zip(site.prefixes, site.get_subnets(0)):
            gateway.downlink.add_route(subnet)
            gateway.host.run("ip", "route", *command, prefix)


def wait_for_log_count(gateway, text, count):
    log_path = gateway.router.config_path.with_name("node.log")
    wait_until(lambda: log_path.read_text().count(text) >= count,
               f"{gateway.router} has logged '{text}' {count} times")


@pytest.fixture
def sites(testbed):
    return (testbed.add_site("alpha", testbed.west),
            testbed.add_site("beta", testbed.east, testbed.east))


def test_discard_route_for_unused_space_keeps_failover(testbed, sites):
    alpha, beta = sites
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)

    replace_aggregates(beta, "replace", "blackhole")

    check_failover(alpha, beta)


def test_packets_to_unused_addresses_keep_failover_lossless(testbed, sites):
    alpha, beta = sites
    for gateway in beta.gateways:
        gateway.downlink.add_route(*parse_networks("10.2.0.0/25"))
        gateway.host.run("ip", "route", "replace", "blackhole", beta.prefixes[0])
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    wait_for_deliveries(alpha.host, beta.host, version=6)
    assert count_deliveries(alpha.host, Host(beta.host.namespace, ["10.2.0.200"])) == 0

    beta.gateway.router.kill()

    assert count_deliveries(alpha.host, beta.host, count=200) == 200


@pytest.mark.parametrize("gateway_class", [TunGateway, DpdkGateway])
def test_router_delivers_a_sparse_family_after_its_siblings_death(testbed, sites):
    alpha, beta = sites
    replace_aggregates(beta, "delete")
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    for gateway in beta.gateways:
        wait_for_log_count(gateway, "prefixes have no route", 2)

    with HostTraffic(create_flows(alpha.host, beta.host, count=8)) as traffic:
        beta.gateway.router.kill()
        time.sleep(SURVEY_TIME_S)

    assert traffic.report.count_lost(None, traffic.start_time) == 0


@pytest.mark.parametrize("gateway_class", [TunGateway, DpdkGateway])
def test_sparse_router_delivers_what_its_sibling_cannot_route(testbed, sites):
    alpha, beta = sites
    replace_aggregates(beta, "delete")
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    for gateway in beta.gateways:
        wait_for_log_count(gateway, "prefixes have no route", 2)

    beta.gateway.host.run("ip", "route", "delete", beta.get_subnets(0)[0])

    wait_for_deliveries(alpha.host, beta.host)
    assert count_deliveries(alpha.host, beta.host, count=200) == 200


def test_third_router_delivers_what_both_siblings_cannot_route(testbed):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, testbed.east, testbed.east)
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)

    for working_gateway in beta.gateways:
        working_gateway.downlink.add_route(beta.prefixes[1])
        for gateway in beta.gateways:
            if gateway is not working_gateway:
                gateway.host.run("ip", "route", "replace", "unreachable", beta.prefixes[1])

        wait_for_deliveries(alpha.host, beta.host, version=6)


@pytest.mark.parametrize("gateway_class", [TunGateway, pytest.param(DpdkGateway, marks=[
    pytest.mark.long,
    mark_known_issue("the working router delegates the packets too", PacketLossError)])])
def test_sparse_router_delivers_what_both_siblings_cannot_route(testbed):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, testbed.east, testbed.east)
    replace_aggregates(beta, "delete")
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    subnet = beta.get_subnets(0)[0]

    for working_gateway in beta.gateways:
        working_gateway.downlink.add_route(subnet)
        for gateway in beta.gateways:
            if gateway is not working_gateway:
                gateway.host.run("ip", "route", "replace", "unreachable", subnet)
        # These packets make each router survey their destination.
        count_deliveries(alpha.host, beta.host, count=200)

        check_no_loss(count_deliveries(alpha.host, beta.host))


@pytest.mark.parametrize("gateway_class", [DpdkGateway])
def test_default_route_flap_keeps_failover(testbed, sites):
    alpha, beta = sites
    replace_aggregates(beta, "delete")
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)

    for gateway in beta.gateways:
        gateway.host.run("ip", "route", "delete", "default")
        time.sleep(1)
        gateway.uplink.add_default_routes()

    check_failover(alpha, beta)
