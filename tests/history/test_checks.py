"""Records that the history checker must accept, and records that it must reject."""

from types import SimpleNamespace

import pytest

from history.events import (COMPLETE, REFUSED, UNKNOWN, Change, CounterSample, Fault, History,
                            LifeCycle, Membership, Read)
from history.life_cycle_check import check_life_cycle
from history.memberships import compute_removal_time
from history.record_files import load_history, record_part
from history.registry_check import check_registry
from history.timeline import describe_losses
from history.traffic_check import TrafficCheck, check_windows
from support.flows import Flow
from support.report import Delivery, Report, SendLog

# P2 then allows 59 lost packets in a window.
PACKET_RATE = 10_000
DURATION_S = 100
FLOW = Flow("flow", "sender's inside", b"sent", "receiver")
BORDER = SimpleNamespace(name="border", kind="border", alliance="/a")
REPLICA = SimpleNamespace(name="replica", kind="replica", alliance="/")
SENDER, RECEIVER, SIBLING = (
    SimpleNamespace(member_name=name, kind="member", alliance="/", inside=f"{name}'s inside",
                    outside=None, has_sibling=has_sibling)
    for name, has_sibling in [("sender", False), ("receiver", False), ("receiver", True)])


def create_traffic_check(lost_counts, faults, memberships=()):
    """`lost_counts` maps a second to the number of packets of `FLOW` that are lost in it."""
    log, deliveries = SendLog([FLOW]), []
    for second in range(DURATION_S):
        start_sequence = log.sequence_count + lost_counts.get(second, 0)
        log.record_round(second, PACKET_RATE)
        if start_sequence < log.sequence_count:
            deliveries.append(
                Delivery("receiver", start_sequence, log.sequence_count, second, second))
    return TrafficCheck(History(faults=faults, memberships=memberships, member_logs=[log],
                                recordings=[{FLOW.template: deliveries}]))


@pytest.mark.parametrize("lost_counts, faults, is_valid", [
    ({20: 59}, [], True),
    ({20: 60}, [], False),
    ({20: 30, 79: 30}, [], False),
    ({20: 30, 80: 30}, [], True),
    ({20: 60}, [("kill", BORDER, 20, 21)], False),
    ({20: 30, 40: 30}, [("kill", BORDER, 20, 21)], False),
    ({20: 30, 40: 30}, [("kill", BORDER, 20, 21), ("kill", BORDER, 40, 41)], False),
    ({20: 60}, [("lose_1_percent", RECEIVER, 20, 21)], False),
    ({20: 60}, [("cut_power", REPLICA, 20, 21)], False),
    ({35: 60}, [("block_registry", RECEIVER, 20, 55)], False),
    ({20: 60}, [("kill", SIBLING, 20, 21)], False),
    ({30: 60}, [("kill", SENDER, 20, 21)], True),
    ({30: 60}, [("kill", RECEIVER, 20, 21)], True),
    ({31: 60}, [("kill", RECEIVER, 20, 21)], False),
    ({25: 60}, [("isolate", RECEIVER, 20, 28)], False),
    ({35: 60}, [("isolate", RECEIVER, 20, 55)], True)])
def test_loss_check_judges_windows(lost_counts, faults, is_valid):
    traffic = create_traffic_check(
        lost_counts, [Fault(kind, [node], *times) for kind, node, *times in faults])

    assert (list(check_windows(traffic.member_loss)) == []) == is_valid


@pytest.mark.parametrize("node", [BORDER, SIBLING])
@pytest.mark.parametrize("kind", ["terminate", "kill", "isolate", "narrow_path"])
@pytest.mark.parametrize("lost_second, is_valid", [(20, False), (25, False), (40, True)])
def test_failover_check_allows_no_loss(node, kind, lost_second, is_valid):
    traffic = create_traffic_check({lost_second: 1}, [Fault(kind, [node], 20, 21)])

    assert (list(traffic.check_failovers()) == []) == is_valid


