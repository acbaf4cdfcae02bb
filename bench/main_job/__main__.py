"""Runs the main job in a socket lab, and prints its figures and where the time went."""

import argparse
import json
import os
import sys
import time
from pathlib import Path

from tabulate import tabulate  # type: ignore[import]

from bench.main_job.rate_search import Trial, find_lossless_rate
from bench.main_job.tagged import TaggedLab
from bench.main_job.untagged import open_untagged_lab
from bench.scale.cost import Figures
from scripts.lab_client import CommandError, open_temporary_lab

# No trial starts that could end after these times, which leaves 20 s of the 5 minutes to stop.
TAGGED_TIME_LIMIT_S = 180
TOTAL_TIME_LIMIT_S = 280


def summarize_trial(trial: Trial, is_lower_bound: bool) -> Figures:
    report = trial.report
    return {"packets/s": report["offered_pps"], "limit": "load" if is_lower_bound else "routers",
            "sent": report["sent_count"], "lost": report["lost_count"],
            "flood": report["flood_count"], "spoofed deliveries": report["spoofed_count"],
            "median ms": report["p50_us"] / 1000, "p99 ms": report["p99_us"] / 1000,
            "longest ms": report["max_us"] / 1000,
            "CPU ns/packet": 1e9 * trial.cpu_s / report["sent_count"],
            "steal ms/s": 1000 * trial.steal_ratio}


def measure_main_job(arguments: argparse.Namespace) -> dict[str, dict[str, Figures]]:
    start_time = time.monotonic()
    with open_temporary_lab() as lab:
        lab.node_cpus = arguments.node_cpus
        # One more member in each region receives only the probes of the joining members.
        lab.run("up", "--shape", f"2x1x{arguments.members + 1}", "--skew-ms", 500)
        tagged_lab = TaggedLab(lab, arguments.flood_ratio)
        tagged, is_tagged_bound = find_lossless_rate(
            "tagged", tagged_lab.run_trial, arguments.rate, start_time + TAGGED_TIME_LIMIT_S)
        with open_untagged_lab(lab, tagged_lab.load_options) as run_trial:
            untagged, is_untagged_bound = find_lossless_rate(
                "untagged", run_trial, 2 * tagged.rate, start_time + TOTAL_TIME_LIMIT_S)
    rows = {"tagged, with flood and faults": summarize_trial(tagged, is_tagged_bound),
            "untagged, without either": summarize_trial(untagged, is_untagged_bound)}
    first, second = rows.values()
    ratios: Figures = {name: first[name] / second[name]
                       for name in ("packets/s", "median ms", "CPU ns/packet")}
    if is_tagged_bound or is_untagged_bound:
        ratios["limit"] = "load"
    rows["tagged / untagged"] = ratios
    return {"lossless rate": rows, **tagged.tables}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=4, help="senders, and as many receivers")
    parser.add_argument("--rate", type=int, default=50_000 * len(os.sched_getaffinity(0)),
                        metavar="PPS", help="the first rate of the search")
    parser.add_argument("--flood-ratio", type=float, default=1,
                        help="spoofed packets per genuine one")
    parser.add_argument("--node-cpus", metavar="LIST",
                        help="run the nodes on these CPUs, such as 0-23")
    parser.add_argument("--output", type=Path, help="JSON file to write")
    arguments = parser.parse_args()
    tables = measure_main_job(arguments)
    if arguments.output:
        arguments.output.write_text(json.dumps(tables, indent=2) + "\n")
    for title, table in tables.items():
        rows = [{title: name} | figures for name, figures in table.items()]
        print("", tabulate(rows, headers="keys", floatfmt=".2f"), sep="\n")
    if "limit" in tables["lossless rate"]["tagged / untagged"]:
        print("\nA rate whose limit is the load is a lower bound. Compare the CPU times instead.")


if __name__ == "__main__":
    try:
        main()
    except (CommandError, TimeoutError) as error:
        sys.exit(str(error))
