"""Measures the control plane's cost without a registry, and its recovery from a lack of CPU time.

`recovery` needs root. It runs the nodes and its busy loops on --node-cpus, and needs another CPU.
Use a machine of its own and a TMPDIR in memory, because starved processes block a file system.
"""

import argparse
import contextlib
import os
import re
import signal
import subprocess
import time
from datetime import datetime
from pathlib import Path

from bench.scale.sampling import fetch_samples, read_usage
from scripts.lab_client import Lab, Node, open_temporary_lab

SETTLING_DURATION_S = 20
MEASUREMENT_DURATION_S = 12
STARVATION_DURATION_S = 60
OBSERVATION_DURATION_S = 40
RECOVERY_LINE = re.compile(r"^(\S+) info: (?:ready|alliance \S+ holding a lease)$", re.MULTILINE)


def count_messages(nodes: list[Node]) -> float:
    return sum(sample.metrics["control_messages_total"] for sample in fetch_samples(nodes))


def print_rates(case: str, nodes: list[Node]) -> None:
    time.sleep(SETTLING_DURATION_S)
    message_count, start_time = count_messages(nodes), time.monotonic()
    cpu_s = sum(read_usage(node).cpu_s for node in nodes)
    time.sleep(MEASUREMENT_DURATION_S)
    cpu_s = sum(read_usage(node).cpu_s for node in nodes) - cpu_s
    duration_s = time.monotonic() - start_time
    print(f"{case}: messages_per_s={(count_messages(nodes) - message_count) / duration_s:.0f} "
          f"cpu_ms_per_s={1000 * cpu_s / duration_s:.1f}", flush=True)


def measure_cost(lab: Lab) -> None:
    """Counts the running routers and replicas of one region, as its servers fail."""
    lab.run("up", "--shape", "1x1x50")
    nodes = {name: node for name, node in lab.fetch_nodes().items() if node["alliance"] == "/t0/r0"}
    replicas = [node for node in nodes.values() if node["kind"] == "replica"]
    borders = [node for node in nodes.values() if node["kind"] == "border"]
    print_rates("healthy", list(nodes.values()))
    for case, signal_number, targets in (("replicas paused", signal.SIGSTOP, replicas),
                                         ("and one border", signal.SIGSTOP, borders[:1]),
                                         ("and two borders", signal.SIGSTOP, borders[1:2]),
                                         ("all five killed", signal.SIGKILL,
                                          replicas + borders[:2])):
        for node in targets:
            os.kill(node["pid"], signal_number)
            nodes.pop(node["name"], None)
        print_rates(case, list(nodes.values()))


def read_recovery_time(router: Node) -> float:
    log = Path(router["data_directory"]).with_name("node.log").read_text()
    return datetime.fromisoformat(RECOVERY_LINE.findall(log)[-1]).timestamp()


def measure_recovery(lab: Lab, shape: str, loop_count: int) -> None:
    lab.run("up", "--shape", shape, "--timeout", 300)
    nodes = list(lab.fetch_nodes().values())
    routers = [node for node in nodes if node["kind"] != "replica"]
    print_rates("healthy", nodes)
    start_time = time.time()
    with contextlib.ExitStack() as stack:
        for _ in range(loop_count):
            loop = stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"],
                                                        start_new_session=True))
            stack.callback(loop.kill)
            os.sched_setaffinity(loop.pid, os.sched_getaffinity(nodes[0]["pid"]))
            # The kernel divides the CPU among sessions, and each node has its own.
            Path(f"/proc/{loop.pid}/autogroup").write_text("-20")
        time.sleep(STARVATION_DURATION_S)
    end_time = time.time()
    time.sleep(OBSERVATION_DURATION_S)
    times = sorted(map(read_recovery_time, routers))
    statuses = lab.fetch_nodes()
    abnormal_count = sum(
        not statuses[router["name"]]["ready"] or sample.metrics["lease_from_witnesses"] > 0
        for router, sample in zip(routers, fetch_samples(routers)))
    half_s, most_s, all_s = (max(0, times[round(fraction * (len(times) - 1))] - end_time)
                             for fraction in (.5, .9, 1))
    print(f"router_count={len(routers)} affected_count={sum(t > start_time for t in times)} "
          f"{half_s=:.1f} 90_percent_s={most_s:.1f} {all_s=:.1f} {abnormal_count=}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["cost", "recovery"])
    parser.add_argument("--shape", default="1x12x50", help="of the lab for `recovery`")
    parser.add_argument("--loops", type=int, default=200, help="the number of busy loops")
    parser.add_argument("--node-cpus", default="0", metavar="LIST", help="for `recovery`")
    options = parser.parse_args()
    with open_temporary_lab() as lab:
        if options.measurement == "cost":
            measure_cost(lab)
        else:
            lab.node_cpus = options.node_cpus
            measure_recovery(lab, options.shape, options.loops)


if __name__ == "__main__":
    main()
