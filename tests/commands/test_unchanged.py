"""A command whose effect is in force exits 0, says `unchanged`, and saves nothing."""

import pytest

from support.administration import create_identity
from support.program import run_zanmere
from support.waiting import DEFAULT_TIMEOUT_S


def run_twice(alliance, *command):
    command = [*command, "--timeout", DEFAULT_TIMEOUT_S]
    assert alliance.read_json(*command)["status"] == "complete", command
    assert_unchanged(alliance, *command)


def assert_unchanged(alliance, *command):
    audit_log = alliance.read_audit_log()
    assert alliance.read_json(*command)["status"] == "unchanged", command
    assert "unchanged" in alliance.run(*command).stdout, command
    assert alliance.read_audit_log() == audit_log, command


def test_identity_commands_keep_their_files(tmp_path):
    directory = tmp_path / "router"
    options = ["--name", "as64510", "--outside", "127.0.0.1:9"]
    public_file = create_identity(directory, "router", *options)
    contents = {path: path.read_bytes() for path in [public_file, *directory.iterdir()]}
    export = ["identity", "export", "router", directory, public_file]

    assert "unchanged" in run_zanmere("identity", "create", directory).stdout
    assert "unchanged" in run_zanmere(*export, *options).stdout
    assert "already exists" in run_zanmere(*export, *options[:3], "127.0.0.1:10",
                                           expected_status=1).stderr
    assert {path: path.read_bytes() for path in [public_file, *directory.iterdir()]} == contents


@pytest.mark.asan
def test_each_command_can_be_repeated_and_another_one_is_still_refused(region, root, tmp_path):
    def create_router(name):
        return create_identity(tmp_path / name, "router", "--name", "new",
                               "--outside", "127.0.0.1:9")

    router, administrator = create_router("first"), create_identity(tmp_path / "noc", "admin")
    border = region.list_nodes("border")[0]
    assert_unchanged(region, "alliance", "attach", root.get_descriptor_file())
    assert_unchanged(region, "alliance", "activate")
    assert_unchanged(root, "alliance", "detach")
    assert_unchanged(root, "member", "update", "north", "--child", region.get_descriptor_file())
    for command in (["member", "add", "as64510", "--prefix", "10.10.0.0/16"],
                    ["router", "add", "as64510", router],
                    ["router", "update", "new", "--outside", "127.0.0.1:10"],
                    ["admin", "add", "noc", administrator, "--participant", "as64510"],
                    ["router", "drain", border], ["router", "resume", border],
                    ["prefix", "add", "as64500", "10.3.0.0/16"],
                    ["prefix", "relax", "as64500", "10.3.0.0/17"],
                    ["prefix", "enforce", "as64500"],
                    ["prefix", "share", "as64501", "10.3.1.0/24"],
                    ["prefix", "unshare", "as64501", "10.3.1.0/24"],
                    ["prefix", "exclude", "as64500", "10.3.2.0/24"],
                    ["prefix", "include", "as64500", "10.3.2.0/24"],
                    ["prefix", "transfer", "as64501", "10.3.0.0/16", "--prepare"],
                    ["prefix", "transfer", "as64501", "10.3.0.0/16"],
                    ["prefix", "remove", "as64501", "10.3.0.0/16"]):
        run_twice(region, *command)

    region.assert_refused("already exists", "member", "add", "as64510", "--prefix", "10.11.0.0/16")
    region.assert_refused("new", "router", "add", "as64510", create_router("second"))
    region.assert_refused("already exists", "admin", "add", "noc", administrator)
    region.assert_refused("is not among", "prefix", "remove", "as64510", "10.10.0.0/17")
    region.assert_refused("has no withdrawn", "prefix", "release", "10.10.0.0/16")
    region.assert_refused("is not among", "prefix", "remove", "as64501", "10.33.0.0/16")
    for group, verb in ("member", "remove"), ("member", "leave"), ("router", "revoke"), ("admin",
                                                                                         "revoke"):
        region.assert_refused("has no", group, verb, "absent")
    assert "permission denied" in run_zanmere(
        "member", "remove", "absent", "--identity", tmp_path / "noc", "--descriptor",
        region.get_descriptor_file(), expected_status=1).stderr
    for command in ["admin", "revoke", "noc"], ["router", "revoke", "new"], ["member", "remove",
                                                                             "as64510"]:
        run_twice(region, *command)


def test_repeated_removal_waits_for_its_confirmation(region):
    borders = region.list_nodes("border")
    region.lab.pause(*borders)
    for _ in range(2):
        result = region.run("member", "remove", "as64501", "--timeout", 5, expected_status=3)
    assert "waiting for the witnesses to confirm" in result.stderr

    region.lab.resume(*borders)

    assert_unchanged(region, "member", "remove", "as64501", "--timeout", DEFAULT_TIMEOUT_S)
