"""A request that waits for the parent must take effect when the alliance becomes a root."""

import pytest

from support.administration import Alliance
from support.internet import accepts_untagged


@pytest.mark.parametrize("scenario", ["parent_lost", "removed", "control"])
def test_saved_enforcement_takes_effect(lab, scenario):
    lab.up("--shape", "1x2x1", "--borders", 1)
    region = Alliance(lab, "/t0/r1")
    lab.run("join", "trial", "--alliance", region.path, "--prefix", "198.51.100.0/24", "--trial")
    parent_replicas = lab.list_nodes("replica", "/t0")
    if scenario == "removed":
        lab.administer("/t0", "member", "remove", "r1")
    else:
        lab.kill(*parent_replicas)
    command = ("prefix", "enforce", "trial", "--idempotency-key", "enforcement")
    assert region.read_json(*command, "--timeout", 3, expected_status=3)["status"] == "saved"

    if scenario == "control":
        lab.start(*parent_replicas)
    else:
        region.run("alliance", "detach", *["--force"] * (scenario == "parent_lost"))

    assert region.read_json(*command)["status"] == "complete"
    assert not accepts_untagged(lab, "198.51.100.1", lab.get_node("t0-r1-m0"))


def test_request_that_the_parent_has_acknowledged_takes_effect(lab):
    lab.up("--shape", "1x2x1", "--borders", 1)
    region = Alliance(lab, "/t0/r1")
    lab.run("join", "trial", "--alliance", region.path, "--prefix", "198.51.100.0/24", "--trial")
    # /t0 acknowledges the request, but cannot forward it.
    lab.kill(*lab.list_nodes("replica", "/"))
    command = ("prefix", "enforce", "trial", "--idempotency-key", "enforcement")
    assert region.read_json(*command, "--timeout", 5, expected_status=3)["status"] == "saved"

    lab.administer("/t0", "member", "remove", "r1")
    region.run("alliance", "detach")

    assert region.read_json(*command)["status"] == "complete"
    assert not accepts_untagged(lab, "198.51.100.1", lab.get_node("t0-r1-m0"))
