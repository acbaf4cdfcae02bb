"""Members with two gateways of two workers each, across borders and faulty transit links."""

import signal
import time

import pytest

from carrier.host_traffic import HostTraffic, TcpConnection, create_flows, create_two_way_flows
from carrier.network import add_filter, remove_filters

FAULT_DURATION_S = 4
# Each is an nftables rule of the eastern transit router.
TRANSIT_FAULTS = {
    "random loss": "meta l4proto udp numgen random mod 50 == 0 drop",
    "one equal-cost path": "meta l4proto udp jhash udp sport . udp dport mod 8 == 0 drop",
    "narrow in one direction": "iif core meta l4proto udp ip length > 1280 drop",
}


@pytest.fixture
def regions(testbed):
    return testbed.build_hierarchy(border_count=2)


@pytest.fixture
def sites(testbed, regions):
    sites = [testbed.add_site(name, testbed.west, testbed.east) for name in ("alpha", "beta")]
    for region, site in zip(regions, sites):
        for gateway in site.gateways:
            gateway.router.settings["worker_count"] = 2
        region.enrol(site)
    return sites


def create_traffic(sites):
    hosts = [site.host for site in sites]
    return HostTraffic([flow for size in (100, 1200)
                        for flow in create_two_way_flows(*hosts, size, count=4)], rate_per_flow=50)


@pytest.mark.parametrize("fault", TRANSIT_FAULTS)
def test_faulty_transit_loses_and_duplicates_nothing(testbed, sites, fault):
    with create_traffic(sites) as traffic, TcpConnection(sites[0].host, sites[1].host, 6):
        add_filter(testbed.east.host, "forward", TRANSIT_FAULTS[fault])
        time.sleep(FAULT_DURATION_S)
        remove_filters(testbed.east.host)

    traffic.assert_delivered()


def test_traffic_leaves_a_congested_border_although_every_path_is_lossy(regions, sites):
    healthy, congested = regions[0].borders
    flows = create_flows(sites[0].host, sites[1].host, count=16)

    with HostTraffic(flows) as traffic:
        add_filter(healthy.host, "input", "meta l4proto udp numgen random mod 100 == 0 drop")
        add_filter(congested.host, "input", "meta l4proto udp limit rate over 300/second drop")
        time.sleep(FAULT_DURATION_S)

    traffic.assert_delivered()


@pytest.mark.parametrize("is_sibling_reachable", [True, False])
def test_traffic_leaves_a_border_that_cannot_send_into_its_region(testbed, regions, sites,
                                                                  is_sibling_reachable):
    border, sibling = regions[1].borders
    hosts = [gateway.host for gateway in sites[1].gateways]
    hosts += [] if is_sibling_reachable else [sibling.host]

    with HostTraffic(create_flows(sites[0].host, sites[1].host, count=8)) as traffic:
        add_filter(testbed.east.host, "forward", *(
            f"ip protocol udp ip saddr {border.host.addresses[4]} ip daddr {host.addresses[4]} drop"
            for host in hosts))
        time.sleep(FAULT_DURATION_S)

    traffic.assert_delivered()


def test_restart_of_one_gateway_loses_nothing(sites):
    active, restarted = sites[1].gateways
    sites[1].route_through(active)

    with create_traffic(sites) as traffic:
        restarted.router.kill(signal.SIGTERM)
        restarted.router.start()
        restarted.router.wait_until_ready()
        time.sleep(1)

    traffic.assert_delivered()
