"""Many routers share a few CPUs, and nothing fails."""

import os
import statistics
import time
from argparse import Namespace
from typing import Any

from bench.congestion.testbed import RESENT_PACKETS, print_result, read_cpu_time_s, sum_metrics
from scripts.lab_client import Lab, Node

BURST_COUNT = 7
BURST_DURATION_S = 1
BURST_PAUSE_S = 2


def start_lab(lab: Lab, options: Namespace) -> list[Node]:
    cpus = sorted(os.sched_getaffinity(0))
    lab.run("create", "--shape", options.shape)
    lab.node_cpus = ",".join(map(str, cpus[:options.cpus]))
    lab.run("up")
    os.sched_setaffinity(0, cpus[options.cpus:])
    return list(lab.fetch_nodes().values())


def run_load(lab: Lab, options: Namespace, rate: int, duration_s: float) -> dict[str, Any]:
    with lab.generate_load("--rate", rate, "--flood", rate if options.flood else 0,
                           "--no-offload") as report:
        time.sleep(duration_s)
    return report


def measure_starved_host(lab: Lab, options: Namespace) -> None:
    nodes = start_lab(lab, options)
    for rate in options.rates:
        initial_metrics, initial_cpu_time_s = sum_metrics(nodes), read_cpu_time_s(nodes)
        report = run_load(lab, options, rate, options.duration)
        cpu_time_s = read_cpu_time_s(nodes) - initial_cpu_time_s
        metrics = sum_metrics(nodes) - initial_metrics
        print_result(rate=report["offered_pps"], lost_percent=100 * report["loss_ratio"],
                     p50_ms=report["p50_us"] / 1000, p99_ms=report["p99_us"] / 1000,
                     max_ms=report["max_us"] / 1000,
                     resent_percent=100 * metrics[RESENT_PACKETS] / report["sent_count"],
                     failover_count=metrics["zanmere_failovers_total"],
                     core_count=cpu_time_s / options.duration)


def measure_bursts(lab: Lab, options: Namespace) -> None:
    start_lab(lab, options)
    for rate in options.rates:
        reports = []
        for _ in range(BURST_COUNT):
            time.sleep(BURST_PAUSE_S)
            reports.append(run_load(lab, options, rate, BURST_DURATION_S))
        percentiles_ms = [report["p99_us"] / 1000 for report in reports]
        print_result(rate=rate, lost_count=sum(report["lost_count"] for report in reports),
                     median_p99_ms=statistics.median(percentiles_ms),
                     worst_p99_ms=max(percentiles_ms))
