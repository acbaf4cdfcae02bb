"""Prints the phases of a lab's first start, from the logs and counters of its running nodes.

For a lab on several hosts, run `record` on each, and pass all outputs to `summarize`.
"""

import argparse
import json
import re
import sys
from dataclasses import asdict, dataclass
from datetime import datetime
from pathlib import Path

from bench.scale.sampling import get_role, read_installations, read_usage
from scripts.lab_client import Lab, Node, fetch_metric

READY_LINE = re.compile(r"^(\S+) info: ready$", re.MULTILINE)


@dataclass
class NodeStart:
    role: str
    # The Unix time of each phase that the node has completed.
    times: dict[str, float]
    received_bytes: float
    cpu_s: float


def fetch_received_bytes(node: Node) -> float:
    return fetch_metric(node, "zanmere_control_bytes_total", direction="received")


def record_start(node: Node) -> NodeStart:
    log = Path(node["data_directory"]).with_name("node.log").read_text()
    times = {"started": datetime.fromisoformat(log.split(maxsplit=1)[0]).timestamp()}
    installations = read_installations(node).values()
    if len(installations) == {"member": 1, "border": 2}.get(node["kind"]):
        times["has its states"] = max(states[0].time for states in installations)
    if ready_line := READY_LINE.search(log):
        times["ready"] = datetime.fromisoformat(ready_line[1]).timestamp()
    return NodeStart(get_role(node), times, fetch_received_bytes(node), read_usage(node).cpu_s)


def print_phases(starts: list[NodeStart]) -> None:
    start_time = min(start.times["started"] for start in starts)
    print("| Role | Phase | Nodes | Half (s) | 90% | All | Received (MB) | CPU (s) |")
    print("|---" * 8 + "|")
    for role in sorted({start.role for start in starts}):
        group = [start for start in starts if start.role == role]
        totals = (f"{sum(start.received_bytes for start in group) / 1e6:.1f} | "
                  f"{sum(start.cpu_s for start in group):.1f}")
        for phase in ("ready",) if role.startswith("replica") else ("has its states", "ready"):
            times = sorted(start.times.get(phase, float("inf")) - start_time for start in group)
            quantiles = " | ".join(f"{times[round(fraction * (len(times) - 1))]:.1f}"
                                   for fraction in (.5, .9, 1))
            print(f"| {role} | {phase} | {len(group)} | {quantiles} | "
                  f"{totals if phase == 'ready' else '|'} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("record").add_argument("lab_directory", type=Path)
    commands.add_parser("summarize").add_argument("record_files", type=Path, nargs="+")
    options = parser.parse_args()
    if options.command == "record":
        nodes = json.loads(Lab(options.lab_directory).run("status", "--json"))["nodes"]
        json.dump([asdict(record_start(node)) for node in nodes], sys.stdout)
    else:
        print_phases([NodeStart(**fields) for path in options.record_files
                      for fields in json.loads(path.read_text())])


if __name__ == "__main__":
    main()
