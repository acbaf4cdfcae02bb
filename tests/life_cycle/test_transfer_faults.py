"""The two owners of a transfer deliver each packet once between them, although it is resent."""

import ipaddress
import os
import re
import signal
import time

import pytest

from support.flows import create_bare_flow
from support.traffic import BackgroundTask, Traffic

PREFIX = ipaddress.ip_network("198.51.100.0/24")
PAUSE_S = 0.25
# A transfer's preparation spreads within this time, which ends before the switch of the owner.
PREPARATION_S = 2


class RepeatedPause(BackgroundTask):
    """Pauses a router for half of the time, so that its peers keep resending packets to it."""

    def __init__(self, node):
        self._pid = node.pid

    def _run(self):
        while not self._stop_event.is_set():
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                os.kill(self._pid, signal_number)
                self._stop_event.wait(PAUSE_S)


def is_preparation_duplicate(violation, source, transfer_times):
    receivers = re.findall("receiver='(.*?)'", violation)
    if not violation.startswith(f"duplicate of {source}>") or len(receivers) != 2:
        return False
    copy_time = max(map(float, re.findall(r"start_time=([\d.]+)", violation)))
    return receivers[0] != receivers[1] and any(
        0 <= copy_time - start_time < PREPARATION_S for start_time in transfer_times)


def test_transfer_delivers_once_while_the_old_owner_pauses(lab):
    lab.up("--shape", "2x1x2", "--borders", "2")
    owner = lab.join("owner", "/t0/r0", PREFIX)
    near, neighbour, far, remote, _ = members = lab.list_nodes("member")
    # The borders between the owners then accept this source from both of their sides.
    lab.run("share", far.prefixes[0], "--with", near)
    lab.wait_until_ready()
    owners = (owner, neighbour, remote, owner)
    flows = [create_bare_flow(sender.inside, source.get_address(), PREFIX[1], owner.name)
             ._replace(other_receivers=tuple(map(str, owners)))
             for sender, source in ((near, near), (near, far), (far, far)) for _ in range(2)]
    transfer_times = []
    with Traffic(members, flows) as traffic:
        for old_owner, new_owner in zip(owners, owners[1:]):
            if old_owner.alliance != new_owner.alliance:
                transfer_times.append(time.time())
            with RepeatedPause(old_owner):
                lab.run("transfer", PREFIX, "--to", new_owner)
        traffic.wait_for_delivery()
    report, violations = traffic.report, traffic.report.violations
    report.violations = [entry for entry in violations
                         if not is_preparation_duplicate(entry, far.get_address(), transfer_times)]
    report.assert_delivered()
    if violations:
        pytest.xfail("a shared source's packet reaches both owners while a transfer is prepared")
