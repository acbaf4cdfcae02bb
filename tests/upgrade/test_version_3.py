"""What a lab has saved under protocol version 3 is right after the activation.

`write_version_3_data.py` has the commands that made the archives.
"""

import pytest

from support.administration import Alliance
from support.lab import Lab
from support.release_data import ALLIANCE_PATHS, REGION, extract_files
from support.waiting import wait_until


@pytest.fixture
def lab(tmp_path, require_namespaces, archive_name):
    """Unlike `lab up`, starting the nodes by name activates nothing."""
    extract_files(archive_name, tmp_path)
    with Lab(tmp_path / "lab") as instance:
        nodes = [node for node in instance.list_nodes() if node.name != "leaver"]
        instance.start(*nodes)
        instance.wait_until_ready(*nodes)
        yield instance


def activate_alliances(lab):
    for path in reversed(ALLIANCE_PATHS):
        wait_until(lambda: lab.administer(path, "alliance", "activate",
                                          expected_status=None).returncode == 0,
                   f"the leader of {path} knows every release, and activates the newest version")


def list_unenforced_prefixes(region):
    return [row["prefix"] for row in region.read_json("prefix", "list")["prefixes"]
            if row["stage"] in ("announced", "trial")]


@pytest.mark.parametrize("archive_name", ["version-3-exclusion"])
def test_range_that_was_excluded_during_a_trial_is_included_as_enforced(lab):
    region = Alliance(lab, REGION)
    region.assert_refused("run `alliance activate` first",
                          "prefix", "include", "t0-r0-m0", "10.0.0.128/25")
    activate_alliances(lab)

    region.run("prefix", "include", "t0-r0-m0", "10.0.0.128/25")

    assert not list_unenforced_prefixes(region)


@pytest.mark.parametrize("archive_name", ["version-3-self-relaxation"])
def test_expulsion_undoes_an_earlier_self_relaxation(lab):
    region = Alliance(lab, REGION)
    activate_alliances(lab)
    assert list_unenforced_prefixes(region)

    region.run("member", "remove", "t0-r0-m0")

    wait_until(lambda: not list_unenforced_prefixes(region), "the withdrawn prefixes are enforced")


@pytest.mark.parametrize("archive_name", ["0.3.0"])
def test_saved_requests_are_repeated_in_their_new_form(lab):
    region = Alliance(lab, REGION)
    entries = {entry["change"]: entry for entry in region.read_json("registry", "audit")["entries"]}
    activate_alliances(lab)

    for change in "prefix exclude portable 100.64.2.128/25", "member leave leaver":
        key_option = "--idempotency-key", entries[change]["idempotency_key"]
        repetition = region.read_json(*change.split(), *key_option)
        assert repetition["revision"] == entries[change]["revision"]
        region.assert_refused("another request", "member", "leave", "portable", *key_option)
