"""Lists each period with loss beside the faults and counters that may explain it."""

from collections import Counter

from history.traffic_check import TrafficCheck

# The checker's own spoofed packets raise these counters all the time.
EXPECTED_DROP_REASONS = ("missing_tag", "source_not_owned", "tag_mismatch", "replay")
# A router counts a drop up to this long after the packet was sent. A longer gap ends a period.
COUNTER_DELAY_S = 4


def group_losses(losses):
    """Splits (send time, flow label) pairs into periods."""
    periods = []
    for loss in sorted(losses):
        if not periods or loss[0] > periods[-1][-1][0] + COUNTER_DELAY_S:
            periods.append([])
        periods[-1].append(loss)
    return periods


def describe_losses(history):
    """Yields lines of text."""
    traffic = TrafficCheck(history)
    for losses in group_losses((time, flow.label) for flow in traffic.list_member_flows()
                               for time in traffic.list_loss_times(flow)):
        start_time, end_time = losses[0][0], losses[-1][0]
        yield f"{start_time=:.2f} {end_time=:.2f} lost_count={len(losses)}"
        for label, lost_count in Counter(label for _, label in losses).most_common():
            yield f"  {label} {lost_count=}"
        for fault in history.faults:
            if fault.start_time < end_time + 1 and start_time < fault.ready_time + 1:
                yield f"  {fault}"
        increments = Counter()
        for sample in history.counter_samples:
            if start_time <= sample.time < end_time + COUNTER_DELAY_S:
                increments.update({f"{sample.router} {name}": increment
                                   for name, increment in sample.increments.items()})
        for name, increment in sorted(increments.items()):
            if not any(reason in name for reason in EXPECTED_DROP_REASONS):
                yield f"  {name} +{increment:.0f}"
