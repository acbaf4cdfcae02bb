"""A DPDK router beside the ICMP messages of its two neighbours."""

import re

import pytest

from carrier.back_ends import DpdkGateway
from carrier.deliveries import wait_for_deliveries
from carrier.host_traffic import HostTraffic, check_tcp, create_flows
from support.waiting import wait_until

ROUTED_OUTSIDE_ADDRESS = "10.2.255.1"


@pytest.fixture
def gateway_class():
    return DpdkGateway


@pytest.mark.parametrize("outer_version", [6])
def test_host_reaches_the_inside_although_the_upstream_redirects_it(testbed):
    pair = testbed.build_pair()
    gateway, upstream = pair.beta.gateway, testbed.east.host
    edge_address = re.search(r"fe80::[0-9a-f:]+",
                             gateway.host.run("ip", "address", "show", gateway.uplink.name))[0]
    # Routing daemons install link-local next hops, and Linux redirects only to those.
    upstream.run("ip", "route", "replace", pair.beta.prefixes[1], "via", edge_address,
                 "dev", gateway.uplink.peer.name)

    wait_for_deliveries(gateway.router.host, pair.beta.host, version=6)

    assert upstream.read_counter("Icmp6OutRedirects") > 0
    check_tcp(gateway.router.host, pair.beta.host, versions=[6])


@pytest.mark.parametrize("restarts", [False, True])
def test_router_with_a_routed_address_notices_a_discard_route(testbed, restarts):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, testbed.east)
    gateway = beta.gateway
    gateway.set_outside_address(ROUTED_OUTSIDE_ADDRESS)
    testbed.east.host.run("ip", "route", "add", ROUTED_OUTSIDE_ADDRESS,
                          "via", gateway.uplink.addresses[4])
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    wait_until(lambda: gateway.host.read_counter("IcmpOutTimeExcds") >= 6,
               "the edge router has answered the probes")

    gateway.host.run("ip", "route", "replace", "blackhole", beta.prefixes[0])
    if restarts:
        gateway.router.kill()
        gateway.router.start()
        gateway.router.wait_until_ready()

    wait_for_deliveries(alpha.host, beta.host)


def test_last_router_delivers_to_a_next_hop_that_omits_its_replies(testbed):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, testbed.east)
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    gateway, sibling = beta.gateways
    with HostTraffic(create_flows(alpha.host, beta.host, count=4), rate_per_flow=20):
        sibling.router.kill()

        gateway.host.run("sysctl", f"net.ipv4.conf.{gateway.uplink.name}.arp_ignore=8")

        wait_until(lambda: not gateway.router.is_ready(), "the link has failed")
        wait_for_deliveries(alpha.host, beta.host)
