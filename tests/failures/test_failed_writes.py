"""Replicas that restart while their disks fail in other ways than by a lack of blocks."""

import contextlib
import shutil
import signal
import time

import pytest

from support.disks import Volume, fill_file_system, mount_tmpfs
from support.promises import LEASE_S
from support.traffic import Traffic
from support.waiting import wait_until

INODE_COUNT = 64
# A restarted witness attests once the others have renewed its own lease.
WITNESS_START_S = 5


@pytest.fixture
def replicas(lab, tmp_path):
    """The replicas of an alliance without borders, which has not started yet."""
    path = tmp_path / "members.csv"
    path.write_text("alliance,member,prefix\n/,a,10.1.0.0/16\n/,a,fd00:1::/32\n"
                    "/,b,10.2.0.0/16\n/,b,fd00:2::/32\n")
    lab.run("create", "--members", path)
    for replica in (nodes := lab.list_nodes("replica")):
        replica.data_directory.mkdir(exist_ok=True)
    return nodes


@pytest.mark.parametrize("signals", [[signal.SIGTERM], [signal.SIGKILL] * 2], ids=["term", "kill"])
def test_removal_after_a_restart_during_failed_writeback_survives_a_power_loss(
        lab, replicas, tmp_path, require_loop_devices, signals):
    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(mount_tmpfs(tmp_path / "pool", "size=128m"))
        volumes = [stack.enter_context(Volume(replica, pool)) for replica in replicas]
        lab.up()
        # This change makes the next checkpoint extend the database file.
        lab.administer("/", "prefix", "add", "b", *(f"10.2.0.{host}/32" for host in range(2, 256)))
        fill_file_system(pool / "filler")
        # The log may still have room for a few changes in blocks that the pool has allocated.
        assert any(lab.administer("/", "member", "add", f"m{index}", "--timeout", 3,
                                  expected_status=None).returncode == 3 for index in range(50))
        for signal_number in signals:
            lab.kill(*replicas, signal_number=signal_number)
            lab.start(*replicas)
            time.sleep(2)
        (pool / "filler").unlink()
        lab.wait_until_ready()
        lab.administer("/", "member", "remove", "a")

        lab.kill(*replicas)
        for volume in volumes:
            volume.cut_power()
        lab.start(*replicas)
        assert "a" not in lab.read_members("/")
        lab.administer("/", "seed", "rotate", "b")


def test_rolling_restart_without_free_inodes_loses_no_packet(lab, replicas, tmp_path,
                                                             require_namespaces):
    with mount_tmpfs(tmp_path / "disk", f"size=8m,nr_inodes={INODE_COUNT}") as disk:
        for replica in replicas:
            directory = replica.data_directory
            directory.symlink_to(shutil.move(directory, disk / replica.name))
        lab.up()
        with Traffic(lab.list_nodes("member")) as traffic:
            for replica in replicas:
                lab.kill(replica, signal_number=signal.SIGTERM)
                with pytest.raises(OSError, match="No space"):
                    for index in range(INODE_COUNT):
                        (disk / f"filler-{replica}-{index}").touch()
                lab.start(replica)
                wait_until(replica.is_ready, f"{replica} is ready", 2 * LEASE_S)
                time.sleep(WITNESS_START_S)
        traffic.report.assert_delivered()
