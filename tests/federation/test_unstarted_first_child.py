"""A first child whose borders have not started must not block its parent's own members."""

import pytest

from support.administration import create_identity
from support.flows import create_mesh_flows
from support.program import run_zanmere
from support.traffic import Traffic

JOIN_DEADLINE_S = 20


@pytest.mark.parametrize("has_child", [pytest.param(False, id="control"), True])
def test_member_joins_before_the_first_childs_borders_start(lab, tmp_path, has_child):
    members_file = tmp_path / "members.csv"
    members_file.write_text("alliance,member,prefix\n" + "".join(
        f"/,m{index},{prefix}\n" for index in range(6)
        for prefix in (f"10.0.{index}.0/24", f"fd00:0:{index}::/48")))
    lab.up("--members", members_file)
    member = lab.get_node("m0")
    if has_child:
        run_zanmere("lab", "create", tmp_path / "other", "--shape", "1x1x1")
        host = member.outside[0]
        border_files = [create_identity(
            tmp_path / f"border{index}", "router", "--name", f"border{index}",
            "--outside", f"{host}:{9000 + index}", "--control", f"{host}:{9100 + index}")
            for index in range(3)]
        lab.administer("/", "member", "add", "child",
                       "--child", tmp_path / "other/alliances/t0/_alliance.toml",
                       *(f"--router={path}" for path in border_files))
    prefixes = ["203.0.113.0/24", "2001:db8:1::/48"]
    members = [member, lab.join("new", "/", *prefixes).replace(prefixes=prefixes)]
    traffic = Traffic(members, create_mesh_flows(members))
    traffic.delivery_timeout_s = JOIN_DEADLINE_S
    with traffic:
        pass
    traffic.report.assert_no_violation()
