"""Routers that stall and resume."""

import os
import signal
import time

import pytest

from support.flows import create_flow, create_flows
from support.promises import TIMESTAMP_TOLERANCE_S
from support.traffic import Traffic


def stall_router(router, duration_s):
    """Returns the time of the stall's end."""
    os.kill(router.pid, signal.SIGSTOP)
    time.sleep(duration_s)
    end_time = time.time()
    os.kill(router.pid, signal.SIGCONT)
    return end_time


@pytest.mark.asan
@pytest.mark.tsan
def test_border_that_stalls_and_then_hangs_loses_nothing(lab):
    lab.up("--shape", "2x1x1", "--workers", 2)
    first, second = members = lab.list_nodes("member")
    border = lab.list_nodes("border", "/t0/r0")[0]
    flows = create_flows([(first, second), (second, first)] * 15)

    with Traffic(members, flows, packet_rate=8000) as traffic:
        for _ in range(20):
            stall_router(border, 0.06)
            time.sleep(0.2)
        traffic.wait_for_delivery()
        os.kill(border.pid, signal.SIGSTOP)
        time.sleep(3)

    traffic.report.assert_delivered()


def stall_sending_member(lab, duration_s):
    """Returns the member, the report and the stall's end. A backlog needs root's socket buffers."""
    lab.up("--shape", "1x1x2")
    sender, receiver = members = lab.list_nodes("member")
    with Traffic(members, [create_flow(sender, receiver, size=576)], packet_rate=20_000) as traffic:
        end_time = stall_router(sender, duration_s)
        traffic.wait_for_delivery()
    return lab.get_node(sender), traffic.report, end_time


def test_resumed_member_sends_its_backlog_gradually(lab, require_namespaces):
    _, report, end_time = stall_sending_member(lab, 0.6)

    report.assert_delivered()
    [log], [deliveries] = report.logs, report.deliveries.values()
    catch_up_time = next(delivery.end_time for delivery in deliveries
                         if delivery.end_sequence >= log.find_sequence(end_time))
    assert catch_up_time > end_time + 0.2


def test_resumed_member_drops_and_counts_its_oldest_packets(lab, require_namespaces):
    sender, report, end_time = stall_sending_member(lab, 2 * TIMESTAMP_TOLERANCE_S)

    timeout_count = sender.drop_counts["queue_timeout"]
    assert timeout_count > 0
    # If the stall interrupts a batch, its datagrams expire, each with up to two packets.
    expired_count = lab.list_nodes("member")[1].drop_counts.get("expired_timestamp", 0)
    assert 0 <= report.count_lost() - timeout_count <= min(
        2 * expired_count, sender.drop_counts.get("unacknowledged", 0))
    report.assert_delivered(start_time=end_time)
