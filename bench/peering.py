"""Compares the rate of two direct peers with that of two members of one region."""

import argparse
import json
import subprocess

from scripts.lab_client import PROGRAM, Lab, open_temporary_lab


def count_border_packets(lab: Lab) -> int:
    return sum(node["forwarded_count"] for node in lab.fetch_nodes().values()
               if node["kind"] == "border")


def measure_delivery(lab: Lab, sender: str, receiver: str, rate_pps: int, duration_s: float) -> str:
    border_count = count_border_packets(lab)
    # The command exits 1 after any loss.
    result = subprocess.run(list(map(str, (
        PROGRAM, "lab", "load", lab.directory, "--from", sender, "--to", receiver, "--rate",
        rate_pps, "--duration", duration_s, "--json"))), capture_output=True, text=True)
    report = json.loads(result.stdout)
    border_ratio = (count_border_packets(lab) - border_count) / 4 / report["sent_count"]
    return f"{report['received_count'] / duration_s / 1e6:.2f} Mpps, {border_ratio:.1%} by borders"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rates", type=int, nargs="+", help="offered packets per second")
    parser.add_argument("--duration", type=float, default=5)
    parser.add_argument("--dpdk", action="store_true")
    arguments = parser.parse_args()
    with open_temporary_lab() as lab:
        lab.run("up", "--shape", "2x1x2", "--borders", 1, *["--dpdk"] * arguments.dpdk)
        sender, neighbor, peer, _ = (name for name, node in lab.fetch_nodes().items()
                                     if node["kind"] == "member")
        lab.run("peer", sender, peer)
        for rate_pps in arguments.rates:
            region, peers = (measure_delivery(lab, sender, receiver, rate_pps, arguments.duration)
                             for receiver in (neighbor, peer))
            print(f"{rate_pps / 1e6:.2f} Mpps: region {region}; peers {peers}", flush=True)


if __name__ == "__main__":
    main()
