"""Compares what was sent with what was delivered. Times are Unix times in seconds."""

import bisect
import math
from dataclasses import dataclass, field
from typing import NamedTuple

from support.flows import Flow

MAX_EXAMPLE_COUNT = 8


class AvailabilityError(AssertionError):
    """Packets were lost, but nothing wrong was delivered."""


@dataclass
class SendLog:
    """When each sequence number was sent. A round sends the same numbers on every flow."""

    flows: list
    sequence_count: int = 0
    round_times: list = field(default_factory=list)
    round_sequences: list = field(default_factory=list)
    round_end_times: list = field(default_factory=list)

    def record_round(self, now, count):
        self.round_times.append(now)
        self.round_sequences.append(self.sequence_count)
        self.sequence_count += count

    def list_genuine_flows(self):
        return [flow for flow in self.flows if flow.receiver]

    def get_send_time(self, sequence):
        return self.round_times[bisect.bisect_right(self.round_sequences, sequence) - 1]

    def get_send_end_time(self, sequence):
        """Returns a time at which `sequence` had been sent, even if its sender has stalled."""
        return self.round_end_times[bisect.bisect_right(self.round_sequences, sequence) - 1]

    def find_sequence(self, send_time):
        """Returns the first sequence number that was not sent before `send_time`."""
        index = bisect.bisect_left(self.round_times, send_time)
        return self.round_sequences[index] if index < len(self.round_times) else self.sequence_count


@dataclass(slots=True)
class Delivery:
    """Consecutive packets of one flow at one receiver. `end_sequence` is exclusive."""

    receiver: str
    start_sequence: int
    end_sequence: int
    start_time: float
    end_time: float
    # The name of the router that delivered them, if the receiver can tell.
    router: str | None = None


class Loss(NamedTuple):
    """Consecutive packets of a genuine flow that never arrived. `end_sequence` is exclusive."""

    flow: Flow
    log: SendLog
    start_sequence: int
    end_sequence: int

    def __repr__(self):
        first, last = map(self.log.get_send_time, (self.start_sequence, self.end_sequence - 1))
        return f"{self.flow}: {self.count_packets()} sent from {first:.3f} to {last:.3f}"

    def count_packets(self, start_time=-math.inf, end_time=math.inf):
        return max(0, min(self.end_sequence, self.log.find_sequence(end_time))
                   - max(self.start_sequence, self.log.find_sequence(start_time)))


class Report:
    """`losses` lists missing packets; `violations` describes deliveries that must never happen.

    `may_duplicate(flow, time)` returns whether a fault of one of the receiver's two routers excuses
    a second copy at `time`. That copy must come from the other router. `copy_count` counts those.
    """

    def __init__(self, logs, deliveries, may_duplicate=lambda flow, time: False):
        self._may_duplicate = may_duplicate
        self.copy_count = 0
        self.logs = logs
        self.deliveries = deliveries
        self.losses = []
        self.violations = []
        for log in logs:
            for flow in log.flows:
                self._compare_flow(log, flow)
        sent_templates = {flow.template for log in logs for flow in log.flows}
        for template in deliveries.keys() - sent_templates:
            self.violations.append(f"corrupt packet {template.hex()}: {deliveries[template][0]}")

    def count_sent(self, flows=None, start_time=-math.inf, end_time=math.inf):
        """Counts the genuine packets of `flows` (default: all) sent in the interval."""
        return sum(log.find_sequence(end_time) - log.find_sequence(start_time)
                   for log in self.logs for flow in log.list_genuine_flows()
                   if flows is None or flow in flows)

    def count_lost(self, flows=None, start_time=-math.inf, end_time=math.inf):
        """Counts the lost packets among those that `count_sent` counts."""
        return sum(loss.count_packets(start_time, end_time) for loss in self._list_losses(flows))

    def get_last_delivery_time(self, flows):
        return max((delivery.end_time for flow in flows
                    for delivery in self.deliveries.get(flow.template, [])), default=-math.inf)

    def assert_no_violation(self):
        assert not self.violations, "\n".join(self.violations[:MAX_EXAMPLE_COUNT])

    def assert_delivered(self, flows=None, start_time=-math.inf, end_time=math.inf,
                         max_loss_ratio=0.0):
        """Fails on any violation, and on more loss than allowed among the selected packets."""
        self.assert_no_violation()
        sent_count = self.count_sent(flows, start_time, end_time)
        lost_count = self.count_lost(flows, start_time, end_time)
        assert sent_count > 0, f"no packet was sent between {start_time=} and {end_time=}"
        losses = [loss for loss in self._list_losses(flows)
                  if loss.count_packets(start_time, end_time)]
        if lost_count > max_loss_ratio * sent_count:
            raise AvailabilityError(
                f"{lost_count=} of {sent_count=} exceeds {max_loss_ratio=} between {start_time=} "
                f"and {end_time=}; {len(losses)} gaps, such as {losses[:MAX_EXAMPLE_COUNT]}")

    def _list_losses(self, flows):
        return [loss for loss in self.losses if flows is None or loss.flow in flows]

    def _compare_flow(self, log, flow):
        next_sequence, overlapping = 0, []
        deliveries = self.deliveries.get(flow.template, [])
        for delivery in sorted(deliveries, key=lambda delivery: delivery.start_sequence):
            if (delivery.receiver not in (flow.receiver, *flow.other_receivers)
                    or delivery.end_sequence > log.sequence_count):
                self.violations.append(f"forbidden delivery of {flow}: {delivery}")
                continue
            overlapping = [other for other in overlapping
                           if other.end_sequence > delivery.start_sequence]
            if overlapping:
                self._check_copy(flow, delivery, *overlapping)
            elif delivery.start_sequence > next_sequence:
                self.losses.append(Loss(flow, log, next_sequence, delivery.start_sequence))
            overlapping.append(delivery)
            next_sequence = max(next_sequence, delivery.end_sequence)
        if flow.receiver and next_sequence < log.sequence_count:
            self.losses.append(Loss(flow, log, next_sequence, log.sequence_count))

    def _check_copy(self, flow, delivery, other, *further_copies):
        if (further_copies or delivery.receiver != other.receiver or delivery.router == other.router
                or not self._may_duplicate(flow, max(delivery.end_time, other.end_time))):
            self.violations.append(f"duplicate of {flow}: {delivery} and {other}")
        else:
            end_sequence = min(delivery.end_sequence, other.end_sequence)
            self.copy_count += end_sequence - delivery.start_sequence
