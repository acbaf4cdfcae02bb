"""P2 during a registry outage, and P4 for routers that cannot learn of a removal."""

import time

import pytest

from support.peer import Peer, TaggedSender
from support.promises import LEASE_S, MEMBERSHIP_DEADLINE_S, RECOVERY_DEADLINE_S
from support.traffic import Traffic
from support.waiting import sleep_until, wait_until

REGION = "/t0/r0"


@pytest.mark.parametrize("outage_s", [2 * LEASE_S + 5, pytest.param(300, marks=pytest.mark.long)])
def test_outage_of_every_registry_loses_nothing(lab, outage_s):
    lab.up("--shape", "2x1x2", "--skew-ms", 500)
    replicas = lab.list_nodes("replica")

    with Traffic(lab.list_nodes("member")) as traffic:
        lab.kill(*replicas)
        time.sleep(outage_s)
        lab.start(*replicas)
        lab.wait_until_ready()
        traffic.wait_for_delivery()

    traffic.report.assert_delivered()


def test_routers_restarted_during_an_outage_become_ready(lab):
    lab.up("--shape", "2x1x2")
    routers = [lab.list_nodes(kind, alliance)[0]
               for kind, alliance in [("member", REGION), ("border", REGION), ("border", "/t0")]]

    with Traffic(lab.list_nodes("member")) as traffic:
        lab.kill(*lab.list_nodes("replica"))
        lab.kill(*routers)
        lab.start(*routers)
        deadline = time.time() + RECOVERY_DEADLINE_S
        sleep_until(deadline)
        assert all(router.is_ready() for router in routers)
        time.sleep(LEASE_S)

    traffic.report.assert_delivered(start_time=deadline)


@pytest.mark.asan
def test_router_that_missed_a_removal_rejects_the_member_during_an_outage(lab):
    lab.up("--shape", "1x1x3")
    removed, router, unaffected_member = lab.list_nodes("member")
    witness = lab.list_nodes("border", REGION)[0]
    attacker = TaggedSender(Peer(lab, removed), [(router, router)])

    with Traffic([router, unaffected_member]) as traffic:
        traffic.wait_for_delivery(traffic.start_sender(attacker))
        lab.kill(router, witness)
        first_sequence = attacker.log.sequence_count
        lab.administer(REGION, "member", "remove", removed)
        lab.kill(*lab.list_nodes("replica"))
        lab.start(router, witness)
        traffic.wait_for_delivery()
        time.sleep(2)

    assert not any(traffic.recorder.has_delivered(flow, first_sequence) for flow in attacker.flows)
    traffic.report.assert_no_violation()


@pytest.mark.parametrize("has_stale_servers", [False, True], ids=["alone", "with_stale_servers"])
def test_router_cut_off_from_a_removal_rejects_the_member_in_time(lab, firewall, has_stale_servers):
    """The stale servers are the old leader and one witness: neither may renew the lease."""
    lab.up("--shape", "1x1x3")
    nodes = lab.list_nodes(alliance=REGION)
    firewall.track(*nodes)
    removed, router, unaffected_member = lab.list_nodes("member")
    minority = [router]
    if has_stale_servers:
        minority += [lab.wait_for_leader(REGION), lab.list_nodes("border", REGION)[0]]
    attacker = TaggedSender(Peer(lab, removed), [(router, router)])

    with Traffic([router, unaffected_member]) as traffic:
        traffic.wait_for_delivery(traffic.start_sender(attacker))
        firewall.partition(minority, [node for node in nodes if node not in minority])
        lab.administer(REGION, "member", "remove", removed)
        deadline = time.time() + MEMBERSHIP_DEADLINE_S
        sleep_until(deadline + 2)
        assert not router.is_ready()
        firewall.remove_rules()
        traffic.wait_for_delivery()

    assert traffic.report.get_last_delivery_time(attacker.flows) < deadline
    traffic.report.assert_no_violation()


@pytest.mark.asan
def test_removal_stays_unconfirmed_until_the_witnesses_are_reachable(lab, firewall):
    lab.up("--shape", "1x1x3")
    replicas, witnesses = lab.list_nodes("replica", REGION), lab.list_nodes("border", REGION)
    removed, *members = lab.list_nodes("member")
    firewall.track(*replicas, *witnesses, *members)

    with Traffic(members) as traffic:
        firewall.partition(replicas, [*witnesses, *members])
        result = lab.administer(REGION, "member", "remove", removed, "--timeout", LEASE_S + 2,
                                expected_status=3)
        message = result.stdout + result.stderr
        assert "saved" in message.lower() and all(node.name in message for node in witnesses)
        assert lab.read_members(REGION)[removed.name]["state"] == "removing"
        firewall.remove_rules()
        wait_until(lambda: removed.name not in lab.read_members(REGION), "the removal is confirmed")

    traffic.report.assert_delivered()
