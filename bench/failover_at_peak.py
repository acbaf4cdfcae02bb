"""Fails one of two borders at 80% of the other's capacity, and measures the loss and the delay.

Each packet passes one border. Several pairs of members share the load, so that the border is the
limit. A pair needs four cores with its load, and a border needs one.
"""

import argparse
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from signal import Signals
from typing import Any

from bench.borders import start_lab
from scripts.lab_client import PROGRAM, Lab, fetch_metric, open_temporary_lab, wait_until

LOAD_RATIO = 0.8
SATURATING_RATE = 6e6
DURATION_S = 3
# The flows that a border has lost have returned by then.
RECOVERY_DURATION_S = 5
VICTIM = "a-border0"


def count_forwarded_packets(lab: Lab) -> float:
    return sum(fetch_metric(node, "zanmere_forwarded_packets_total")
               for node in lab.fetch_nodes().values()
               if node["kind"] == "border" and node["name"] != VICTIM)


def run_load(lab: Lab, options: argparse.Namespace, rate: float,
             fault: Signals | None = None) -> dict[str, Any]:
    """Sends `fault` to `VICTIM` after 1 s. The result also has the rate of the other border."""
    program = ([str(PROGRAM.with_name("memif-load")), str(lab.directory)] if options.dpdk
               else [str(PROGRAM), "lab", "load", str(lab.directory), "--json"])

    def run_pair(index: int) -> Any:
        output = subprocess.run(
            [*program, f"--duration={DURATION_S}", f"--rate={rate / options.pairs}",
             f"--from=sender{index}", f"--to=receiver{index}"], capture_output=True, text=True)
        return json.loads(output.stdout.removeprefix("started"))

    pid = lab.fetch_nodes()[VICTIM]["pid"]
    initial_count = count_forwarded_packets(lab)
    with ThreadPoolExecutor(options.pairs) as executor:
        results = executor.map(run_pair, range(options.pairs))
        # The warm-up of `memif-load` sends fewer packets than this.
        wait_until(lambda: count_forwarded_packets(lab) > initial_count + 1.2e5 * options.pairs,
                   "the load has started")
        start_count, start_time = count_forwarded_packets(lab), time.monotonic()
        time.sleep(1)
        border_rate = (count_forwarded_packets(lab) - start_count) / (time.monotonic() - start_time)
        if fault:
            os.kill(pid, fault)
        reports = list(results)
    return {"border_mpps": round(border_rate / 1e6, 2),
            "max_delay_ms": round(max(report["max_us"] for report in reports) / 1000),
            **{name: sum(report[name] for report in reports)
               for name in ("sent_count", "lost_count", "reordered_count")}}


def repair_victim(lab: Lab, fault: Signals) -> None:
    if fault == Signals.SIGKILL:
        lab.run("start", VICTIM)
    else:
        os.kill(lab.fetch_nodes()[VICTIM]["pid"], Signals.SIGCONT)
    wait_until(lambda: lab.fetch_nodes()[VICTIM]["ready"], f"{VICTIM} is ready")
    time.sleep(RECOVERY_DURATION_S)


def measure_capacity(options: argparse.Namespace) -> float:
    """Returns the packets per second that one saturated border forwards."""
    with open_temporary_lab() as lab:
        start_lab(lab, options.pairs, 2, options.dpdk)
        os.kill(lab.fetch_nodes()[VICTIM]["pid"], Signals.SIGKILL)
        return float(run_load(lab, options, SATURATING_RATE)["border_mpps"] * 1e6)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dpdk", action="store_true", help="in place of sockets")
    parser.add_argument("--pairs", type=int, default=4, help="of a sender and a receiver")
    parser.add_argument("--rate", type=float, help="packets/s, in place of the measured 80%%")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    rate = options.rate or LOAD_RATIO * measure_capacity(options)
    with open_temporary_lab() as lab:
        start_lab(lab, options.pairs, 2, options.dpdk)
        print("fault=none", run_load(lab, options, rate), flush=True)
        for fault in [Signals.SIGKILL, Signals.SIGSTOP] * options.repeats:
            print(f"fault={fault.name}", run_load(lab, options, rate, fault), flush=True)
            repair_victim(lab, fault)


if __name__ == "__main__":
    main()
