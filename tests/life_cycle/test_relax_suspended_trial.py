"""A suspended trial must not resume after an alliance above has made its addresses announced."""

import time

from support.administration import Alliance
from support.waiting import wait_until

PREFIX = "198.51.100.0/24"
RESUMPTION_DEADLINE_S = 8


def test_returning_router_does_not_undo_the_parents_command(lab):
    def get_stage():
        return region.read_members()["new"]["stage"]

    lab.up("--shape", "1x1x1", "--borders", 1)
    region = Alliance(lab, "/t0/r0")
    lab.run("join", "new", "--alliance", region.path, "--prefix", PREFIX, "--trial")
    lab.kill("new")
    wait_until(lambda: get_stage() == "announced", "the trial is suspended")
    lab.administer("/t0", "prefix", "relax", "r0", PREFIX, "--announced")

    lab.start("new")
    lab.wait_until_ready()
    time.sleep(RESUMPTION_DEADLINE_S)

    assert get_stage() == "announced"
    region.run("prefix", "add", "new", PREFIX, "--trial")
    assert get_stage() == "trial"
