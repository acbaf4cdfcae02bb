"""Finds the highest rate that holds for two rotations with under 0.01% loss."""

import contextlib
import math
import os
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.scale.cost import Figures
from scripts.lab_client import CommandError, Lab

SHORT_DURATION_S = 3
FULL_DURATION_S = 22
# What a trial takes beyond its duration, to start and stop the load and to restart a border.
TRIAL_OVERHEAD_S = 8
MAX_SHORT_TRIAL_COUNT = 6
# A full trial that fails is repeated at this fraction of its rate.
RATE_REDUCTION = 0.8
# Half of the default of `lab load`, whose threads fall behind beside busy routers.
RATE_PER_THREAD_PPS = 750_000
MAX_THREAD_COUNT = 64
MAX_LOSS_RATIO = 1e-4
WRONG_DELIVERY_FIELDS = "spoofed_count", "corrupt_count", "misdelivered_count", "duplicate_count"


@dataclass
class Trial:
    rate: int
    # The output of `lab load --json`.
    report: dict[str, Any] = field(default_factory=dict)
    # Of all routers, in user space and in the kernel.
    cpu_s: float = 0
    # The time that the hypervisor withheld, summed over the CPUs, per second.
    steal_ratio: float = 0
    tables: dict[str, dict[str, Figures]] = field(default_factory=dict)

    def has_passed(self) -> bool:
        return self.report["loss_ratio"] < MAX_LOSS_RATIO and not self.report["bottleneck"]

    def is_limited_by_load(self) -> bool:
        """A slow generator only lowers the rate, so it does not explain a loss."""
        return bool(self.report["bottleneck"] == "sink"
                    or self.report["loss_ratio"] < MAX_LOSS_RATIO)


# Takes a rate in packets per second, and a duration in seconds.
TrialRunner = Callable[[int, int], Trial]


def read_steal_s() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def offer_load(lab: Lab, rate: int, options: list[object]) -> Iterator[Trial]:
    """Yields a trial that is complete on exit. Raises `CommandError` for a wrong delivery."""
    trial = Trial(rate)
    thread_count = min(1 + rate // RATE_PER_THREAD_PPS, MAX_THREAD_COUNT)
    with lab.generate_load("--rate", rate, "--threads", thread_count, *options) as trial.report:
        start_time, initial_steal_s = time.monotonic(), read_steal_s()
        yield trial
        trial.steal_ratio = (read_steal_s() - initial_steal_s) / (time.monotonic() - start_time)
    for name in WRONG_DELIVERY_FIELDS:
        if trial.report[name]:
            raise CommandError(f"{name}={trial.report[name]} must be 0, at {rate=}")


def find_lossless_rate(name: str, run_trial: TrialRunner, initial_rate: int,
                       deadline: float) -> tuple[Trial, bool]:
    """Returns a full trial that has passed, and whether the load generator or sink was the limit.

    Short trials select the rate of the first full one. Raises `TimeoutError` if none has passed by
    `deadline`, which is a value of `time.monotonic`.
    """
    failed_trials: list[Trial] = []

    def report_trial(rate: int, duration_s: int) -> Trial:
        trial = run_trial(rate, duration_s)
        verdict = "passed" if trial.has_passed() else "failed"
        cause = f" ({trial.report['bottleneck']} overloaded)" if trial.report["bottleneck"] else ""
        print(f"{name}: {rate:,} packets/s for {duration_s} s {verdict}, with "
              f"{trial.report['loss_ratio']:.4%} lost{cause}", flush=True)
        if not trial.has_passed():
            failed_trials.append(trial)
        return trial

    rate, passed_rate = initial_rate, 0
    for _ in range(MAX_SHORT_TRIAL_COUNT):
        if report_trial(rate, SHORT_DURATION_S).has_passed():
            passed_rate = rate
        if not failed_trials:
            rate *= 2
        else:
            rate = math.isqrt(passed_rate * failed_trials[-1].rate) if passed_rate else rate // 2
    rate = passed_rate or rate
    while (remaining_count := (deadline - time.monotonic())
           // (FULL_DURATION_S + TRIAL_OVERHEAD_S)) > 0:
        trial = report_trial(rate, FULL_DURATION_S)
        if trial.has_passed():
            return trial, not failed_trials or failed_trials[-1].is_limited_by_load()
        # A low result is more useful than none, so the last trial gets a wider margin.
        rate = round(rate * RATE_REDUCTION ** (3 if remaining_count == 2 else 1))
    raise TimeoutError(f"no {name} trial of {FULL_DURATION_S} s has passed; lower --rate")
