"""Compares a TUN gateway with a plain Linux router, in interleaved rounds. Needs root and 4 CPUs.

One CPU runs a gateway's reception, its forwarding and its router. Each ratio divides the packets
per second of that CPU's busy time by those of the plain router, for packets of the same sizes. The
sending member's CPU also runs the transit router. A flood has one genuine packet in 32.
"""

import argparse
import csv
import ipaddress
import lzma
import os
import random
import statistics
import struct
import tempfile
from collections.abc import Callable
from pathlib import Path

from bench.frame_load import (BURST_SIZE, GENUINE_PORT, SPOOFED_PORT, Frames, Load, Trial, add_sink,
                              receive_on_cpu, run_trial)
from carrier.gateways import TunGateway
from carrier.network import Interface, enable_forwarding
from carrier.sites import Site
from carrier.testbed import CarrierTestbed
from support.namespaces import enter_private_namespaces
from support.packets import IP_HEADER_SIZES, UDP_HEADER_SIZE, build_udp_packet
from support.waiting import wait_until

# Packed addresses by IP version.
AddressPool = dict[int, list[bytes]]

PREFIX_COUNT, FLOW_COUNT, IPV6_SHARE = 420_000, 1 << 16, 0.3
SMALL_SIZES, IMIX_SIZES = [64], [64] * 7 + [576] * 4 + [1400]
ETHER_TYPES = {4: 0x0800, 6: 0x86dd}
# The receive ring of a veth link has 256 entries. A router has further queues behind that ring.
KERNEL_WINDOW, ROUTER_WINDOW = 192, 1024


