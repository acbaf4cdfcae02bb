"""Starts all nodes of a lab at once behind one rate limit, and prints where the time goes.

It needs a network namespace of its own, whose loopback device it limits.
"""

import argparse
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from bench.scale.start_phases import fetch_received_bytes, print_phases, record_start
from scripts.lab_client import Lab, Node, open_temporary_lab, wait_until


def run_command(text: str) -> None:
    subprocess.run(text.split(), check=True)


def read_loopback_bytes() -> int:
    rows = (line.split() for line in Path("/proc/net/dev").read_text().splitlines())
    return next(int(row[9]) for row in rows if row[0] == "lo:")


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
        starts = list(map(record_start, nodes))
        received_bytes = sum(start.received_bytes for start in starts)
        print_phases(starts)
        copy_bytes = measure_one_copy(lab, nodes)
    print(f"link_mb={link_bytes / 1e6:.1f} received_mb={received_bytes / 1e6:.1f} "
          f"one_copy_mb={copy_bytes / 1e6:.1f} copies={received_bytes / copy_bytes:.2f} "
          f"link_seconds_for_one_copy={8 * copy_bytes / 1e6 / options.mbps:.1f}")


if __name__ == "__main__":
    main()
