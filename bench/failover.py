"""Measures the loss and the delay of packets when a border is killed or stopped."""

import argparse
import os
import time
from signal import Signals
from typing import Any

from scripts.lab_client import Lab, Node, open_temporary_lab, wait_until

PHASE_DURATION_S = 1.2
SUMMED_FIELDS = "sent_count", "lost_count", "duplicate_count", "reordered_count"


def fetch_borders(lab: Lab, alliance: str) -> list[Node]:
    return [node for node in lab.fetch_nodes().values()
            if node["kind"] == "border" and node["alliance"] == alliance]


def measure_failure(lab: Lab, alliance: str, rate: int, fault: Signals) -> dict[str, Any]:
    """Fails the busiest border. A stopped one resumes under load. Returns the load's report."""
    initial_counts = [border["forwarded_count"] for border in fetch_borders(lab, alliance)]
    with lab.generate_load("--from", "/t0", "--to", "/t1", "--rate", rate) as report:
        time.sleep(PHASE_DURATION_S)
        borders = fetch_borders(lab, alliance)
        counts = [node["forwarded_count"] - count for node, count in zip(borders, initial_counts)]
        busiest = borders[counts.index(max(counts))]
        os.kill(busiest["pid"], fault)
        time.sleep(PHASE_DURATION_S)
        if fault == Signals.SIGSTOP:
            os.kill(busiest["pid"], Signals.SIGCONT)
            time.sleep(PHASE_DURATION_S)

    if fault == Signals.SIGKILL:
        lab.run("start", busiest["name"])
    wait_until(lambda: lab.fetch_nodes()[busiest["name"]]["ready"], "the border is ready")
    time.sleep(PHASE_DURATION_S)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=50, help="senders, and as many receivers")
    parser.add_argument("--alliance", default="/t0/r0", help="whose border fails")
    parser.add_argument("--rates", type=int, nargs="+", default=[5_000, 50_000])
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--workers", type=int, default=1, help="of each router")
    options = parser.parse_args()
    with open_temporary_lab() as lab:
        lab.run("up", "--shape", f"2x1x{options.members}", "--workers", options.workers)
        for rate in options.rates:
            for fault in Signals.SIGKILL, Signals.SIGSTOP:
                reports = [measure_failure(lab, options.alliance, rate, fault)
                           for _ in range(options.repeats)]
                sums = [f"{field}={sum(report[field] for report in reports)}"
                        for field in SUMMED_FIELDS]
                max_delay_ms = max(report["max_us"] for report in reports) / 1000
                print(f"rate={rate} fault={fault.name}", *sums, f"{max_delay_ms=:.0f}", flush=True)


if __name__ == "__main__":
    main()
