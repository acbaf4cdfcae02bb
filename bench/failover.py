"""Measures how many milliseconds of a border's traffic are lost when it is killed or stopped."""

import argparse
import os
import statistics
import time
from signal import Signals

from scripts.lab_client import Lab, Node, open_temporary_lab, wait_until

# Exceeds the failback delay.
PHASE_DURATION_S = 1.2


def fetch_borders(lab: Lab, alliance: str) -> list[Node]:
    return [node for node in lab.fetch_nodes().values()
            if node["kind"] == "border" and node["alliance"] == alliance]


def measure_failure(lab: Lab, alliance: str, rate: int, fault: Signals) -> tuple[float, int]:
    """Fails the busiest border. Returns the milliseconds lost and the packets reordered."""
    initial_counts = [border["forwarded_count"] for border in fetch_borders(lab, alliance)]
    with lab.generate_load("--from", "/t0", "--to", "/t1", "--rate", rate) as report:
        time.sleep(PHASE_DURATION_S)
        borders = fetch_borders(lab, alliance)
        counts = [node["forwarded_count"] - count for node, count in zip(borders, initial_counts)]
        busiest = borders[counts.index(max(counts))]
        os.kill(busiest["pid"], fault)
        time.sleep(PHASE_DURATION_S)

    if fault == Signals.SIGKILL:
        lab.run("start", busiest["name"])
    else:
        os.kill(busiest["pid"], Signals.SIGCONT)
    wait_until(lambda: lab.fetch_nodes()[busiest["name"]]["ready"], "the border is ready")
    time.sleep(PHASE_DURATION_S)
    border_rate = report["offered_pps"] * max(counts) / sum(counts)
    return 1000 * report["lost_count"] / border_rate, report["reordered_count"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=50, help="senders, and as many receivers")
    parser.add_argument("--alliance", default="/t0/r0", help="whose border fails")
    parser.add_argument("--rates", type=int, nargs="+", default=[5_000, 50_000])
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    with open_temporary_lab() as lab:
        lab.run("up", "--shape", f"2x1x{options.members}")
        for rate in options.rates:
            for fault in Signals.SIGKILL, Signals.SIGSTOP:
                losses, reordered_counts = zip(*(measure_failure(lab, options.alliance, rate, fault)
                                                 for _ in range(options.repeats)))
                print(f"rate={rate} fault={fault.name} median_ms={statistics.median(losses):.1f} "
                      f"worst_ms={max(losses):.1f} worst_reordered_count={max(reordered_counts)}",
                      flush=True)


if __name__ == "__main__":
    main()
