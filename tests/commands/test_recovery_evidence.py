"""`registry recover` verifies what it reads, and a registry that has lost history stops."""

import hashlib
import re
import shutil
import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.administration import Alliance, create_identity
from support.disks import back_up_disk, restore_disk, wipe_disk
from support.flows import create_bare_flow
from support.internet import accepts_untagged
from support.program import BINARY, run_zanmere
from support.traffic import Traffic
from support.waiting import wait_until

BACKUP_FORMAT_LINE = b"zanmere backup 2\n"
RECENT_REQUEST_COUNT = 1024


class Recovery:
    """The steps of docs/repair.md, with an administrator's own copy of the descriptor."""

    def __init__(self, alliance, directory):
        self.alliance, self.lab = alliance, alliance.lab
        self.replicas = alliance.list_nodes("replica")
        self.backup_file = directory / "backup"
        self.output_file = directory / "recovered.toml"
        self.descriptor_file = shutil.copy(alliance.get_descriptor_file(), directory / "first.toml")
        alliance.run("registry", "backup", self.backup_file)

    def administer(self, *arguments, **options):
        return run_zanmere(*arguments, "--descriptor", self.descriptor_file,
                           "--identity", self.lab.directory / "administrator", **options)

    def destroy_replicas(self):
        self.lab.kill(*self.replicas)
        for replica in self.replicas:
            shutil.rmtree(replica.data_directory.with_name("lost"), ignore_errors=True)
            replica.data_directory.rename(replica.data_directory.with_name("lost"))

    def export_replica(self, replica, has_new_key):
        directory = self.alliance.get_identity_directory(replica)
        if has_new_key:
            shutil.rmtree(directory)
            run_zanmere("identity", "create", directory)
        public_file = directory.with_suffix(".toml")
        run_zanmere("identity", "export", "replica", directory, public_file,
                    "--control", self.alliance.read_config(replica)["control"])
        return f"--replica={public_file}"

    def run_command(self, *arguments, **options):
        self.output_file.unlink(missing_ok=True)
        return self.administer("registry", "recover", "--backup", self.backup_file, *arguments,
                               "--data-directory", self.replicas[0].data_directory,
                               "--output", self.output_file, **options)

    def start_replicas(self):
        shutil.copy(self.output_file, self.alliance.get_descriptor_file())
        self.lab.start(*self.replicas)
        self.lab.wait_until_ready(*self.replicas)


def start_lab(lab, directory, **alliance_paths):
    """Starts a lab with one member for each keyword, and returns the first one's alliance."""
    rows = [f"{path},{name},{prefix}\n"
            for index, (name, path) in enumerate(alliance_paths.items(), 1)
            for prefix in (f"10.{index}.0.0/24", f"fd00:{index}::/32")]
    (directory / "members.csv").write_text("alliance,member,prefix\n" + "".join(rows))
    lab.up("--members", directory / "members.csv")
    return Alliance(lab, next(iter(alliance_paths.values())))


def create_program_with_clock_offset(directory, offset_s):
    wrapper = directory / "zanmere"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DOFFSET_S={offset_s}", "-x", "c",
                    "-o", directory / "clock.so", "-"], text=True, check=True, input="""
        #include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int clock_gettime(clockid_t clock, struct timespec* time) {
          const int result = syscall(SYS_clock_gettime, clock, time);
          if (clock == CLOCK_REALTIME) time->tv_sec += OFFSET_S;
          return result;
        }""")
    wrapper.write_text(f'#!/bin/sh\nLD_PRELOAD="{directory}/clock.so" exec "{BINARY}" "$@"\n')
    wrapper.chmod(0o700)
    return wrapper


def test_borders_of_a_removed_child_are_no_evidence(lab, tmp_path):
    root = start_lab(lab, tmp_path, a="/", b="/", c="/", d="/south")
    recovery = Recovery(root, tmp_path)
    root.run("member", "remove", "south")
    root.run("member", "remove", "c")
    borders = lab.list_nodes("border")
    wait_until(lambda: not any(border.is_ready() for border in borders), "the borders are revoked")
    recovery.destroy_replicas()
    assert "--force" in recovery.run_command(expected_status=1).stderr


def test_borders_that_were_switched_off_are_no_evidence(region, tmp_path):
    recovery, borders = Recovery(region, tmp_path), region.list_nodes("border")
    state_files = [border.data_directory / "lower.state" for border in borders]
    wait_until(lambda: all(path.exists() for path in state_files), "the states are stored")
    region.lab.kill(*borders)
    removal = ["member", "remove", "as64501", "--idempotency-key", "removal"]
    region.run(*removal, "--timeout", 2, expected_status=3)
    for border in borders:
        region.run("witness", "off", border, "--timeout", 3, expected_status=None)
    region.run(*removal)
    recovery.destroy_replicas()
    region.lab.start(*borders)
    wait_until(lambda: all(node.ready is not None for node in region.list_nodes("border")),
               "the borders answer")
    assert "--force" in recovery.run_command("--state", state_files[0], expected_status=1).stderr


