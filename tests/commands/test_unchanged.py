"""A command whose effect is in force exits 0, says `unchanged`, and saves nothing."""

import pytest

from support.administration import create_identity
from support.known_issues import IncompleteChangeError, mark_known_issue
from support.program import run_zanmere
from support.verdicts import build_udp_packets, count_delivered
from support.waiting import DEFAULT_TIMEOUT_S, wait_until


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


def test_command_whose_effect_has_ended_is_not_unchanged(region, root):
    for verb in "add", "leave", "add", "remove":
        region.run("member", verb, "as64510", "--timeout", DEFAULT_TIMEOUT_S)
    region.assert_refused("has no", "member", "leave", "as64510")

    root.run("prefix", "remove", "north", "2001:db8:1::/48", "--disconnect-members",
             "--timeout", DEFAULT_TIMEOUT_S)
    result = region.run("prefix", "add", "as64500", "2001:db8:1::/48", "--timeout", 3,
                        expected_status=3)
    assert "waiting for the parent to delegate 2001:db8:1::/48" in result.stderr


@pytest.mark.long
@mark_known_issue("a repeated command reads only its own alliance", IncompleteChangeError)
def test_enforcement_is_not_unchanged_while_the_parent_has_relaxed_it(region, root, firewall):
    receiver = region.lab.get_node("as64502")
    packets = build_udp_packets("10.1.0.1", receiver.get_address())
    replica_groups = region.list_nodes("replica"), root.list_nodes("replica")
    firewall.track(*replica_groups[0], *replica_groups[1])
    firewall.partition(*replica_groups)
    root.run("prefix", "relax", "10.1.0.0/16", "--timeout", 10, expected_status=3)
    wait_until(lambda: count_delivered(receiver.outside, receiver.deliver, packets),
               "the other region has relaxed the prefix")

    result = region.run("prefix", "enforce", "as64500", "--timeout", 10, expected_status=None)

    assert result.returncode in (0, 3)
    if result.returncode == 0 and count_delivered(receiver.outside, receiver.deliver, packets):
        raise IncompleteChangeError(f"the prefix is on trial after {result.stdout!r}")


def test_repeated_removal_waits_for_its_confirmation(region):
    borders = region.list_nodes("border")
    region.lab.pause(*borders)
    for _ in range(2):
        result = region.run("member", "remove", "as64501", "--timeout", 5, expected_status=3)
    assert "waiting for the witnesses to confirm" in result.stderr

    region.lab.resume(*borders)

    assert_unchanged(region, "member", "remove", "as64501", "--timeout", DEFAULT_TIMEOUT_S)
