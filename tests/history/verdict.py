"""Checks a complete history against every promise, and summarizes what it covered."""

from collections import Counter

from history.registry_check import check_registry
from history.traffic_check import TrafficCheck


def summarize_history(history, traffic):
    router_faults = [fault for fault in history.faults if fault.nodes[0].kind != "replica"]
    worst_window = max(traffic.list_windows(),
                       key=lambda window: window.lost_count / max(1, window.sent_count))
    return {
        "genuine_count": traffic.sent_counts.total(),
        "lost_count": traffic.lost_counts.total(),
        "spoofed_count": sum(log.sequence_count * (len(log.flows) - len(log.list_genuine_flows()))
                             for log in traffic.report.logs),
        "worst_window": worst_window._asdict(),
        "read_count": len(history.reads),
        "change_counts": Counter(f"{item.kind} status={item.status}" for item in history.changes),
        "fault_counts": Counter(f"{item.nodes[0].kind} {item.kind}" for item in history.faults),
        "max_join_delay_s": max(map(traffic.measure_join_delay, history.memberships)),
        "max_removal_delay_s": max(map(traffic.measure_removal_delay, history.memberships)),
        "max_recovery_s": max(fault.ready_time - fault.end_time for fault in router_faults),
    }


def check_history(history, failover_allowance_s=0.0):
    """Returns the violations of each promise, and a summary.

    `failover_allowance_s` of all traffic may be lost per border failure, beyond what P2 allows.
    """
    traffic = TrafficCheck(history)
    violations = {
        "P1": traffic.check_deliveries(),
        "P2": list(traffic.check_loss(failover_allowance_s)),
        "P3": check_registry(history.changes, history.reads),
        "P4": list(traffic.check_memberships()),
        "P5": list(traffic.check_recoveries()),
    }
    return violations, summarize_history(history, traffic)