@pytest.mark.asan
def test_last_replica_and_the_members_attest_a_recovery_without_borders(lab, tmp_path):
    root = start_lab(lab, tmp_path, a="/", b="/", c="/")
    recovery = Recovery(root, tmp_path)
    *lost_replicas, survivor = recovery.replicas
    root.run("member", "remove", "c")
    wait_until(lambda: root.read_json("registry", "status")["witness_count"] == 5,
               "the replicas and both members are witnesses", 30)
    lab.kill(*lost_replicas)
    for replica in lost_replicas:
        wipe_disk(replica)
    copy = shutil.copytree(survivor.data_directory, tmp_path / "copy")
    lab.pause("a", "b")
    try:
        assert "--force" in recovery.run_command(expected_status=1).stderr
    finally:
        lab.resume("a", "b")
    wait_until(lambda: recovery.run_command("--backup", copy, expected_status=None).returncode == 0,
               "a quorum attests the state", 30)
    lab.kill(survivor)
    wipe_disk(survivor)
    recovery.start_replicas()
    assert "c" not in root.read_members()
    root.run("seed", "rotate", "a")


@pytest.mark.asan
def test_altered_backup_is_refused_even_with_force(region, tmp_path):
    public_files = [create_identity(tmp_path / name, "admin") for name in ("second", "outsider")]
    old_key, new_key = (bytes.fromhex(re.search("[0-9a-f]{64}", path.read_text())[0])
                        for path in public_files)
    region.run("admin", "add", "second", public_files[0])
    recovery = Recovery(region, tmp_path)
    contents, start = recovery.backup_file.read_bytes(), len(BACKUP_FORMAT_LINE) + 4
    end = start + int.from_bytes(contents[start - 4:start])
    ledger = contents[start + hashlib.sha256().digest_size:end].replace(old_key, new_key)
    recovery.backup_file.write_bytes(
        contents[:start] + hashlib.sha256(ledger).digest() + ledger + contents[end:])
    recovery.destroy_replicas()
    for options in [], ["--force"]:
        assert "altered" in recovery.run_command(*options, expected_status=1).stderr


@pytest.mark.asan
def test_surviving_replica_supplies_a_change_that_no_router_has(region, tmp_path):
    recovery = Recovery(region, tmp_path)
    region.lab.kill(*region.list_nodes("member"), *region.list_nodes("border"))
    region.run("member", "add", "late")
    expected_entries = region.read_audit_log()
    # A certificate reaches the log 0.5 s after its revision, and before any later request.
    time.sleep(2)
    region.run("member", "remove", "unknown", expected_status=1)
    survivor = region.lab.wait_for_leader(region.path)
    recovery.destroy_replicas()
    assert "no log" in recovery.run_command("--backup", tmp_path, expected_status=1).stderr
    recovery.run_command("--backup", survivor.data_directory.with_name("lost"), "--force")
    recovery.start_replicas()
    assert "late" in region.read_members()
    assert region.read_audit_log()[:-1] == expected_entries


@pytest.mark.parametrize("has_routers", [False, True], ids=["only_copy", "audit_entry"])
def test_change_from_just_before_the_loss_is_recovered(region, tmp_path, has_routers):
    recovery = Recovery(region, tmp_path)
    if not has_routers:
        region.lab.kill(*region.list_nodes("member"), *region.list_nodes("border"))
    addition = ["member", "add", "late", "--idempotency-key", "addition"]
    region.run(*addition)
    # The certificate of this revision would reach the log 0.5 s later.
    recovery.destroy_replicas()
    recovery.run_command(*(f"--backup={replica.data_directory.with_name('lost')}"
                           for replica in recovery.replicas[1:]), "--force")
    recovery.start_replicas()
    assert "late" in region.read_members()
    region.run(*addition)


def test_command_that_outlasts_a_recovery_is_not_saved_again(lab, tmp_path):
    region = start_lab(lab, tmp_path, a="/north", b="/north")
    recovery = Recovery(region, tmp_path)
    lab.kill(*lab.list_nodes("replica", "/"))
    with subprocess.Popen([BINARY, "prefix", "relax", "a", "--timeout", "40", "--descriptor",
                           recovery.descriptor_file, "--identity", lab.directory / "administrator"],
                          stderr=subprocess.PIPE, text=True) as command:
        assert "saved" in command.stderr.readline()
        # A recovery tolerates a signing time that is 1.5 s earlier than its own.
        time.sleep(3)
        recovery.destroy_replicas()
        recovery.run_command()
        recovery.start_replicas()
        command.communicate()
    assert command.returncode == 3
    assert "relax" not in region.run("registry", "audit").stdout


