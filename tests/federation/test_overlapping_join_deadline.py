"""Joins must meet their deadline while routers are slow to acknowledge them."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.verdicts import build_udp_packets, count_delivered
from support.waiting import wait_until

JOIN_DEADLINE_S = 20
VALIDATION_DEADLINE_S = 18
JOIN_INTERVAL_S = 0.1
WITNESS_FALLBACK_DURATION_S = 8
# The root still waits for the lease of the first paused router then.
SECOND_PAUSE_DELAY_S = 10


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


@pytest.mark.long
def test_routers_that_pause_at_different_levels_delay_a_join_by_one_lease(lab):
    lab.up("--shape", "2x2x2")
    first_router, second_router = lab.get_node("t1-r1-m0"), lab.get_node("t0-r0-border0")
    destination = lab.get_node("t1-r0-m0")
    lab.pause(first_router)
    start_time = time.monotonic()
    with ThreadPoolExecutor(1) as executor:
        join = executor.submit(measure_join, lab, 0)
        time.sleep(SECOND_PAUSE_DELAY_S)
        os.kill(second_router.pid, signal.SIGSTOP)
        # A status waits for the paused routers, so it is read during the join.
        joiner = lab.get_node("new0")
        join.result()
    packets = build_udp_packets("198.18.0.1", destination.get_address())
    wait_until(lambda: count_delivered(joiner.inside, destination.deliver, packets, timeout_s=0.2),
               "a packet of the new member arrives")
    duration_s = time.monotonic() - start_time
    lab.resume(first_router, second_router)
    assert duration_s < VALIDATION_DEADLINE_S
