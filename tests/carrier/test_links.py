"""Gateways with several links, and members with several gateways."""

import time

import pytest

from carrier.host_traffic import (HostTraffic, check_flows, create_flows, create_forbidden_flows,
                                  create_two_way_flows)
from carrier.network import add_filter, remove_filters
from support.waiting import wait_until

FLOW_MOVE_DEADLINE_S = 2
# No deadline is promised for the readiness of an idle router.
READINESS_TIMEOUT_S = 30


def add_neighbour(testbed, name, gateway, networks=None):
    """Returns a new host on a link of its own to `gateway`, and the gateway's name of the link."""
    host = testbed.network.create_host(name)
    interface = testbed.network.connect(host, "uplink", gateway.host, networks)
    host.addresses = interface.addresses
    interface.add_default_routes()
    return host, interface.peer.name


@pytest.mark.parametrize("is_link_older_than_setup", [True, False])
def test_unlisted_link_passes_nothing_to_the_member(testbed, is_link_older_than_setup):
    pair = testbed.prepare_pair() if is_link_older_than_setup else testbed.build_pair()
    neighbour, _ = add_neighbour(testbed, "neighbour", pair.beta.gateway)
    if is_link_older_than_setup:
        pair.enrol()

    check_flows([*create_flows(pair.non_member, pair.beta.host),
                 *create_forbidden_flows(neighbour, pair.beta.host, pair.alpha.host.addresses),
                 *create_forbidden_flows(neighbour, pair.beta.host, neighbour.addresses)],
                duration_s=2)


def test_every_listed_link_is_validated(testbed):
    pair = testbed.build_pair()
    gateway, victim = pair.beta.gateway, pair.alpha.host
    peer, upstream_link = add_neighbour(testbed, "peer", gateway)
    branch, inside_link = add_neighbour(testbed, "branch", gateway, pair.beta.get_subnets(9))

    gateway.run_setup_command(inside_link, upstream_link, "root")

    flows = create_two_way_flows(branch, victim)
    for outsider in pair.non_member, peer:
        flows += create_forbidden_flows(outsider, gateway.get_inside_host(), victim.addresses)
        for insider in pair.beta.host, branch:
            flows += create_two_way_flows(outsider, insider)
            flows += create_forbidden_flows(outsider, insider, victim.addresses)
            flows += create_forbidden_flows(insider, outsider, victim.addresses)
    check_flows(flows, rate_per_flow=20)


@pytest.mark.parametrize("is_far_end", [True, False])
def test_flows_leave_a_gateway_whose_inside_link_is_down(testbed, is_far_end):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, testbed.west)
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    gateway = beta.gateways[1]

    with HostTraffic(create_flows(alpha.host, beta.host, count=16), rate_per_flow=20) as traffic:
        wait_until(lambda: gateway.router.fetch_metrics()["zanmere_forwarded_packets_total"] > 100,
                   "the second gateway carries flows")
        (gateway.downlink.peer if is_far_end else gateway.downlink).set_link("down")
        deadline = time.time() + FLOW_MOVE_DEADLINE_S
        time.sleep(FLOW_MOVE_DEADLINE_S + 3)

    traffic.assert_delivered(start_time=deadline)
    assert not gateway.router.is_ready()


def test_router_that_reaches_none_of_its_peers_is_not_ready(testbed):
    router = testbed.build_pair().beta.gateway.router

    add_filter(testbed.east.host, "forward", "meta l4proto udp drop")

    wait_until(lambda: not router.is_ready(), f"{router} is not ready", READINESS_TIMEOUT_S)
    remove_filters(testbed.east.host)
    router.wait_until_ready()
