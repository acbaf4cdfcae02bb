"""Measures what changes of one prefix cost each router in CPU time and memory."""

import itertools
import random
import statistics
import time
from collections.abc import Iterator
from pathlib import Path

from bench.scale.cost import SETTLEMENT_DURATION_S, Figures
from bench.scale.sampling import get_role, read_usage
from scripts.lab_client import Lab, Node

# An alliance and the arguments of an administration command.
Change = tuple[str, ...]


def generate_local_changes(member: Node) -> Iterator[Change]:
    """Withdraws the member's prefixes in random order, and assigns each again."""
    for prefix in itertools.cycle(random.sample(member["prefixes"], len(member["prefixes"]))):
        for action in ("remove", "add"):
            yield member["alliance"], "prefix", action, member["name"], prefix


def generate_global_changes(member: Node) -> Iterator[Change]:
    """Delegates new blocks at the root, so that the protected set of every router changes."""
    top_alliance = Path(member["alliance"]).parts[1]
    for index in itertools.count():
        yield "/", "prefix", "add", top_alliance, f"3fff:fff:{2 * index:x}::/48"


def measure_updates(lab: Lab, change_count: int) -> dict[str, dict[str, Figures]]:
    """Returns, for each role, the worst node's figures. They include its idle CPU time."""
    nodes = sorted(lab.fetch_nodes().values(), key=get_role)
    member = max(nodes, key=lambda node: len(node.get("prefixes") or []))
    tables: dict[str, dict[str, Figures]] = {}
    for title, changes in {"changes in a region": generate_local_changes(member),
                           "new blocks": generate_global_changes(member)}.items():
        time.sleep(SETTLEMENT_DURATION_S)
        first_usages = list(map(read_usage, nodes))
        for change in itertools.islice(changes, change_count):
            lab.administer(*change, "--timeout", 300)
        time.sleep(SETTLEMENT_DURATION_S)
        samples = list(zip(nodes, first_usages, map(read_usage, nodes)))
        for role, group in itertools.groupby(samples, lambda sample: get_role(sample[0])):
            usages = [(first, last) for _, first, last in group]
            cpu_ms = [1000 * (last.cpu_s - first.cpu_s) / change_count for first, last in usages]
            tables.setdefault(title, {})[role] = {
                "median_cpu_ms": statistics.median(cpu_ms), "max_cpu_ms": max(cpu_ms),
                "pss_mib": max(last.pss_mib for _, last in usages),
                "growth_percent": max(100 * (last.pss_mib / first.pss_mib - 1)
                                      for first, last in usages),
                "total_pss_mib": sum(last.pss_mib for _, last in usages)}
    return tables
