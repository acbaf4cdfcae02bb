"""A client that adds and removes members, and uses their keys throughout."""

import itertools
import multiprocessing
import random
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from history.clients import record_change
from history.events import COMPLETE, UNKNOWN, Membership
from history.record_files import record_errors, record_part
from support.flows import create_flows, create_spoofed_flows
from support.lab import Lab
from support.peer import ForgingSender, Peer, TaggedSender
from support.promises import MEMBERSHIP_DEADLINE_S, PERIOD_S
from support.traffic import BackgroundTask, Recorder, Sender
from support.waiting import sleep_until, wait_until

# In datagrams. The longer one is about a second: still valid, and can span a router's restart.
REPLAY_DISTANCES = [32, 192]
MEMBERSHIP_DURATION_S = MEMBERSHIP_DEADLINE_S + 3
# One join in this many is followed past the repair of its faults. If all were, every removal would
# come at the same offset from a repair.
EXTENDED_JOIN_INTERVAL = 3
MAX_CONCURRENT_COUNT = 16


def compute_removal_time(join, faults):
    """Returns a time after the deadline of `join`, even if each of `faults` postpones it."""
    repair_times = [fault.end_time for fault in faults
                    if fault.overlaps(join.end_time, join.end_time + MEMBERSHIP_DEADLINE_S)]
    return max(repair_times, default=join.end_time) + MEMBERSHIP_DURATION_S


class MembershipRecorder(NamedTuple):
    """Sends a new member's packets, removes it, and continues until well after the deadline.

    The member's key also tags genuine and forged packets for `neighbours`, whose seeds must not
    change.
    """

    lab: Lab
    record_directory: Path
    members: list
    neighbours: list
    end_time: float

    def record_membership(self, join, min_removal_time):
        with record_part(self.record_directory) as history:
            member = self.lab.get_node(join.member)
            router_sender, keyed_sender, forging_sender = senders = self._create_senders(member)
            with Recorder([member]) as recorder, router_sender, keyed_sender, forging_sender:
                history.other_logs += [sender.log for sender in senders]
                history.recordings.append(recorder.deliveries)
                sleep_until(max(min_removal_time, time.time() + MEMBERSHIP_DURATION_S))
                removal = record_change(history, "remove", join.alliance, join.member,
                                        lambda: self._remove_member(member))
                sleep_until(min(self.end_time, removal.end_time + MEMBERSHIP_DEADLINE_S + PERIOD_S))
            history.memberships.append(Membership(
                join, removal, router_sender.log.list_genuine_flows(), keyed_sender.log))

    def _create_senders(self, member):
        pairs = [(member, other) for other in self.members]
        # Only members on this host have a pid. A full-size packet may not reach another's port.
        pairs += [(other, member) for other in self.members if other.pid]
        peer = Peer(self.lab, member)
        distant = next(other for other in self.members if other.alliance != member.alliance)
        routes = [(neighbour, neighbour) for neighbour in self.neighbours]
        routes += [(border, distant) for border in self.lab.list_nodes("border", member.alliance)]
        flows = create_flows(pairs)
        for receiver in self.neighbours[0], distant:
            flows += create_spoofed_flows(member, receiver)
        return (Sender(flows, packet_rate=5 * len(flows)),
                TaggedSender(peer, routes, replay_distance=random.choice(REPLAY_DISTANCES)),
                ForgingSender(peer, routes, victims=[self.neighbours[0], distant]))

    def _remove_member(self, member):
        def attempt_removal():
            result = self.lab.administer(member.alliance, "member", "remove", member,
                                         f"--idempotency-key=remove-{member}", expected_status=None)
            return result if result.returncode != UNKNOWN else None

        return wait_until(attempt_removal, f"the removal of {member} has a known outcome")


class MembershipChanger(BackgroundTask):
    """Adds a member to `alliance` in each period, and passes it to a `MembershipRecorder`."""

    def __init__(self, lab, history, alliance, recorder, planned_faults):
        self._lab, self._history, self._alliance = lab, history, alliance
        self._recorder, self._planned_faults = recorder, planned_faults

    def _run(self):
        prefix = "temporary" + self._alliance.replace("/", "-")
        last_join_time = self._recorder.end_time - MEMBERSHIP_DURATION_S
        # As threads of one process, the senders would starve each other of the interpreter lock.
        processes = ProcessPoolExecutor(MAX_CONCURRENT_COUNT, multiprocessing.get_context("spawn"))
        with processes, ThreadPoolExecutor(MAX_CONCURRENT_COUNT) as threads:
            for index in itertools.count():
                faults = self._planned_faults if index % EXTENDED_JOIN_INTERVAL == 0 else []
                threads.submit(self._add_member, processes, f"{prefix}-{index}", faults)
                if self._stop_event.wait(PERIOD_S) or time.time() > last_join_time:
                    break

    def _add_member(self, processes, name, faults):
        def run_join():
            return self._lab.run("join", name, "--alliance", self._alliance, expected_status=None)

        with record_errors(self._history):
            join = record_change(self._history, "join", self._alliance, name, run_join)
            if join.status == COMPLETE:
                processes.submit(self._recorder.record_membership, join,
                                 compute_removal_time(join, faults)).result()
                self._lab.kill(name)
