"""Packets that were resent while the clocks were ahead block nothing after the correction."""

import collections
import contextlib
import time

import pytest

from support.flows import create_flow
from support.link_faults import drop_datagrams
from support.promises import RECOVERY_DEADLINE_S
from support.traffic import Traffic

STEP_S = 32
TRAFFIC_DURATION_S = 20
FLOW_COUNT = 4
PACKET_RATE = 2000
PACKET_SIZE = 1000

pytestmark = pytest.mark.usefixtures("require_namespaces")


def set_all_clock_offsets(lab, offset_s):
    for node in lab.list_nodes():
        lab.set_clock_offset(node, offset_s * 1000)
    lab.wait_until_ready()


@pytest.mark.parametrize("loss_per_mille", [
    10, pytest.param(1, marks=pytest.mark.long),
    pytest.param(0, id="control_without_resends", marks=pytest.mark.long)])
def test_no_packet_is_lost_after_the_clocks_are_corrected(lab, loss_per_mille):
    lab.up("--shape", "1x1x2", "--borders", 1)
    sender, receiver = members = lab.list_nodes("member")

    def send_traffic():
        flows = [create_flow(sender, receiver, size=PACKET_SIZE) for _ in range(FLOW_COUNT)]
        with Traffic(members, flows, PACKET_RATE) as traffic:
            time.sleep(TRAFFIC_DURATION_S)
        return traffic.report

    set_all_clock_offsets(lab, STEP_S)
    with contextlib.ExitStack() as stack:
        if loss_per_mille:
            stack.enter_context(drop_datagrams(f"udp dport {receiver.outside[1]} "
                                               f"numgen random mod 1000 < {loss_per_mille}"))
        send_traffic().assert_no_violation()
    assert not loss_per_mille or sender.fetch_metrics()["zanmere_resent_packets_total"] > 0
    set_all_clock_offsets(lab, 0)
    time.sleep(RECOVERY_DEADLINE_S)

    report = send_traffic()

    print(f"{receiver.is_ready()=}", +collections.Counter(lab.get_node(receiver).drop_counts))
    report.assert_delivered()