def read_prefixes(data_directory: Path | None) -> list[str]:
    """Returns the prefixes of a routing table, or else random ones, in random order."""
    if data_directory:
        with lzma.open(data_directory / "as-prefixes-2026.csv.xz", "rt") as table:
            prefixes = [row["prefix"] for row in csv.DictReader(table)
                        if not row["prefix"].startswith(("::", "2001::", "2002:", "192."))]
    else:
        prefixes = [f"{ipaddress.IPv4Address(number << 8)}/24"
                    for number in random.sample(range(11 << 16, 100 << 16), PREFIX_COUNT)]
        prefixes += [f"{ipaddress.IPv6Address(number << 80)}/48"
                     for number in random.sample(range(0x24 << 40, 0x25 << 40), PREFIX_COUNT // 4)]
    random.shuffle(prefixes)
    return prefixes


def draw_addresses(prefixes: list[str]) -> AddressPool:
    addresses: AddressPool = {4: [], 6: []}
    for prefix in map(ipaddress.ip_network, prefixes):
        addresses[prefix.version].append(prefix[random.randrange(prefix.num_addresses)].packed)
    return addresses


def draw_subscribers(site: Site) -> AddressPool:
    """The links of `site` have their addresses in the lower half of its prefixes."""
    return draw_addresses([str(list(prefix.subnets())[1]) for prefix in site.prefixes] * 4096)


def build_frames(link: Interface, sources: AddressPool, destinations: AddressPool,
                 sizes: list[int], spoofed_sources: AddressPool | None = None) -> Frames:
    """Returns frames for the MAC address of `link`, each of another flow."""
    mac_address = bytes.fromhex(
        link.host.run("cat", f"/sys/class/net/{link.name}/address").replace(":", ""))
    frames = []
    for index in range(FLOW_COUNT):
        version = 6 if random.random() < IPV6_SHARE else 4
        pool, port = sources, GENUINE_PORT
        if spoofed_sources and index % BURST_SIZE != BURST_SIZE - 1:
            pool, port = spoofed_sources, SPOOFED_PORT
        payload = bytes(random.choice(sizes) - IP_HEADER_SIZES[version] - UDP_HEADER_SIZE)
        frames.append(struct.pack("!6s6sH", mac_address, b"\2\0\0\0\0\1", ETHER_TYPES[version])
                      + build_udp_packet(random.choice(pool[version]),
                                         random.choice(destinations[version]), payload,
                                         random.randrange(10_000, 60_000), port))
    return Frames(frames, BURST_SIZE if spoofed_sources else 1)


def start_routers(testbed: CarrierTestbed, directory: Path, prefixes: list[str],
                  sender_cpu: int, receiver_cpu: int) -> dict[str, Callable[[], list[Load]]]:
    """Returns a factory of the gateway's and the plain router's load for each kind of traffic."""
    alpha, beta, plain = (testbed.add_site(name, testbed.west)
                          for name in ("alpha", "beta", "plain"))
    alliance = testbed.create_alliance("federation", testbed.west)
    alliance.enrol(alpha, beta)
    (directory / "prefixes.txt").write_text("\n".join(prefixes[:PREFIX_COUNT]))
    alliance.administer("prefix", "import", alpha.name, directory / "prefixes.txt", timeout_s=300)
    enable_forwarding(plain.gateway.host)
    alpha.gateway.uplink.set_link("gso_max_segs", 65_535)
    for site, cpu in (alpha, sender_cpu), (beta, receiver_cpu), (plain, receiver_cpu):
        for link in site.gateway.uplink, site.gateway.downlink:
            receive_on_cpu(link, cpu)
            for address in link.peer.addresses.values():
                link.host.ping(address)
            if site is not alpha:
                add_sink(link.peer)
        if site is not plain:
            for thread in os.listdir(f"/proc/{site.gateway.router.get_pid()}/task"):
                os.sched_setaffinity(int(thread), {cpu})

    members, others = draw_addresses(prefixes[:FLOW_COUNT]), draw_addresses(prefixes[-FLOW_COUNT:])

    def build_inbound_load(site: Site, sizes: list[int], flood: AddressPool | None = None) -> Load:
        uplink, downlink = site.gateway.uplink, site.gateway.downlink
        return Load(uplink.peer, downlink.peer,
                    build_frames(uplink, others, draw_subscribers(site), sizes, flood),
                    KERNEL_WINDOW)

    def build_outbound_load(site: Site) -> Load:
        uplink, downlink = site.gateway.uplink, site.gateway.downlink
        return Load(downlink.peer, uplink.peer,
                    build_frames(downlink, draw_subscribers(site), others, SMALL_SIZES),
                    KERNEL_WINDOW)

    def build_member_load(sizes: list[int]) -> Load:
        return Load(alpha.gateway.downlink.peer, beta.gateway.downlink.peer,
                    build_frames(alpha.gateway.downlink, members, draw_subscribers(beta), sizes),
                    ROUTER_WINDOW)

    return {
        "inbound": lambda: [build_inbound_load(site, SMALL_SIZES) for site in (beta, plain)],
        "outbound": lambda: [build_outbound_load(site) for site in (beta, plain)],
        "flood": lambda: [build_inbound_load(beta, SMALL_SIZES, members),
                          build_inbound_load(plain, SMALL_SIZES)],
        "members-64": lambda: [build_member_load(SMALL_SIZES),
                               build_inbound_load(plain, SMALL_SIZES)],
        "members-imix": lambda: [build_member_load(IMIX_SIZES),
                                 build_inbound_load(plain, IMIX_SIZES)]}


def print_results(name: str, trial_pairs: list[list[Trial]]) -> None:
    trials = [trial for trial, _ in trial_pairs]
    for index, role in enumerate([", sender", ", receiver"] if len(trials[0].rates) > 1 else [""]):
        ratios = [trial.rates[index] / plain.rates[0] for trial, plain in trial_pairs]
        print(f"{name}{role}: {statistics.median(ratios):.2f} of plain "
              f"({min(ratios):.2f} to {max(ratios):.2f}), "
              f"{statistics.median(trial.rates[index] for trial in trials) / 1e6:.2f} Mpps, "
              f"worst loss {max(trial.loss_ratio for trial in trials):.4%}")
    if spoofed_count := sum(trial.spoofed_count for trial in trials):
        raise RuntimeError(f"the gateway has delivered {spoofed_count=} packets of {name}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, help="the directory of as-prefixes-2026.csv.xz")
    parser.add_argument("--rounds", type=int, default=9)
    parser.add_argument("--seconds", type=float, default=1, help="the duration of each trial")
    parser.add_argument("--traffic", default="", help="only the kinds whose names start so")
    arguments = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < 4 or not enter_private_namespaces():
        parser.error("the benchmark needs root and 4 CPUs")
    generator_cpus, gateway_cpus = cpus[-4:-2], cpus[-2:]
    os.sched_setaffinity(0, cpus[:-2])
    with (tempfile.TemporaryDirectory() as directory,
          CarrierTestbed(Path(directory), TunGateway, outer_version=4) as testbed):
        prefixes = read_prefixes(arguments.data)
        for name, build_loads in start_routers(testbed, Path(directory), prefixes,
                                               *gateway_cpus).items():
            if not name.startswith(arguments.traffic):
                continue
            load, plain_load = build_loads()
            measured_cpus = gateway_cpus if name.startswith("members") else gateway_cpus[1:]
            wait_until(lambda: run_trial(load, generator_cpus, [], 0.5).loss_ratio < 0.01,
                       f"the traffic {name} arrives")
            print_results(name, [[run_trial(load, generator_cpus, measured_cpus, arguments.seconds),
                                  run_trial(plain_load, generator_cpus, gateway_cpus[1:],
                                            arguments.seconds)] for _ in range(arguments.rounds)])


if __name__ == "__main__":
    main()
