"""A short run of the history checker, and records that it must reject."""

import pickle

import pytest

from history.events import COMPLETE, REFUSED, UNKNOWN, Change, Read
from history.recording import Workload, record_history
from history.registry_check import check_registry
from history.verdict import check_history
from support.flows import Flow
from support.report import AvailabilityError, Delivery, Report, SendLog


@pytest.mark.timeout(3600)
@pytest.mark.parametrize("workload, failover_allowance_s", [
    pytest.param(Workload(seed=1, duration_s=120, packet_rate=1000), 0.5, id="short"),
    pytest.param(Workload(seed=2, duration_s=1800, packet_rate=30_000), 0, id="long",
                 marks=pytest.mark.long)])
def test_random_faults_break_no_promise(lab, require_loop_devices, workload, failover_allowance_s):
    lab.up("--shape", "2x1x3", "--skew-ms", 500)

    history = record_history(lab, workload)

    (lab.directory / "history").write_bytes(pickle.dumps(history))
    violations, summary = check_history(history, failover_allowance_s)
    print(summary)
    examples = {promise: items[:3] for promise, items in violations.items() if items}
    if examples:
        raise (AvailabilityError if list(examples) == ["P2"] else AssertionError)(str(examples))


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
