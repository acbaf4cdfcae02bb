"""The history checker judges a rolling upgrade from ZANMERE_PREVIOUS_BINARY."""

import pytest

from history.record_files import load_history
from history.recording import Workload, record_history
from history.verdict import check_history
from upgrade.rolling_upgrade import PREVIOUS_BINARY, RANDOM_SEED, MixedLab, UpgradeInjector


@pytest.mark.long
@pytest.mark.skipif(not PREVIOUS_BINARY.is_file(), reason="ZANMERE_PREVIOUS_BINARY is not set")
def test_rolling_upgrade_and_downgrade_break_no_promise(tmp_path, require_loop_devices):
    record_directory = tmp_path / "history"
    with MixedLab(tmp_path / "lab") as lab:
        lab.up("--shape", "2x1x4", "--skew-ms", 500)
        second_routers = [member.describe_second_router() for member in lab.list_nodes("member")]
        lab.programs = {node.name: PREVIOUS_BINARY for node in lab.list_nodes() + second_routers}
        record_history(lab, Workload(RANDOM_SEED, duration_s=270, packet_rate=1000),
                       record_directory, injector_class=UpgradeInjector)

    history = load_history([record_directory])
    violations, summary = check_history(history)
    print(summary)
    assert {promise: items[:3] for promise, items in violations.items() if items} == {}
    traffic_end_time = min(log.round_times[-1] for log in history.member_logs)
    remaining_time_s = traffic_end_time - max(fault.ready_time for fault in history.faults)
    print(f"{remaining_time_s=:.0f}")
    assert remaining_time_s > 0, "the upgrade outlasted the traffic"
