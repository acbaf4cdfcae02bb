"""Everything that earlier releases stored opens, whole. `write_release_data.py` made the files."""

import shutil
import tomllib

import pytest

from support.administration import Alliance
from support.control import PROTOCOL_VERSION
from support.lab import Lab
from support.program import run_zanmere
from support.release_data import (ALLIANCE_PATHS, REGION, assert_preserved, extract_files,
                                  read_listings)
from support.traffic import Traffic


@pytest.fixture(params=["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def release(request):
    return request.param


@pytest.fixture
def listings(release, tmp_path):
    return extract_files(release, tmp_path)


@pytest.fixture
def lab(tmp_path, listings, require_namespaces):
    """The release's lab. Its endpoints are fixed, so each test process needs its own network."""
    with Lab(tmp_path / "lab") as instance:
        yield instance


def read_upgraded_listings(lab, path):
    """Checks that `lab up` has activated the new version, and omits that entry of the audit log."""
    listings = read_listings(lab, path)
    last_entry = listings["registry audit"]["entries"].pop()
    assert last_entry["change"] == f"alliance activate {PROTOCOL_VERSION}"
    assert Alliance(lab, path).read_json("registry", "status")["active_version"] == PROTOCOL_VERSION
    return listings


def assert_traffic_is_validated(lab):
    with Traffic([node for node in lab.list_nodes("member") if node.name != "leaver"]) as traffic:
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()


@pytest.mark.asan
def test_lab_resumes_with_every_record_and_accepts_changes(lab, listings):
    for config_file in lab.directory.glob("nodes/*/config.toml"):
        run_zanmere("config", "check", config_file)
    lab.up()

    for path in ALLIANCE_PATHS:
        assert_preserved(listings[path], read_upgraded_listings(lab, path), path)
    for log_file in lab.directory.rglob("*.log"):
        assert "ignored the stored state" not in log_file.read_text(), log_file
    assert_traffic_is_validated(lab)

    lab.wait_until_ready(lab.join("later", REGION, "192.0.2.0/24", "3fff::/32"))
    lab.down()
    lab.up()
    assert_traffic_is_validated(lab)


def test_replica_with_an_empty_disk_catches_up_during_the_upgrade(lab, listings):
    shutil.rmtree(lab.directory / "nodes/t0-r0-replica2/data")
    lab.up()
    lab.kill("t0-r0-replica0")

    assert_preserved(listings[REGION], read_upgraded_listings(lab, REGION), REGION)
    lab.administer(REGION, "member", "remove", "portable")


def test_replicas_with_different_snapshots_sign_the_same_state_and_audit_log(lab):
    lab.up()
    for path in ALLIANCE_PATHS:
        lab.kill(lab.list_nodes("replica", path)[0])
        lab.administer(path, "seed", "rotate", "--all")
        lab.administer(path, "registry", "audit", "--verify")


def test_public_files_identities_and_idempotency_keys_stay_valid(lab, release, listings, tmp_path):
    lab.up()
    region, public_directory = Alliance(lab, REGION), tmp_path / "public"
    entries = listings[REGION]["registry audit"]["entries"]
    (removal,) = (entry for entry in entries if entry["change"] == "member remove departed")

    repetition = region.read_json("member", "remove", "departed",
                                  "--idempotency-key", removal["idempotency_key"])
    assert repetition["revision"] == removal["revision"]
    # This request is in the snapshot, whereas the removal is in the log.
    repetition = region.read_json("router", "drain", "t0-r0-border1",
                                  "--idempotency-key", entries[1]["idempotency_key"])
    assert repetition["revision"] == entries[1]["revision"]
    region.run("seed", "rotate", "t0-r0-m0", "--identity", public_directory / "admin")
    verified_entries = region.read_json("registry", "audit", "--verify")["entries"]
    signatures = [entry["signature"] for entry in verified_entries]
    unsigned_count = len(entries) if release == "0.1.0" else 1
    # The activation and the seed change follow the release's entries.
    valid_count = len(entries) - unsigned_count + 2
    assert signatures == ["unsigned"] * unsigned_count + ["valid"] * valid_count
    region.run("member", "add", "departed", "--router", public_directory / "router.toml")
    expected_key = tomllib.loads((public_directory / "router.toml").read_text())["signing_key"]
    assert region.read_members()["departed"]["routers"][0]["signing_key"] == expected_key
    lab.kill("t0-r0-replica2")
    region.run("replica", "replace", 2, public_directory / "replica.toml")


@pytest.mark.parametrize("option, source", [("--backup", "region.backup"),
                                            ("--state", "lab/nodes/t0-r0-m0/data/upper.state")])
def test_registry_is_recovered_from_one_stored_file(lab, listings, tmp_path, option, source):
    data_directories = sorted(lab.directory.glob("nodes/t0-r0-replica*/data"))
    for directory in data_directories:
        shutil.rmtree(directory)
    lab.administer(REGION, "registry", "recover", option, tmp_path / source, "--force",
                   "--data-directory", data_directories[0], "--output", tmp_path / "region.toml")
    shutil.copy(tmp_path / "region.toml", lab.directory / "alliances/t0/r0/_alliance.toml")
    lab.up()

    expected, actual = listings[REGION], read_upgraded_listings(lab, REGION)
    entries = expected.pop("registry audit")["entries"]
    expected_entries = entries if option == "--backup" else []
    assert_preserved(expected_entries, actual["registry audit"]["entries"][:-1], "audit log")
    for listing in expected.values():
        listing.pop("incarnation", None)
    assert_preserved(expected, actual, REGION)
    assert_traffic_is_validated(lab)
