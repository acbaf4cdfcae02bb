"""A join and its parent's guarded withdrawal of the same addresses never both succeed."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.administration import Alliance
from support.disks import delay_syncs
from support.waiting import DEFAULT_TIMEOUT_S

BLOCK = "198.51.100.0/24"
JOIN_COMMAND = ("member", "add", "new", "--prefix", "198.51.100.0/25")
QUERY_LIFETIME_S = 10


@pytest.fixture
def alliances(lab):
    lab.up("--shape", "1x1x2")
    root, parent, region = (Alliance(lab, path) for path in ("/", "/t0", "/t0/r0"))
    root.run("prefix", "add", "t0", BLOCK)
    parent.run("prefix", "add", "r0", BLOCK)
    return root, parent, region


def test_withdrawal_sees_a_join_that_is_being_written(alliances):
    _, parent, region = alliances
    time.sleep(3)  # The region writes its last certificates meanwhile.
    with delay_syncs(region.list_nodes("replica"), 1), ThreadPoolExecutor() as executor:
        join = executor.submit(region.run, *JOIN_COMMAND, "--timeout", DEFAULT_TIMEOUT_S,
                               expected_status=None)
        time.sleep(0.4)
        withdrawal = parent.run("prefix", "remove", "r0", BLOCK, "--timeout", DEFAULT_TIMEOUT_S,
                                expected_status=None)
    assert sorted([join.result().returncode, withdrawal.returncode]) == [0, 1]


def test_reservation_outlasts_a_restart_and_an_outage_of_the_root(lab, alliances, tmp_path):
    root, _, region = alliances
    prefix_file = tmp_path / "prefixes.txt"
    prefix_file.write_text("".join(f"{prefix}\n" for prefix in root.read_members()["t0"]["prefixes"]
                                   if prefix != BLOCK))
    root_replicas, replicas = root.list_nodes("replica"), region.list_nodes("replica")

    # The alliances below cannot tell this question from that of a saved withdrawal.
    root.run("prefix", "import", "t0", prefix_file, "--prune", "--dry-run")
    lab.kill(*root_replicas, *replicas)
    lab.start(*replicas)
    lab.wait_for_leader(region.path)
    region.run(*JOIN_COMMAND, "--timeout", QUERY_LIFETIME_S + 4, expected_status=3)
    assert "new" not in region.read_members()

    lab.start(*root_replicas)
    region.run("member", "add", "later", "--prefix", BLOCK, "--timeout", DEFAULT_TIMEOUT_S)


def test_reservation_outlasts_a_slow_commit_of_the_withdrawal(lab, alliances):
    _, parent, region = alliances
    time.sleep(3)  # The parent writes its last certificates meanwhile.
    with ThreadPoolExecutor() as executor:
        with delay_syncs(parent.list_nodes("replica"), QUERY_LIFETIME_S + 4):
            withdrawal = executor.submit(parent.run, "prefix", "remove", "r0", BLOCK,
                                         "--timeout", DEFAULT_TIMEOUT_S, expected_status=None)
            time.sleep(2)
            join = executor.submit(region.run, *JOIN_COMMAND, "--timeout", DEFAULT_TIMEOUT_S,
                                   expected_status=None)
            time.sleep(QUERY_LIFETIME_S + 2)
    assert sorted([join.result().returncode, withdrawal.result().returncode]) == [0, 1]
