"""A removal is confirmed although a witness of a small alliance has failed a moment before."""

import time

import pytest

from support.promises import LEASE_S

REGION = "/t0/r0"


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_only_member_is_removed_right_after_a_border_fails(lab, fault):
    lab.up("--shape", "1x1x1")
    getattr(lab, fault)(lab.list_nodes("border", REGION)[0])
    lab.administer(REGION, "member", "remove", lab.list_nodes("member")[0])
    lab.administer("/", "prefix", "add", "t0", "198.51.100.0/24", "--timeout", 4 * LEASE_S)


@pytest.mark.long
def test_declaration_completes_a_removal_after_the_member_fails_together_with_a_border(lab):
    """The two are a quorum and may only be cut off, so the removal can need `witness off`."""
    lab.up("--shape", "1x1x1")
    member, border = lab.list_nodes("member")[0], lab.list_nodes("border", REGION)[0]
    lab.kill(member)
    # The leader misses a border's renewal 2 s sooner than a member's.
    time.sleep(1)
    lab.kill(border)
    removal = ("member", "remove", member, "--idempotency-key", "removal")

    result = lab.administer(REGION, *removal, "--timeout", LEASE_S, expected_status=None)
    if result.returncode != 0:
        assert result.returncode == 3 and border.name in result.stderr
        lab.administer(REGION, "witness", "off", border)

    lab.administer(REGION, *removal)
    lab.administer("/", "prefix", "add", "t0", "198.51.100.0/24", "--timeout", 4 * LEASE_S)
