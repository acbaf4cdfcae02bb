"""P1, P2, P4 and P5. Each check yields descriptions of violations."""

import functools
import math
from collections import Counter, defaultdict

from history.events import COMPLETE
from history.loss import LossCounter
from history.outages import (MAX_DELAY_S, is_endpoint_outage, list_affected_seconds,
                             list_outage_seconds, may_duplicate, may_send_natively)
from support.promises import MAX_LOSS_RATIO, MEMBERSHIP_DEADLINE_S, RECOVERY_DEADLINE_S
from support.report import Report


def check_windows(counter):
    """P2: all losses of a window count, whatever failed in it."""
    for window in counter.list_windows():
        if window.lost_count >= max(1, MAX_LOSS_RATIO * window.sent_count):
            yield f"{window} reaches {MAX_LOSS_RATIO=}"


def discard_native_packets_of_outages(deliveries, cycle, faults):
    """Removes the `deliveries` of a life cycle that `may_send_natively` explains."""
    enforcement_time = next((change.end_time for change in cycle.changes
                             if (change.kind, change.status) == ("enforce", COMPLETE)), math.inf)
    for flow in cycle.expected_receivers:
        for fault in faults:
            if is_endpoint_outage(fault, flow):
                deliveries[flow.template] = [
                    delivery for delivery in deliveries[flow.template]
                    if not may_send_natively(fault, flow, delivery, enforcement_time)]


class TrafficCheck:
    def __init__(self, history):
        deliveries = defaultdict(list)
        for recording in history.recordings:
            for template, recorded in recording.items():
                deliveries[template] += recorded
        for cycle in history.life_cycles:
            discard_native_packets_of_outages(deliveries, cycle, history.faults)
        self.report = Report(history.member_logs + history.non_member_logs + history.other_logs,
                             dict(deliveries), functools.partial(may_duplicate, history.faults))
        self._history = history
        self.member_loss, self.non_member_loss = (
            LossCounter(logs, self.report.losses, history.faults)
            for logs in (history.member_logs, history.non_member_logs))
        self._losses_by_flow = defaultdict(list)
        for loss in self.report.losses:
            self._losses_by_flow[loss.flow].append(loss)

    def check_deliveries(self):
        """P1: nothing spoofed, forged, expired, replayed, corrupt or misdirected is delivered."""
        return self.report.violations

    def check_failovers(self):
        """No packet is lost while a router that has a sibling, or its link, fails or returns."""
        lost_counts = Counter(int(time) for flow in self.list_member_flows()
                              for time in self.list_loss_times(flow))
        for fault in self._history.faults:
            if fault.nodes[0].kind == "border" or fault.nodes[0].has_sibling:
                seconds = list_affected_seconds(fault.start_time, fault.end_time)
                if lost_count := sum(lost_counts[second] for second in seconds):
                    yield f"{lost_count=} during {fault}"

    def check_memberships(self):
        """P4: each removal and each join is enforced in time."""
        for membership in self._history.memberships:
            removal = membership.removal
            if removal.status != COMPLETE:
                yield f"{removal} was refused"
            elif self.measure_removal_delay(membership) > MEMBERSHIP_DEADLINE_S:
                yield f"packets passed more than {MEMBERSHIP_DEADLINE_S} s after {removal}"
            if self.measure_join_delay(membership) > MEMBERSHIP_DEADLINE_S:
                yield f"a flow was not validated {MEMBERSHIP_DEADLINE_S} s after {membership.join}"

    def check_recoveries(self):
        """P5: a router is ready in time. From then on, its packets count for P2."""
        for fault in self._history.faults:
            is_late = fault.ready_time > fault.end_time + RECOVERY_DEADLINE_S
            if is_late and fault.nodes[0].kind != "replica":
                yield f"not ready {RECOVERY_DEADLINE_S} s after the repair of {fault}"

    def measure_removal_delay(self, membership):
        flows = membership.router_flows + membership.keyed_log.flows
        return self.report.get_last_delivery_time(flows) - membership.removal.end_time

    def measure_join_delay(self, membership):
        """Returns for how long a flow was still dropped before the removal."""
        return max((loss_time - self._find_join_time(membership.join, flow)
                    for flow in membership.router_flows
                    for loss_time in self.list_loss_times(flow, membership.removal.start_time)),
                   default=0)

    def is_join_tested(self, membership):
        """Returns whether every flow passed, or was sent until its deadline."""
        return all(self.report.deliveries.get(flow.template) or membership.removal.start_time
                   > self._find_join_time(membership.join, flow) + MEMBERSHIP_DEADLINE_S
                   for flow in membership.router_flows)

    def _find_join_time(self, join, flow):
        """Returns the time of `join`, or of the repair of a fault that prevented `flow`.

        That is a fault of the flow's other member, or of the whole registry, from which a new
        router needs its first lease.
        """
        return max((fault.end_time for fault in self._history.faults
                    if fault.overlaps(join.end_time, join.end_time + MEMBERSHIP_DEADLINE_S)
                    and (is_endpoint_outage(fault, flow)
                         or len(fault.nodes) > 1 and fault.nodes[0].alliance == join.alliance)),
                   default=join.end_time)

    def list_loss_times(self, flow, end_time=math.inf):
        """Yields when each packet of `flow` was sent that is lost and was overdue at `end_time`.

        It omits those for which `flow` had no router at one end.
        """
        if not self._losses_by_flow[flow]:
            return
        outage_seconds = list_outage_seconds(self._history.faults, flow)
        for loss in self._losses_by_flow[flow]:
            times = map(loss.log.get_send_time, range(loss.start_sequence, loss.end_sequence))
            yield from (time for time in times
                        if time < end_time - MAX_DELAY_S and int(time) not in outage_seconds)

    def list_member_flows(self):
        return [flow for log in self._history.member_logs for flow in log.list_genuine_flows()]

    def list_delays(self):
        """Yields (delay, send time) for the first packet of each delivery between live members."""
        for log in self._history.member_logs:
            for flow in log.list_genuine_flows():
                for delivery in self.report.deliveries.get(flow.template, []):
                    send_time = log.get_send_time(delivery.start_sequence)
                    if int(send_time) not in self.member_loss.excluded_seconds[flow]:
                        yield delivery.start_time - send_time, send_time

    def count_reordered(self):
        """Counts permanent members' packets that arrived after a later one of their flow."""
        count = 0
        for flow in self.list_member_flows():
            next_sequence = 0
            for delivery in self.report.deliveries.get(flow.template, []):
                if delivery.start_sequence < next_sequence:
                    count += delivery.end_sequence - delivery.start_sequence
                next_sequence = max(next_sequence, delivery.end_sequence)
        return count
