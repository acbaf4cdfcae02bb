"""Plans random faults. Every host of a lab computes the same plan from the same random seed."""

import itertools
import random
from typing import NamedTuple

from history.events import Fault
from history.link_faults import LINK_FAULTS, RECOVERABLE_LINK_FAULTS
from history.nodes import select_nodes
from support.promises import RECOVERY_DEADLINE_S

REPLICA_FAULTS = ["kill", "terminate", "pause", "isolate", "step_clock", "wipe", "restore"]
ROUTER_FAULTS = [*REPLICA_FAULTS, "corrupt", "block_registry"]
MEMBER_FAULTS = [*ROUTER_FAULTS, "drop_incoming", "drop_outgoing", "lose_10_percent"]
# These hit all replicas of a registry.
REGISTRY_FAULTS = ["cut_power", "pause", "isolate"]
# These hit the two replicas beside one that stays down, for which a restarted replica would wait.
DEGRADED_REGISTRY_FAULTS = ["pause", "isolate"]
# These have their full effect only once a lease has expired.
LONG_MEMBER_FAULTS = ["isolate", "pause", "block_registry"]
SHORT_DURATIONS_S = [1, 3, 8]
# Long enough for a removal to be made and its deadline to pass.
LONG_DURATION_S = 35
ROUND_GAP_S = RECOVERY_DEADLINE_S + 2
# P2 covers border failures that come one after another, so each starts this long after the last.
BORDER_FAULT_GAP_S = 3


class Plan(NamedTuple):
    # Each is a list of faults, and starts when the nodes of the previous one are ready again.
    rounds: list
    # The faults of a border and a replica that stay down until the run ends.
    host_outage: list


def shuffle_repeatedly(generator, values):
    """Yields `values` without end, in a new order each time, so that a short run sees them all."""
    while True:
        yield from generator.sample(values, len(values))


class RoundPlanner:
    def __init__(self, generator):
        self._generator = generator
        self._border_kinds, self._member_kinds, self._border_link_kinds, self._member_link_kinds = (
            shuffle_repeatedly(generator, list(kinds)) for kinds in (
                ROUTER_FAULTS, MEMBER_FAULTS, LINK_FAULTS, RECOVERABLE_LINK_FAULTS))
        self._long_member_kinds = itertools.cycle(LONG_MEMBER_FAULTS)
        self._sibling_kinds = shuffle_repeatedly(generator, MEMBER_FAULTS)
        self._registry_faults = shuffle_repeatedly(generator, [
            *((kind, 1) for kind in REPLICA_FAULTS), *((kind, 3) for kind in REGISTRY_FAULTS)])

    def plan_node_faults(self, nodes, start_time, duration_s):
        """Returns faults that overlap and end together.

        They hit a border, a member's only router, one of another member's two, and registries.
        """
        is_long = duration_s == LONG_DURATION_S
        siblings = [node for node in nodes if node.has_sibling]
        targets = [(next(self._border_kinds), self._choose_node(nodes, "border")),
                   (next(self._long_member_kinds if is_long else self._member_kinds),
                    self._choose_node([node for node in nodes if not node.has_sibling], "member")),
                   (next(self._sibling_kinds), self._choose_node(siblings, "member"))]
        alliances = sorted({replica.alliance for replica in select_nodes(nodes, "replica")})
        for alliance in self._generator.sample(alliances, (len(alliances) + 1) // 2):
            replicas = select_nodes(nodes, "replica", alliance)
            kind, count = (next(self._registry_faults) if len(replicas) == 3
                           else (self._generator.choice(DEGRADED_REGISTRY_FAULTS), 2))
            targets.append((kind, self._generator.sample(replicas, count)))
        return [Fault(*target, start_time + self._generator.random(), start_time + duration_s)
                for target in targets]

    def plan_link_faults(self, nodes, start_time, end_time):
        """Returns a fault of a border's link, and one of a member's."""
        return [Fault(next(kinds), self._choose_node(nodes, node_kind), start_time, end_time)
                for kinds, node_kind in ((self._border_link_kinds, "border"),
                                         (self._member_link_kinds, "member"))]

    def _choose_node(self, nodes, kind):
        return [self._generator.choice(select_nodes(nodes, kind))]


def exclude_last_border(nodes, faults):
    """Returns `nodes` without a border all of whose siblings have one of `faults`."""
    (border,) = next(fault.nodes for fault in faults if fault.nodes[0].kind == "border")
    siblings = [node for node in select_nodes(nodes, "border", border.alliance) if node != border]
    return [node for node in nodes if [node] != siblings]


def plan_faults(nodes, random_seed, start_time, end_time):
    """A host fails before the first round of the second half, and stays down."""
    generator = random.Random(random_seed)
    nodes = sorted(nodes, key=str)
    planner, plan = RoundPlanner(generator), Plan([], [])
    half_time = (start_time + end_time) / 2
    for duration_s in shuffle_repeatedly(generator, [*SHORT_DURATIONS_S, LONG_DURATION_S]):
        if start_time > half_time and not plan.host_outage:
            border = generator.choice(select_nodes(nodes, "border"))
            replica = generator.choice(select_nodes(nodes, "replica", border.alliance))
            plan.host_outage.extend(Fault("stay_down", [node], start_time, end_time)
                                    for node in (border, replica))
            nodes = [node for node in nodes if node not in (border, replica)]
            start_time += BORDER_FAULT_GAP_S
        repair_time = start_time + duration_s
        next_start_time = repair_time + ROUND_GAP_S
        if next_start_time > end_time:
            return plan
        faults = planner.plan_node_faults(nodes, start_time, duration_s)
        if duration_s == LONG_DURATION_S:
            faults += planner.plan_link_faults(exclude_last_border(nodes, faults),
                                               start_time + 1 + BORDER_FAULT_GAP_S, repair_time)
        faults += planner.plan_link_faults(nodes, repair_time + BORDER_FAULT_GAP_S,
                                           next_start_time - BORDER_FAULT_GAP_S)
        plan.rounds.append(faults)
        start_time = next_start_time
