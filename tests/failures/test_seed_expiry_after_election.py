"""An old seed expires in time although a router is down and the leader changes."""

import time

from support.administration import Alliance
from support.promises import SEED_EXPIRY_DEADLINE_S
from support.waiting import sleep_until

REGION = "/t0/r0"


def test_old_seed_expires_after_an_election_while_a_router_is_down(lab):
    lab.up("--shape", "1x1x3")
    member, failed_member, _ = lab.list_nodes("member")
    lab.kill(failed_member)
    lab.administer(REGION, "seed", "rotate", member)
    deadline = time.time() + SEED_EXPIRY_DEADLINE_S
    time.sleep(SEED_EXPIRY_DEADLINE_S / 2)
    lab.kill(lab.wait_for_leader(REGION))
    sleep_until(deadline)
    assert len(Alliance(lab, REGION).read_members()[member.name]["routers"][0]["seeds"]) == 1
