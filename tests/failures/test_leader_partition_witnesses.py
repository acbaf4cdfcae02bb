"""Routers that lose only their link to the registry's leader must keep their leases."""

import time

import pytest

from support.traffic import Traffic

MEMBER_COUNT = 3
# Exceeds the 5 s after which the leader drops a witness, plus one lease of 15 s.
PARTITION_DURATION_S = 30
WITNESS_SELECTION_DURATION_S = 5


@pytest.mark.long
@pytest.mark.parametrize("is_leader_partitioned", [pytest.param(False, id="control"), True])
def test_borderless_alliance_forwards_without_links_to_one_replica(
        lab, firewall, tmp_path, is_leader_partitioned):
    members_file = tmp_path / "members.csv"
    members_file.write_text("alliance,member,prefix\n" + "".join(
        f"/,m{index},{prefix}\n" for index in range(MEMBER_COUNT)
        for prefix in (f"10.0.{index}.0/24", f"fd00:0:{index}::/48")))
    lab.up("--members", members_file)
    firewall.track(*lab.list_nodes())
    time.sleep(WITNESS_SELECTION_DURATION_S)
    members = lab.list_nodes("member")
    leader = lab.wait_for_leader("/")
    follower = next(node for node in lab.list_nodes("replica") if node != leader)
    with Traffic(members) as traffic:
        firewall.partition([leader if is_leader_partitioned else follower], members)
        time.sleep(PARTITION_DURATION_S)
    traffic.report.assert_delivered()
