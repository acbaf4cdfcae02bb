"""P3: no saved change is lost or read stale while replicas and their disks fail."""

import contextlib
import random
import time

import pytest

from history.clients import Reader, SeedRotator
from history.events import COMPLETE, History
from history.registry_check import check_registry
from support.disks import Volume, back_up_disk, restore_disk, wipe_disk
from support.traffic import Traffic
from support.waiting import wait_until

REGION = "/t0/r0"
PROMISE_METRIC = f'zanmere_replica_holds_promise{{alliance="{REGION}"}}'


@pytest.fixture(autouse=True)
def assert_no_loss(lab):
    """Runs every test under traffic, which no registry fault may disturb."""
    lab.up("--shape", "1x1x3")
    with Traffic(lab.list_nodes("member")[:2]) as traffic:
        yield
    traffic.report.assert_delivered()


@pytest.fixture
def volumes(lab, require_loop_devices):
    replicas = lab.list_nodes("replica", REGION)
    lab.kill(*replicas)
    with contextlib.ExitStack() as stack:
        mounted_volumes = [stack.enter_context(Volume(replica)) for replica in replicas]
        lab.start(*replicas)
        lab.wait_until_ready()
        yield mounted_volumes


def rotate_seed(lab, *arguments, **options):
    return lab.administer(REGION, "seed", "rotate", lab.list_nodes("member")[0], *arguments,
                          **options)


def read_generation(lab):
    return max(member["seed_generation"] for member in lab.read_registry(REGION)["members"])


def inject_replica_fault(lab, generator, backups):
    """Stops one to three replicas, usually the leader among them, and damages at most one disk."""
    replicas = lab.list_nodes("replica", REGION)
    replicas.sort(key=lambda replica: generator.random() - 0.5 * bool(replica.leader))
    targets = replicas[:generator.choice([1, 1, 2, 3])]
    fault = generator.choice(["pause", "kill", "wipe", "restore"])
    if fault == "pause":
        lab.pause(*targets)
        time.sleep(generator.uniform(0, 3))
        lab.resume(*targets)
        return
    lab.kill(*targets)
    time.sleep(generator.uniform(0, 1))
    faulty = generator.choice(targets)
    backups[faulty] = [*backups.get(faulty, [])[-2:], back_up_disk(faulty)]
    if fault == "wipe":
        wipe_disk(faulty)
    elif fault == "restore":
        restore_disk(faulty, backups[faulty][0])
    lab.start(*targets)


def wait_for_change_and_read(history):
    change_count, read_count = len(history.changes), len(history.reads)
    wait_until(lambda: any(change.status == COMPLETE for change in history.changes[change_count:])
               and history.reads[read_count:], "a change and a read succeed")


@pytest.mark.timeout(3600)
@pytest.mark.parametrize("random_seed, cycle_count", [
    pytest.param(0, 12, marks=pytest.mark.asan),
    *(pytest.param(value, 100, marks=pytest.mark.long) for value in range(1, 11))])
def test_fault_cycles_lose_no_saved_change(lab, random_seed, cycle_count):
    generator = random.Random(random_seed)
    backups = {}
    history = History()

    with SeedRotator(lab, history, REGION, 0.2), Reader(lab, history, REGION, 0.05):
        for _ in range(cycle_count):
            inject_replica_fault(lab, generator, backups)
            lab.wait_until_ready()
            wait_for_change_and_read(history)

    assert history.errors == []
    assert check_registry(history.changes, history.reads) == []


@pytest.mark.asan
def test_group_waits_for_the_only_replica_that_has_a_change(lab):
    holder, restored, absent = lab.list_nodes("replica", REGION)
    lab.kill(restored)
    backup = back_up_disk(restored)
    lab.start(restored)
    lab.wait_until_ready()
    expected_generation = read_generation(lab) + 1
    lab.kill(absent)
    rotate_seed(lab)
    lab.kill(holder, restored)
    restore_disk(restored, backup)

    lab.start(restored, absent)

    assert lab.administer(REGION, "member", "list", "--timeout", 12,
                          expected_status=None).returncode
    assert not any(replica.leader or replica.ready for replica in lab.list_nodes("replica", REGION))
    lab.start(holder)
    assert read_generation(lab) == expected_generation


def test_two_replicas_restart_in_turn_while_the_third_is_down(lab):
    restored, wiped, absent = lab.list_nodes("replica", REGION)
    lab.kill(restored)
    backup = back_up_disk(restored)
    lab.start(restored)
    lab.wait_until_ready()
    expected_generation = read_generation(lab) + 3
    lab.kill(absent)

    for holder, replica, replace_disk in [(wiped, restored, lambda: restore_disk(restored, backup)),
                                          (restored, wiped, lambda: wipe_disk(wiped))]:
        rotate_seed(lab)
        wait_until(lambda: holder.fetch_metrics()[PROMISE_METRIC], "a promise", timeout_s=60)
        lab.kill(replica)
        replace_disk()
        lab.start(replica)
    rotate_seed(lab)

    lab.start(absent)
    lab.wait_until_ready()
    assert read_generation(lab) == expected_generation


def test_deposed_leader_serves_no_stale_read(lab):
    leader = lab.wait_for_leader(REGION)
    followers = [replica for replica in lab.list_nodes("replica", REGION) if replica != leader]
    lab.pause(leader)
    rotate_seed(lab)
    lab.pause(*followers)

    lab.resume(leader)

    assert lab.administer(REGION, "member", "list", "--timeout", 5, expected_status=None).returncode


def test_power_loss_of_all_replicas_keeps_an_acknowledged_change(lab, volumes):
    replicas = lab.list_nodes("replica", REGION)
    for _ in range(3):
        expected_generation = read_generation(lab) + 1
        rotate_seed(lab)
        lab.kill(*replicas)
        for volume in volumes:
            volume.cut_power()
        lab.start(*replicas)

        assert read_generation(lab) == expected_generation


@pytest.mark.asan
def test_full_disks_give_an_error_and_no_acknowledgement(lab, volumes):
    replicas = lab.list_nodes("replica", REGION)
    member = lab.list_nodes("member")[2]
    network = member.get_address(6)
    # Larger than any space that the database may have allocated already.
    prefixes = [f"{network + 2 * index}/128" for index in range(10_000)]
    add_prefixes = ("prefix", "add", member, *prefixes, "--idempotency-key", "full-disk")
    for volume in volumes:
        volume.fill()

    result = lab.administer(REGION, *add_prefixes, "--timeout", 10, expected_status=3)

    assert "full" in result.stderr.replace("full-disk", "")
    for volume in volumes:
        volume.free()
    lab.administer(REGION, *add_prefixes)
    lab.kill(*replicas)
    lab.start(*replicas)
    assert set(lab.read_members(REGION)[member.name]["prefixes"]) == {*member.prefixes, *prefixes}
