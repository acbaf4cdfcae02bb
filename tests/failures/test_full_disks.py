"""Replicas that start on full disks keep the leases alive, and resume once there is space."""

import contextlib
import signal
import time

from support.disks import Volume, wipe_disk
from support.promises import LEASE_S
from support.traffic import Traffic
from support.waiting import wait_until

# A restarted witness attests once the others have renewed its own lease.
WITNESS_START_S = 5


def test_rolling_restart_on_full_disks_loses_no_packet(lab, tmp_path, require_loop_devices):
    # The replicas of an alliance without borders are its witnesses.
    path = tmp_path / "members.csv"
    path.write_text("alliance,member,prefix\n/,a,10.1.0.0/16\n/,a,fd00:1::/32\n"
                    "/,b,10.2.0.0/16\n/,b,fd00:2::/32\n")
    lab.up("--members", path)
    replicas = lab.list_nodes("replica")
    lab.kill(*replicas)
    with contextlib.ExitStack() as stack:
        volumes = [stack.enter_context(Volume(replica)) for replica in replicas]
        lab.start(*replicas)
        lab.wait_until_ready()
        with Traffic(lab.list_nodes("member")) as traffic:
            lab.administer("/", "seed", "rotate", "a")
            for replica, volume, signal_number in zip(
                    replicas, volumes, (signal.SIGKILL, signal.SIGTERM, signal.SIGKILL)):
                lab.kill(replica, signal_number=signal_number)
                if replica == replicas[-1]:
                    wipe_disk(replica)
                volume.fill()
                lab.start(replica)
                wait_until(lambda: lab.get_node(replica).ready is not None, f"{replica} answers")
                time.sleep(WITNESS_START_S)
            time.sleep(LEASE_S)
            for volume in volumes:
                volume.free()
            lab.administer("/", "seed", "rotate", "a")
            lab.wait_until_ready()
    traffic.report.assert_delivered()
    assert lab.read_members("/")["a"]["seed_generation"] == 3
