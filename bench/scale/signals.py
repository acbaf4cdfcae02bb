"""Times traces, and a filter against a flood from all other members of a lab on one host.

Options that are not listed here are passed to `zanmere lab up`.
"""

import argparse
import ipaddress
import json
import random
import selectors
import socket
import statistics
import threading
import time

from scripts.demo import DNS_PORT, build_query, parse_endpoint
from scripts.lab_client import (
    PROGRAM, Node, fetch_metric, open_temporary_lab, run_command, wait_until)

TRACE_COUNT = 200
# Of each source. A rule advances by one hop with each packet.
PACKET_INTERVAL_S = 0.1
OBSERVATION_DURATION_S = 10


def get_address(member: Node) -> str:
    return str(ipaddress.ip_network(member["prefixes"][0])[1])


def print_distribution(title: str, values: list[float], unit: str) -> None:
    percentiles = statistics.quantiles(values, n=100, method="inclusive")
    print(f"{title}: median {percentiles[49]:.2f}, 90% {percentiles[89]:.2f}, "
          f"last {max(values):.2f} {unit}")


def time_traces(members: list[Node]) -> None:
    durations_ms, round_trips_ms = [], []
    for _ in range(TRACE_COUNT):
        sender, receiver = random.sample(members, 2)
        start_time = time.monotonic()
        output = run_command(PROGRAM, "trace", get_address(sender), get_address(receiver),
                             sender["config"], "--json")
        durations_ms.append(1000 * (time.monotonic() - start_time))
        round_trips_ms.append(json.loads(output)["hops"][-1]["rtt_ms"])
    print_distribution(f"{TRACE_COUNT} traces between random members", durations_ms, "ms")
    print_distribution("their round trips", round_trips_ms, "ms")


class Flood:
    """Sends from each of `sources`, and records when the victim last got each one's packet."""

    def __init__(self, sources: list[Node], victim: Node) -> None:
        self.delivery_times: dict[bytes, float] = {}
        self._packets = [(build_query(source, victim), parse_endpoint(source["inside"]))
                         for source in sources]
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind(parse_endpoint(victim["deliver"]))
        threading.Thread(target=self._send_packets, daemon=True).start()

    def _send_packets(self) -> None:
        selector = selectors.DefaultSelector()
        selector.register(self._socket, selectors.EVENT_READ)
        end_time = time.monotonic()
        while True:
            end_time += PACKET_INTERVAL_S
            for packet, endpoint in self._packets:
                self._socket.sendto(packet, endpoint)
                while selector.select(0):
                    self.delivery_times[self._socket.recv(65_535)] = time.monotonic()
            while selector.select(max(end_time - time.monotonic(), 0)):
                self.delivery_times[self._socket.recv(65_535)] = time.monotonic()

    def count_sources_since(self, start_time: float) -> int:
        return sum(value > start_time for value in list(self.delivery_times.values()))


def count_sent_signals(router: Node) -> float:
    return fetch_metric(router, "zanmere_signals_total", outcome="sent")


def time_filter(members: list[Node], borders: list[Node]) -> None:
    victim, *sources = members
    flood = Flood(sources, victim)
    wait_until(lambda: len(flood.delivery_times) == len(sources), "each source reaches the victim")
    target = (victim["config"], "--destination", victim["prefixes"][0])

    start_time = time.monotonic()
    run_command(PROGRAM, "filter", "add", *target, "--destination-port", DNS_PORT, "--for", 600)
    print(f"filter add: {1000 * (time.monotonic() - start_time):.0f} ms")
    time.sleep(OBSERVATION_DURATION_S)
    # Polling each source would disturb the run, so its count of drops dates its first one.
    delays_s = []
    for source in sources:
        drop_count = fetch_metric(source, "zanmere_dropped_packets_total", reason="filtered")
        delays_s.append(time.monotonic() - start_time - PACKET_INTERVAL_S * drop_count)
    print_distribution(f"until each of {len(sources)} sources filters", delays_s, "s")
    print(f"sources with a delivery after 0.1 s: {flood.count_sources_since(start_time + 0.1)}")

    earlier_counts = list(map(count_sent_signals, borders))
    time.sleep(OBSERVATION_DURATION_S)
    print_distribution("signals from a border", [
        (count_sent_signals(border) - count) / OBSERVATION_DURATION_S
        for border, count in zip(borders, earlier_counts)], "per second")

    start_time = time.monotonic()
    threading.Thread(target=run_command, args=(PROGRAM, "filter", "remove", *target)).start()
    wait_until(lambda: flood.count_sources_since(start_time) == len(sources), "the flood resumes")
    print(f"filter remove: every source is delivered after {time.monotonic() - start_time:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    _, up_options = parser.parse_known_args()
    with open_temporary_lab() as lab:
        lab.run("up", *up_options)
        nodes = lab.fetch_nodes().values()
        members = [node for node in nodes if node["kind"] == "member"]
        time_traces(members)
        time_filter(members, [node for node in nodes if node["kind"] == "border"])


if __name__ == "__main__":
    main()
