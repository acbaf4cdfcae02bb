"""Writes the archive of stored files for a release, with that release's program.

Usage, in tests/: ZANMERE_BINARY=PROGRAM python3 -m upgrade.write_release_data data/VERSION
"""

import json
import shutil
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from support.administration import Alliance, create_identity
from support.lab import Lab
from support.program import run_zanmere
from support.release_data import ALLIANCE_PATHS, ARCHIVE_NAME, REGION, read_listings

# More than the log keeps, so that the region's snapshot is not its first one.
COMPACTED_CHANGE_COUNT = 130
# Routers write their state file, and seeds expire, within this time.
SETTLEMENT_TIME_S = 20


def fill_snapshot(region):
    for index in range(COMPACTED_CHANGE_COUNT):
        region.run("router", ("drain", "resume")[index % 2], "t0-r0-border1")


def write_log_entries(lab, public_directory):
    """Leaves requests, refusals, grants, reports and progress records in the logs."""
    root, top, region = (Alliance(lab, path) for path in ALLIANCE_PATHS[:3])
    # Enough disjoint prefixes for a state to have external chunks.
    prefixes = [f"100.{64 + index // 128}.{index % 128 * 2}.0/24" for index in range(600)]
    root.run("prefix", "add", "t0", *prefixes)
    top.run("prefix", "add", "r0", *prefixes)
    region.run("member", "add", "portable", *(f"--prefix={prefix}" for prefix in prefixes[1:]),
               "--idempotency-key", "add-portable")
    region.run("prefix", "exclude", "portable", "100.64.2.128/25")
    region.run("prefix", "remove", "portable", prefixes[-1])
    router_file = create_identity(public_directory / "router", "router", "--name", "departed",
                                  "--outside", "127.0.0.1:9")
    region.run("member", "add", "departed", "--prefix", prefixes[0], "--router", router_file)
    region.run("member", "remove", "departed")
    region.run("member", "remove", "unknown", expected_status=1)
    region.run("admin", "add", "limited", create_identity(public_directory / "admin", "admin"),
               "--participant", "t0-r0-m0")
    region.run("seed", "rotate", "t0-r0-m0", "--identity", public_directory / "admin")
    region.run("router", "drain", "t0-r0-border2",
               "--identity", region.get_identity_directory("t0-r0-border2"))
    run_zanmere("router", "rotate-key", lab.get_config_path("t0-r0-m0"))
    create_identity(public_directory / "replica", "replica", "--control", "127.0.0.1:9")
    lab.join("joined", "/t0/r1")


def write_life_cycles(lab):
    """Leaves a share, a finished transfer, a departure and a prefix that is only announced."""
    lab.run("join", "leaver", "--alliance", REGION, "--trial", "--prefix", "198.51.100.0/24",
            "--prefix", "203.0.113.0/24")
    lab.run("enforce", "leaver")
    lab.run("transfer", "203.0.113.0/24", "--to", "joined")
    lab.run("share", "203.0.113.128/25", "--with", "t0-r0-m0")
    lab.run("leave", "leaver")
    for path, participant in ("/", "t0"), ("/t0", "r0"):
        lab.administer(path, "prefix", "add", participant, "198.18.0.0/24", "--trial")


def renew_snapshots(lab):
    """Gives the last replica of each alliance a snapshot of what the others have in their logs."""
    replicas = [lab.list_nodes("replica", path)[-1] for path in ALLIANCE_PATHS]
    lab.kill(*replicas)
    for replica in replicas:
        shutil.rmtree(replica.data_directory)
    lab.start(*replicas)
    lab.wait_until_ready()


def clear_owner(entry):
    entry.uid = entry.gid = 0
    entry.uname = entry.gname = ""
    return None if entry.name.endswith(".log") else entry


def write_archive(output_directory, directory):
    output_directory.mkdir(exist_ok=True)
    with tarfile.open(output_directory / ARCHIVE_NAME, "w:xz") as archive:
        for path in sorted(directory.iterdir()):
            archive.add(path, path.name, filter=clear_owner)


def write_release_data(output_directory, directory):
    with Lab(directory / "lab") as lab:
        lab.up("--shape", "1x2x1")
        region = Alliance(lab, REGION)
        fill_snapshot(region)
        (directory / "public").mkdir()
        write_log_entries(lab, directory / "public")
        write_life_cycles(lab)
        renew_snapshots(lab)
        time.sleep(SETTLEMENT_TIME_S)
        region.run("registry", "backup", directory / "region.backup")
        listings = {path: read_listings(lab, path) for path in ALLIANCE_PATHS}
        (directory / "listings.json").write_text(json.dumps(listings, indent=1))
        # A killed replica leaves its entries in the write-ahead log of its database.
        lab.kill(*region.list_nodes("replica")[:2])
    write_archive(output_directory, directory)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_release_data(Path(sys.argv[1]), Path(temporary_directory))
