"""An expulsion undoes the member's own relaxation, also if its prefix is withdrawn first."""

import pytest

from support.administration import Alliance, create_identity
from support.internet import accepts_untagged
from support.waiting import wait_until


@pytest.mark.parametrize("withdraws_prefix", [False, True])
def test_expelled_member_is_rejected(lab, tmp_path, withdraws_prefix):
    lab.up("--shape", "1x1x2", "--borders", 1)
    region, identity_directory = Alliance(lab, "/t0/r0"), tmp_path / "operator"
    member, destination = lab.list_nodes("member")
    region.run("admin", "add", "operator", create_identity(identity_directory, "admin"),
               "--participant", member)
    region.run("prefix", "relax", member, "--announced", "--identity", identity_directory)
    if withdraws_prefix:
        region.run("prefix", "remove", member, member.prefixes[0])
    region.run("member", "remove", member)
    wait_until(lambda: not accepts_untagged(lab, member.get_address(), destination),
               "untagged packets of the expelled member are dropped", timeout_s=20)
