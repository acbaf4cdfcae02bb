"""`prefix transfer` exits 0 only if the receiver has got the prefix."""

import pytest

from support.administration import Alliance


@pytest.mark.parametrize("owner_command", [None, "remove", "leave"])
def test_transfer_that_exits_0_has_moved_the_prefix(lab, owner_command):
    lab.up("--shape", "1x1x3", "--borders", 1)
    region = Alliance(lab, "/t0/r0")
    owner, receiver, _ = lab.list_nodes("member")
    transfer = ("prefix", "transfer", receiver, owner.prefixes[0], "--idempotency-key", "transfer")
    lab.kill(receiver)
    assert "saved as" in region.run(*transfer, "--timeout", 2, expected_status=3).stderr
    if owner_command:
        region.run("member", owner_command, owner, "--timeout", 2, expected_status=None)
    lab.start(receiver)
    lab.wait_until_ready(receiver)

    if region.run(*transfer, expected_status=None if owner_command else 0).returncode == 0:
        assert owner.prefixes[0] in region.read_members()[receiver.name]["prefixes"]
