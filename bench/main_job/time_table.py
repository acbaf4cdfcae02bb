"""Divides the time of the routers' threads, from the kernel's counters."""

import os
from collections import Counter, defaultdict
from pathlib import Path

from bench.scale.cost import Figures
from scripts.lab_client import Node

CLOCK_TICK_S = 1 / os.sysconf("SC_CLK_TCK")


def read_times(pid: int) -> Counter[str]:
    """Returns sums over the threads of a process, in ns, and the number of their time slices."""
    times: Counter[str] = Counter()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        name, _, rest = (thread / "stat").read_text().partition("(")[2].rpartition(")")
        run_ns, wait_ns, slice_count = map(int, (thread / "schedstat").read_text().split())
        times["total"] += run_ns
        if name == "worker":
            user_ticks, kernel_ticks = map(int, rest.split()[11:13])
            times.update(worker=run_ns, wait=wait_ns, slices=slice_count,
                         user=round(1e9 * CLOCK_TICK_S * user_ticks),
                         kernel=round(1e9 * CLOCK_TICK_S * kernel_ticks))
    return times


def get_hop(router: Node) -> str:
    """Returns the router's position on the path from /t0 to /t1."""
    hops = {("member", "/t0/r0"): "1 ingress", ("border", "/t0/r0"): "2 regional border",
            ("border", "/t0"): "3 top-level border", ("border", "/t1"): "4 top-level border",
            ("border", "/t1/r0"): "5 regional border", ("member", "/t1/r0"): "6 egress"}
    return hops[router["kind"], router["alliance"]]


def make_time_table(routers: list[tuple[Node, Counter[str]]], packet_count: int,
                    duration_s: float) -> dict[str, Figures]:
    """Returns a row for each hop. Each router comes with the increase of its `read_times`."""
    times_by_hop = defaultdict(list)
    for router, times in routers:
        times_by_hop[get_hop(router)].append(times)
    table: dict[str, Figures] = {}
    for hop, router_times in sorted(times_by_hop.items()):
        total: Counter[str] = sum(router_times, Counter())
        table[hop] = {
            "routers": len(router_times), "cores": total["total"] / 1e9 / duration_s,
            "busiest worker %": max(times["worker"] for times in router_times) / 1e7 / duration_s,
            "user ns/packet": round(total["user"] / packet_count),
            "kernel ns/packet": round(total["kernel"] / packet_count),
            "control ns/packet": round((total["total"] - total["worker"]) / packet_count),
            "CPU wait ns/packet": round(total["wait"] / packet_count),
            "packets/wake-up": packet_count / max(total["slices"], 1)}
    return table
