"""Counts sent and lost packets by second, for flows whose own two routers could forward."""

import math
from collections import Counter, defaultdict
from typing import NamedTuple

from history.link_faults import RECOVERABLE_LINK_FAULTS
from support.promises import LEASE_S, LOSS_WINDOW_S, RECOVERY_DEADLINE_S, TIMESTAMP_TOLERANCE_S

# While its registry is down, a router asks the witnesses 6 s after its last renewal.
MIN_REMAINING_LEASE_S = LEASE_S - 6


class Window(NamedTuple):
    start_time: int
    sent_count: int
    lost_count: int


def is_outage(fault):
    """Returns whether `fault` stops a member's only router, whose packets then do not count."""
    return fault.nodes[0].kind == "member" and fault.kind not in RECOVERABLE_LINK_FAULTS


def list_down_seconds(fault):
    """Returns the seconds in which the router of `fault` may drop packets."""
    start_time = fault.start_time + (MIN_REMAINING_LEASE_S if fault.kind == "isolate" else 0)
    if start_time > fault.end_time:
        return []
    # A router's queue can hold packets from before the fault.
    return range(math.floor(start_time - TIMESTAMP_TOLERANCE_S),
                 math.floor(fault.end_time + RECOVERY_DEADLINE_S))


def count_by_second(log, start_sequence, end_sequence, excluded_seconds):
    first, last = (int(log.get_send_time(item)) for item in (start_sequence, end_sequence - 1))
    return {second: min(end_sequence, log.find_sequence(second + 1))
            - max(start_sequence, log.find_sequence(second))
            for second in range(first, last + 1) if second not in excluded_seconds}


class LossCounter:
    def __init__(self, logs, losses, history):
        """`logs` maps each member to its `SendLog`. `losses` of other logs are ignored."""
        self.sent_counts, self.lost_counts = Counter(), Counter()
        down_seconds = defaultdict(set)
        for fault in filter(is_outage, history.faults):
            down_seconds[fault.nodes[0].name].update(list_down_seconds(fault))
        # For each flow, the seconds in which one of its members is down.
        self.excluded_seconds = excluded_seconds = {}
        for member, log in logs.items():
            for flow in log.list_genuine_flows():
                excluded_seconds[flow] = down_seconds[member] | down_seconds[flow.receiver]
                self.sent_counts.update(
                    count_by_second(log, 0, log.sequence_count, excluded_seconds[flow]))
        for loss in losses:
            if loss.flow in excluded_seconds:
                self.lost_counts.update(count_by_second(
                    loss.log, loss.start_sequence, loss.end_sequence, excluded_seconds[loss.flow]))

    def list_windows(self):
        first, last = min(self.sent_counts), max(self.sent_counts)
        for start_time in range(first, max(first + 1, last - LOSS_WINDOW_S + 2)):
            seconds = range(start_time, start_time + LOSS_WINDOW_S)
            yield Window(start_time, sum(self.sent_counts[second] for second in seconds),
                         self.count_lost(seconds))

    def count_lost(self, seconds):
        return sum(self.lost_counts[second] for second in seconds)
