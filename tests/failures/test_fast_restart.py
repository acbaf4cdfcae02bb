"""A border that is restarted just after its crash loses no packet that it had acknowledged."""

import os
import signal
import time

import pytest

from failures.test_stalls import stall_router
from support.flows import create_flows
from support.link_faults import drop_datagrams, match_datagrams
from support.traffic import Traffic


@pytest.mark.parametrize("downtime_s", [pytest.param(2.5, id="control", marks=pytest.mark.long),
                                        0.3])
def test_restart_of_a_stalling_border_loses_nothing(lab, require_namespaces, downtime_s):
    lab.up("--shape", "1x2x1")
    sender, receiver = members = lab.list_nodes("member")
    border = lab.list_nodes("border", receiver.alliance)[1]
    last_link = match_datagrams([border], [receiver])

    with Traffic(members, create_flows([(sender, receiver)] * 30), packet_rate=2000) as traffic:
        time.sleep(1)
        for _ in range(3):
            stall_router(border, 0.12)
            time.sleep(0.2)
        with drop_datagrams(last_link):
            time.sleep(0.02)
            os.kill(border.pid, signal.SIGKILL)
        time.sleep(downtime_s)
        lab.start(border)
        time.sleep(4)

    traffic.report.assert_delivered()
