"""A wrong clock passes no expired tag, repeats no nonce and stops only its own node."""

import time

import pytest

from support import protocol
from support.disks import back_up_disk, restore_disk
from support.flows import create_flows, create_mesh_flows
from support.peer import Peer, TaggedSender
from support.promises import LEASE_S, RECOVERY_DEADLINE_S
from support.sockets import Capture
from support.traffic import Sender, Traffic
from support.waiting import sleep_until

REGION = "/t0/r0"

in_both_directions = pytest.mark.parametrize(
    "step_s", [60, pytest.param(-60, marks=pytest.mark.asan)])


@in_both_directions
@pytest.mark.parametrize("kind", ["member", "border"])
def test_router_with_a_stepped_clock_accepts_no_tag_of_that_time(lab, kind, step_s):
    lab.up("--shape", "1x2x3")
    sender, neighbour, *_, distant = members = lab.list_nodes("member")
    router, receiver = ((neighbour, neighbour) if kind == "member"
                        else (lab.list_nodes("border", REGION)[0], distant))
    unaffected = [member for member in members
                  if member != router and (kind == "member" or member.alliance == REGION)]
    attacker = TaggedSender(Peer(lab, sender, clock_offset_s=step_s), [(router, receiver)])

    with Traffic(members) as traffic:
        unaffected_sender = traffic.start_sender(Sender(create_mesh_flows(unaffected)))
        traffic.start_sender(attacker)
        lab.set_clock_offset(router, step_s * 1000)
        step_time = time.time()
        time.sleep(LEASE_S + 2)
        assert not router.is_ready()
        lab.set_clock_offset(router, 0)
        deadline = time.time() + RECOVERY_DEADLINE_S
        sleep_until(deadline + 1)
        assert router.is_ready()

    assert not any(map(traffic.recorder.has_delivered, attacker.flows))
    traffic.report.assert_delivered(unaffected_sender.flows)
    traffic.report.assert_delivered(
        traffic.flows, start_time=deadline if kind == "member" else step_time)


@in_both_directions
def test_router_started_with_a_wrong_clock_recovers_when_it_is_corrected(lab, step_s):
    lab.up("--shape", "1x1x2")
    router, _ = members = lab.list_nodes("member")

    with Traffic(members) as traffic:
        lab.set_clock_offset(router, step_s * 1000)
        lab.kill(router)
        lab.start(router)
        time.sleep(4)
        assert not router.is_ready()
        lab.set_clock_offset(router, 0)
        deadline = time.time() + RECOVERY_DEADLINE_S
        sleep_until(deadline + 1)

    traffic.report.assert_delivered(start_time=deadline)


@in_both_directions
def test_leader_with_a_stepped_clock_costs_no_packet(lab, step_s):
    lab.up("--shape", "1x1x3")
    removed, *members = lab.list_nodes("member")
    attacker = TaggedSender(Peer(lab, members[0], clock_offset_s=step_s),
                            [(members[1], members[1])])

    with Traffic(members) as traffic:
        traffic.start_sender(attacker)
        leader = lab.wait_for_leader(REGION)
        lab.administer(REGION, "seed", "rotate", removed)
        lab.set_clock_offset(leader, step_s * 1000)
        lab.administer(REGION, "member", "remove", removed)
        time.sleep(LEASE_S + 2)
        lab.administer(REGION, "seed", "rotate", "--all")
        lab.set_clock_offset(leader, 0)
        time.sleep(5)

    assert not any(map(traffic.recorder.has_delivered, attacker.flows))
    traffic.report.assert_delivered(traffic.flows)


def test_no_stream_or_nonce_recurs_after_clock_steps_and_restarts(lab, require_namespaces):
    def capture_nonces():
        traffic.wait_for_delivery()
        lab.kill(sender)
        headers = map(protocol.parse_header, capture.read_datagrams())
        return [(header.stream, header.sequence) for header in headers
                if header.sender == sender_id]

    lab.up("--shape", "1x1x2", "--workers", 2)
    sender, receiver = lab.list_nodes("member")
    sender_id = Peer(lab, sender).seed.router_id
    backup = back_up_disk(sender)
    flows = create_flows([(sender, receiver)] * 4)

    with Capture(receiver.outside) as capture, Traffic([receiver], flows, 200) as traffic:
        earlier_streams = set()
        for _ in range(3):
            for offset_ms in -60_000, 60_000, 0:
                lab.set_clock_offset(sender, offset_ms)
                time.sleep(0.5)
            nonces = capture_nonces()
            streams = {stream for stream, _ in nonces}
            assert nonces and len(set(nonces)) == len(nonces)
            assert streams.isdisjoint(earlier_streams)
            earlier_streams |= streams
            restore_disk(sender, backup)
            lab.start(sender)
            traffic.wait_for_delivery()
