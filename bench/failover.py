#!/usr/bin/python3
"""Measures how many milliseconds of a border's traffic are lost when it is killed or stopped."""

import argparse
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

PROGRAM = Path(__file__).parent.parent / "build/bin/zanmere"
FAILBACK_DURATION_S = 1.5


def run_lab_command(*arguments: str) -> bytes:
    return subprocess.check_output([PROGRAM, "lab", *arguments])


def list_borders(directory: str, alliance: str) -> list[Any]:
    nodes = json.loads(run_lab_command("status", directory, "--json"))["nodes"]
    return [node for node in nodes if node["kind"] == "border" and node["alliance"] == alliance]


def measure_failure(directory: str, alliance: str, rate: int,
                    fault: signal.Signals) -> tuple[float, int]:
    """Fails the busiest border. Returns the milliseconds lost and the packets reordered."""
    initial_counts = [border["forwarded_count"] for border in list_borders(directory, alliance)]
    load = subprocess.Popen([PROGRAM, "lab", "load", directory, "--from", "/t0", "--to", "/t1",
                             "--rate", str(rate), "--duration", "2.5", "--json"],
                            stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    time.sleep(1.5)
    borders = list_borders(directory, alliance)
    counts = [border["forwarded_count"] - count for border, count in zip(borders, initial_counts)]
    busiest = borders[counts.index(max(counts))]
    os.kill(busiest["pid"], fault)
    report = json.loads(load.communicate()[0])

    if fault == signal.SIGKILL:
        run_lab_command("start", directory, busiest["name"])
    else:
        os.kill(busiest["pid"], signal.SIGCONT)
    while not all(border["ready"] for border in list_borders(directory, alliance)):
        time.sleep(0.1)
    time.sleep(FAILBACK_DURATION_S)
    border_rate = rate * max(counts) / sum(counts)
    return 1000 * report["lost_count"] / border_rate, report["reordered_count"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=50, help="senders, and as many receivers")
    parser.add_argument("--alliance", default="/t0/r0", help="whose border fails")
    parser.add_argument("--rates", type=int, nargs="+", default=[5_000, 50_000])
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        try:
            run_lab_command("up", directory, "--shape", f"2x1x{options.members}")
            for rate in options.rates:
                for fault in signal.SIGKILL, signal.SIGSTOP:
                    losses, reordered_counts = zip(*(
                        measure_failure(directory, options.alliance, rate, fault)
                        for _ in range(options.repeats)))
                    print(f"rate={rate} fault={fault.name} "
                          f"median_ms={statistics.median(losses):.1f} worst_ms={max(losses):.1f} "
                          f"worst_reordered_count={max(reordered_counts)}", flush=True)
        finally:
            run_lab_command("down", directory)


if __name__ == "__main__":
    main()
