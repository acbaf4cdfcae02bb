"""A `lab join`, `lab attach` or `lab transfer` that exits 1 changes nothing."""

import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.administration import Alliance
from support.internet import accepts_untagged
from support.verdicts import reload_member_settings
from support.waiting import wait_until


@pytest.mark.parametrize("arguments", [
    pytest.param(["T0-r1-m0"], id="letter_case"),
    pytest.param(["new", "--trial", "--prefix", "10.1.9.0/24"], id="enforced_block"),
    pytest.param(["t0-r1-m0"], id="control"),
])
def test_refused_join_leaves_no_delegation(lab, arguments):
    lab.up("--shape", "1x2x1", "--borders", 1)

    lab.run("join", *arguments, "--alliance", "/t0/r1", "--prefix", "198.51.100.0/24",
            expected_status=1)

    assert accepts_untagged(lab, "198.51.100.1", lab.get_node("t0-r0-m0"))
    assert "198.51.100.0/24" not in lab.administer("/", "prefix", "list").stdout


def test_refused_attach_starts_no_node(lab, tmp_path):
    lab.up("--shape", "1x1x1", "--borders", 1)
    path = tmp_path / "members.csv"
    path.write_text("alliance,member,prefix\n/t0/R0,new,198.51.100.0/24\n")

    lab.run("attach", "/t0/R0", "--members", path, expected_status=1)

    assert not lab.list_nodes(alliance="/t0/R0")


def test_refused_transfer_leaves_no_incoming_prefix(lab):
    lab.up("--shape", "1x2x1", "--borders", 1)
    region, parent = Alliance(lab, "/t0/r1"), Alliance(lab, "/t0")
    receiver = "t0-r1-m0"
    region.run("prefix", "relax", receiver)
    reload_member_settings(lab, receiver, pass_until_enrolled=True)
    wait_until(lambda: region.read_members()[receiver]["routers"][0]["pass_until_enrolled"],
               "the registry has the setting")
    audit_log = parent.read_audit_log()

    lab.run("transfer", lab.get_node("t0-r0-m0").prefixes[0], "--to", receiver, expected_status=1)

    assert parent.read_audit_log() == audit_log


def test_timeout_behind_the_lab_lock_blames_no_registry(lab):
    lab.up("--shape", "1x1x1", "--borders", 1)
    timeout_s = 1
    lock = os.open(lab.directory, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)

    with ThreadPoolExecutor() as executor:
        join = executor.submit(lab.run, "join", "new", "--alliance", "/t0/r0",
                               "--timeout", timeout_s, expected_status=3)
        try:
            wait_until(lambda: has_lock_waiter(lock), "the join waits for the lab's lock")
            time.sleep(timeout_s)
        finally:
            os.close(lock)

    assert "have used up --timeout" in join.result().stderr
    assert "no leader" not in join.result().stderr


def has_lock_waiter(descriptor):
    with open("/proc/locks") as locks:
        return any("->" in line and f":{os.fstat(descriptor).st_ino} " in line for line in locks)
