"""Counts sent and lost packets by second, for flows whose own two routers could forward."""

from collections import Counter
from typing import NamedTuple

from history.outages import list_outage_seconds
from support.promises import LOSS_WINDOW_S


class Window(NamedTuple):
    start_time: int
    sent_count: int
    lost_count: int


def count_by_second(log, start_sequence, end_sequence, excluded_seconds):
    first, last = (int(log.get_send_time(item)) for item in (start_sequence, end_sequence - 1))
    return {second: min(end_sequence, log.find_sequence(second + 1))
            - max(start_sequence, log.find_sequence(second))
            for second in range(first, last + 1) if second not in excluded_seconds}


class LossCounter:
    def __init__(self, logs, losses, faults):
        """`losses` that are not of one of the `SendLog`s in `logs` are ignored."""
        self.sent_counts, self.lost_counts = Counter(), Counter()
        self.excluded_seconds = excluded_seconds = {}
        for log in logs:
            for flow in log.list_genuine_flows():
                excluded_seconds[flow] = list_outage_seconds(faults, flow)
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
                         sum(self.lost_counts[second] for second in seconds))
