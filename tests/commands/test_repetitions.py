"""The repetition of a saved change never exits 1, and exits 0 only when the change is in force."""

import json
import time

import pytest

from commands.test_recovery_evidence import start_lab
from support.administration import Alliance, create_identity, parse_retry_options
from support.flows import create_bare_flow
from support.program import run_zanmere
from support.traffic import Sender, Traffic

REGION = "/t0/r0"
PREFIX = "10.0.200.0/24"


def write_import(command, members, directory):
    """Returns the arguments that give `PREFIX` to the first of `members`."""
    path = directory / "input"
    if command == "import":
        path.write_text(PREFIX + "\n")
        return ["prefix", "import", members[0], path, "--json"]
    rows = [(member, prefix) for member in members for prefix in member.prefixes]
    path.write_text("alliance,member,prefix\n" + "".join(
        f"{REGION},{member},{prefix}\n" for member, prefix in [*rows, (members[0], PREFIX)]))
    return ["member", "apply", path, "--json"]


@pytest.mark.parametrize("command", ["import", "apply"])
def test_repeated_import_waits_for_every_router(lab, firewall, tmp_path, command):
    lab.up("--shape", "1x1x6")
    region = Alliance(lab, REGION)
    owner, *_, peer = members = region.list_nodes("member")
    arguments = [*write_import(command, members, tmp_path), "--idempotency-key", "key"]
    flow = create_bare_flow(owner.inside, "10.0.200.7", peer.get_address(), peer.name)
    firewall.track(peer)
    time.sleep(5)

    with Traffic([owner, peer]) as traffic:
        firewall.isolate(peer)
        for _ in range(2):
            region.run(*arguments, "--timeout", 2, expected_status=3)
        firewall.remove_rules()
        region.run(*arguments)
        traffic.start_sender(Sender([flow]))
        time.sleep(1)

    traffic.report.assert_delivered([flow])


@pytest.mark.parametrize("command", ["import", "apply"])
def test_import_without_a_leader_has_an_unknown_outcome(lab, tmp_path, command):
    lab.up("--shape", "1x1x2")
    region = Alliance(lab, REGION)
    arguments = [*write_import(command, region.list_nodes("member"), tmp_path), "--timeout", 2]
    lab.kill(*region.list_nodes("replica")[:2])

    assert '"unknown"' in region.run(*arguments, expected_status=3).stdout
    region.run(*arguments, "--dry-run", expected_status=1)


def test_repeated_revocation_of_the_own_key_is_not_reported_as_refused(lab, tmp_path):
    lab.up("--shape", "1x1x2")
    region = Alliance(lab, REGION)
    region.run("admin", "add", "second", create_identity(tmp_path / "second", "admin"))
    arguments = ["admin", "revoke", "second", "--json", "--identity", tmp_path / "second"]
    lab.kill(*region.list_nodes("border"), *region.list_nodes("member"))
    result = region.run(*arguments, "--timeout", 5, expected_status=3)
    assert "second" not in region.run("admin", "list").stdout

    result = region.run(*arguments, *parse_retry_options(result), expected_status=3)

    assert "ask another administrator" in result.stderr


@pytest.mark.parametrize("command", ["update", "activate"])
def test_repetition_that_reads_first_exits_3_without_a_leader(lab, tmp_path, command):
    region, root = start_lab(lab, tmp_path, a="/north", b="/north"), Alliance(lab, "/")
    arguments = {"update": ("member", "update", "north", "--child", region.get_descriptor_file()),
                 "activate": ("alliance", "activate")}[command]
    lab.kill(*root.list_nodes("replica")[:2])

    root.run(*arguments, "--idempotency-key", "key", "--timeout", 2, expected_status=3)


def test_unfinished_key_rotation_exits_3_without_a_leader(lab, tmp_path):
    region = start_lab(lab, tmp_path, a="/north", b="/north")
    rotation = ("router", "rotate-key", lab.get_config_path("a"), "--timeout", 3)
    lab.kill("b")
    run_zanmere(*rotation, expected_status=3)
    lab.kill(*region.list_nodes("replica")[:2])

    run_zanmere(*rotation, expected_status=3)


@pytest.mark.parametrize("options", [[], ["--prune"]], ids=["plain", "prune"])
def test_saved_members_file_is_not_refused_after_another_change(lab, tmp_path, options):
    region = start_lab(lab, tmp_path, a="/north", b="/north")
    path = tmp_path / "members.csv"
    path.write_text(path.read_text() + "/north,a,10.1.0.128/25\n")
    application = ("member", "apply", path, *options, "--json", "--idempotency-key", "key")
    revision = json.loads(region.run(*application).stdout)["revision"]
    region.run("member", "add", "c")

    result = json.loads(region.run(*application, expected_status=3).stdout)

    assert (result["status"], result["revision"]) == ("saved", revision)
    assert "c" in region.read_members()


def test_cancelled_attachment_keeps_exiting_3(lab, tmp_path):
    region, root = start_lab(lab, tmp_path, a="/north", b="/south"), Alliance(lab, "/")
    root.run("member", "remove", "north")
    region.run("alliance", "detach")
    attachment = ("alliance", "attach", root.get_descriptor_file(), "--idempotency-key", "key",
                  "--timeout", 3)
    region.run(*attachment, expected_status=3)
    region.run("alliance", "detach")

    assert "new idempotency key" in region.run(*attachment, expected_status=3).stderr
