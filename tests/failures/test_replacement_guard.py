"""A `replica replace` that the other two replicas cannot sign is refused, and stalls no change."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.administration import Alliance, create_identity
from support.disks import Volume
from support.node import format_endpoint
from support.program import run_zanmere
from support.waiting import wait_until

REGION = "/t0/r0"


@pytest.fixture
def region(lab):
    lab.up("--shape", "1x1x2")
    return Alliance(lab, REGION)


@pytest.mark.parametrize("needs_election", [False, True])
def test_one_of_two_concurrent_replacements_is_refused(lab, region, tmp_path, needs_election):
    leader = lab.wait_for_leader(REGION)
    public_files = {slot: create_identity(tmp_path / f"new{slot}", "replica", "--control",
                                          format_endpoint(*replica.find_control_endpoint()))
                    for slot, replica in enumerate(region.list_nodes("replica"))
                    if replica != leader}

    with ThreadPoolExecutor() as executor:
        if needs_election:
            lab.kill(leader)
        futures = []
        for slot, public_file in public_files.items():
            futures.append(executor.submit(region.run, "replica", "replace", slot, public_file,
                                           expected_status=None))
            time.sleep(needs_election)
        if needs_election:
            lab.start(leader)

    assert sorted(future.result().returncode for future in futures) in ([0, 1], [1, 1])
    region.run("member", "remove", "t0-r0-m0")


@pytest.mark.parametrize("fault", ["full_disk", "recent_hang", "dead_with_same_key"])
def test_replacement_is_refused_beside_a_faulty_replica(lab, region, require_loop_devices, tmp_path,
                                                        fault):
    replicas = region.list_nodes("replica")
    leader = lab.wait_for_leader(REGION)
    faulty = next(replica for replica in (replicas[0], replicas[2]) if replica != leader)
    public_file = create_identity(tmp_path / "new", "replica", "--control", "127.0.0.1:20002")
    with contextlib.ExitStack() as stack:
        if fault == "full_disk":
            lab.kill(faulty)
            volume = stack.enter_context(Volume(faulty))
            lab.start(faulty)
            lab.wait_until_ready()
            volume.fill()
            wait_until(lambda: region.run("seed", "rotate", "--all") and not faulty.is_ready(),
                       "the replica reports its full disk")
        elif fault == "recent_hang":
            # The replica has then stored and signed everything.
            time.sleep(2)
            lab.pause(faulty)
        else:
            lab.kill(faulty)
            public_file = tmp_path / "moved.toml"
            run_zanmere("identity", "export", "replica", region.get_identity_directory(replicas[1]),
                        public_file, "--control", "127.0.0.1:20002")

        result = region.run("replica", "replace", 1, public_file, expected_status=1)

        assert f"slot {replicas.index(faulty)} does not sign" in result.stderr
        region.run("member", "remove", "t0-r0-m0")