def test_request_of_a_child_survives_the_loss_of_an_unconfirmed_revision(lab, tmp_path):
    region, root = start_lab(lab, tmp_path, a="/north", b="/north"), Alliance(lab, "/")
    recovery, borders = Recovery(root, tmp_path), lab.list_nodes("border")
    lab.kill(*borders)
    relaxation = ["prefix", "relax", "a", "--idempotency-key", "relaxation"]
    region.run(*relaxation, "--timeout", 5, expected_status=3)
    recovery.destroy_replicas()
    recovery.run_command("--force")
    recovery.start_replicas()
    lab.start(*borders)
    region.run(*relaxation, "--timeout", 90)
    # `accepts_untagged` can mistake a drop of a restarted border for that of its packet.
    wait_until(lambda: accepts_untagged(lab, lab.get_node("a").get_address(), lab.get_node("b")),
               "the relaxation is in force")


def test_second_recovery_with_the_same_files_reaches_the_routers(lab, tmp_path):
    root = start_lab(lab, tmp_path, a="/", b="/")
    recovery, incarnations = Recovery(root, tmp_path), []
    for _ in range(2):
        recovery.destroy_replicas()
        recovery.run_command("--force")
        incarnations.append(tomllib.loads(recovery.output_file.read_text())["incarnation"])
        recovery.start_replicas()
        root.run("seed", "rotate", "a")
        time.sleep(1)
    assert incarnations[0] < incarnations[1]
    lab.join("c", "/", "11.1.0.0/24", "fd01::/32")
    with Traffic(lab.list_nodes("member")) as traffic:
        traffic.wait_for_delivery()
    traffic.report.assert_no_violation()


@pytest.mark.parametrize("other_path", ["/", "/north"], ids=["borderless", "borders"])
def test_registry_that_has_lost_history_confirms_nothing_until_its_recovery(lab, tmp_path,
                                                                            other_path):
    root = start_lab(lab, tmp_path, a="/", b="/", c="/", d=other_path)
    recovery = Recovery(root, tmp_path)
    replicas = recovery.replicas
    lab.kill(replicas[0])
    old_disk = back_up_disk(replicas[0])
    lab.start(replicas[0])
    lab.wait_until_ready()
    root.run("member", "remove", "c")
    lab.kill(*replicas)
    restore_disk(replicas[0], old_disk)
    for replica in replicas[1:]:
        wipe_disk(replica)
    lab.start(*replicas)

    def has_detected_loss():
        return "has lost" in lab.wait_for_leader("/").fetch_page("/readyz")[1]

    wait_until(has_detected_loss, "the leader reports the loss", 30)
    for _ in range(3):
        assert "has lost" in root.run("seed", "rotate", "a", "--timeout", 2,
                                      expected_status=3).stderr
    assert "has lost" in root.run("member", "list", "--timeout", 2, expected_status=1).stderr
    assert "has lost" in root.run("registry", "status", "--timeout", 2, expected_status=1).stdout
    assert "alliance init" in root.run("registry", "audit").stdout
    recovery.destroy_replicas()
    lab.kill("a", signal_number=signal.SIGTERM)
    lab.start("a")
    recovery.run_command("--state", lab.get_node("a").data_directory / "upper.state", "--force")
    recovery.start_replicas()
    assert "c" not in root.read_members()
    root.run("seed", "rotate", "a")


@pytest.mark.parametrize("path, options", [
    pytest.param("/north", [], id="borders"),
    pytest.param("/", ["--force"], id="borderless")])
def test_recovery_on_a_host_whose_clock_is_ahead_blocks_no_change(lab, tmp_path, path, options):
    region = start_lab(lab, tmp_path, a=path, b=path, c=path)
    recovery, wrapper = Recovery(region, tmp_path), create_program_with_clock_offset(
        tmp_path, 48 * 3600)
    recovery.destroy_replicas()
    recovery.run_command(*options, program=wrapper)
    recovery.start_replicas()
    region.run("member", "remove", "c")


