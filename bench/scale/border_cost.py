"""Measures how the traffic of witnesses, probes and relays grows with an alliance's borders."""

import argparse
import os
import signal
import time
from pathlib import Path

from bench.scale.sampling import fetch_samples, read_usage
from scripts.lab_client import Lab, Node, open_temporary_lab

SETTLING_DURATION_S = 10
MEASUREMENT_DURATION_S = 12


def read_sent_datagram_count() -> int:
    """Returns the UDP datagrams of this network namespace, which must have no other traffic."""
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Udp:"))
    return int(values[names.index("OutDatagrams")])


def read_totals(nodes: list[Node]) -> dict[str, float]:
    samples = fetch_samples(nodes)
    return {"control_messages": sum(sample.metrics["control_messages_total"] for sample in samples),
            "datagrams": read_sent_datagram_count(),
            "cpu_ms": 1000 * sum(read_usage(node).cpu_s for node in nodes)}


def measure_rates(lab: Lab) -> dict[str, int]:
    """Returns the rates per second of all running nodes together."""
    time.sleep(SETTLING_DURATION_S)
    nodes = [node for node in lab.fetch_nodes().values() if node["pid"]]
    initial_totals, start_time = read_totals(nodes), time.monotonic()
    time.sleep(MEASUREMENT_DURATION_S)
    return {name: round((total - initial_totals[name]) / (time.monotonic() - start_time))
            for name, total in read_totals(nodes).items()}


def measure_cases(lab: Lab, member_count: int, border_count: int, packet_rate: int) -> None:
    def print_rates(case: str) -> None:
        print(f"{border_count=} {case=} {measure_rates(lab)}", flush=True)

    rows = [f"{alliance},{name}{index},10.{block}.{index}.0/24" for index in range(member_count)
            for block, (alliance, name) in enumerate((("/a", "sender"), ("/", "receiver")))]
    members_file = lab.directory / "members.csv"
    members_file.write_text("\n".join(["alliance,member,prefix", *rows]))
    lab.run("up", "--members", members_file, "--borders", border_count)
    nodes = lab.fetch_nodes()
    print_rates("idle")
    load_options = ("--from", "/a", "--to", "receiver0", "--rate", packet_rate)
    with lab.generate_load(*load_options):
        print_rates("load")
    # The borders then probe the receiver, and relay its packets to each other.
    os.kill(nodes["receiver0"]["pid"], signal.SIGKILL)
    with lab.generate_load(*load_options):
        print_rates("load to a dead member")
    for node in nodes.values():
        if node["kind"] == "replica" and node["alliance"] == "/a":
            os.kill(node["pid"], signal.SIGKILL)
    print_rates("idle with leases from witnesses")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--borders", type=int, nargs="+", default=[2, 4, 8, 16])
    parser.add_argument("--members", type=int, default=50, help="on each side of the borders")
    parser.add_argument("--rate", type=int, default=1000, help="packets per second of the load")
    options = parser.parse_args()
    for border_count in options.borders:
        with open_temporary_lab() as lab:
            measure_cases(lab, options.members, border_count, options.rate)


if __name__ == "__main__":
    main()
