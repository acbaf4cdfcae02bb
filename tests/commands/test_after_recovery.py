"""A recovery keeps what commands wait for, and can replace an earlier recovery."""

import shutil
import time
import tomllib

from commands.test_recovery_evidence import Recovery, start_lab
from life_cycle.test_readded_alliance import PREFIX, add_child_alliance
from support.administration import Alliance
from support.waiting import wait_until


def read_version(recovery):
    descriptor = tomllib.loads(recovery.output_file.read_text())
    return descriptor["incarnation"], descriptor["revision"]


def test_cancelled_transfer_keeps_exiting_3(lab, tmp_path):
    region = start_lab(lab, tmp_path, a="/north", b="/north", c="/north")
    recovery = Recovery(region, tmp_path)
    transfer = ("prefix", "transfer", "b", "10.1.0.0/24", "--idempotency-key", "transfer")
    lab.kill("b")
    region.run(*transfer, "--timeout", 3, expected_status=3)
    region.run("prefix", "remove", "b", "10.1.0.0/24")
    recovery.destroy_replicas()
    recovery.run_command(*(f"--backup={replica.data_directory.with_name('lost')}"
                           for replica in recovery.replicas))
    recovery.start_replicas()
    region.run("seed", "rotate", "c")

    assert "cancelled" in region.run(*transfer, "--timeout", 5, expected_status=3).stderr


def test_child_that_was_removed_after_the_backup_is_awaited(lab, tmp_path):
    lab.up("--shape", "1x2x1")
    region, parent = Alliance(lab, "/t0/r1"), Alliance(lab, "/t0")
    recovery = Recovery(parent, tmp_path)
    parent.run("member", "remove", "r1")
    recovery.destroy_replicas()
    recovery.run_command()
    recovery.start_replicas()
    # New address space waits until the recovery and the removal are settled.
    wait_until(lambda: lab.run("join", "new", "--alliance", "/t0/r0", "--prefix", PREFIX,
                               expected_status=None).returncode == 0, "new has joined", 60)
    lab.kill(*region.list_nodes("replica")[:2])
    time.sleep(6)  # The parent's leader discards the region's cached reports meanwhile.

    add_child_alliance(region, tmp_path, expected_status=3)


def test_recovery_with_witnesses_supersedes_a_forced_one(lab, tmp_path):
    region = start_lab(lab, tmp_path, a="/north", b="/north")
    recovery, borders = Recovery(region, tmp_path), region.list_nodes("border")
    recovery.destroy_replicas()
    lab.pause(*borders)
    recovery.run_command("--force")
    forced_incarnation, _ = read_version(recovery)
    lab.resume(*borders)
    shutil.rmtree(recovery.replicas[0].data_directory)
    time.sleep(1)

    wait_until(lambda: recovery.run_command(expected_status=None).returncode == 0,
               "the witnesses attest their state")

    assert read_version(recovery)[0] > forced_incarnation


def test_revision_does_not_decrease_with_the_descriptor_of_an_earlier_recovery(lab, tmp_path):
    region = start_lab(lab, tmp_path, a="/north", b="/north")
    recovery, borders = Recovery(region, tmp_path), region.list_nodes("border")
    for _ in range(5):
        region.run("seed", "rotate", "a")
    state_files = [border.data_directory / "lower.state" for border in borders]
    start_time = time.time()
    region.run("seed", "rotate", "b")
    wait_until(lambda: all(path.stat().st_mtime > start_time for path in state_files),
               "the states are stored")
    recovery.destroy_replicas()
    lab.kill(*borders)
    recovery.run_command("--force")
    _, forced_revision = read_version(recovery)
    shutil.copy(recovery.output_file, recovery.descriptor_file)
    shutil.rmtree(recovery.replicas[0].data_directory)

    recovery.run_command("--force", *(f"--state={path}" for path in state_files))

    assert read_version(recovery)[1] > forced_revision + 5
