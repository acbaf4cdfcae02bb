"""The two owners of a transfer deliver each packet once between them, although it is resent."""

import ipaddress
import os
import signal
import time

from support.administration import Alliance
from support.disks import delay_syncs
from support.firewall import format_set, run_nft
from support.flows import create_bare_flow
from support.link_faults import TABLE, drop_datagrams
from support.traffic import BackgroundTask, Traffic
from support.waiting import wait_until

PREFIX = ipaddress.ip_network("198.51.100.0/24")
PAUSE_S = 0.25


class RepeatedPause(BackgroundTask):
    """Pauses a router for half of the time, so that its peers keep resending packets to it."""

    def __init__(self, node):
        self._pid = node.pid

    def _run(self):
        while not self._stop_event.is_set():
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                os.kill(self._pid, signal_number)
                self._stop_event.wait(PAUSE_S)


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
    with Traffic(members, flows) as traffic:
        for old_owner, new_owner in zip(owners, owners[1:]):
            with RepeatedPause(old_owner):
                lab.run("transfer", PREFIX, "--to", new_owner)
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()


def test_sibling_reverses_no_packet_while_its_alliances_disagree(lab, firewall):
    lab.up("--shape", "2x1x1", "--borders", "2")
    owner = lab.join("owner", "/t0/r0", PREFIX)
    near, far, _ = members = lab.list_nodes("member")
    receiver = lab.join("receiver", "/t1/r0", "203.0.113.0/24")
    lab.run("share", far.prefixes[0], "--with", near)
    lab.administer("/", "prefix", "transfer", "t1", PREFIX)
    lab.administer("/t1", "prefix", "transfer", "r0", PREFIX)
    transfer_command = ("/t1/r0", "prefix", "transfer", receiver, PREFIX)
    lab.administer(*transfer_command, "--prepare")
    firewall.track(lab.get_node("t0-border0"))
    lab.wait_until_ready()
    onward_match, acknowledgement_match = (
        "meta mark 1 udp dport "
        + format_set(border.outside[1] for border in lab.list_nodes("border", path))
        for path in ("/t0/r0", "/t1"))
    flows = [create_bare_flow(far.inside, far.get_address(), PREFIX[1], owner.name)
             ._replace(other_receivers=(receiver.name,)) for _ in range(32)]

    # The move needs a report of /t0, whose replicas then stop before they have saved its grant.
    replicas = lab.list_nodes("replica", "/t0")
    with delay_syncs(replicas, 2):
        lab.administer(*transfer_command, "--timeout", 2, expected_status=3)
        wait_until(lambda: str(PREFIX) in Alliance(lab, "/").read_members()["t1"]["prefixes"],
                   "the root has moved the prefix")
        lab.kill(*replicas)
    with Traffic([*members, receiver], flows, 2000) as traffic, drop_datagrams(onward_match):
        # Unlike a list of source ports, the group also matches those that the border opens later.
        run_nft(f"""table {TABLE} {{ chain output {{ type filter hook output priority 0
            meta skgid {lab.group_ids["t0-border0"]} meta mark set 1; }}; }}""")
        time.sleep(PAUSE_S)
        # The border relays first transmissions, and the previous hop resends them to its sibling.
        run_nft(f"add rule {TABLE} input {acknowledgement_match} drop")
        time.sleep(PAUSE_S)
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()
