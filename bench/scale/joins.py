"""Times simultaneous joins with new prefixes, from the first command to the first delivered packet.

Each level's command starts when the previous one is saved, and the router when the last one is.
Options that are not listed here are passed to `zanmere lab up`.
"""

import argparse
import contextlib
import ipaddress
import os
import resource
import signal
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import PurePosixPath

from bench.scale.address_space import allocate_new_block
from bench.scale.sampling import get_role
from scripts.lab_client import PROGRAM, Lab, Node, open_temporary_lab

# Below the ports of the lab's own nodes.
FIRST_PORT = 2000
PORTS_PER_ROUTER = 5
PROBE_INTERVAL_S = 0.1
TIMEOUT_S = 60
DELIVERY_PHASE = "first packet delivered"


@dataclass
class Join:
    name: str
    region: PurePosixPath
    host: str
    port: int
    prefix: str
    # The monotonic time at which each phase has ended.
    times: dict[str, float] = field(default_factory=dict)
    processes: list[subprocess.Popen[str]] = field(default_factory=list)


def provision_router(lab: Lab, join: Join) -> None:
    directory = lab.directory / "joins" / join.name
    directory.mkdir(parents=True)
    metrics, outside, inside, deliver, upstream = (
        f"{join.host}:{join.port + offset}" for offset in range(PORTS_PER_ROUTER))
    for arguments in (["create", "identity"], ["export", "router", "identity", "public.toml",
                                               "--name", join.name, "--outside", outside]):
        subprocess.run([PROGRAM, "identity", *arguments], cwd=directory, check=True,
                       capture_output=True)
    alliance_file = f"../../alliances{join.region}/_alliance.toml"
    (directory / "config.toml").write_text(
        f'format = "zanmere-router-config/1"\nidentity_directory = "identity"\n'
        f'data_directory = "data"\n{alliance_file=}\n{metrics=}\n{outside=}\nworker_count = 1\n'
        f'[member]\n{inside=}\n{deliver=}\n{upstream=}\n')


def save_change(lab: Lab, join: Join, alliance: PurePosixPath, *arguments: object) -> bool:
    """Starts a command, and returns whether its change is saved. The command keeps running."""
    descriptor = lab.directory / f"alliances{alliance}" / "_alliance.toml"
    process = subprocess.Popen(
        list(map(str, [PROGRAM, "--descriptor", descriptor, "--identity",
                       lab.directory / "administrator", *arguments, "--timeout", TIMEOUT_S])),
        stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    join.processes.append(process)
    assert process.stderr
    line = process.stderr.readline()
    if "saved as revision" not in line and process.wait() != 0:
        print(f"{join.name} in {alliance}: {line.strip()}")
        return False
    join.times[f"saved at depth {len(alliance.parents)}"] = time.monotonic()
    return True


def run_join(lab: Lab, join: Join, routers: contextlib.ExitStack) -> None:
    directory = lab.directory / "joins" / join.name
    children = [*reversed(join.region.parents), join.region][1:]
    if not all(save_change(lab, join, child.parent, "prefix", "add", child.name, join.prefix)
               for child in children):
        return
    if not save_change(lab, join, join.region, "member", "add", join.name, "--router",
                       directory / "public.toml", "--prefix", join.prefix):
        return
    with open(directory / "node.log", "w") as log:
        router = routers.enter_context(subprocess.Popen(
            [PROGRAM, "router", "run", directory / "config.toml"], stdout=log, stderr=log,
            start_new_session=True))
    routers.callback(router.kill)
    for process in join.processes:
        process.communicate()
    if not any(process.returncode for process in join.processes):
        join.times["all commands complete"] = time.monotonic()


def build_probe(source: str, destination: str, index: int) -> bytes:
    addresses = (ipaddress.ip_network(prefix)[1].packed for prefix in (source, destination))
    return struct.pack("!BBHIBBH4s4sHHHHI", 0x45, 0, 32, 0, 64, socket.IPPROTO_UDP, 0, *addresses,
                       40000, 9, 12, 0, index)


def await_deliveries(joins: list[Join], destination: Node) -> None:
    """Sends a packet from each new member to `destination` until one has arrived."""
    prefix = next(prefix for prefix in destination["prefixes"] if "." in prefix)
    probes = [build_probe(join.prefix, prefix, index) for index, join in enumerate(joins)]
    host, port = destination["deliver"].split(":")
    deadline = time.monotonic() + TIMEOUT_S
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        endpoint.bind((host, int(port)))
        while time.monotonic() < deadline and any(DELIVERY_PHASE not in j.times for j in joins):
            for join, probe in zip(joins, probes):
                if DELIVERY_PHASE not in join.times:
                    endpoint.sendto(probe, (join.host, join.port + 2))
            time.sleep(PROBE_INTERVAL_S)
            with contextlib.suppress(BlockingIOError):
                while packet := endpoint.recv(64, socket.MSG_DONTWAIT):
                    joins[probes.index(packet)].times.setdefault(DELIVERY_PHASE, time.monotonic())


def pause_routers(nodes: list[Node], region: PurePosixPath, interval_s: float) -> None:
    """Pauses a distant member's router, and then a border at each level down to `region`."""
    on_path = {get_role(node): node for node in nodes if node["kind"] == "border"
               and region.is_relative_to(node["alliance"])}
    distant = [node for node in nodes if node["kind"] == "member"][-2]
    for node in [distant, *(on_path[role] for role in sorted(on_path))]:
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(interval_s)


def print_phases(joins: list[Join], start_time: float) -> None:
    print("| Phase | Joins | Half (s) | 90% | All |\n" + "|---" * 5 + "|")
    for phase in dict.fromkeys(phase for join in joins for phase in join.times):
        times = sorted(join.times.get(phase, float("inf")) - start_time for join in joins)
        quantiles = (f"{times[round(fraction * (len(times) - 1))]:.1f}" for fraction in (.5, .9, 1))
        print(f"| {phase} | {sum(phase in j.times for j in joins)} | {' | '.join(quantiles)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--count", type=int, default=1, help="the number of joins")
    parser.add_argument("--pause-interval", type=float, metavar="SECONDS",
                        help="pause a router at each level, this far apart")
    options, up_options = parser.parse_known_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with open_temporary_lab() as lab, contextlib.ExitStack() as routers:
        lab.run("up", *up_options)
        nodes = list(lab.fetch_nodes().values())
        members = [node for node in nodes if node["kind"] == "member"]
        regions = list(dict.fromkeys(PurePosixPath(node["alliance"]) for node in members))
        joins = [Join(f"join{index}", regions[index % len(regions)],
                      members[0]["metrics"].split(":")[0], FIRST_PORT + PORTS_PER_ROUTER * index,
                      allocate_new_block()) for index in range(options.count)]
        for join in joins:
            provision_router(lab, join)
        if options.pause_interval is not None:
            threading.Thread(target=pause_routers,
                             args=(nodes, regions[0], options.pause_interval)).start()
        start_time = time.monotonic()
        with ThreadPoolExecutor(len(joins) + 1) as executor:
            futures = [executor.submit(await_deliveries, joins, members[-1]),
                       *(executor.submit(run_join, lab, join, routers) for join in joins)]
        for future in futures:
            future.result()
        print_phases(joins, start_time)


if __name__ == "__main__":
    main()
