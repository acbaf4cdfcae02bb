"""A suspended trial resumes when its prefix moves to a member whose router runs."""

import pytest

from support.administration import Alliance
from support.waiting import wait_until

PREFIX = "198.51.100.0/24"


@pytest.mark.parametrize("is_suspended", [False, True])
def test_transferred_prefix_is_on_trial(lab, is_suspended):
    def read_stage(name):
        return region.read_members()[name]["stage"]

    lab.up("--shape", "1x1x2", "--borders", 1)
    region = Alliance(lab, "/t0/r0")
    lab.run("join", "owner", "--alliance", region.path, "--prefix", PREFIX, "--trial")
    if is_suspended:
        lab.kill("owner")
        wait_until(lambda: read_stage("owner") == "announced", "the trial is suspended")
    region.run("prefix", "transfer", "t0-r0-m0", PREFIX)
    wait_until(lambda: read_stage("t0-r0-m0") == "trial", "the prefix is on trial", timeout_s=30)


def test_prefix_is_on_trial_in_another_region(federation):
    def read_stage(path, name):
        return Alliance(federation, path).read_members()[name]["stage"]

    federation.run("join", "owner", "--alliance", "/t0/r0", "--prefix", PREFIX, "--trial")
    federation.kill("owner")
    wait_until(lambda: read_stage("/t0/r0", "owner") == "announced", "the trial is suspended")
    federation.run("transfer", PREFIX, "--to", "t0-r1-m0")
    wait_until(lambda: read_stage("/t0/r1", "t0-r1-m0") == "trial", "the prefix is on trial",
               timeout_s=15)
