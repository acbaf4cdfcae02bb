"""What the networks between two routers see of the tagged datagrams, and may do to them."""

import random

import pytest

from carrier.capture import LinkCapture
from carrier.gateways import OUTSIDE_PORT
from carrier.host_traffic import check_flows, create_flows, open_sender
from carrier.network import VERSIONS, add_filter
from support.traffic import send_segments

NOT_ECT, ECT_1, ECT_0, CE = range(4)
EXPEDITED_FORWARDING, ASSURED_FORWARDING_11 = 46 << 2, 10 << 2
MAX_WIRE_RATIO = 1.3
MIN_PATH_COUNT = 6

for_each_outer_version = pytest.mark.parametrize("outer_version", VERSIONS)


@for_each_outer_version
def test_outer_header_has_the_dscp_and_ecn_of_its_packets(testbed):
    pair = testbed.build_pair()
    flows = [flow for traffic_class in (NOT_ECT, ECT_0, EXPEDITED_FORWARDING,
                                        ASSURED_FORWARDING_11 | ECT_1)
             for flow in create_flows(pair.alpha.host, pair.beta.host, traffic_class=traffic_class)]

    with LinkCapture(testbed.west.core) as outer, LinkCapture(pair.beta.gateway.downlink) as inner:
        check_flows(flows, burst_size=5)

    for flow in flows:
        for capture in outer, inner:
            traffic_classes = {packet.traffic_class for packet in capture.list_packets(flow)}
            assert traffic_classes == {flow.target.traffic_class}


@for_each_outer_version
def test_outer_congestion_mark_reaches_the_receiver_across_borders(testbed):
    alpha, beta = testbed.add_site("alpha", testbed.west), testbed.add_site("beta", testbed.east)
    west_region, east_region = testbed.build_hierarchy()
    west_region.enrol(alpha)
    east_region.enrol(beta)
    on_core = f"oif {testbed.west.core.name}"
    add_filter(testbed.west.host, "forward", f"{on_core} ip ecn ect0 ip ecn set ce",
               f"{on_core} ip6 ecn ect0 @nh,0,16 set @nh,0,16 | {CE << 4}")
    flows = create_flows(alpha.host, beta.host, traffic_class=EXPEDITED_FORWARDING | ECT_0)

    with LinkCapture(testbed.east.core) as outer, LinkCapture(beta.gateway.downlink) as inner:
        check_flows(flows)

    assert [{packet.traffic_class for flow in flows for packet in capture.list_packets(flow)}
            for capture in (outer, inner)] == [{EXPEDITED_FORWARDING | CE}] * 2


@pytest.mark.parametrize("outer_version, field", [(4, "source"), (6, "source"), (6, "flow_label")])
def test_flows_of_one_worker_spread_over_equal_cost_paths(testbed, field):
    pair = testbed.build_pair(multipath_threshold_mbps=0)
    flows = create_flows(pair.alpha.host, pair.beta.host, count=64)

    with LinkCapture(testbed.west.core) as capture:
        check_flows(flows, duration_s=2, rate_per_flow=10)

    values = {getattr(packet, field) for flow in flows for packet in capture.list_packets(flow)}
    assert len(values) >= MIN_PATH_COUNT


@pytest.mark.parametrize("outer_version", [6])
def test_wire_overhead_is_bounded_from_500_bytes_up(testbed):
    pair = testbed.build_pair()
    ratios = {}

    for sizes in (500,), (740,), (1000,), (1280,), (500, 740, 1280):
        flows = {flow: size for size in sizes
                 for flow in create_flows(pair.alpha.host, pair.beta.host, size)}
        with LinkCapture(testbed.west.core) as capture:
            check_flows(list(flows), rate_per_flow=300, burst_size=30)
        packets = {packet for flow in flows for packet in capture.list_packets(flow)}
        ratios[sizes] = sum(packet.size for packet in packets) / sum(
            size * packet.payload.count(flow.template)
            for packet in packets for flow, size in flows.items())

    assert max(ratios.values()) < MAX_WIRE_RATIO, ratios


class CoalescingRelay(LinkCapture):
    """Makes each datagram for `gateway` arrive in one offloaded batch behind a forged one.

    Receive offload produces such a batch from datagrams with the same endpoints and size.
    """

    def __init__(self, transit, gateway):
        super().__init__(transit.core)
        self._host, self._destination = transit.host, (gateway.uplink.addresses[4], OUTSIDE_PORT)
        gateway.uplink.peer.set_link("gso_max_segs", 64)
        add_filter(transit.host, "forward",
                   "ip daddr {} udp dport {} drop".format(*self._destination))

    def _handle_packet(self, packet):
        if packet.destination == self._destination:
            forged = packet.payload[:1] + random.randbytes(len(packet.payload) - 1)
            with open_sender(self._host, 4, *packet.source) as sender:
                send_segments(sender, [forged, packet.payload], packet.destination)


def test_forged_datagram_in_an_offloaded_batch_costs_no_genuine_packet(testbed):
    pair = testbed.build_pair(worker_count=4)

    with CoalescingRelay(testbed.east, pair.beta.gateway):
        check_flows(create_flows(pair.alpha.host, pair.beta.host, count=8), duration_s=2,
                    rate_per_flow=20)
