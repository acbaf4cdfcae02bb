"""Compares the saturation of several builds of zanmere-bench, in alternating runs.

Example: python3 -m bench.compare_builds OLD/zanmere-bench NEW/zanmere-bench --role=border
Other options, in the form --name=value, are passed to `zanmere-bench trial`.
"""

import argparse
import json
import random
import statistics
import subprocess

# A higher overload would measure how fast the router discards the excess.
OVERLOAD_FACTOR = 1.25
MIN_OVERLOAD_FACTOR, MAX_OVERLOAD_FACTOR = 1.05, 1.6
MAX_TRIAL_COUNT = 6


def measure_saturation(command: list[str], estimate_pps: float) -> float:
    """Returns the delivered rate of the first valid trial whose overload is within the limits."""
    for _ in range(MAX_TRIAL_COUNT):
        rate_pps = OVERLOAD_FACTOR * estimate_pps
        result = subprocess.run([*command, f"--rate={rate_pps}"], capture_output=True, text=True)
        if result.returncode != 0:
            raise SystemExit(f"{command[0]} failed:\n{result.stderr}")
        trial = json.loads(result.stdout)
        if trial["violation_count"] != 0:
            raise SystemExit(f"{command[0]} delivered {trial['violation_count']} wrong packets")
        delivered_pps = float(trial["delivered_pps"])
        # The log names the bottleneck in every release, and the JSON only in later ones.
        if "bottleneck none" not in result.stderr:
            continue
        if rate_pps < MIN_OVERLOAD_FACTOR * delivered_pps:
            estimate_pps = OVERLOAD_FACTOR * rate_pps
        elif rate_pps > MAX_OVERLOAD_FACTOR * delivered_pps:
            estimate_pps = max(delivered_pps, estimate_pps / MAX_OVERLOAD_FACTOR)
        else:
            return delivered_pps
    raise SystemExit(f"{command[0]} had no valid trial in {MAX_TRIAL_COUNT}:\n{result.stderr}")


def summarize_values(values: list[float]) -> str:
    return f"{statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", nargs="+", help="the first is the base of the ratios")
    parser.add_argument("--rounds", type=int, default=9)
    parser.add_argument("--estimate", type=float, default=3e6, help="packets per second")
    arguments, trial_options = parser.parse_known_args()

    rates_pps: dict[str, list[float]] = {program: [] for program in arguments.programs}
    for _ in range(arguments.rounds):
        random_seed_option = f"--seed={random.getrandbits(32)}"
        for program in random.sample(arguments.programs, len(arguments.programs)):
            estimate_pps = statistics.median(rates_pps[program] or [arguments.estimate])
            command = [program, "trial", random_seed_option, *trial_options]
            rates_pps[program].append(measure_saturation(command, estimate_pps))
    for program, rates in rates_pps.items():
        ratios = [rate / base for rate, base in zip(rates, rates_pps[arguments.programs[0]])]
        print(f"{program}: {summarize_values([rate / 1e6 for rate in rates])} Mpps, "
              f"ratio {summarize_values(ratios)}")


if __name__ == "__main__":
    main()
