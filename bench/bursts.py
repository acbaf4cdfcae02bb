"""Measures the delay and the order of bursts from idle among hundreds of routers.

In `mixed`, the members' rates follow a Zipf distribution, so most peers are sparse. In `dominant`,
one member sends to all others. Each burst is repeated with a border that is killed in its middle.
"""

import argparse
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from signal import Signals

from scripts.lab_client import Lab, fetch_metric, open_temporary_lab, wait_until

IDLE_DURATION_S = 4
BURST_DURATION_S = 2
VICTIM = "t0-r0-border0"
PATTERNS: dict[str, list[str]] = {"mixed": [], "dominant": ["--from", "t0-r0-m0"]}


def measure_burst(lab: Lab, arguments: list[str], rate: int, has_failure: bool) -> str:
    victim = lab.fetch_nodes()[VICTIM]
    time.sleep(IDLE_DURATION_S)
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(lab.run, "load", "--json", "--rate", rate, "--duration",
                               BURST_DURATION_S, *arguments)
        if has_failure:
            wait_until(lambda: fetch_metric(victim, "zanmere_forwarded_packets_total")
                       > victim["forwarded_count"], "the burst has started")
            time.sleep(BURST_DURATION_S / 2)
            os.kill(victim["pid"], Signals.SIGKILL)
        report = json.loads(load.result())
    if has_failure:
        lab.run("start", VICTIM)
        wait_until(lambda: lab.fetch_nodes()[VICTIM]["ready"], f"{VICTIM} is ready")
    delays = (f"{name}_ms={report[f'{name}_us'] / 1000:.1f}" for name in ("p50", "p99", "max"))
    return " ".join((*delays, *(f"{name}={report[name]}"
                                for name in ("lost_count", "reordered_count"))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", default="2x2x50")
    parser.add_argument("--rate", type=int, default=50_000, help="packets/s during a burst")
    options = parser.parse_args()
    with open_temporary_lab() as lab:
        lab.run("up", "--shape", options.shape)
        for has_failure in False, True:
            for pattern, arguments in PATTERNS.items():
                print(f"{pattern} {has_failure=}",
                      measure_burst(lab, arguments, options.rate, has_failure), flush=True)


if __name__ == "__main__":
    main()
