"""A removal is confirmed although a witness of a small alliance has failed a moment before."""

import time

import pytest

from support.known_issues import IncompleteChangeError, mark_known_issue
from support.promises import LEASE_S

REGION = "/t0/r0"


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_only_member_is_removed_right_after_a_border_fails(lab, fault):
    lab.up("--shape", "1x1x1")
    getattr(lab, fault)(lab.list_nodes("border", REGION)[0])
    lab.administer(REGION, "member", "remove", lab.list_nodes("member")[0])
    lab.administer("/", "prefix", "add", "t0", "198.51.100.0/24", "--timeout", 4 * LEASE_S)


@pytest.mark.long
@mark_known_issue("the failed border and member are a quorum, and may only be cut off",
                  IncompleteChangeError, is_deterministic=False)
def test_only_member_is_removed_after_it_fails_together_with_a_border(lab):
    lab.up("--shape", "1x1x1")
    member = lab.list_nodes("member")[0]
    lab.kill(member)
    # The leader misses a border's renewal 2 s sooner than a member's.
    time.sleep(1)
    lab.kill(lab.list_nodes("border", REGION)[0])

    result = lab.administer(REGION, "member", "remove", member, expected_status=None)

    assert result.returncode in (0, 3), result.stderr
    if result.returncode == 3:
        raise IncompleteChangeError(result.stderr)
