"""Measures what `seed rotate --all` costs one region in CPU time and in packet delay."""

import statistics
import time

from bench.scale.churn import summarize_loss
from bench.scale.cost import Figures
from bench.scale.sampling import read_usage
from scripts.lab_client import Lab, Node

# One rotation period, which also covers a seed change and the writing of its last state.
WINDOW_DURATION_S = 10
# A seed change makes its three revisions within this time.
CHANGE_DURATION_S = 2


def measure_cpu_time(lab: Lab, nodes: list[Node], command: tuple[str, ...]) -> float:
    """Returns the CPU-seconds of `nodes` in a window that starts with `command`."""
    end_time = time.monotonic() + WINDOW_DURATION_S
    initial_cpu_s = sum(read_usage(node).cpu_s for node in nodes)
    lab.administer(*command)
    time.sleep(max(0, end_time - time.monotonic()))
    return sum(read_usage(node).cpu_s for node in nodes) - initial_cpu_s


def measure_delay(lab: Lab, command: tuple[str, ...], packet_rate: int) -> Figures:
    """Returns the loss and the 99th percentile of the delay while `command` takes effect."""
    with lab.generate_load("--rate", packet_rate) as report:
        lab.administer(*command)
        time.sleep(CHANGE_DURATION_S)
    return {"p99_us": report["p99_us"], "lost": summarize_loss(report)["lost"]}


def measure_seeds(lab: Lab, round_count: int, packet_rate: int) -> dict[str, dict[str, Figures]]:
    """Returns medians and the total loss, for the rotation and for a command without effect."""
    nodes = list(lab.fetch_nodes().values())
    region = next(node["alliance"] for node in nodes if node["kind"] == "member")
    commands = {"idle": (region, "member", "list"), "rotation": (region, "seed", "rotate", "--all")}
    samples: dict[str, list[Figures]] = {name: [] for name in commands}
    time.sleep(WINDOW_DURATION_S)
    for _ in range(round_count):
        for name, command in commands.items():
            samples[name].append({"cpu_s": measure_cpu_time(lab, nodes, command)})
    # Traffic keeps the routers busy for a while, so it starts after the last window.
    for index in range(round_count):
        for name, command in commands.items():
            samples[name][index] |= measure_delay(lab, command, packet_rate)
    return {"seed change": {
        name: {"cpu_s": statistics.median(row["cpu_s"] for row in rows),
               "p99_us": statistics.median(row["p99_us"] for row in rows),
               "lost": sum(row["lost"] for row in rows)} for name, rows in samples.items()}}
