"""Starts all nodes of a lab at once behind one rate limit, and prints where the time goes.

It needs a network namespace of its own, whose loopback device it limits.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import time
from datetime import datetime
from pathlib import Path

from bench.scale.sampling import get_role, read_usage
from scripts.lab_client import Lab, Node, fetch_metric, open_temporary_lab, wait_until

READY_LINE = re.compile(r"^(\S+) info: ready$", re.MULTILINE)
START_LINE = re.compile(r"\A(\S+)")


def run_command(text: str) -> None:
    subprocess.run(text.split(), check=True)


def read_loopback_bytes() -> int:
    rows = (line.split() for line in Path("/proc/net/dev").read_text().splitlines())
    return next(int(row[9]) for row in rows if row[0] == "lo:")


def read_log_time(node: Node, line: re.Pattern[str]) -> float:
    match = line.search(Path(node["data_directory"]).with_name("node.log").read_text())
    assert match, f"the log of {node['name']} has no line like {line.pattern}"
    return datetime.fromisoformat(match[1]).timestamp()


def fetch_received_bytes(node: Node) -> float:
    return fetch_metric(node, "zanmere_control_bytes_total", direction="received")


def measure_one_copy(lab: Lab, nodes: list[Node]) -> float:
    """Returns the bytes that `nodes` need, from a solitary start of one of each kind."""
    groups: dict[tuple[str, str], list[Node]] = {}
    for node in sorted(nodes, key=lambda node: bool(node.get("leader"))):
        groups.setdefault((node["kind"], node["alliance"]), []).append(node)
    total_bytes = 0.0
    for node, *others in groups.values():
        name = node["name"]
        os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: not lab.fetch_nodes()[name]["pid"], f"{name} has exited")
        if node["kind"] != "replica":
            shutil.rmtree(node["data_directory"])
        lab.run("start", name)
        wait_until(lambda: lab.fetch_nodes()[name]["ready"], f"{name} is ready")
        # A replica is ready before it has its parent's state.
        time.sleep(2 * (node["kind"] == "replica"))
        total_bytes += (1 + len(others)) * fetch_received_bytes(node)
    return total_bytes


def print_phases(nodes: list[Node], start_time: float) -> None:
    print("| Ready | Nodes | Half (s) | 90% | All | Received (MB) | CPU (s) |")
    print("|---" * 7 + "|")
    for role in sorted(set(map(get_role, nodes))):
        group = [node for node in nodes if get_role(node) == role]
        times = sorted(read_log_time(node, READY_LINE) - start_time for node in group)
        quantiles = (f"{times[round(fraction * (len(times) - 1))]:.1f}" for fraction in (.5, .9, 1))
        print(f"| {role} | {len(group)} | {' | '.join(quantiles)} "
              f"| {sum(map(fetch_received_bytes, group)) / 1e6:.1f} "
              f"| {sum(read_usage(node).cpu_s for node in group):.1f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=Path, required=True, help="as for `lab up`")
    parser.add_argument("--mbps", type=int, default=100, help="the limit for all nodes together")
    parser.add_argument("--timeout", type=int, default=300, help="in seconds")
    options = parser.parse_args()
    run_command("ip link set lo mtu 1500 gso_max_segs 1 up")
    with open_temporary_lab() as lab:
        lab.run("create", "--members", options.members)
        run_command(f"tc qdisc add dev lo root tbf rate {options.mbps}mbit burst 64kb limit 3mb")
        lab.run("up", "--timeout", options.timeout)
        link_bytes = read_loopback_bytes()
        run_command("tc qdisc del dev lo root")
        nodes = list(lab.fetch_nodes().values())
        received_bytes = sum(map(fetch_received_bytes, nodes))
        print_phases(nodes, min(read_log_time(node, START_LINE) for node in nodes))
        copy_bytes = measure_one_copy(lab, nodes)
    print(f"link_mb={link_bytes / 1e6:.1f} received_mb={received_bytes / 1e6:.1f} "
          f"one_copy_mb={copy_bytes / 1e6:.1f} copies={received_bytes / copy_bytes:.2f} "
          f"link_seconds_for_one_copy={8 * copy_bytes / 1e6 / options.mbps:.1f}")


if __name__ == "__main__":
    main()