@pytest.mark.parametrize("kind, node, delivery_time, routers, is_valid", [
    ("kill", SIBLING, 20, ["first", "second"], True),
    ("pause", SIBLING, 27, ["first", "second"], True),
    ("drop_incoming", SIBLING, 21, ["first", "second"], True),
    ("kill", SIBLING, 19.9, ["first", "second"], False),
    ("kill", SIBLING, 27.1, ["first", "second"], False),
    ("kill", SIBLING, 21, ["first", "first"], False),
    ("kill", SIBLING, 21, ["first", "second", "first"], False),
    ("kill", RECEIVER, 21, ["first", "first"], False),
    ("kill", SENDER, 21, ["first", "second"], False),
    ("kill", BORDER, 21, ["first", "second"], False),
    ("isolate", SIBLING, 21, ["first", "second"], False),
    ("block_registry", SIBLING, 21, ["first", "second"], False),
    ("lose_10_percent", SIBLING, 21, ["first", "second"], False)])
def test_only_a_fault_of_a_sibling_excuses_a_copy(kind, node, delivery_time, routers, is_valid):
    log = SendLog([FLOW])
    log.record_round(delivery_time, 1)
    deliveries = [Delivery("receiver", 0, 1, delivery_time, delivery_time, router)
                  for router in routers]

    traffic = TrafficCheck(History(faults=[Fault(kind, [node], 20, 22, 25)], other_logs=[log],
                                   recordings=[{FLOW.template: deliveries}]))

    assert (traffic.check_deliveries() == []) == is_valid


@pytest.mark.parametrize("kind, node, start_time, is_valid", [
    ("isolate", SENDER, 10, True),
    ("isolate", SENDER, 25, False),
    ("isolate", RECEIVER, 10, False),
    ("kill", SENDER, 25, True),
    ("kill", SENDER, 29, False),
    ("restore", SENDER, 29, True),
    ("drop_incoming", SENDER, 10, False),
    ("block_registry", SENDER, 10, False)])
def test_only_a_router_that_missed_the_enforcement_may_send_natively(kind, node, start_time,
                                                                     is_valid):
    log = SendLog([FLOW])
    log.record_round(30, 1)
    cycle = LifeCycle([Change("enforce", "/", "receiver", 27, 28, COMPLETE)], {FLOW: []})

    traffic = TrafficCheck(History(
        faults=[Fault(kind, [node], start_time, 40, 40)], life_cycles=[cycle], other_logs=[log],
        recordings=[{FLOW.template: [Delivery("sender.upstream", 0, 1, 30, 30)]}]))

    assert (traffic.check_deliveries() == []) == is_valid


@pytest.mark.parametrize("delivered_seconds, registry_outage, is_valid", [
    (range(21, 71), None, True),
    (range(22, 71), None, False),
    (range(21, 72), None, False),
    (range(0), None, False),
    (range(5), None, False),
    ({*range(51)} - {30}, None, False),
    (range(49), None, True),
    (range(29, 51), (0, 8), True),
    (range(30, 51), (0, 8), False),
    (range(1, 72), (51, 80), False)])
def test_membership_check_judges_deadlines(delivered_seconds, registry_outage, is_valid):
    join, removal = (Change(kind, "/", "sender", time, time, COMPLETE)
                     for kind, time in [("join", 0), ("remove", 50)])
    traffic = create_traffic_check(
        {second: PACKET_RATE for second in range(DURATION_S) if second not in delivered_seconds},
        [Fault("pause", [REPLICA] * 3, *registry_outage)] if registry_outage else [],
        [Membership(join, removal, [FLOW], SendLog([]))])

    assert (list(traffic.check_memberships()) == []) == is_valid


@pytest.mark.parametrize("nodes", [[RECEIVER], [REPLICA] * 3])
@pytest.mark.parametrize("is_extended", [False, True])
def test_only_an_extended_join_is_tested_after_an_outage(nodes, is_extended):
    join, faults = Change("join", "/", "sender", 0, 0, COMPLETE), [Fault("pause", nodes, 0, 35)]
    removal_time = compute_removal_time(join, faults if is_extended else [])
    removal = Change("remove", "/", "sender", removal_time, removal_time, COMPLETE)
    membership = Membership(join, removal, [FLOW], SendLog([]))

    traffic = create_traffic_check(dict.fromkeys(range(DURATION_S), PACKET_RATE), faults,
                                   [membership])

    assert traffic.is_join_tested(membership) == is_extended
    assert any(traffic.check_memberships()) == is_extended


