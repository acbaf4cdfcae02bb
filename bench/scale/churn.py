"""Checks the promises under traffic, a flood, a change every second and a kill every 30 s."""

import os
import random
import signal
import sys
import time
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from bench.scale.address_space import allocate_portable_prefix, delegate_blocks
from bench.scale.cost import Figures
from bench.scale.sampling import read_host_cpu_s
from scripts.lab_client import Lab

FLOW_COUNT = 65_536
KILL_INTERVAL_S = 30
OUTAGE_DURATION_S = 10
PORTABLE_JOIN_RATIO = 0.1
# Removals take the oldest of the members that have joined, once there are this many.
JOINED_MEMBER_COUNT = 10


class Churn:
    """Makes changes on a fixed schedule, whether or not earlier ones have finished."""

    def __init__(self, lab: Lab) -> None:
        self.lab = lab
        self.counts: dict[str, int] = defaultdict(int)
        nodes = lab.fetch_nodes().values()
        self._alliances = {node["alliance"] for node in nodes}
        self._regions = sorted({node["alliance"] for node in nodes if node["kind"] == "member"})
        delegate_blocks(lab, self._regions)
        self._expected_generations = self._read_generations()
        self._initial_participants = list(self._expected_generations)
        self._joins: list[tuple[str, str, Future[str]]] = []

    def run(self, duration_s: int) -> None:
        start_time = time.monotonic()
        futures: list[Future[Any]] = []
        with ThreadPoolExecutor(64) as self._executor:
            for second in range(duration_s):
                if second % 2 == 0:
                    is_full = len(self._joins) >= JOINED_MEMBER_COUNT
                    futures.append(self._submit_removal() if is_full else self._submit_join())
                else:
                    futures.append(self._submit_seed_change())
                if second % KILL_INTERVAL_S == KILL_INTERVAL_S // 2:
                    kind = ("border", "replica")[second // KILL_INTERVAL_S % 2]
                    futures.append(self._executor.submit(self._kill_and_restart, kind))
                time.sleep(max(0, start_time + second + 1 - time.monotonic()))
        for future in futures:
            # The report of the load is most useful after a run in which a command has failed.
            if error := future.exception():
                print(error, file=sys.stderr)
                self.counts["failed_commands"] += 1

    def count_lost_changes(self) -> int:
        return len(self._expected_generations.items() ^ self._read_generations().items())

    def _read_generations(self) -> dict[tuple[str, str], int]:
        return {(alliance, member["name"]): member["seed_generation"]
                for alliance in self._alliances
                for member in self.lab.administer(alliance, "member", "list")["members"]}

    def _submit_join(self) -> Future[Any]:
        self.counts["joins"] += 1
        alliance, name = random.choice(self._regions), f"joined{self.counts['joins']}"
        options = ["--alliance", alliance]
        if random.random() < PORTABLE_JOIN_RATIO:
            self.counts["portable_joins"] += 1
            options += ["--prefix", allocate_portable_prefix(), "--timeout", "120"]
        self._expected_generations[alliance, name] = 1
        join = self._executor.submit(self.lab.run, "join", name, *options)
        self._joins.append((alliance, name, join))
        return join

    def _submit_removal(self) -> Future[Any]:
        self.counts["removals"] += 1
        alliance, name, join = self._joins.pop(0)
        del self._expected_generations[alliance, name]

        def remove_member() -> None:
            join.result()
            self.lab.administer(alliance, "member", "remove", name)

        return self._executor.submit(remove_member)

    def _submit_seed_change(self) -> Future[Any]:
        self.counts["seed_changes"] += 1
        alliance, name = random.choice(self._initial_participants)
        self._expected_generations[alliance, name] += 1
        return self._executor.submit(self.lab.administer, alliance, "seed", "rotate", name)

    def _kill_and_restart(self, kind: str) -> None:
        """Kills a leading replica, or a border with a probability that follows its traffic."""
        self.counts[f"{kind}_kills"] += 1
        nodes = [node for node in self.lab.fetch_nodes().values() if node["kind"] == kind]
        field = "leader" if kind == "replica" else "forwarded_count"
        weights = [node[field] or 0 for node in nodes]
        # On an overloaded machine no node may answer in time. The run must still give its report.
        node, = random.choices(nodes, weights=weights if any(weights) else None)
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(OUTAGE_DURATION_S)
        self.lab.run("start", node["name"])


def summarize_loss(counts: dict[str, Any]) -> Figures:
    lost_count = counts["sent_count"] - counts["received_count"]
    return {"sent": counts["sent_count"], "lost": lost_count,
            "loss_percent": 100 * lost_count / max(counts["sent_count"], 1)}


def find_worst_loss(rows: list[dict[str, Any]]) -> Figures:
    return max(map(summarize_loss, rows), key=lambda row: float(row["loss_percent"]))


def measure_churn(lab: Lab, up_options: list[str], duration_s: int,
                  packet_rate: int) -> dict[str, dict[str, Figures]]:
    lab.run("up", *up_options)
    churn = Churn(lab)
    with lab.generate_load("--rate", packet_rate, "--flood", packet_rate,
                           "--flows", FLOW_COUNT) as report:
        start_time, start_cpu_s = time.monotonic(), read_host_cpu_s()
        churn.run(duration_s)
        host_cores = (read_host_cpu_s() - start_cpu_s) / (time.monotonic() - start_time)
    seconds = report["seconds"]
    minutes = [{key: sum(second[key] for second in seconds[start:start + 60])
                for key in ("sent_count", "received_count")}
               for start in range(max(len(seconds) - 59, 1))]
    lost_change_count = churn.count_lost_changes()
    has_passed = (report["has_passed"] and lost_change_count == 0
                  and churn.counts["failed_commands"] == 0)
    return {"churn": {"total": churn.counts},
            "load": {"total": {key: report[key] for key in ("offered_pps", "p50_us", "p99_us")}
                     | {"host_cores": host_cores}},
            "traffic": {"total": summarize_loss(report),
                        "worst minute": find_worst_loss(minutes),
                        "worst second": find_worst_loss(seconds),
                        "worst member": find_worst_loss(report["members"])},
            "promises": {"total": {"flood": report["flood_count"],
                                   "spoofed_deliveries": report["spoofed_count"],
                                   "lost_changes": lost_change_count,
                                   "kept": has_passed}}}
