"""`alliance status` on a running lab."""

import json

import pytest

from support.administration import create_identity
from support.program import run_zanmere
from support.traffic import Traffic
from support.waiting import wait_until


def read_routers(alliance):
    document = alliance.read_json("alliance", "status")
    return {router["name"]: router for router in document["routers"]}


@pytest.mark.asan
def test_status_tells_ready_loaded_unready_paused_and_dead_routers_apart(region, root, tmp_path):
    lab = region.lab
    first, second = region.list_nodes("member")
    border_names = {border.name for border in region.list_nodes("border")}
    routers = read_routers(region)
    assert set(routers) == {first.name, second.name} | border_names
    assert {(router["ready"], router["reason"]) for router in routers.values()} == {(True, None)}
    assert border_names < set(read_routers(root))

    def has_load():
        router = read_routers(region)[first.name]
        return router["forwarded_pps"] > 100 and 0 < router["utilization"] <= 1

    with Traffic([first, second]):
        wait_until(has_load, f"{first} reports its load")

    identity = tmp_path / "noc"
    region.run("admin", "add", "noc", create_identity(identity, "admin"), "--participant", first)
    result = run_zanmere("alliance", "status", "--json", "--identity", identity,
                         "--descriptor", region.get_descriptor_file())
    assert {router["name"] for router in json.loads(result.stdout)["routers"]} == (
        {first.name} | border_names)

    lab.set_clock_offset(first, 60_000)
    wait_until(lambda: read_routers(region)[first.name]["ready"] is False, f"{first} is not ready")
    lab.pause(second)
    routers = read_routers(region)
    assert routers[first.name]["reason"] == first.fetch_page("/readyz")[1].strip()
    assert (routers[second.name]["ready"], routers[second.name]["utilization"]) == (None, None)

    lab.kill(second)
    wait_until(lambda: "not connected" in read_routers(region)[second.name]["reason"],
               f"{second} is reported as disconnected")
    assert "clock" in region.run("alliance", "status").stdout
