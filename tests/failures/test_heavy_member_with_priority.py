"""A heavy member's excess is dropped even if the full link prefers its traffic class."""

import collections
import subprocess
import time

import pytest

from support.flows import create_flow
from support.packets import IP_HEADER_SIZES, compute_checksum
from support.traffic import Sender, Traffic

PRIORITY_DSCP = 46
LINK_RATE_MBPS = 40
PACKET_SIZE = 1000
# The Ethernet, outer and tag headers add 90 bytes.
LINK_PACKET_RATE = LINK_RATE_MBPS * 1e6 / 8 / (PACKET_SIZE + 90)
LIGHT_LOAD = 0.25
FLOW_COUNT = 4
LIMIT_START_TIMEOUT_S = 10
MEASUREMENT_DURATION_S = 10
# A busy machine loses a few packets without the trigger.
MAX_LOSS_RATIO = 0.01

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("require_namespaces")]


@pytest.fixture
def limit_link():
    """Returns a function that puts the datagrams to `routers` on one link with two queues."""
    def add_queues(routers):
        rate = f"{LINK_RATE_MBPS}mbit"
        commands = ["qdisc add dev lo root handle 1: htb",
                    f"class add dev lo parent 1: classid 1:9 htb rate {rate} quantum 1500"]
        for index, match in (1, f"match ip dsfield {PRIORITY_DSCP << 2:#x} 0xfc"), (2, ""):
            commands += [f"class add dev lo parent 1:9 classid 1:{index} htb rate 1mbit "
                         f"ceil {rate} prio {index} quantum 1500",
                         f"qdisc add dev lo parent 1:{index} bfifo limit 100k"]
            commands += [f"filter add dev lo parent 1: protocol ip prio {index} u32 {match} "
                         f"match ip protocol 17 0xff match ip dport {router.outside[1]} 0xffff "
                         f"flowid 1:{index}" for router in routers]
        subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    yield add_queues
    subprocess.run("tc qdisc del dev lo root".split(), check=False)


def create_marked_flow(sender, receiver, dscp):
    flow = create_flow(sender, receiver, size=PACKET_SIZE)
    template = bytearray(flow.template)
    template[1], template[10:12] = dscp << 2, bytes(2)
    template[10:12] = compute_checksum(template[:IP_HEADER_SIZES[4]])
    return flow._replace(template=bytes(template))


@pytest.mark.parametrize("heavy_dscp, heavy_load", [
    pytest.param(PRIORITY_DSCP, 0.9, id="priority_below_capacity"),
    pytest.param(PRIORITY_DSCP, 2, id="priority_above_capacity"),
    pytest.param(10, 0.9, id="control_with_dscp_without_priority"),
    pytest.param(0, 0.9, id="control_without_dscp")])
def test_light_member_loses_nothing(lab, limit_link, heavy_dscp, heavy_load):
    lab.up("--shape", "1x2x2", "--borders", 1)
    heavy, light, receiver, _ = members = lab.list_nodes("member")
    light_flows = [create_marked_flow(light, receiver, 0) for _ in range(FLOW_COUNT)]
    heavy_flows = [create_marked_flow(heavy, receiver, heavy_dscp) for _ in range(FLOW_COUNT)]
    limit_link([receiver])

    with Traffic(members, light_flows, LIGHT_LOAD * LINK_PACKET_RATE) as traffic:
        traffic.start_sender(Sender(heavy_flows, heavy_load * LINK_PACKET_RATE))
        time.sleep(LIMIT_START_TIMEOUT_S)
        start_time = time.time()
        time.sleep(MEASUREMENT_DURATION_S)

    report = traffic.report
    print(f"heavy_lost_count={report.count_lost(heavy_flows, start_time)}",
          {node: dict(counts) for node in lab.list_nodes("border")
           if (counts := +collections.Counter(node.drop_counts))})
    report.assert_delivered(light_flows, start_time, max_loss_ratio=MAX_LOSS_RATIO)
