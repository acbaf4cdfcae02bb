"""P5: a restarted or resumed router delivers only what it can verify."""

import socket
import time

import pytest

from support.disks import back_up_disk, corrupt_disk, restore_disk, wipe_disk
from support.known_issues import ReadinessError, mark_known_issue
from support.peer import Peer, TaggedSender
from support.promises import LEASE_S, RECOVERY_DEADLINE_S
from support.traffic import Traffic
from support.waiting import sleep_until, wait_until

DISK_FAULTS = {
    "intact": lambda node, _: None,
    "old": restore_disk,
    "corrupt": lambda node, _: corrupt_disk(node),
    "empty": lambda node, _: wipe_disk(node),
}


def start_lab(lab, kind):
    """Returns a sender, a router of `kind` in its alliance, and a receiver behind that router."""
    lab.up("--shape", "1x2x2")
    sender, neighbour = lab.list_nodes("member", "/t0/r0")
    if kind == "member":
        return sender, neighbour, neighbour
    return sender, lab.list_nodes("border", "/t0/r0")[0], lab.list_nodes("member", "/t0/r1")[0]


@pytest.mark.parametrize("deadline_s",
                         [RECOVERY_DEADLINE_S, pytest.param(4, marks=pytest.mark.long)])
@pytest.mark.parametrize("disk", DISK_FAULTS)
@pytest.mark.parametrize("kind", ["member", "border"])
def test_restart_recovers_in_time_and_readmits_no_member(lab, kind, disk, deadline_s):
    removed, router, receiver = start_lab(lab, kind)
    members = [member for member in lab.list_nodes("member") if member.name != removed.name]
    attacker = TaggedSender(Peer(lab, removed), [(router, receiver)])
    backup = wait_until(lambda: back_up_disk(router), f"{router} has cached a state")

    with Traffic(members) as traffic:
        traffic.wait_for_delivery(traffic.start_sender(attacker))
        lab.administer(removed.alliance, "member", "remove", removed)
        lab.kill(router)
        DISK_FAULTS[disk](router, backup)
        first_sequence = attacker.log.sequence_count
        start_time = time.time()
        lab.start(router)
        lab.wait_until_ready(router)
        ready_s = time.time() - start_time
        time.sleep(max(0, deadline_s - ready_s) + 1)

    print(f"{ready_s=:.2f}")
    assert ready_s < deadline_s
    assert not any(traffic.recorder.has_delivered(flow, first_sequence) for flow in attacker.flows)
    traffic.report.assert_delivered(traffic.flows, start_time=start_time + deadline_s)


@pytest.mark.parametrize("stopped_count", [2, pytest.param(3, marks=mark_known_issue(
    "a router without a state knows no witness", ReadinessError))])
def test_router_with_an_empty_disk_recovers_during_a_registry_outage(lab, stopped_count):
    _, router, _ = start_lab(lab, "member")
    lab.kill(router, *lab.list_nodes("replica", router.alliance)[:stopped_count])
    wipe_disk(router)
    deadline = time.time() + RECOVERY_DEADLINE_S
    lab.start(router)
    sleep_until(deadline)

    if not router.is_ready():
        raise ReadinessError(f"{router} is not ready after {RECOVERY_DEADLINE_S} s")


@pytest.mark.parametrize("disk", ["intact", "empty"])
@pytest.mark.parametrize("kind", ["member", "border"])
def test_datagrams_accepted_before_a_restart_do_not_pass_again(lab, kind, disk):
    sender, router, receiver = start_lab(lab, kind)
    # The further ahead the sender's clock is, the longer its datagrams stay fresh.
    peer = Peer(lab, sender, clock_offset_s=1.4)
    original = TaggedSender(peer, [(router, receiver)])

    with Traffic([sender, receiver]) as traffic, socket.socket(type=socket.SOCK_DGRAM) as replayer:
        def replay_until_ready():
            is_ready = router.is_ready()
            for datagram in original.recent_datagrams:
                replayer.sendto(datagram, router.outside)
            return is_ready

        traffic.wait_for_delivery(traffic.start_sender(original))
        lab.kill(router)
        original.stop()
        DISK_FAULTS[disk](router, None)
        lab.start(router)
        wait_until(replay_until_ready, f"{router} is ready", interval_s=0.02)
        traffic.wait_for_delivery(traffic.start_sender(TaggedSender(peer, [(router, receiver)])))

    traffic.report.assert_no_violation()


@pytest.mark.parametrize("pause_s", [LEASE_S + 1, pytest.param(60, marks=pytest.mark.long)])
@pytest.mark.parametrize("kind", [pytest.param("member", marks=pytest.mark.asan), "border"])
def test_resumed_router_rejects_a_member_removed_meanwhile(lab, kind, pause_s):
    removed, router, receiver = start_lab(lab, kind)
    members = [member for member in lab.list_nodes("member") if member.name != removed.name]
    attacker = TaggedSender(Peer(lab, removed), [(router, receiver)])
    unaffected_member = TaggedSender(Peer(lab, lab.join("unaffected", removed.alliance)),
                                     [(router, receiver)])

    with Traffic(members) as traffic:
        traffic.wait_for_delivery(traffic.start_sender(attacker))
        lab.pause(router)
        lab.administer(removed.alliance, "member", "remove", removed)
        first_sequence = attacker.log.sequence_count
        time.sleep(pause_s)
        lab.resume(router)
        traffic.wait_for_delivery(traffic.start_sender(unaffected_member))
        traffic.wait_for_delivery()

    assert not any(traffic.recorder.has_delivered(flow, first_sequence) for flow in attacker.flows)
    traffic.report.assert_no_violation()
