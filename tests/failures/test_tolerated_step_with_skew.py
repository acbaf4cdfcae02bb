"""A router's clock step below 1.5 s loses nothing while the servers' clocks have ordinary skew."""

import time

import pytest

from support.flows import create_mesh_flows
from support.traffic import Traffic

REGION = "/t0/r0"
RENEWAL_INTERVAL_S = 3
OFFSET_MS = 250


@pytest.mark.parametrize("leader_offset_ms, other_offset_ms", [
    pytest.param(OFFSET_MS, -OFFSET_MS, id="leader_ahead"),
    pytest.param(-OFFSET_MS, -OFFSET_MS, id="all_servers_behind"),
    pytest.param(0, 0, id="control_with_exact_servers")])
def test_tolerated_step_loses_no_packet(lab, leader_offset_ms, other_offset_ms):
    lab.up("--shape", "1x1x2")
    router, _ = members = lab.list_nodes("member")
    leader = lab.wait_for_leader(REGION)
    for server in lab.list_nodes("replica", REGION) + lab.list_nodes("border", REGION):
        lab.set_clock_offset(server, leader_offset_ms if server == leader else other_offset_ms)
    lab.set_clock_offset(router, OFFSET_MS)

    with Traffic(members, create_mesh_flows(members)) as traffic:
        time.sleep(RENEWAL_INTERVAL_S + 1)
        lab.set_clock_offset(router, OFFSET_MS + 1200)
        time.sleep(3 * RENEWAL_INTERVAL_S)

    traffic.report.assert_delivered()