@pytest.mark.parametrize("ready_time, is_valid", [(31, True), (31.1, False)])
def test_recovery_check_judges_the_deadline(ready_time, is_valid):
    traffic = create_traffic_check({}, [Fault("kill", [BORDER], 20, 21, ready_time)])

    assert (list(traffic.check_recoveries()) == []) == is_valid


@pytest.mark.parametrize("receivers, delivered_seconds, is_valid", [
    (["receiver", None], range(45), True),
    (["receiver", None], range(51), False),
    (["receiver", None], range(38), False),
    ([None, "receiver"], range(45, 100), True),
    ([None, "receiver"], range(39, 100), False),
    ([None, "receiver"], range(51, 100), False),
    (["receiver", "receiver"], range(100), True),
    (["receiver", "receiver"], {*range(100)} - {45}, False),
    (["receiver", "other"], range(100), False)])
def test_life_cycle_check_judges_a_step(receivers, delivered_seconds, is_valid):
    traffic = create_traffic_check(
        dict.fromkeys({*range(DURATION_S)} - {*delivered_seconds}, PACKET_RATE), [])
    changes = [Change("step", "/", "sender", *times, COMPLETE) for times in [(0, 0), (40, 50)]]
    cycle = LifeCycle(changes, {FLOW: [{name} for name in receivers]}, traffic.report.logs[0],
                      DURATION_S)

    assert (list(check_life_cycle(cycle, traffic)) == []) == is_valid


def test_timeline_lists_each_counter_once_for_a_period_with_loss():
    log = SendLog([FLOW])
    for second in 10, 11, 30:
        log.record_round(second, 1)
    samples = [CounterSample("border", time, {"dropped": 1}) for time in (5, 11.5, 12.5)]

    assert list(describe_losses(History(member_logs=[log], counter_samples=samples))) == [
        "start_time=10.00 end_time=11.00 lost_count=2", "  flow lost_count=2",
        "  border dropped +2",
        "start_time=30.00 end_time=30.00 lost_count=1", "  flow lost_count=1"]


def test_an_exception_is_recorded_with_the_events_before_it(tmp_path):
    read = Read("/", 0, 1, 1, {})

    with record_part(tmp_path) as history:
        history.reads.append(read)
        raise TimeoutError("no replica answered")

    loaded = load_history([tmp_path])
    assert loaded.reads == [read]
    assert "no replica answered" in loaded.errors[0]


@pytest.mark.parametrize("kind, status, read_generations, is_valid", [
    ("rotate", COMPLETE, [2], True),
    ("rotate", COMPLETE, [1], False),
    ("rotate", COMPLETE, [3], False),
    ("rotate", REFUSED, [2], False),
    ("rotate", UNKNOWN, [1, 2], True),
    ("rotate", UNKNOWN, [2, 1], False),
    ("join", COMPLETE, [1], True),
    ("join", COMPLETE, [None], False),
    ("join", REFUSED, [1], False),
    ("remove", COMPLETE, [None], True),
    ("remove", COMPLETE, [1], False)])
def test_registry_check_judges_reads_after_a_change(kind, status, read_generations, is_valid):
    change = Change(kind, "/", "member", 0, 1, status)
    reads = [Read("/", 2 * index, 2 * index + 1, 1, {"member": generation} if generation else {})
             for index, generation in enumerate(read_generations, start=1)]

    assert (check_registry([change], reads) == []) == is_valid


@pytest.mark.parametrize("template, runs, expected_lost_count, expected_violation_count", [
    (b"sent", [("receiver", 5, 10), ("receiver", 0, 5)], 0, 0),
    (b"sent", [("receiver", 1, 4), ("receiver", 6, 9)], 4, 0),
    (b"sent", [("receiver", 0, 10), ("receiver", 3, 4)], 0, 1),
    (b"sent", [("other", 0, 10)], 10, 1),
    (b"corrupt", [("receiver", 0, 10)], 10, 1)])
def test_report_judges_deliveries(template, runs, expected_lost_count, expected_violation_count):
    log = SendLog([Flow("flow", None, b"sent", "receiver")])
    log.record_round(0, 10)

    report = Report([log], {template: [Delivery(*run, 0, 0) for run in runs]})

    assert report.count_lost() == expected_lost_count
    assert len(report.violations) == expected_violation_count
