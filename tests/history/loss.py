"""Counts sent and lost packets by second, for flows whose own two routers could forward."""

import math
from collections import Counter, defaultdict
from typing import NamedTuple

from support.promises import LEASE_S, LOSS_WINDOW_S, RECOVERY_DEADLINE_S, TIMESTAMP_TOLERANCE_S

# While its registry is down, a router asks the witnesses 6 s after its last renewal.
MIN_REMAINING_LEASE_S = LEASE_S - 6
# Covers the detection of a failure, the packets in flight and the hosts' clock differences.
FAILOVER_MARGIN_S = 0.5


class Window(NamedTuple):
    start_time: int
    sent_count: int
    lost_count: int
    # The part of `lost_count` that each failover in the window accounts for.
    failover_lost_counts: list

    def count_lost_with_one_failover(self):
        """P2 covers one border failure per window. Of several, the costliest counts."""
        return self.lost_count - sum(sorted(self.failover_lost_counts)[:-1])


def list_down_seconds(fault):
    """Returns the seconds in which the router of `fault` may drop packets."""
    start_time = fault.start_time + (MIN_REMAINING_LEASE_S if fault.kind == "isolate" else 0)
    if start_time > fault.end_time:
        return []
    # A router's queue can hold packets from before the fault.
    return range(math.floor(start_time - TIMESTAMP_TOLERANCE_S),
                 math.floor(fault.end_time + RECOVERY_DEADLINE_S))


def list_failover_seconds(fault):
    """Returns the seconds in which senders may not yet have left the border of `fault`."""
    start_time, end_time = fault.start_time, fault.start_time + fault.injection_duration_s
    if fault.kind == "isolate":
        start_time, end_time = start_time + MIN_REMAINING_LEASE_S, end_time + LEASE_S
    if start_time > fault.end_time:
        return set()
    return set(range(math.floor(start_time - FAILOVER_MARGIN_S),
                     math.ceil(end_time + FAILOVER_MARGIN_S)))


def crosses_border(border, alliances):
    """Returns whether a flow between members of the two `alliances` can pass through `border`."""
    return sum(f"{alliance}/".startswith(f"{border.alliance}/") for alliance in alliances) == 1


def count_by_second(log, start_sequence, end_sequence, excluded_seconds):
    first, last = (int(log.get_send_time(item)) for item in (start_sequence, end_sequence - 1))
    return {second: min(end_sequence, log.find_sequence(second + 1))
            - max(start_sequence, log.find_sequence(second))
            for second in range(first, last + 1) if second not in excluded_seconds}


class LossCounter:
    def __init__(self, logs, losses, history):
        """`logs` maps each member to its `SendLog`. `losses` of other logs are ignored."""
        self.sent_counts = Counter()
        self._failures = [fault for fault in history.faults if fault.is_border_failure()]
        down_seconds = defaultdict(set)
        for fault in history.faults:
            down_seconds[fault.nodes[0].name].update(list_down_seconds(fault))
        excluded_seconds, alliances = {}, {}
        for member, log in logs.items():
            source = history.member_alliances[member]
            for flow in log.list_genuine_flows():
                alliances[flow] = source, history.member_alliances.get(flow.receiver, source)
                excluded_seconds[flow] = down_seconds[member] | down_seconds[flow.receiver]
                self.sent_counts.update(
                    count_by_second(log, 0, log.sequence_count, excluded_seconds[flow]))
        self._lost_counts_by_alliances = defaultdict(Counter)
        for loss in losses:
            if loss.flow in excluded_seconds:
                self._lost_counts_by_alliances[alliances[loss.flow]].update(count_by_second(
                    loss.log, loss.start_sequence, loss.end_sequence, excluded_seconds[loss.flow]))
        self.lost_counts = sum(self._lost_counts_by_alliances.values(), Counter())

    def _list_failover_losses(self):
        """Yields the lost counts by second of each failover that overlaps no other."""
        intervals = list(map(list_failover_seconds, self._failures))
        for fault, seconds in zip(self._failures, intervals):
            if sum(not seconds.isdisjoint(other) for other in intervals) == 1:
                crossing = [counts for alliances, counts in self._lost_counts_by_alliances.items()
                            if crosses_border(fault.nodes[0], alliances)]
                yield {second: sum(counts[second] for counts in crossing) for second in seconds}

    def list_windows(self):
        first, last = min(self.sent_counts), max(self.sent_counts)
        failovers = list(self._list_failover_losses())
        for start_time in range(first, max(first + 1, last - LOSS_WINDOW_S + 2)):
            seconds = range(start_time, start_time + LOSS_WINDOW_S)
            yield Window(start_time, sum(self.sent_counts[second] for second in seconds),
                         self.count_lost(seconds),
                         [sum(map(counts.get, overlap)) for counts in failovers
                          if (overlap := counts.keys() & seconds)])

    def count_lost(self, seconds):
        return sum(self.lost_counts[second] for second in seconds)

    def measure_failure_loss(self, fault):
        """Returns the loss during `fault`, in milliseconds of all traffic."""
        return 1000 * sum(self.lost_counts[second] / max(1, self.sent_counts[second])
                          for second in list_down_seconds(fault))
