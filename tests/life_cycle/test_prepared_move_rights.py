"""In step 3 of a move, the new gateway keeps its right to send while other changes are made."""

import time

import pytest

from support.internet import is_delivered

PREFIX = "10.0.0.0/24"
ADDRESS = "10.0.0.1"
PROPAGATION_TIME_S = 3


@pytest.mark.parametrize("commands", [
    pytest.param([], id="control"),
    # The last command leaves a sender whose right the transfer would end, so the transfer waits.
    pytest.param([("/", "prefix", "share", "t0", PREFIX), ("/t0", "prefix", "share", "r0", PREFIX),
                  ("/t0/r0", "prefix", "share", "t0-r0-m1", PREFIX),
                  ("/", "prefix", "unshare", "t0", PREFIX)], id="share"),
    pytest.param([("/", "prefix", "add", "t0", "10.0.0.192/26")], id="longer-prefix")])
def test_prepared_receiver_keeps_sending(lab, commands):
    lab.up("--shape", "2x1x2", "--borders", 1)
    receiver, destination = lab.list_nodes("member", "/t1/r0")
    lab.administer("/", "prefix", "transfer", "t1", PREFIX)
    lab.administer("/t1", "prefix", "transfer", "r0", PREFIX)
    lab.administer("/t1/r0", "prefix", "transfer", receiver, PREFIX, "--prepare")
    assert is_delivered(lab, receiver.inside, ADDRESS, destination)

    for command in commands:
        lab.administer(*command)
    time.sleep(PROPAGATION_TIME_S)
    delivered_count = sum(is_delivered(lab, receiver.inside, ADDRESS, destination)
                          for _ in range(20))
    assert delivered_count == 20
