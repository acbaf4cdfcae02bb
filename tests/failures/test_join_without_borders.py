"""A new member is validated while its alliance's borders cannot reach the registry."""

import pytest

from support.administration import Alliance
from support.promises import MEMBERSHIP_DEADLINE_S
from support.waiting import wait_until

REGION = "/t0/r0"


@pytest.mark.long
@pytest.mark.parametrize("is_partitioned", [False, True])
def test_new_prefix_is_owned_while_the_borders_lack_their_registry(lab, firewall, is_partitioned):
    lab.up("--shape", "1x1x3")
    replicas, borders = (lab.list_nodes(kind, REGION) for kind in ("replica", "border"))
    firewall.track(*replicas, *borders)
    if is_partitioned:
        firewall.partition(replicas, borders)
    lab.run("join", "new", "--alliance", REGION, "--prefix", "198.51.100.0/24",
            "--timeout", MEMBERSHIP_DEADLINE_S)
    wait_until(lambda: Alliance(lab, REGION).read_members()["new"]["owned"],
               "the new member owns its prefix", timeout_s=MEMBERSHIP_DEADLINE_S)
