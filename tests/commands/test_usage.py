"""The commands' behaviour without a running registry."""

import re
import subprocess

import pytest

from support.administration import create_identity
from support.program import BINARY, run_zanmere

pytestmark = pytest.mark.asan


@pytest.fixture
def init_arguments(tmp_path):
    replica_files = [create_identity(tmp_path / f"replica{slot}", "replica",
                                     "--control", f"127.0.0.1:{7000 + slot}") for slot in range(3)]
    return ["alliance", "init", "north", "--data-directory", tmp_path / "data",
            "--admin", "alice", create_identity(tmp_path / "alice", "admin"),
            *(f"--replica={path}" for path in replica_files)]


def list_commands(*group):
    text = run_zanmere(*group, "--help").stdout
    names = re.findall(r"(?m)^  ([a-z-]+) ", text.partition("Subcommands:")[2])
    return [command for name in names for command in list_commands(*group, name)] or [group]


def test_every_command_has_help():
    assert {("member", "apply"), ("identity", "export", "router")} <= set(list_commands())
    assert re.fullmatch(r"zanmere \d+\.\d+\.\d+\n", run_zanmere("--version").stdout)


@pytest.mark.parametrize("command, cause", [
    ("", "member"), ("member", "apply"), ("member lst", "lst"), ("member remove", "NAME"),
    ("member list", "--descriptor"), ("member list --timeout 0", "--timeout"),
    ("member list --timeout nan", "--timeout"), ("member list --timeout 5s", "--timeout"),
    ("member remove a b", "not expected"), ("replica replace 3 file", "SLOT"),
])
def test_usage_error_names_its_cause(command, cause):
    result = run_zanmere(*command.split(), expected_status=2)
    assert cause in result.stderr and not result.stdout


def test_identity_is_never_overwritten(tmp_path):
    create_identity(tmp_path / "alice", "admin")
    key_file = tmp_path / "alice/signing.pem"
    key = key_file.read_bytes()
    run_zanmere("identity", "create", tmp_path / "alice")
    run_zanmere("identity", "export", "admin", tmp_path / "alice", key_file, expected_status=1)
    assert key_file.read_bytes() == key


def test_wildcard_endpoint_is_not_exported(tmp_path):
    run_zanmere("identity", "create", tmp_path / "replica")
    result = run_zanmere("identity", "export", "replica", tmp_path / "replica", tmp_path / "file",
                         "--control", "0.0.0.0:7000", expected_status=1)
    assert "wildcard" in result.stderr and not (tmp_path / "file").exists()


def test_alliance_is_created_only_once(tmp_path, init_arguments):
    descriptor_file = tmp_path / "north.toml"
    run_zanmere(*init_arguments, "--output", descriptor_file)
    descriptor = descriptor_file.read_text()
    for output_file in descriptor_file, tmp_path / "other.toml":
        result = run_zanmere(*init_arguments, "--output", output_file, expected_status=1)
        assert "already" in result.stderr
    assert descriptor_file.read_text() == descriptor
    assert not (tmp_path / "other.toml").exists()


def test_alliance_needs_three_distinct_replicas(tmp_path, init_arguments):
    arguments = [*init_arguments[:-1], "--output", tmp_path / "north.toml"]
    assert "3 replicas, not 2" in run_zanmere(*arguments, expected_status=1).stderr
    assert "same key" in run_zanmere(*arguments, init_arguments[-2], expected_status=1).stderr
    assert not (tmp_path / "data").exists()


def test_lost_output_is_reported_but_not_as_a_refusal(tmp_path, init_arguments):
    with open("/dev/full", "w") as full_device:
        result = subprocess.run([BINARY, *init_arguments, "--output", tmp_path / "north.toml"],
                                stdout=full_device, stderr=subprocess.PIPE, text=True)
    assert result.returncode == 3 and "standard output: No space left" in result.stderr
