"""docs/failures.md: "One carrier's hosts are gone, and another host restarts"."""

import time

import pytest

from support.known_issues import ReadinessError, convert_timeout, mark_known_issue

REGION = "/t0/r0"
WITNESS_SELECTION_DURATION_S = 12
RESTART_DEADLINE_S = 10


@pytest.mark.long
@pytest.mark.parametrize("member_count", [3, pytest.param(2, marks=mark_known_issue(
    "the border that keeps running is no quorum, and restarted witnesses may not attest",
    ReadinessError))])
def test_host_restarts_after_the_loss_of_another(lab, member_count):
    lab.up("--shape", f"1x1x{member_count}")
    lost_host, restarted_host, *_ = zip(
        *(lab.list_nodes(kind, REGION) for kind in ("replica", "border", "member")))
    lab.kill(*lost_host)
    time.sleep(WITNESS_SELECTION_DURATION_S)
    lab.kill(*restarted_host)
    lab.start(*restarted_host)
    with convert_timeout(ReadinessError):
        lab.wait_until_ready(*restarted_host[1:], timeout_s=RESTART_DEADLINE_S)
