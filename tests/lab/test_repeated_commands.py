"""A lab command that exits 3 can be repeated, and then has its whole effect."""

import pytest

from support.waiting import wait_until

PREFIX = "198.51.100.0/24"


@pytest.mark.parametrize("is_announced", [True, False], ids=["announced_prefix", "control"])
def test_join_can_be_repeated(lab, is_announced):
    lab.up("--shape", "1x2x2", "--borders", 1)
    departed = lab.get_node("t0-r0-m0")
    lab.run("leave", departed)
    command = ("join", "new", "--alliance", departed.alliance,
               "--prefix", departed.prefixes[0] if is_announced else PREFIX)
    replicas = lab.list_nodes("replica", "/t0/r1")
    lab.kill(*replicas)
    # The root refuses new address space after 3 s. An earlier timeout is an unknown outcome.
    timeout_s, expected_status = (5, 3) if is_announced else (8, 1)
    lab.run(*command, "--timeout", timeout_s, expected_status=expected_status)
    lab.start(*replicas)

    lab.run(*command)


@pytest.mark.parametrize("is_transferred", [True, False], ids=["transferred_prefix", "control"])
def test_repeated_leave_releases_portable_prefixes(lab, is_transferred):
    lab.up("--shape", "2x1x1", "--borders", 1)
    member = lab.join("owner", "/t0/r0", PREFIX)
    lab.wait_until_ready()
    if is_transferred:
        member = lab.get_node("t1-r0-m0")
        lab.run("transfer", PREFIX, "--to", member)
    replicas = lab.list_nodes("replica", "/")
    # These are the first steps of `lab leave`. The root then fails before the remaining ones.
    lab.administer(member.alliance, "member", "leave", member)
    lab.kill(*replicas)
    lab.run("leave", member, "--timeout", 2, expected_status=3)
    lab.start(*replicas)

    wait_until(lambda: lab.run("leave", member, expected_status=None).returncode == 0,
               "the leave is complete")

    assert PREFIX not in lab.administer("/", "prefix", "list").stdout
