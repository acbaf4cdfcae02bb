"""Acknowledgements fit a path that is narrow only in their direction."""

import collections
import time

import pytest

from support.flows import create_flow
from support.link_faults import drop_datagrams
from support.promises import MAX_LOSS_RATIO
from support.traffic import Traffic

FLOW_COUNT = 10
PACKET_SIZE = 800
DURATION_S = 10

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("require_namespaces")]


@pytest.mark.parametrize("reverse_mtu, packet_rate, loss_percent", [
    pytest.param(576, 20_000, 0, id="mtu_576"),
    pytest.param(1000, 30_000, 0, id="mtu_1000"),
    pytest.param(1000, 30_000, 1, id="mtu_1000_with_loss"),
    pytest.param(1280, 30_000, 1, id="control_with_mtu_1280"),
    pytest.param(576, 5_000, 0, id="control_with_low_rate")])
def test_narrow_reverse_path_loses_nothing(lab, reverse_mtu, packet_rate, loss_percent):
    lab.up("--shape", "1x1x2", "--borders", 1)
    sender, receiver = lab.list_nodes("member")
    flows = [create_flow(sender, receiver, size=PACKET_SIZE) for _ in range(FLOW_COUNT)]

    matches = (f"udp dport {sender.outside[1]} ip length > {reverse_mtu}",
               f"udp dport {receiver.outside[1]} numgen random mod 100 < {loss_percent}")

    with drop_datagrams(*matches), Traffic([receiver], flows, packet_rate) as traffic:
        time.sleep(DURATION_S)

    drop_counts = +collections.Counter(lab.get_node(sender).drop_counts)
    resent_count = sender.fetch_metrics()["zanmere_resent_packets_total"]
    print(f"{traffic.report.count_sent()=}, {resent_count=}, {drop_counts=}")
    traffic.report.assert_delivered(max_loss_ratio=MAX_LOSS_RATIO)
    assert not drop_counts, f"{drop_counts=}, although no packet was lost"
