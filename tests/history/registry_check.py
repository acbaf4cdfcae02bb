"""P3: every read reflects all changes saved before it, and none that was refused or came later."""

import bisect
import math
from collections import defaultdict

from history.events import COMPLETE, REFUSED


class ChangeCounter:
    """Bounds how many changes of one kind, for one member, a linearizable read may reflect."""

    def __init__(self):
        self._completion_times = []
        self._attempt_times = []

    def add_change(self, change):
        if change.status == COMPLETE:
            bisect.insort(self._completion_times, change.end_time)
        if change.status != REFUSED:
            bisect.insort(self._attempt_times, change.start_time)

    def compute_bounds(self, read):
        return (bisect.bisect(self._completion_times, read.start_time),
                bisect.bisect(self._attempt_times, read.end_time))


def check_member(read, member, counters):
    """`counters` maps each kind of change that was attempted for `member` to its counter."""
    min_joins, max_joins = counters["join"].compute_bounds(read) if "join" in counters else (1, 1)
    min_removals, max_removals = counters["remove"].compute_bounds(read)
    min_rotations, max_rotations = counters["rotate"].compute_bounds(read)
    if member not in read.generations:
        if min_joins > max_removals:
            yield f"{member} is missing from {read}"
    elif min_removals >= max_joins:
        yield f"{member} must not be active in {read}"
    elif not min_rotations <= read.generations[member] - 1 <= max_rotations:
        yield f"{member} must have {min_rotations} to {max_rotations} rotations in {read}"


def check_read_order(reads):
    """Checks that no read of one alliance is older than one that ended before it started."""
    ended_reads = sorted(reads, key=lambda read: read.end_time, reverse=True)
    newest = None
    for read in sorted(reads, key=lambda read: read.start_time):
        while ended_reads[-1].end_time < read.start_time:
            ended = ended_reads.pop()
            if newest is None or ended.revision > newest.revision:
                newest = ended
        if newest and (read.revision < newest.revision or any(
                read.generations.get(member, math.inf) < generation
                for member, generation in newest.generations.items())):
            yield f"{read} is older than {newest}"


def check_registry(changes, reads):
    """Returns the violations. `changes` must hold every change since the lab was created."""
    counters = defaultdict(lambda: defaultdict(lambda: defaultdict(ChangeCounter)))
    for change in changes:
        counters[change.alliance][change.member][change.kind].add_change(change)
    violations = []
    for read in reads:
        for member, member_counters in counters[read.alliance].items():
            violations += check_member(read, member, member_counters)
    for alliance in {read.alliance for read in reads}:
        violations += check_read_order([read for read in reads if read.alliance == alliance])
    return violations
