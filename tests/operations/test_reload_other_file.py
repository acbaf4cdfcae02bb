"""`config reload CONFIG PID` exits 0 only if the node has applied CONFIG."""

import json

import pytest

from support.program import run_zanmere


@pytest.mark.parametrize("file_name", ["edited.toml", "config.toml"], ids=["copy", "control"])
def test_successful_reload_applies_the_named_file(lab, file_name):
    lab.up("--shape", "1x1x1", "--borders", 1)
    (member,) = lab.list_nodes("member")
    path = lab.get_config_path(member).with_name(file_name)
    path.write_text(lab.get_config_path(member).read_text().replace(
        "customer_prefixes = []", 'customer_prefixes = ["198.51.100.0/24"]'))

    result = run_zanmere("config", "reload", path, member.pid, expected_status=None)

    output = run_zanmere("explain", "198.51.100.1", "203.0.113.1", path, "--json").stdout
    is_applied = json.loads(output)["arrivals"]["inside"]["action"] == "upstream"
    assert is_applied == (result.returncode == 0)
