"""Each step of an address life cycle is in force when its command exits, and costs no packet."""

from history.events import COMPLETE, REFUSED


def list_intervals(cycle, receivers):
    """Yields (description, allowed receivers, start time, end time) for one flow.

    While a command runs, the outcomes from before and after it are both allowed.
    """
    end_times = [change.start_time for change in cycle.changes[1:]] + [cycle.end_time]
    for index, (change, end_time) in enumerate(zip(cycle.changes, end_times)):
        if index > 0:
            yield (f"during {change}", receivers[index - 1] | receivers[index],
                   cycle.changes[index - 1].end_time, min(end_time, cycle.end_time))
        if change.status == COMPLETE:
            yield (f"after {change}", receivers[index], change.end_time,
                   min(end_time, cycle.end_time))


def check_life_cycle(cycle, traffic):
    """A packet belongs to an interval if it was both sent and delivered, or overdue, in it."""
    yield from (f"{change} was refused" for change in cycle.changes if change.status == REFUSED)
    for flow, receivers in cycle.expected_receivers.items():
        for description, allowed, start_time, end_time in list_intervals(cycle, receivers):
            first_sequence = cycle.log.find_sequence(start_time)
            if wrong := [delivery for delivery in traffic.report.deliveries.get(flow.template, [])
                         if delivery.receiver not in allowed
                         and delivery.end_sequence > first_sequence
                         and delivery.start_time < end_time]:
                yield f"{flow} had {wrong[0]} {description}"
            if None not in allowed:
                if times := [time for time in traffic.list_loss_times(flow, end_time)
                             if time >= start_time]:
                    yield f"{flow} lost {len(times)} from {times[0]} to {times[-1]} {description}"
