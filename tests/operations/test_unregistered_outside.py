"""A router that does not receive at its registered endpoint must not report that it is ready."""

import time

import pytest


@pytest.mark.xfail(reason="an idle router does not check its registered endpoint")
def test_router_with_another_outside_is_not_ready(lab):
    lab.up("--shape", "1x1x2", "--borders", 1)
    member = lab.get_node("t0-r0-m0")
    path, port = lab.get_config_path(member), member.outside[1]
    lab.kill(member)
    path.write_text(path.read_text().replace(f':{port}"', f':{port + 1000}"'))

    lab.start(member)
    time.sleep(6)

    assert not lab.get_node(member).is_ready()
