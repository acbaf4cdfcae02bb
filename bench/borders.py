"""Measures the lossless rate of one alliance's DPDK borders, for several border counts.

Each sender is a member of the alliance, and each receiver a member of its parent, so a packet
passes one border. A pair of members needs four cores with its load, and a border needs one.
"""

import argparse
import json
import subprocess
from dataclasses import dataclass

from scripts.lab_client import PROGRAM, Lab, fetch_metric, open_temporary_lab

MAX_LOSS_RATIO = 1e-4
# A generator that skips more of its packets has not offered the requested rate.
MAX_SKIPPED_RATIO = 0.02
# A stall of any member loses packets that no border has seen, so a rate gets a second trial.
MAX_TRIAL_COUNT = 2
RATE_STEP = 1.3
RATE_RESOLUTION = 1.04


@dataclass
class Trial:
    offered_mpps: float
    loss_ratio: float
    # The packets of the busiest border, divided by the mean of all.
    busiest_ratio: float
    border_utilization: float
    # Near 1, a member router and not the borders limits the rate.
    max_member_utilization: float


def start_lab(lab: Lab, pair_count: int, border_count: int, use_dpdk: bool = True) -> None:
    rows = ["alliance,member,prefix"]
    for index in range(pair_count):
        for block, member in enumerate((f"/a,sender{index}", f"/,receiver{index}")):
            rows += [f"{member},10.{block}.{index}.0/24", f"{member},fd00:{block}:{index}::/48"]
    members_file = lab.directory / "members.csv"
    members_file.write_text("\n".join(rows))
    lab.run("up", "--members", members_file, "--borders", border_count, *["--dpdk"] * use_dpdk)


def fetch_counters(lab: Lab, kind: str) -> list[tuple[int, float]]:
    """Returns the forwarded packets and busy seconds of each router of `kind`."""
    return [(node["forwarded_count"], fetch_metric(node, "zanmere_worker_busy_seconds_total"))
            for node in lab.fetch_nodes().values() if node["kind"] == kind]


def run_trial(lab: Lab, pair_count: int, rate_mpps: float, duration_s: int) -> Trial:
    initial_borders, initial_members = fetch_counters(lab, "border"), fetch_counters(lab, "member")
    processes = [subprocess.Popen(
        [PROGRAM.with_name("memif-load"), lab.directory, f"--duration={duration_s}",
         f"--rate={rate_mpps * 1e6 / pair_count}", f"--from=sender{index}",
         f"--to=receiver{index}"], stdout=subprocess.PIPE) for index in range(pair_count)]
    reports = [json.loads(process.communicate()[0].splitlines()[-1]) for process in processes]
    totals = {name: sum(report[name] for report in reports) for name in reports[0]}
    if totals["wrong_count"] > 0:
        raise RuntimeError(f"wrong_count={totals['wrong_count']} must be 0")
    counter_pairs = list(zip(initial_borders, fetch_counters(lab, "border")))
    packet_counts = [final[0] - initial[0] for initial, final in counter_pairs]
    busy_s = sum(final[1] - initial[1] for initial, final in counter_pairs)
    member_busy_s = max(final[1] - initial[1] for initial, final
                        in zip(initial_members, fetch_counters(lab, "member")))
    return Trial(offered_mpps=round(totals["sent_count"] / duration_s / 1e6, 2),
                 loss_ratio=totals["lost_count"] / totals["sent_count"],
                 busiest_ratio=round(max(packet_counts) * len(packet_counts)
                                     / sum(packet_counts), 2),
                 border_utilization=round(busy_s / duration_s / len(packet_counts), 2),
                 max_member_utilization=round(member_busy_s / duration_s, 2))


def find_lossless_rate(lab: Lab, pair_count: int, first_mpps: float, duration_s: int) -> float:
    """Raises the rate in steps until one fails, and then bisects."""
    def is_lossless(rate_mpps: float) -> bool:
        for _ in range(MAX_TRIAL_COUNT):
            trial = run_trial(lab, pair_count, rate_mpps, duration_s)
            print(f"  {rate_mpps=:.2f} {trial}", flush=True)
            if (trial.loss_ratio < MAX_LOSS_RATIO
                    and trial.offered_mpps > (1 - MAX_SKIPPED_RATIO) * rate_mpps):
                return True
        return False

    passed_mpps, failed_mpps = 0.0, first_mpps
    while is_lossless(failed_mpps):
        passed_mpps, failed_mpps = failed_mpps, failed_mpps * RATE_STEP
    if passed_mpps == 0:
        raise RuntimeError(f"{first_mpps=} is not lossless; lower --first-rate")
    while failed_mpps > passed_mpps * RATE_RESOLUTION:
        rate_mpps = (passed_mpps + failed_mpps) / 2
        if is_lossless(rate_mpps):
            passed_mpps = rate_mpps
        else:
            failed_mpps = rate_mpps
    return passed_mpps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--borders", type=int, nargs="+", default=[1, 4])
    parser.add_argument("--pairs", type=int, default=6, help="senders, and as many receivers")
    parser.add_argument("--first-rate", type=float, default=0.8, help="Mpps per border")
    parser.add_argument("--duration", type=int, default=5, help="seconds of each trial")
    options = parser.parse_args()
    rates_mpps = []
    for border_count in options.borders:
        print(f"{border_count=}", flush=True)
        with open_temporary_lab() as lab:
            start_lab(lab, options.pairs, border_count)
            rates_mpps.append(find_lossless_rate(
                lab, options.pairs, options.first_rate * border_count, options.duration))
    for border_count, rate_mpps in zip(options.borders, rates_mpps):
        print(f"{border_count=} {rate_mpps=:.2f} ratio={rate_mpps / rates_mpps[0]:.2f}")


if __name__ == "__main__":
    main()
