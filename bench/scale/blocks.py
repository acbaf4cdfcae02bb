"""Adds new blocks at the root at a fixed rate, under traffic. Each reaches every router."""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.scale.address_space import allocate_new_block
from bench.scale.churn import FLOW_COUNT, summarize_loss
from bench.scale.cost import Figures
from bench.scale.sampling import fetch_samples, get_role, read_usage
from scripts.lab_client import CommandError, Lab, Node

BLOCKS_PER_SECOND = 10
MAX_CLIENT_COUNT = 400


def count_terms(nodes: list[Node]) -> int:
    """Returns the sum of the registries' terms, which each election raises."""
    replicas = {node["alliance"]: node for node in nodes if node["kind"] == "replica"}
    samples = fetch_samples(list(replicas.values()))
    return int(sum(sample.metrics["replica_term"] for sample in samples))


def count_lease_losses(nodes: list[Node]) -> int:
    return sum(Path(node["data_directory"]).with_name("node.log").read_text().count(": no lease\n")
               for node in nodes)


def add_block(lab: Lab, participant: str, block: str) -> float | None:
    """Returns the seconds until the block was in force everywhere, or None after a failure."""
    start_time = time.monotonic()
    try:
        lab.administer("/", "prefix", "add", participant, block)
    except CommandError:
        return None
    return time.monotonic() - start_time


def add_blocks(lab: Lab, duration_s: int) -> Figures:
    """Starts each command on schedule, whether or not earlier ones have finished."""
    names = [member["name"] for member in lab.administer("/", "member", "list")["members"]]
    start_time = time.monotonic()
    futures = []
    with ThreadPoolExecutor(MAX_CLIENT_COUNT) as executor:
        for index in range(duration_s * BLOCKS_PER_SECOND):
            time.sleep(max(0, start_time + index / BLOCKS_PER_SECOND - time.monotonic()))
            futures.append(executor.submit(add_block, lab, names[index % len(names)],
                                           allocate_new_block()))
    times_s = [time_s for future in futures if (time_s := future.result()) is not None]
    return {"submitted": len(futures), "failed": len(futures) - len(times_s),
            "median_s": statistics.median(times_s or [0.0]), "max_s": max(times_s, default=0)}


def measure_blocks(lab: Lab, up_options: list[str], duration_s: int,
                   packet_rate: int) -> dict[str, dict[str, Figures]]:
    lab.run("up", *up_options)
    nodes = list(lab.fetch_nodes().values())
    initial_term_count, initial_loss_count = count_terms(nodes), count_lease_losses(nodes)
    initial_usages = list(map(read_usage, nodes))
    with lab.generate_load("--rate", packet_rate, "--flows", FLOW_COUNT) as report:
        blocks = add_blocks(lab, duration_s)
    cores: dict[str, Figures] = {get_role(node): {"cores": 0} for node in nodes}
    for node, initial_usage in zip(nodes, initial_usages):
        cpu_s = read_usage(node).cpu_s - initial_usage.cpu_s
        cores[get_role(node)]["cores"] += cpu_s / duration_s
    events: Figures = {"elections": count_terms(nodes) - initial_term_count,
                       "lost_leases": count_lease_losses(nodes) - initial_loss_count}
    traffic = summarize_loss(report)
    events["kept"] = not any([*events.values(), blocks["failed"], traffic["lost"]])
    return {"blocks": {"total": blocks}, "cpu": cores, "traffic": {"total": traffic},
            "promises": {"total": events}}
