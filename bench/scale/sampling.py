"""Reads the resource use and the control-plane counters of a lab's nodes."""

import http.client
import os
import re
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from scripts.lab_client import Node

SAMPLE_LINE = re.compile(r"^zanmere_(\w+)(?:{.*})? (\S+)$", re.MULTILINE)
INSTALLATION_LINE = re.compile(r"^(\S+) info: alliance (\S+): installed revision (\d+)",
                               re.MULTILINE)


@dataclass
class Sample:
    time: float
    # By metric name without its prefix, summed over all labels.
    metrics: dict[str, float]


@dataclass
class Usage:
    time: float
    cpu_s: float
    pss_mib: float
    thread_count: int


@dataclass
class Installation:
    time: float
    revision: int


def get_role(node: Node) -> str:
    """Returns "member", or the kind with the depth of its alliance, such as "border/2"."""
    depth = len(Path(node["alliance"]).parents)
    return "member" if node["kind"] == "member" else f"{node['kind']}/{depth}"


def fetch_sample(node: Node) -> Sample:
    connection = http.client.HTTPConnection(node["metrics"], timeout=30)
    connection.request("GET", "/metrics")
    metrics: dict[str, float] = {}
    for name, value in SAMPLE_LINE.findall(connection.getresponse().read().decode()):
        metrics[name] = metrics.get(name, 0) + float(value)
    connection.close()
    return Sample(time.monotonic(), metrics)


def fetch_samples(nodes: list[Node]) -> list[Sample]:
    with ProcessPoolExecutor(4) as executor:
        return list(executor.map(fetch_sample, nodes, chunksize=64))


def read_usage(node: Node) -> Usage:
    process = Path("/proc", str(node["pid"]))
    run_times_ns = [int(path.read_text().split()[0]) for path in process.glob("task/*/schedstat")]
    now = time.monotonic()
    pss_kib = int((process / "smaps_rollup").read_text().partition("Pss:")[2].split()[0])
    return Usage(now, sum(run_times_ns) / 1e9, pss_kib / 1024, len(run_times_ns))


def read_host_cpu_s() -> float:
    """Returns the CPU time of all processes and interrupts of this host."""
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def read_installations(router: Node) -> dict[str, list[Installation]]:
    """Returns, by alliance, the states that a local router has enforced, oldest first."""
    log = Path(router["data_directory"]).with_name("node.log").read_text()
    installations: dict[str, list[Installation]] = {}
    for timestamp, alliance, revision in INSTALLATION_LINE.findall(log):
        installations.setdefault(alliance, []).append(
            Installation(datetime.fromisoformat(timestamp).timestamp(), int(revision)))
    return installations
