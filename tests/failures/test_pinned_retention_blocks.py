"""A little traffic to one peer does not exhaust the retention memory of the traffic to others."""

import collections
import os
import signal
import time

import pytest

from support.flows import create_flow
from support.promises import MAX_LOSS_RATIO
from support.traffic import Sender, Traffic

# 3/8 of this retains packets. docs/failover.md requires 110 ms of the traffic, or 3.2 MiB.
RECOVERY_MEMORY_MIB = 32
BULK_PACKET_RATE = 20_000
SPARSE_PACKET_RATE = 200
PAUSE_DURATION_S = 0.7
PAUSE_COUNT = 6

pytestmark = pytest.mark.long


@pytest.mark.parametrize("pauses_peer", [
    pytest.param(True, id="slow_peer"),
    pytest.param(False, id="control_without_pauses")])
def test_slow_peer_costs_no_other_packets(lab, pauses_peer):
    lab.run("create", "--shape", "1x1x3", "--borders", 1)
    path = lab.get_config_path(lab.list_nodes("member")[0])
    path.write_text(f"recovery_memory_mib = {RECOVERY_MEMORY_MIB}\n{path.read_text()}")
    lab.up()
    sender, receiver, slow_peer = lab.list_nodes("member")
    bulk_flows = [create_flow(sender, receiver, size=1500) for _ in range(10)]

    with Traffic([receiver, slow_peer], bulk_flows, BULK_PACKET_RATE) as traffic:
        traffic.start_sender(Sender([create_flow(sender, slow_peer)], SPARSE_PACKET_RATE))
        for _ in range(PAUSE_COUNT):
            time.sleep(0.3)
            if pauses_peer:
                os.kill(slow_peer.pid, signal.SIGSTOP)
            time.sleep(PAUSE_DURATION_S)
            os.kill(slow_peer.pid, signal.SIGCONT)

    print(+collections.Counter(lab.get_node(sender).drop_counts))
    traffic.report.assert_delivered(bulk_flows, max_loss_ratio=MAX_LOSS_RATIO)
