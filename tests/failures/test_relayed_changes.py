"""Changes keep their deadlines at routers that reach the registry only through other routers."""

import time

import pytest

from support.administration import Alliance
from support.peer import Peer, TaggedSender
from support.promises import MEMBERSHIP_DEADLINE_S, SEED_EXPIRY_DEADLINE_S
from support.traffic import Traffic
from support.waiting import sleep_until, wait_until

REGION = "/t0/r0"


def test_removal_reaches_the_borders_through_a_member(lab, firewall):
    lab.up("--shape", "1x2x2")
    replicas, borders = lab.list_nodes("replica", REGION), lab.list_nodes("border", REGION)
    removed, relay = lab.list_nodes("member", REGION)
    receiver = lab.list_nodes("member", "/t0/r1")[0]
    firewall.track(*replicas, *borders, removed)
    attacker = TaggedSender(Peer(lab, removed), [(border, receiver) for border in borders])

    with Traffic([relay, receiver]) as traffic:
        traffic.wait_for_delivery(traffic.start_sender(attacker))
        firewall.partition(replicas, [*borders, removed])
        deadline = time.time() + MEMBERSHIP_DEADLINE_S
        result = lab.administer(REGION, "member", "remove", removed,
                                "--timeout", MEMBERSHIP_DEADLINE_S, expected_status=None)
        sleep_until(deadline + 2)

    assert traffic.report.get_last_delivery_time(attacker.flows) < deadline
    assert result.returncode == 0, result.stderr
    traffic.report.assert_no_violation()


@pytest.mark.parametrize("kind", ["member", "border"])
def test_old_seed_expires_while_a_router_has_its_lease_from_witnesses(lab, firewall, kind):
    lab.up("--shape", "1x1x3")
    replicas, members = lab.list_nodes("replica", REGION), lab.list_nodes("member")
    router = lab.list_nodes(kind, REGION)[-1]
    firewall.track(*replicas, router)

    def read_seeds():
        return Alliance(lab, REGION).read_members()[members[0].name]["routers"][0]["seeds"]

    with Traffic(members) as traffic:
        old_seeds = read_seeds()
        firewall.partition(replicas, [router])
        deadline = time.time() + SEED_EXPIRY_DEADLINE_S
        lab.administer(REGION, "seed", "rotate", members[0])
        wait_until(lambda: len(read_seeds()) == 1, "the old seed expires",
                   timeout_s=deadline - time.time())
        assert read_seeds() != old_seeds
        traffic.wait_for_delivery()

    traffic.report.assert_delivered()
