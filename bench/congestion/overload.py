"""One member's traffic exceeds a border or a link that a light member also uses."""

import os
import signal
import statistics
import time
from argparse import Namespace
from typing import Any

from bench.congestion.testbed import (RESENT_PACKETS, create_links, disable_offload, fetch_borders,
                                      get_port, print_result, sum_metrics)
from scripts.lab_client import Lab, Node

HEAVY_LOAD = "--from", "t0-r0-m0", "--to", "t0-r1-m0"
LIGHT_LOAD = "--from", "t0-r0-m1", "--to", "t0-r1-m1"
WARM_UP_S = 2
ONSET_S = 5


def start_lab(lab: Lab, options: Namespace) -> list[Node]:
    """Returns the borders that become the bottleneck."""
    lab.run("up", "--shape", "1x2x2", "--borders", options.borders, "--workers", options.workers)
    return fetch_borders(lab, "/t0/r0" if options.hop == "first" else "/t0/r1")


def compute_lost_percent(seconds: list[dict[str, Any]]) -> float:
    sent_count: int = sum(second["sent_count"] for second in seconds)
    received_count: int = sum(second["received_count"] for second in seconds)
    return 100 * (1 - received_count / sent_count)


def find_capacity(lab: Lab, sizes: str) -> float:
    """Returns the highest rate that builds no queue of 15 ms in one of three runs of 1 s."""
    low_rate, high_rate = 5e4, 3e6
    while high_rate > 1.02 * low_rate:
        rate = (low_rate * high_rate) ** 0.5
        for _ in range(3):
            with lab.generate_load(*HEAVY_LOAD, "--sizes", sizes, "--rate", rate) as report:
                time.sleep(1)
            if report["lost_count"] == 0 and report["p99_us"] < 15_000:
                low_rate = rate
                break
        else:
            high_rate = rate
    return low_rate


def measure_overload(lab: Lab, options: Namespace, sizes: str) -> None:
    """The heavy member offers twice the capacity, and the light one 5% of it."""
    capacity = find_capacity(lab, sizes)
    nodes = lab.fetch_nodes().values()
    time.sleep(ONSET_S)
    initial_metrics = sum_metrics(nodes)
    with lab.generate_load(*LIGHT_LOAD, "--sizes", sizes, "--rate", capacity / 20) as light:
        time.sleep(WARM_UP_S)
        with lab.generate_load(*HEAVY_LOAD, "--sizes", sizes, "--rate", 2 * capacity) as heavy:
            time.sleep(ONSET_S + options.duration)
    resent_count = (sum_metrics(nodes) - initial_metrics)[RESENT_PACKETS]
    light_seconds = light["seconds"][WARM_UP_S + ONSET_S:][:options.duration]
    heavy_seconds = heavy["seconds"][ONSET_S:][:options.duration]
    received_count = sum(second["received_count"] for second in light_seconds + heavy_seconds)
    percentiles_ms = [(second["p99_us"] or 0) / 1000 for second in light_seconds]
    print_result(capacity=round(capacity), offered_ratio=heavy["offered_pps"] / capacity,
                 onset_lost_percent=compute_lost_percent(light["seconds"][WARM_UP_S:][:ONSET_S]),
                 lost_percent=compute_lost_percent(light_seconds),
                 median_p99_ms=statistics.median(percentiles_ms), worst_p99_ms=max(percentiles_ms),
                 goodput_percent=100 * received_count / options.duration / capacity,
                 resent_percent=100 * resent_count / heavy["sent_count"])


def measure_overloaded_border(lab: Lab, options: Namespace) -> None:
    # Without offload, a border's capacity is far below that of the other routers.
    disable_offload(lab, start_lab(lab, options))
    measure_overload(lab, options, "imix")


def measure_overloaded_link(lab: Lab, options: Namespace) -> None:
    borders = start_lab(lab, options)
    create_links([[get_port(border)] for border in borders], options.queue_ms)
    # With one packet size, a count of packets also measures the bytes.
    measure_overload(lab, options, "small")


def measure_dead_member(lab: Lab, options: Namespace) -> None:
    """The links of three borders are half used when the heavy member's destination dies."""
    lab.run("up", "--shape", "1x2x2")
    borders = fetch_borders(lab, "/t0/r1")
    create_links([[get_port(border)] for border in borders], options.queue_ms)
    sizes = "imix"
    capacity = find_capacity(lab, sizes)
    time.sleep(ONSET_S)
    with (lab.generate_load(*HEAVY_LOAD, "--sizes", sizes, "--rate", 0.45 * capacity),
          lab.generate_load(*LIGHT_LOAD, "--sizes", sizes, "--rate", 0.05 * capacity) as light):
        time.sleep(WARM_UP_S)
        os.kill(lab.fetch_nodes()[HEAVY_LOAD[-1]]["pid"], signal.SIGKILL)
        time.sleep(options.duration)
    print_result(lost_percent=compute_lost_percent(light["seconds"][WARM_UP_S:]),
                 p99_ms=light["p99_us"] / 1000, max_ms=light["max_us"] / 1000)
