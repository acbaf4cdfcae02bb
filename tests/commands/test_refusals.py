"""Mistakes and excessive requests are refused early, with their cause, and destroy nothing."""

import json
import re
import resource

import pytest

from support.administration import create_identity
from support.control import CHANGE_REFUSED, Change, ControlConnection, Message, sign_request
from support.program import run_zanmere

MAX_PREFIX_COUNT = 2_000_000
HEADER = "alliance,member,prefix\n"


def count_received_bytes(replicas):
    return sum(value for replica in replicas for series, value in replica.fetch_metrics().items()
               if re.match(r"zanmere_control_.*bytes", series) and "received" in series)


@pytest.mark.asan
def test_refusal_names_its_cause_in_one_json_document(region, tmp_path):
    router_file = create_identity(tmp_path / "router", "router", "--name", "AS64501",
                                  "--outside", "127.0.0.1:7100")
    region.run("admin", "add", "bob", create_identity(tmp_path / "bob", "admin"))
    for cause, *command in [
        ('name "a/b" must match', "member", "add", "a/b"),
        ("host bits", "prefix", "add", "as64500", "10.4.0.1/16"),
        ("No such file", "member", "apply", tmp_path / "absent.csv"),
        ("no member", "member", "remove", "absent"),
        ('idempotency key "a b" must match', "seed", "rotate", "--all", "--idempotency-key", "a b"),
        ("letter case", "member", "add", "AS64500"),
        ("letter case", "router", "add", "as64500", router_file),
        ("letter case", "admin", "add", "Bob", create_identity(tmp_path / "other", "admin")),
    ]:
        document = region.read_json(*command, expected_status=1)
        assert document["status"] == "refused" and cause in document["detail"]


def test_dry_run_refuses_what_the_registry_would(region, tmp_path):
    members_file, export_file = tmp_path / "members.csv", tmp_path / "export.json"
    members_file.write_text(HEADER + "/north,as64500,192.0.2.0/24\n")
    export_file.write_text(json.dumps({"roas": [{"asn": "AS64500", "prefix": "192.0.2.0/24"}]}))
    for command in (["member", "apply", members_file],
                    ["prefix", "import", "as64500", export_file, "--force"]):
        region.assert_refused("not delegated", *command, "--prune", "--dry-run")
        region.assert_refused("not delegated", *command, "--prune")


@pytest.mark.parametrize("command", [("registry", "backup"), ("alliance", "export")], ids=" ".join)
def test_output_replaces_only_a_file_of_its_kind_and_alliance(region, root, tmp_path, command):
    notes_file, output_file = tmp_path / "notes.txt", tmp_path / "output"
    notes_file.write_text("irreplaceable")
    region.assert_refused("not replaced", *command, notes_file)
    assert notes_file.read_text() == "irreplaceable"
    for _ in range(2):
        region.run(*command, output_file)
    root.assert_refused("not replaced", *command, output_file)


def test_router_does_not_start_in_the_data_directory_of_a_running_one(region):
    lab = region.lab
    first, second = region.list_nodes("member")
    lab.kill(second)
    path = lab.get_config_path(second)
    path.write_text(re.sub(r"(?m)^data_directory.*", f"data_directory = '{first.data_directory}'",
                           path.read_text()))
    result = run_zanmere("router", "run", path, expected_status=1, timeout=60)
    assert f"another process is using the directory {first.data_directory}" in result.stderr
    assert lab.get_node(first).prefixes == first.prefixes


def test_client_reports_that_it_has_run_out_of_descriptors(region):
    # The event loop takes three descriptors, and none is left for a connection.
    result = run_zanmere(
        "member", "list", "--timeout", 1, "--descriptor", region.get_descriptor_file(),
        "--identity", region.lab.directory / "administrator", expected_status=1,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (6, 6)))
    assert "connection failed: Too many open files" in result.stderr


@pytest.mark.parametrize("prefix_count", [MAX_PREFIX_COUNT + 1, 2 * MAX_PREFIX_COUNT + 1])
def test_client_sends_no_request_past_the_limit(root, tmp_path, prefix_count):
    members_file = tmp_path / "members.csv"
    members_file.write_text(HEADER + "".join(
        f"/,large,{32 + (index >> 16)}.{index >> 8 & 255}.{index & 255}.0/24\n"
        for index in range(prefix_count)))
    result = root.run("member", "apply", members_file, "--alliance", "/", expected_status=1)
    assert re.search(f"limit .* {MAX_PREFIX_COUNT}", result.stderr) and not result.stdout
    assert 0 < count_received_bytes(root.list_nodes("replica")) < prefix_count


@pytest.mark.parametrize("prefix_count", [MAX_PREFIX_COUNT + 1, 2 * MAX_PREFIX_COUNT + 1])
def test_leader_replicates_no_request_past_the_limit(root, prefix_count):
    leader = root.lab.wait_for_leader("/")
    prefixes = [((24 << 32) + (32 << 24) + (index << 8)).to_bytes(5, "big")
                for index in range(prefix_count)]
    key = root.lab.read_administrator_key()
    request = sign_request(key, root.lab.read_alliance_id("/"), "key",
                           [[Change.ADD_PARTICIPANT, ["large", prefixes]]])
    with ControlConnection(leader.find_control_endpoint(), key) as link:
        link.send(Message.CHANGE_REQUEST, *request)
        _, (status, _, detail, *_) = link.receive_reply(Message.CHANGE_REPLY)
    assert status == CHANGE_REFUSED and "exceed the limit" in detail
    assert 0 < count_received_bytes(set(root.list_nodes("replica")) - {leader}) < prefix_count
