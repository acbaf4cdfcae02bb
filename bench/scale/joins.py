"""Times simultaneous joins with new prefixes, from the first command to the first delivered packet.

Each level's command starts when the previous one is saved, and the router when the last one is.
Options that are not listed here are passed to `zanmere lab up`.

For a running lab on several hosts, run this on each with --lab, the same --count and --start-at,
and a different --host-index. Then pass all --output files to --summarize.
"""

import argparse
import contextlib
import ipaddress
import json
import os
import signal
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path, PurePosixPath

from bench.scale.address_space import allocate_new_block
from bench.scale.sampling import get_role
from scripts.lab_client import PROGRAM, Lab, Node, open_temporary_lab

# Below the ports of the lab's own nodes.
FIRST_PORT = 2000
PORTS_PER_ROUTER = 5
PROBE_INTERVAL_S = 0.1
TIMEOUT_S = 60
# One interpreter cannot start thousands of commands at once.
JOINS_PER_PROCESS = 25
START_DELAY_S = 2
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
    router_pid: int | None = None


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


def save_change(lab: Lab, join: Join, commands: list[subprocess.Popen[str]],
                alliance: PurePosixPath, *arguments: object) -> bool:
    """Appends a running command to `commands`, and returns whether its change is saved."""
    descriptor = lab.directory / f"alliances{alliance}" / "_alliance.toml"
    process = subprocess.Popen(
        list(map(str, [PROGRAM, "--descriptor", descriptor, "--identity",
                       lab.directory / "administrator", *arguments, "--timeout", TIMEOUT_S])),
        stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    commands.append(process)
    assert process.stderr
    line = process.stderr.readline()
    if "saved as revision" not in line and process.wait() != 0:
        print(f"{join.name} in {alliance}: {line.strip()}")
        return False
    join.times[f"saved at depth {len(alliance.parents)}"] = time.monotonic()
    return True


def run_join(lab: Lab, join: Join, start_time: float) -> None:
    time.sleep(max(0, start_time - time.monotonic()))
    commands: list[subprocess.Popen[str]] = []
    directory = lab.directory / "joins" / join.name
    children = [*reversed(join.region.parents), join.region][1:]
    if not all(save_change(lab, join, commands, child.parent, "prefix", "add", child.name,
                           join.prefix) for child in children):
        return
    if not save_change(lab, join, commands, join.region, "member", "add", join.name, "--router",
                       directory / "public.toml", "--prefix", join.prefix):
        return
    with open(directory / "node.log", "w") as log:
        join.router_pid = subprocess.Popen([PROGRAM, "router", "run", directory / "config.toml"],
                                           stdout=log, stderr=log, start_new_session=True).pid
    for process in commands:
        process.communicate()
    if not any(process.returncode for process in commands):
        join.times["all commands complete"] = time.monotonic()


def run_joins(lab: Lab, joins: list[Join], start_time: float) -> list[Join]:
    with ThreadPoolExecutor(len(joins)) as executor:
        list(executor.map(lambda join: run_join(lab, join, start_time), joins))
    return joins


def build_probe(source: str, destination: str) -> bytes:
    addresses = (ipaddress.ip_network(prefix)[1].packed for prefix in (source, destination))
    return struct.pack("!BBHIBBH4s4sHHHH", 0x45, 0, 28, 0, 64, socket.IPPROTO_UDP, 0, *addresses,
                       40000, 9, 8, 0)


def await_deliveries(joins: list[Join], destination: Node) -> None:
    """Sends a packet from each new member to `destination` until one has arrived."""
    prefix = next(prefix for prefix in destination["prefixes"] if "." in prefix)
    probes = {build_probe(join.prefix, prefix): join for join in joins}
    host, port = destination["deliver"].split(":")
    deadline = time.monotonic() + TIMEOUT_S
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        endpoint.bind((host, int(port)))
        while time.monotonic() < deadline and any(DELIVERY_PHASE not in j.times for j in joins):
            for probe, join in probes.items():
                if DELIVERY_PHASE not in join.times:
                    endpoint.sendto(probe, (join.host, join.port + 2))
            time.sleep(PROBE_INTERVAL_S)
            with contextlib.suppress(BlockingIOError):
                while packet := endpoint.recv(64, socket.MSG_DONTWAIT):
                    probes[packet].times.setdefault(DELIVERY_PHASE, time.monotonic())


def pause_routers(nodes: list[Node], region: PurePosixPath, interval_s: float) -> None:
    """Pauses a distant member's router, and then a border at each level down to `region`."""
    on_path = {get_role(node): node for node in nodes if node["kind"] == "border"
               and region.is_relative_to(node["alliance"])}
    distant = [node for node in nodes if node["kind"] == "member"][-2]
    for node in [distant, *(on_path[role] for role in sorted(on_path))]:
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(interval_s)


def print_phases(durations: list[dict[str, float]]) -> None:
    print("| Phase | Joins | Half (s) | 90% | All |\n" + "|---" * 5 + "|")
    for phase in dict.fromkeys(phase for join in durations for phase in join):
        times = sorted(join.get(phase, float("inf")) for join in durations)
        quantiles = (f"{times[round(fraction * (len(times) - 1))]:.1f}" for fraction in (.5, .9, 1))
        print(f"| {phase} | {sum(phase in join for join in durations)} | {' | '.join(quantiles)} |")


def measure_joins(lab: Lab, options: argparse.Namespace) -> list[dict[str, float]]:
    """Returns the seconds until the end of each phase, for each join of this host."""
    nodes = json.loads(lab.run("status", "--json"))["nodes"]
    members = [node for node in nodes if node["kind"] == "member"]
    regions = list(dict.fromkeys(PurePosixPath(node["alliance"]) for node in members))
    first_index = options.host_index * options.count
    blocks = [allocate_new_block() for _ in range(first_index + options.count)]
    joins = [Join(f"join{index}", regions[index % len(regions)],
                  members[0]["metrics"].split(":")[0], FIRST_PORT + PORTS_PER_ROUTER * index,
                  blocks[index]) for index in range(first_index, len(blocks))]
    for join in joins:
        provision_router(lab, join)
    delay_s = options.start_at - time.time() if options.start_at else START_DELAY_S
    if delay_s < 0:
        raise SystemExit(f"--start-at {options.start_at} passed {-delay_s:.1f} s ago")
    start_time = time.monotonic() + delay_s
    offsets = range(0, len(joins), JOINS_PER_PROCESS)
    with ProcessPoolExecutor(len(offsets)) as executor:
        futures = [executor.submit(run_joins, lab, joins[offset:offset + JOINS_PER_PROCESS],
                                   start_time) for offset in offsets]
        time.sleep(max(0, start_time - time.monotonic()))
        if options.pause_interval is not None:
            threading.Thread(target=pause_routers,
                             args=(nodes, regions[0], options.pause_interval)).start()
        await_deliveries(joins, members[-1])
        results = [result for future in futures for result in future.result()]
    # An earlier kill would delay the other hosts' joins by a lease.
    time.sleep(max(0, start_time + TIMEOUT_S - time.monotonic()) if options.lab else 0)
    for result in results:
        if result.router_pid:
            os.kill(result.router_pid, signal.SIGKILL)
    return [{phase: end - start_time for phase, end in (result.times | join.times).items()}
            for join, result in zip(joins, results)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--count", type=int, default=1, help="the number of joins on this host")
    parser.add_argument("--pause-interval", type=float, metavar="SECONDS",
                        help="pause a router at each level, this far apart")
    parser.add_argument("--lab", type=Path, metavar="DIR", help="use this running lab")
    parser.add_argument("--start-at", type=int, metavar="UNIX_TIME")
    parser.add_argument("--host-index", type=int, default=0)
    parser.add_argument("--output", type=Path, metavar="FILE")
    parser.add_argument("--summarize", type=Path, nargs="+", metavar="FILE")
    options, up_options = parser.parse_known_args()
    if options.summarize:
        durations = [join for path in options.summarize for join in json.loads(path.read_text())]
    elif options.lab:
        durations = measure_joins(Lab(options.lab.resolve()), options)
    else:
        with open_temporary_lab() as lab:
            lab.run("up", *up_options)
            durations = measure_joins(lab, options)
    if options.output:
        options.output.write_text(json.dumps(durations))
    print_phases(durations)


if __name__ == "__main__":
    main()
