"""The trials of the real routers, beside a flood, a join, a removal and a border's failure."""

import os
import signal
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from bench.main_job.rate_search import FULL_DURATION_S, Trial, offer_load
from bench.main_job.time_table import make_time_table, read_times
from bench.scale.cost import Figures
from scripts.demo import PERIOD_S, Observer, build_query, parse_endpoint
from scripts.lab_client import CommandError, Lab, Node, fetch_metric, wait_until

CHANGE_TIME_S = 2
KILL_TIME_S = 12
PROBE_TIMEOUT_S = 0.5
# The probes that must all be dropped after a removal.
REJECTED_PROBE_COUNT = 4


class TaggedLab:
    """Sends from the members of /t0 to those of /t1, so each packet passes six routers."""

    def __init__(self, lab: Lab, flood_ratio: float) -> None:
        self._lab = lab
        self._flood_ratio = flood_ratio
        nodes = lab.fetch_nodes()
        self._routers = {name: node for name, node in nodes.items() if node["kind"] != "replica"}
        self._probe_receiver = nodes["t1-r0-m0"]
        self.load_options: list[object] = ["--from", "/t0", "--to", "/t1",
                                           "--exclude", "t0-r0-m0", "--exclude", "t1-r0-m0"]
        self._probe_socket = socket.socket(type=socket.SOCK_DGRAM)
        self._deliveries = Observer()
        self._deliveries.listen("probes", parse_endpoint(self._probe_receiver["deliver"]))
        self._join_count = 0

    def run_trial(self, rate: int, duration_s: int) -> Trial:
        """A short trial has no join and no removal."""
        is_full = duration_s == FULL_DURATION_S
        options = [*self.load_options, "--flood", round(self._flood_ratio * rate)]
        initial_times = self._read_router_times()
        initial_counts = self._read_counts("zanmere_forwarded_packets_total")
        with offer_load(self._lab, rate, options) as trial, ThreadPoolExecutor() as executor:
            start_time = time.monotonic()
            changes = executor.submit(self._join_and_remove_member) if is_full else None
            kill_time_s = KILL_TIME_S if is_full else duration_s // 2
            time.sleep(kill_time_s)
            counts = self._read_counts("zanmere_forwarded_packets_total") - initial_counts
            border = self._routers[max(self._list_borders("/t0"), key=counts.__getitem__)]
            final_times = self._read_router_times()
            os.kill(border["pid"], signal.SIGKILL)
            kill_second = int(time.monotonic() - start_time)
            time.sleep(max(0, start_time + duration_s - time.monotonic()))
        final_times |= self._read_router_times(excluded_name=border["name"])
        self._restart_router(border["name"])

        times = [(self._routers[name], final_times[name] - initial_times[name])
                 for name in self._routers]
        trial.cpu_s = sum(router_times["total"] for _, router_times in times) / 1e9
        if changes:
            share = counts[border["name"]] / sum(counts[name] for name in self._list_borders("/t0"))
            trial.tables = {
                "where the time went": make_time_table(times, trial.report["sent_count"],
                                                       duration_s),
                "event": changes.result() | {f"kill of a border with {share:.0%} of the traffic":
                                             summarize_seconds(trial, kill_second)}}
        return trial

    def _list_borders(self, alliance: str) -> list[str]:
        return [name for name, router in self._routers.items()
                if router["kind"] == "border" and router["alliance"] == alliance]

    def _read_router_times(self, excluded_name: str = "") -> dict[str, Counter[str]]:
        return {name: read_times(router["pid"]) for name, router in self._routers.items()
                if name != excluded_name}

    def _read_counts(self, metric_name: str) -> Counter[str]:
        return Counter({name: int(fetch_metric(self._routers[name], metric_name))
                        for name in self._list_borders("/t0")})

    def _restart_router(self, name: str) -> None:
        self._lab.run("start", name)
        wait_until(lambda: self._lab.fetch_nodes()[name]["ready"], f"{name} is ready")
        self._routers[name] = self._lab.fetch_nodes()[name]

    def _is_delivered(self, source: Node) -> bool:
        packet = build_query(source, self._probe_receiver)
        self._probe_socket.sendto(packet, parse_endpoint(source["inside"]))
        deadline = time.monotonic() + PROBE_TIMEOUT_S
        while not self._deliveries.find_records(packet) and time.monotonic() < deadline:
            time.sleep(0.005)
        return bool(self._deliveries.find_records(packet))

    def _join_and_remove_member(self) -> dict[str, Figures]:
        """Raises `TimeoutError` or `CommandError` unless both take effect within two periods."""
        time.sleep(CHANGE_TIME_S)
        self._join_count += 1
        name = f"joined{self._join_count}"
        start_time = time.monotonic()
        self._lab.run("join", name, "--alliance", "/t0/r0")
        join_s = time.monotonic() - start_time
        member = self._lab.fetch_nodes()[name]
        wait_until(lambda: self._is_delivered(member), f"{name} is validated", 2 * PERIOD_S)
        validation_s = time.monotonic() - start_time

        start_time = time.monotonic()
        self._lab.administer("/t0/r0", "member", "remove", name)
        removal_s = time.monotonic() - start_time
        rejection_s = removal_s
        while any(self._is_delivered(member) for _ in range(REJECTED_PROBE_COUNT)):
            rejection_s = time.monotonic() - start_time
            if rejection_s > removal_s + 2 * PERIOD_S:
                raise CommandError(f"the removed {name} is validated after {rejection_s:.0f} s")
        return {"join": {"command s": join_s, "in force after s": validation_s},
                "removal": {"command s": removal_s, "in force after s": rejection_s}}


def summarize_seconds(trial: Trial, event_second: int) -> Figures:
    """Returns the loss and the worst delay in the three seconds around `event_second`."""
    seconds = trial.report["seconds"][event_second - 1:event_second + 2]
    return {"lost": sum(second["sent_count"] - second["received_count"] for second in seconds),
            "p99 ms of the worst second": max(second["p99_us"] for second in seconds) / 1000}
