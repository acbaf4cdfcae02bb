"""Overlapping joins must meet their deadline while one router has its lease from witnesses."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

JOIN_DEADLINE_S = 20
JOIN_INTERVAL_S = 0.1
WITNESS_FALLBACK_DURATION_S = 8


def measure_join(lab, index):
    """Returns the seconds until `lab join` has saved member number `index`."""
    time.sleep(index * JOIN_INTERVAL_S)
    start_time = time.monotonic()
    lab.run("join", f"new{index}", "--alliance", "/t0/r0", "--prefix", f"198.18.{index}.0/24",
            "--timeout", 90)
    return time.monotonic() - start_time


@pytest.mark.long
@pytest.mark.parametrize("join_count", [pytest.param(1, id="control"), 3])
def test_joins_meet_deadline_while_a_router_lacks_its_registry(lab, firewall, join_count):
    lab.up("--shape", "1x2x2")
    replicas, router = lab.list_nodes("replica", "/t0/r1"), lab.get_node("t0-r1-m0")
    firewall.track(*replicas, router)
    firewall.partition(replicas, [router])
    time.sleep(WITNESS_FALLBACK_DURATION_S)
    with ThreadPoolExecutor(join_count) as executor:
        durations_s = list(executor.map(lambda index: measure_join(lab, index), range(join_count)))
    assert max(durations_s) < JOIN_DEADLINE_S, f"{durations_s=}"
