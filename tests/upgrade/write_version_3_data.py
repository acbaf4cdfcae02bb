"""Writes labs of release 0.3.0 in which 0.4.0 has saved further changes under protocol version 3.

Usage, in tests/: ZANMERE_BINARY=PROGRAM_OF_0.4.0 python3 -m upgrade.write_version_3_data
"""

import tempfile
import time
from pathlib import Path

from support.administration import Alliance
from support.lab import Lab
from support.release_data import DATA_DIRECTORY, REGION, extract_files
from upgrade.write_release_data import SETTLEMENT_TIME_S, write_archive


def exclude_during_trial(region, directory):
    region.run("prefix", "relax", "t0-r0-m0")
    region.run("prefix", "exclude", "t0-r0-m0", "10.0.0.128/25")
    region.run("prefix", "enforce", "t0-r0-m0")


def relax_as_member(region, directory):
    region.run("prefix", "relax", "t0-r0-m0", "--announced",
               "--identity", directory / "public/admin")
    region.run("admin", "revoke", "limited")


def write_changed_lab(name, make_changes, directory):
    extract_files("0.3.0", directory)
    with Lab(directory / "lab") as lab:
        nodes = [node for node in lab.list_nodes() if node.name != "leaver"]
        lab.start(*nodes)
        lab.wait_until_ready(*nodes)
        make_changes(Alliance(lab, REGION), directory)
        time.sleep(SETTLEMENT_TIME_S)
    write_archive(DATA_DIRECTORY / name, directory)


if __name__ == "__main__":
    for arguments in (("version-3-exclusion", exclude_during_trial),
                      ("version-3-self-relaxation", relax_as_member)):
        with tempfile.TemporaryDirectory() as temporary_directory:
            write_changed_lab(*arguments, Path(temporary_directory))
