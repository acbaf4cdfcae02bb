"""The audit log and its idempotency keys outlive snapshots, replicas and whole registries."""

import shutil

import pytest

# More than the log keeps between two snapshots.
SMALL_CHANGE_COUNT = 140
# Together these requests are larger than the pages in which replicas and clients read the log.
LARGE_CHANGE_COUNT = 4
PREFIXES_PER_LARGE_CHANGE = 40_000
FIRST_CHANGE = ["member", "add", "first", "--idempotency-key", "first-key"]


def fill_audit_log(root, directory):
    for index in range(LARGE_CHANGE_COUNT):
        (directory / "members.csv").write_text("alliance,member,prefix\n" + "".join(
            f"/,first,3fff:{index}:{subnet:x}::/48\n"
            for subnet in range(PREFIXES_PER_LARGE_CHANGE)))
        root.run("member", "apply", directory / "members.csv", "--alliance", "/", "--prune")
    for _ in range(SMALL_CHANGE_COUNT):
        root.run("seed", "rotate", "first")


@pytest.mark.tsan
def test_reader_of_the_audit_log_runs_beside_the_writer(region):
    expected_count = len(region.read_audit_log()) + SMALL_CHANGE_COUNT // 2
    for index in range(SMALL_CHANGE_COUNT // 2):
        region.run("member", "add", f"member{index}")
    assert len(region.read_audit_log()) == expected_count


def test_audit_log_survives_the_loss_of_each_replica_and_then_of_all(root, tmp_path):
    lab, replicas = root.lab, root.list_nodes("replica")
    first_revision = root.read_json(*FIRST_CHANGE)["revision"]
    fill_audit_log(root, tmp_path)
    expected = root.read_audit_log()
    assert len(expected) > SMALL_CHANGE_COUNT + LARGE_CHANGE_COUNT
    assert root.read_json("registry", "audit", "--from",
                          expected[-3]["revision"])["entries"] == expected[-3:]

    for replica in replicas:
        lab.kill(replica)
        shutil.rmtree(replica.data_directory)
        lab.start(replica)
        lab.wait_until_ready(replica)
    assert root.read_audit_log() == expected
    assert root.read_json(*FIRST_CHANGE)["revision"] == first_revision

    backup_file, damaged_file = tmp_path / "backup", tmp_path / "damaged"
    root.run("registry", "backup", backup_file)
    lab.kill(*replicas)
    for replica in replicas:
        shutil.rmtree(replica.data_directory)
    command = ["registry", "recover", "--data-directory", replicas[0].data_directory,
               "--output", tmp_path / "root.toml", "--backup"]
    backup = backup_file.read_bytes()
    # The last occurrence of the member's name is in an audit record.
    for contents in backup[:-1], b"other".join(backup.rsplit(b"first", 1)):
        damaged_file.write_bytes(contents)
        assert "damaged" in root.run(*command, damaged_file, expected_status=1).stderr
        assert not replicas[0].data_directory.exists()
    root.run(*command, backup_file)
    shutil.copy(tmp_path / "root.toml", root.get_descriptor_file())
    lab.start(*replicas)
    assert root.read_audit_log()[:-1] == expected
    assert root.read_json(*FIRST_CHANGE)["revision"] == first_revision
    root.run("registry", "audit", "--verify")
