"""Runs the imported tests again, with DPDK gateways and borders."""

# flake8: noqa: F401
import pytest

from carrier.back_ends import DpdkTestbed
from carrier.test_customers import test_customer_of_a_member_exchanges_traffic
from carrier.test_federation import test_tcp_udp_and_dns_cross_three_levels_under_a_spoofed_flood
from carrier.test_infrastructure import (
    sites, test_bgp_session_through_the_gateway_needs_no_tag_and_no_lease,
    test_packet_too_big_from_a_members_address_reaches_the_sender,
    test_replicas_inside_members_prefixes_recover_from_a_transit_outage)
from carrier.test_narrow_paths import (
    test_sending_host_is_told_an_mtu_that_passes,
    test_traffic_continues_when_a_path_between_borders_narrows)
from carrier.test_tunnel import (
    test_flows_of_one_worker_spread_over_equal_cost_paths,
    test_outer_congestion_mark_reaches_the_receiver_across_borders,
    test_outer_header_has_the_dscp_and_ecn_of_its_packets)


@pytest.fixture
def testbed(require_namespaces, tmp_path, outer_version):
    with DpdkTestbed(tmp_path, outer_version) as instance:
        yield instance
