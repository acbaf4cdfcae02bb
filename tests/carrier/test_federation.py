"""Real traffic across three levels.

    alpha ==== two gateways ==== west --- east -- gateway -- provider -- gateway -- customer
                  non-member ---/

Alpha has a gateway to each transit router. It belongs to the western region, and the provider and
its customer to the eastern one.
"""

import contextlib
import itertools
import time

import pytest

from carrier.host_traffic import (HostSender, HostTraffic, TcpConnection, create_forbidden_flows,
                                  create_two_way_flows)
from carrier.network import VERSIONS
from support.hosts import DNS_ANSWER
from support.promises import PERIOD_S

FLOOD_PACKET_RATE = 5000


@pytest.mark.parametrize("outer_version", VERSIONS)
def test_tcp_udp_and_dns_cross_three_levels_under_a_spoofed_flood(testbed):
    west_region, east_region = testbed.build_hierarchy(border_count=2)
    alpha = testbed.add_site("alpha", testbed.west, testbed.east)
    provider = testbed.add_site("provider", testbed.east)
    customer = testbed.add_customer("customer", provider)
    non_member = testbed.add_host("non-member", testbed.west)
    west_region.enrol(alpha)
    east_region.enrol(provider)
    east_region.enrol(customer)
    members = [site.host for site in (alpha, provider, customer)]
    pairs = list(itertools.combinations([non_member, *members], 2))
    flows = [flow for pair in pairs for size in (100, 1200)
             for flow in create_two_way_flows(*pair, size)]
    flood = [flow for insider, victim, receiver in itertools.permutations(members)
             for sender in (non_member, insider)
             for flow in create_forbidden_flows(sender, receiver, victim.addresses)]

    with HostTraffic(flows, rate_per_flow=20) as traffic, contextlib.ExitStack() as stack:
        traffic.start_sender(HostSender(flood, FLOOD_PACKET_RATE))
        for member in members:
            stack.enter_context(member.start_dns_server())
        for (client, server), version in itertools.product(pairs, VERSIONS):
            stack.enter_context(TcpConnection(client, server, version))
            assert client.query_dns(server.addresses[version]) == DNS_ANSWER
        time.sleep(PERIOD_S)

    traffic.assert_delivered()
