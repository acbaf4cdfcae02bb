"""P1, P2, P4 and P5. Each check yields descriptions of violations."""

import math
from collections import Counter, defaultdict
from typing import NamedTuple

from history.events import COMPLETE
from support.promises import (LOSS_WINDOW_S, MAX_LOSS_RATIO, MEMBERSHIP_DEADLINE_S,
                              RECOVERY_DEADLINE_S, TIMESTAMP_TOLERANCE_S)
from support.report import Report


class Window(NamedTuple):
    start_time: int
    sent_count: int
    lost_count: int
    border_failure_count: int


class TrafficCheck:
    def __init__(self, history):
        deliveries = defaultdict(list)
        for recording in history.recordings:
            for template, recorded in recording.items():
                deliveries[template] += recorded
        self.report = Report([*history.member_logs.values(), *history.other_logs], dict(deliveries))
        self._history = history
        # By second, between permanent members whose own routers were up.
        self.sent_counts, self.lost_counts = Counter(), Counter()
        self._count_packets()

    def check_deliveries(self):
        """P1: nothing spoofed, forged, expired, replayed, corrupt or misdirected is delivered."""
        return self.report.violations

    def check_loss(self, failover_allowance_s):
        """P2 allows for one border failure in a window, so each further one adds as much."""
        for window in self.list_windows():
            packet_rate = window.sent_count / min(LOSS_WINDOW_S, len(self.sent_counts))
            limit = (MAX_LOSS_RATIO * window.sent_count * max(1, window.border_failure_count)
                     + failover_allowance_s * packet_rate * window.border_failure_count)
            if window.lost_count > limit:
                yield f"{window} exceeds {limit=:.0f}"

    def check_memberships(self):
        """P4: a removal is enforced in time and, while its registry is up, so is a join."""
        for membership in self._history.memberships:
            removal = membership.removal
            if removal.status == COMPLETE:
                if self.measure_removal_delay(membership) > MEMBERSHIP_DEADLINE_S:
                    yield f"packets passed more than {MEMBERSHIP_DEADLINE_S} s after {removal}"
            if self.measure_join_delay(membership) > MEMBERSHIP_DEADLINE_S:
                yield f"a flow was not validated {MEMBERSHIP_DEADLINE_S} s after {membership.join}"

    def check_recoveries(self):
        """P5: a router is ready in time. From then on, `check_loss` counts its packets."""
        for fault in self._history.faults:
            is_late = fault.ready_time > fault.end_time + RECOVERY_DEADLINE_S
            if is_late and fault.nodes[0].kind != "replica":
                yield f"not ready {RECOVERY_DEADLINE_S} s after the repair of {fault}"

    def list_windows(self):
        first, last = min(self.sent_counts), max(self.sent_counts)
        for start_time in range(first, max(first + 1, last - LOSS_WINDOW_S + 2)):
            seconds = range(start_time, start_time + LOSS_WINDOW_S)
            failures = [fault for fault in self._list_faults(seconds.start, seconds.stop)
                        if fault.nodes[0].kind == "border" and fault.kind != "terminate"
                        and fault.end_time >= start_time]
            yield Window(start_time, sum(self.sent_counts[second] for second in seconds),
                         sum(self.lost_counts[second] for second in seconds), len(failures))

    def measure_removal_delay(self, membership):
        flows = membership.router_flows + membership.keyed_flows
        return self.report.get_last_delivery_time(flows) - membership.removal.end_time

    def measure_join_delay(self, membership):
        """Returns for how long a flow was still dropped, among those that no fault prevented."""
        join = membership.join
        faults = self._list_faults(join.end_time, join.end_time + MEMBERSHIP_DEADLINE_S)
        if any(len(fault.nodes) > 1 and fault.nodes[0].alliance == join.alliance
               for fault in faults):
            return 0
        members = [fault.nodes[0] for fault in faults if fault.nodes[0].kind == "member"]
        flows = [flow for flow in membership.router_flows if not any(
            flow.receiver == member.name or flow.target == member.inside for member in members)]
        return max((loss.log.get_send_time(loss.end_sequence - 1) - join.end_time
                    for loss in self.report.losses
                    if loss.start_sequence == 0 and loss.flow in flows), default=0)

    def _list_faults(self, start_time, end_time):
        return [fault for fault in self._history.faults if fault.start_time < end_time
                and start_time < fault.end_time + RECOVERY_DEADLINE_S]

    def _count_packets(self):
        down_seconds = defaultdict(set)
        for fault in self._history.faults:
            # A router's queue can hold packets from before the fault.
            down_seconds[fault.nodes[0].name].update(range(
                math.floor(fault.start_time - TIMESTAMP_TOLERANCE_S),
                math.floor(fault.end_time + RECOVERY_DEADLINE_S)))
        excluded_seconds = {}
        for sender, log in self._history.member_logs.items():
            for flow in log.list_genuine_flows():
                excluded_seconds[flow] = down_seconds[sender] | down_seconds[flow.receiver]
                self.sent_counts.update(
                    count_by_second(log, 0, log.sequence_count, excluded_seconds[flow]))
        for loss in self.report.losses:
            if loss.flow in excluded_seconds:
                self.lost_counts.update(count_by_second(
                    loss.log, loss.start_sequence, loss.end_sequence, excluded_seconds[loss.flow]))


def count_by_second(log, start_sequence, end_sequence, excluded_seconds):
    first, last = (int(log.get_send_time(item)) for item in (start_sequence, end_sequence - 1))
    return {second: min(end_sequence, log.find_sequence(second + 1))
            - max(start_sequence, log.find_sequence(second))
            for second in range(first, last + 1) if second not in excluded_seconds}
