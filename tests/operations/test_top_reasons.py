"""`router top` has every drop reason that the metrics have."""

import json
import time

import pytest

from support.packets import build_udp_packet
from support.program import run_zanmere
from support.sockets import send_datagrams
from support.waiting import wait_until

PACKET_COUNT = 2000


@pytest.mark.parametrize("should_pause", [True, False], ids=["paused", "control"])
def test_top_agrees_with_the_drop_counters(lab, should_pause):
    lab.up("--shape", "1x1x1", "--borders", 1)
    (member,) = lab.list_nodes("member")
    if should_pause:
        lab.pause(member)
    send_datagrams(member.inside, *[build_udp_packet("198.51.100.1", "203.0.113.1")] * PACKET_COUNT)
    time.sleep(1)
    lab.resume(member)
    wait_until(lambda: sum(lab.get_node(member).drop_counts.values()) == PACKET_COUNT,
               "the router has dropped every packet")

    top = json.loads(run_zanmere("router", "top", "--json", lab.get_config_path(member)).stdout)

    assert {row["reason"]: row["count"] for row in top["dropped"]["reasons"]} == {
        reason: count for reason, count in lab.get_node(member).drop_counts.items() if count}
