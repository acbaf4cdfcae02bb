"""The `router` commands that change a registry."""

import os

import pytest

from support.administration import create_identity
from support.program import run_zanmere
from support.traffic import Traffic
from support.waiting import wait_until

OTHER_USER_ID = 61000


def rotate_key(alliance, router, timeout_s=90, **options):
    return run_zanmere("router", "rotate-key", alliance.lab.get_config_path(router),
                       "--timeout", timeout_s, **options)


def list_key_files(alliance, router):
    return sorted(path.name for path in alliance.get_identity_directory(router).glob("exchange-*"))


def read_seed_keys(alliance, router):
    return {seed["exchange_key"] for member in alliance.read_members().values()
            for record in member["routers"] if record["name"] == router.name
            for seed in record["seeds"]}


@pytest.mark.asan
def test_router_is_added_updated_and_revoked(region, tmp_path):
    router_file = create_identity(tmp_path / "second", "router", "--name", "second",
                                  "--outside", "127.0.0.1:7100")
    region.run("router", "add", "as64500", router_file)
    result = region.read_json("router", "update", "second", "--outside", "127.0.0.1:7101")
    assert region.read_routers()["second"] == {
        "name": "second", "participant": "as64500", "state": "active", "witness": False,
        "outside": "127.0.0.1:7101", "control": None, "enforced_revision": None,
        "online": False, "release": None}
    wait_until(lambda: region.read_routers()["as64501"]["enforced_revision"] >= result["revision"],
               "a running router enforces the update")
    region.run("router", "revoke", "second")
    assert "second" not in region.read_routers()


def test_drain_loses_nothing_and_keeps_a_majority_of_witnesses(region):
    first, second, _ = region.list_nodes("border")
    with Traffic(region.lab.list_nodes("member")) as traffic:
        region.run("router", "drain", first)
        assert region.read_routers()[first.name]["state"] == "drained"
        region.assert_refused("witnesses", "router", "drain", second)
        region.run("router", "resume", first)
        region.run("router", "drain", second)
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()


def test_key_rotation_under_traffic_loses_nothing(region, root):
    member, border = region.list_nodes("member")[0], region.list_nodes("border")[0]
    with Traffic(region.lab.list_nodes("member")) as traffic:
        for alliance, router in (region, member), (root, border):
            old_keys = read_seed_keys(alliance, router)
            rotate_key(alliance, router)
            (new_key,) = read_seed_keys(alliance, router)
            assert new_key not in old_keys
            assert list_key_files(alliance, router) == ["exchange-2.pem"]
        region.run("seed", "rotate", "--all")
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()


def test_interrupted_key_rotation_keeps_the_old_key_and_resumes(region):
    member, borders = region.list_nodes("member")[0], region.list_nodes("border")
    region.lab.pause(*borders)
    for _ in range(2):
        rotate_key(region, member, timeout_s=3, expected_status=3)
        assert list_key_files(region, member) == ["exchange-1.pem", "exchange-2.pem"]
    region.lab.resume(*borders)
    rotate_key(region, member)
    assert list_key_files(region, member) == ["exchange-2.pem"]


def test_key_rotation_writes_no_key_that_the_router_could_not_read(require_namespaces, region):
    os.chown(region.get_identity_directory("as64500"), OTHER_USER_ID, OTHER_USER_ID)
    assert "as that user" in rotate_key(region, "as64500", expected_status=1).stderr
    assert list_key_files(region, "as64500") == ["exchange-1.pem"]


def test_router_does_not_return_to_the_deleted_key_of_an_old_public_file(region, tmp_path):
    member, public_file = region.list_nodes("member")[0], tmp_path / "old.toml"
    run_zanmere("identity", "export", "router", region.get_identity_directory(member), public_file,
                "--name", member.name, "--outside", region.read_config(member)["outside"])
    rotate_key(region, member)
    revision = region.read_json("registry", "status")["revision"]
    wait_until(lambda: region.read_routers()[member.name]["enforced_revision"] >= revision,
               "the router has the state without its old key")
    region.run("member", "remove", member)
    region.run("member", "add", member, "--router", public_file,
               *(f"--prefix={prefix}" for prefix in member.prefixes), "--timeout", 60)
    wait_until(lambda: "private exchange key is missing" in member.fetch_page("/readyz")[1],
               "the router reports the deleted key", 30)
    rotate_key(region, member)
    region.lab.wait_until_ready(member)
