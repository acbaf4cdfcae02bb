"""P3 and P4 for joins, removals and seed changes, which must cost other members no packet."""

import time

import pytest

from support.flows import create_flows, create_spoofed_flows
from support.peer import Peer, TaggedSender
from support.promises import MEMBERSHIP_DEADLINE_S
from support.traffic import Sender, Traffic
from support.waiting import sleep_until

REGION = "/t0/r0"
PORTABLE_PREFIXES = ("198.51.100.0/24", "3fff:1::/32")


def create_sender_between(member, others):
    pairs = [pair for other in others for pair in ((member, other), (other, member))]
    return Sender(create_flows(pairs), packet_rate=200)


def find_participant(lab, alliance, router):
    return next(member["name"] for member in lab.read_registry(alliance, "--verbose")["members"]
                if router.name in [entry["name"] for entry in member["routers"]])


@pytest.mark.parametrize("prefixes", [(), pytest.param(PORTABLE_PREFIXES, marks=pytest.mark.asan)],
                         ids=["delegated", "portable"])
def test_new_member_is_validated_in_time_and_never_unvalidated(lab, prefixes):
    lab.up("--shape", "2x2x1", "--skew-ms", 500)
    members = lab.list_nodes("member")

    with Traffic(members) as traffic:
        member = lab.join("joiner", REGION, *prefixes)
        deadline = time.time() + MEMBERSHIP_DEADLINE_S
        traffic.recorder.add_member(member)
        traffic.start_sender(Sender(
            [flow for other in [member, *members] for flow in create_spoofed_flows(member, other)
             if flow.target == other.outside]))
        sender = traffic.start_sender(create_sender_between(member, members))
        sleep_until(deadline + 1)

    traffic.report.assert_delivered(traffic.flows)
    traffic.report.assert_delivered(sender.flows, start_time=deadline)


@pytest.mark.parametrize("alliance, kind, lower_alliance", [
    pytest.param(REGION, "member", REGION, marks=pytest.mark.asan),
    ("/t0", "border", REGION),
    ("/", "border", "/t0")], ids=["member", "region", "top_level"])
def test_removed_participant_is_rejected_everywhere(lab, alliance, kind, lower_alliance):
    lab.up("--shape", "2x2x2", "--skew-ms", 500)
    member, *members = lab.list_nodes("member")
    removed_router = lab.list_nodes(kind, lower_alliance)[0]
    if kind == "member":
        entry = members[0]
    else:
        members = [other for other in members if not other.alliance.startswith(lower_alliance)]
        entry = lab.list_nodes("border", members[0].alliance[:len(lower_alliance)])[0]
    senders = [create_sender_between(member, members),
               TaggedSender(Peer(lab, removed_router, alliance), [(entry, members[0])], member)]

    with Traffic(members) as traffic:
        traffic.recorder.add_member(member)
        for sender in senders:
            traffic.wait_for_delivery(traffic.start_sender(sender))
        lab.administer(alliance, "member", "remove",
                       find_participant(lab, alliance, removed_router))
        deadline = time.time() + MEMBERSHIP_DEADLINE_S
        sleep_until(deadline + 2)

    traffic.report.assert_delivered(traffic.flows)
    assert all(traffic.report.get_last_delivery_time(sender.flows) < deadline for sender in senders)


@pytest.mark.parametrize("rotated_index", [0, 1], ids=["sender", "receiver"])
def test_old_seed_is_rejected_and_new_seed_accepted(lab, rotated_index):
    lab.up("--shape", "1x1x2")
    sender, receiver = members = lab.list_nodes("member")
    old_sender = TaggedSender(Peer(lab, sender), [(receiver, receiver)])

    with Traffic(members) as traffic:
        traffic.wait_for_delivery(traffic.start_sender(old_sender))
        lab.administer(REGION, "seed", "rotate", members[rotated_index])
        deadline = time.time() + MEMBERSHIP_DEADLINE_S
        sleep_until(deadline + 1)
        new_sender = TaggedSender(Peer(lab, sender), [(receiver, receiver)])
        traffic.wait_for_delivery(traffic.start_sender(new_sender))

    traffic.report.assert_delivered(traffic.flows)
    assert traffic.report.get_last_delivery_time(old_sender.flows) < deadline


def test_new_owner_of_a_removed_members_prefixes_readmits_no_key(lab):
    lab.up("--shape", "1x1x3")
    removed, *members = lab.list_nodes("member")
    attacker = TaggedSender(Peer(lab, removed), [(members[0], members[0])])
    lab.administer(REGION, "member", "remove", removed)
    successor = lab.join("successor", REGION, *removed.prefixes)

    with Traffic([successor, *members]) as traffic:
        traffic.start_sender(attacker)
        time.sleep(2)

    traffic.report.assert_no_violation()
    assert not any(map(traffic.recorder.has_delivered, attacker.flows))


@pytest.mark.asan
@pytest.mark.tsan
def test_back_to_back_changes_at_every_level_cost_no_packet(lab):
    lab.up("--shape", "2x1x2", "--skew-ms", 500, "--workers", 2)
    members = lab.list_nodes("member")
    alliances = sorted({node.alliance for node in lab.list_nodes()})

    with Traffic(members) as traffic:
        for index in range(3):
            temporary = lab.join(f"temporary{index}", REGION, f"198.51.100.{index * 64}/26")
            for alliance in alliances:
                lab.administer(alliance, "seed", "rotate", "--all")
                participant = lab.read_registry(alliance)["members"][0]
                assert participant["seed_generation"] == 2 * index + 2
                lab.administer(alliance, "seed", "rotate", participant["name"])
            lab.administer(REGION, "member", "remove", temporary)
        time.sleep(MEMBERSHIP_DEADLINE_S)

    traffic.report.assert_delivered()


@pytest.mark.asan
def test_saved_changes_survive_the_loss_of_every_leader_and_a_full_restart(lab):
    def read_members():
        return {alliance: lab.read_registry(alliance)["members"] for alliance in alliances}

    lab.up("--shape", "2x1x2")
    removed, *members = lab.list_nodes("member")
    alliances = {node.alliance for node in lab.list_nodes()}
    members.append(lab.join("joiner", REGION, *PORTABLE_PREFIXES))
    lab.administer(REGION, "member", "remove", removed)
    expected_members = read_members()
    assert {member["name"] for member in expected_members[REGION]} == {"joiner", members[0].name}

    for alliance in alliances:
        leader = lab.wait_for_leader(alliance)
        lab.administer(alliance, "seed", "rotate", "--all")
        lab.kill(leader)
        for member in expected_members[alliance]:
            member["seed_generation"] += 1
    assert read_members() == expected_members
    lab.down()
    lab.up()

    assert read_members() == expected_members
    with Traffic(members) as traffic:
        removed_sender = traffic.start_sender(Sender(create_flows([(removed, members[0])])))
        time.sleep(2)
    traffic.report.assert_delivered(traffic.flows)
    assert not any(map(traffic.recorder.has_delivered, removed_sender.flows))
