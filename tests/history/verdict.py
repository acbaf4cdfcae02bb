"""Checks a complete history against every promise, and summarizes what it covered."""

from collections import Counter

from history.events import COMPLETE
from history.life_cycle_check import check_life_cycle
from history.life_cycles import STEPS
from history.registry_check import check_registry
from history.traffic_check import TrafficCheck, check_windows
from support.promises import MEMBERSHIP_DEADLINE_S


def list_changes(history):
    return history.changes + [change for cycle in history.life_cycles for change in cycle.changes]


def count_tested_removals(history):
    """Counts the removals whose member's key was in use on every route just after the deadline."""
    def is_tested(membership):
        deadline = membership.removal.end_time + MEMBERSHIP_DEADLINE_S
        return sum(deadline < time < deadline + 2 for time in membership.keyed_log.round_times) > 1

    return sum(map(is_tested, history.memberships))


def describe_fault_kind(fault):
    node = fault.nodes[0]
    return f"{'sibling' if node.has_sibling else node.kind} {fault.kind}"


def summarize_history(history, traffic):
    router_faults = [fault for fault in history.faults if fault.nodes[0].kind != "replica"]
    windows = list(traffic.member_loss.list_windows())
    return {
        "genuine_count": traffic.member_loss.sent_counts.total(),
        "lost_count": traffic.member_loss.lost_counts.total(),
        "copy_count": traffic.report.copy_count,
        "reordered_count": traffic.count_reordered(),
        "max_delay_s": max(traffic.list_delays(), default=[None])[0],
        "spoofed_count": sum(log.sequence_count * (len(log.flows) - len(log.list_genuine_flows()))
                             for log in traffic.report.logs),
        "max_loss_ratio": max(window.lost_count / max(1, window.sent_count) for window in windows),
        "window_count": len(windows),
        "tested_join_count": sum(map(traffic.is_join_tested, history.memberships)),
        "tested_removal_count": count_tested_removals(history),
        "read_count": len(history.reads),
        "change_counts": Counter(f"{item.kind} status={item.status}"
                                 for item in list_changes(history)),
        "fault_counts": Counter(map(describe_fault_kind, history.faults)),
        "max_join_delay_s": max(map(traffic.measure_join_delay, history.memberships), default=None),
        "max_removal_delay_s": max(map(traffic.measure_removal_delay, history.memberships),
                                   default=None),
        "max_recovery_s": max((fault.ready_time - fault.end_time for fault in router_faults),
                              default=None),
    }


def check_coverage(history, traffic):
    """Yields the reasons for which the absence of violations would prove nothing."""
    yield from history.errors
    completed_kinds = {item.kind for item in list_changes(history) if item.status == COMPLETE}
    for kind in {"join", "remove", "rotate", *STEPS} - completed_kinds:
        yield f"no change of {kind=} completed"
    if not history.faults or not history.reads:
        yield "the history has no fault or no read"
    # The run ends before the deadline of its last removals, which are up to half of a short run's.
    if (tested_count := count_tested_removals(history)) < len(history.memberships) / 3:
        yield f"the checker's senders reached only {tested_count} removals' deadlines in time"
    if sum(map(traffic.is_join_tested, history.memberships)) < len(history.memberships) / 3:
        yield "most new members were removed before each of their flows passed or was overdue"
    if not any(flow.template in traffic.report.deliveries
               for membership in history.memberships for flow in membership.keyed_log.flows):
        yield "routers accepted none of the checker's correct tags, so its forgeries test nothing"


def check_history(history):
    """Returns the violations of each promise, and a summary."""
    traffic = TrafficCheck(history)
    violations = {
        "P1": traffic.check_deliveries(),
        "P2": list(check_windows(traffic.member_loss)),
        "P3": check_registry(history.changes, history.reads),
        "P4": list(traffic.check_memberships()),
        "P5": list(traffic.check_recoveries()),
        "failover": list(traffic.check_failovers()),
        "non-member": list(check_windows(traffic.non_member_loss)),
        "life cycle": [violation for cycle in history.life_cycles
                       for violation in check_life_cycle(cycle, traffic)],
        "coverage": list(check_coverage(history, traffic)),
    }
    return violations, summarize_history(history, traffic)
