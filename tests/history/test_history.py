"""Runs the history checker on one machine."""

import pytest

from history.record_files import load_history
from history.recording import Workload, record_history
from history.verdict import check_history
from support.report import AvailabilityError

LOSS_CHECKS = {"P2", "failover", "non-member"}


@pytest.mark.timeout(3600)
@pytest.mark.parametrize("workload", [
    pytest.param(Workload(random_seed=1, duration_s=120, packet_rate=1000), id="short"),
    pytest.param(Workload(random_seed=2, duration_s=1800, packet_rate=180_000), id="long",
                 marks=pytest.mark.long)])
def test_random_faults_break_no_promise(lab, require_loop_devices, workload):
    lab.up("--shape", "2x1x4", "--skew-ms", 500)
    record_directory = lab.directory / "history"

    record_history(lab, workload, record_directory)

    violations, summary = check_history(load_history([record_directory]))
    print(summary)
    examples = {promise: items[:3] for promise, items in violations.items() if items}
    if examples:
        raise (AvailabilityError if set(examples) <= LOSS_CHECKS else AssertionError)(str(examples))
