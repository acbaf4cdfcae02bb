"""Limited links on the loopback device, and the counters of a lab's routers."""

import collections
import shlex
import subprocess
import urllib.request
from collections.abc import Iterable
from pathlib import Path

from scripts.lab_client import Lab, Node

LINK_BYTE_RATE = 12_500_000
# That of the largest packet of a TUN device, when it is tagged.
MAX_FRAME_SIZE = 1494
RESENT_PACKETS = "zanmere_resent_packets_total"


def run_command(command: str) -> str:
    return subprocess.run(shlex.split(command), check=True, stdout=subprocess.PIPE,
                          text=True).stdout


def get_port(node: Node) -> int:
    return int(node["outside"].rpartition(":")[2])


def fetch_borders(lab: Lab, alliance: str) -> list[Node]:
    return [node for node in lab.fetch_nodes().values()
            if node["kind"] == "border" and node["alliance"] == alliance]


def disable_offload(lab: Lab, routers: Iterable[Node]) -> None:
    """Restarts the lab."""
    for router in routers:
        path = lab.directory / "nodes" / router["name"] / "config.toml"
        path.write_text(path.read_text().replace("use_offload = true", "use_offload = false"))
    lab.run("down")
    lab.run("up")


def create_links(port_groups: Iterable[Iterable[int]], queue_ms: int,
                 counts_frames: bool = False) -> None:
    """The packets to each group of ports share `LINK_BYTE_RATE` and one tail-drop queue.

    Unless the queue `counts_frames`, it counts bytes, and so drops large frames first.
    """
    queue_size = LINK_BYTE_RATE * queue_ms // 1000
    queue = (f"pfifo limit {queue_size // MAX_FRAME_SIZE}" if counts_frames
             else f"bfifo limit {queue_size}")
    run_command("tc qdisc add dev lo root handle 1: htb direct_qlen 100000")
    for number, ports in enumerate(port_groups, start=1):
        run_command(f"tc class add dev lo parent 1: classid 1:{number} htb "
                    f"rate {LINK_BYTE_RATE}bps burst 16k cburst 16k quantum 1514")
        run_command(f"tc qdisc add dev lo parent 1:{number} {queue}")
        for port in ports:
            run_command(f"tc filter add dev lo parent 1: protocol ip prio 1 u32 "
                        f"match ip dport {port} 0xffff flowid 1:{number}")


def sum_metrics(nodes: Iterable[Node]) -> collections.Counter[str]:
    """Returns the sum of each series over the routers among `nodes`."""
    sums: collections.Counter[str] = collections.Counter()
    for node in nodes:
        if node["kind"] == "replica":
            continue
        with urllib.request.urlopen(f"http://{node['metrics']}/metrics") as response:
            for line in response.read().decode().splitlines():
                name, _, value = line.rpartition(" ")
                if name.startswith("zanmere_") and "_total" in name:
                    sums[name] += int(float(value))
    return sums


def read_cpu_time_s(nodes: Iterable[Node]) -> float:
    return sum(int(path.read_text().split()[0]) for node in nodes
               for path in Path(f"/proc/{node['pid']}/task").glob("*/schedstat")) / 1e9


def print_result(**values: float) -> None:
    print(*(f"{name}={round(value, 3)}" for name, value in values.items()), flush=True)