def test_request_from_a_clock_that_was_ahead_does_not_lock_its_key_out(lab, tmp_path):
    root = start_lab(lab, tmp_path, a="/", b="/")
    root.run("admin", "add", "second", create_identity(tmp_path / "second", "admin"))
    options = ["--descriptor", root.get_descriptor_file(), "--identity", tmp_path / "second"]
    run_zanmere("member", "add", "early", *options,
                program=create_program_with_clock_offset(tmp_path, 20 * 3600))
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda index: root.run("member", "add", f"member{index}"),
                      range(RECENT_REQUEST_COUNT)))
    run_zanmere("member", "remove", "b", *options)


def test_old_descriptor_follows_a_recovery_onto_one_new_replica(region, tmp_path):
    lab, recovery = region.lab, Recovery(region, tmp_path)
    replicas, member = recovery.replicas, lab.get_node("as64501")
    recovery.destroy_replicas()
    recovery.run_command(*(recovery.export_replica(replica, replica == replicas[2])
                           for replica in replicas))
    recovery.start_replicas()
    shutil.copy(recovery.descriptor_file, region.get_descriptor_file())
    region.run("seed", "rotate", "as64500")
    lab.kill(replicas[0], member)
    region.run("seed", "rotate", "as64500")
    wipe_disk(member)
    lab.start(member)
    lab.wait_until_ready(member, timeout_s=10)
    recovery.administer("registry", "backup", recovery.backup_file)
    recovery.administer("alliance", "export", tmp_path / "exported.toml")


def test_router_that_left_after_the_backup_passes_native_traffic(lab, tmp_path):
    region = start_lab(lab, tmp_path, a="/north", b="/north", c="/north")
    recovery, member = Recovery(region, tmp_path), lab.get_node("c")
    lab.kill(member, signal_number=signal.SIGTERM)
    region.run("member", "leave", member, "--timeout", 90)
    recovery.destroy_replicas()
    recovery.run_command()
    recovery.start_replicas()
    lab.start(member)
    lab.wait_until_ready(member, timeout_s=30)
    flow = create_bare_flow(member.outside, "198.51.100.1", member.get_address(), member.name)
    with Traffic([member], [flow]) as traffic:
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()


def test_restarts_in_the_printed_order_lose_no_packet(lab, tmp_path):
    start_lab(lab, tmp_path, a="/t0/r0", b="/t0/r1", c="/t0/r2", d="/t1")
    top = Alliance(lab, "/t0")
    recovery, listed_names = Recovery(top, tmp_path), list(top.read_routers())
    with Traffic(lab.list_nodes("member")) as traffic:
        recovery.destroy_replicas()
        result = recovery.run_command(*(recovery.export_replica(replica, has_new_key=True)
                                        for replica in recovery.replicas))
        names = re.search("in this order: (.*)", result.stderr)[1].split(", ")
        assert sorted(names) == sorted(listed_names) and names[-3:] == listed_names[-3:]
        recovery.start_replicas()
        for name in names:
            lab.kill(name, signal_number=signal.SIGTERM)
            lab.start(name)
            lab.wait_until_ready(name)
    traffic.report.assert_delivered()


def test_revocation_of_an_administrator_completes_only_once_a_recovery_keeps_it(region, tmp_path):
    region.run("admin", "add", "second", create_identity(tmp_path / "second", "admin"))
    recovery = Recovery(region, tmp_path)
    routers = region.list_nodes("member") + region.list_nodes("border")
    revocation = ["admin", "revoke", "second", "--idempotency-key", "revocation"]
    region.lab.pause(*routers)
    try:
        region.run(*revocation, "--timeout", 2, expected_status=3)
    finally:
        region.lab.resume(*routers)
    region.run(*revocation)
    recovery.destroy_replicas()
    recovery.run_command()
    recovery.start_replicas()
    region.run("member", "remove", "as64501", "--identity", tmp_path / "second", expected_status=1)


def is_removing(alliance, name):
    return alliance.read_members().get(name, {}).get("state") == "removing"


def test_unconfirmed_removal_is_listed_after_a_recovery(lab, tmp_path):
    region = start_lab(lab, tmp_path, a="/north", b="/north", c="/north")
    recovery, borders = Recovery(region, tmp_path), region.list_nodes("border")
    lab.pause(*borders)
    region.run("member", "remove", "c", "--timeout", 2, expected_status=3)
    wait_until(lambda: is_removing(region, "c"), "the removal is saved")
    recovery.destroy_replicas()
    recovery.run_command("--force", *(f"--backup={replica.data_directory.with_name('lost')}"
                                      for replica in recovery.replicas))
    recovery.start_replicas()

    assert is_removing(region, "c")
    region.assert_refused("not yet confirmed", "member", "add", "c")

    lab.resume(*borders)
    wait_until(lambda: "c" not in region.read_members(), "the removal is confirmed")
    region.run("member", "add", "c")
