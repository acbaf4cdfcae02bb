"""Runs the main job on a small federation, and exits non-zero if a promise is broken."""

import contextlib
import ipaddress
import json
import os
import selectors
import signal
import socket
import struct
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from scripts.lab_client import (
    PROGRAM, CommandError, Lab, Node, fetch_metric, open_temporary_lab, run_command, wait_until)

LAB_OPTIONS = ("--shape", "3x2x3", "--skew-ms", "500")
PERIOD_S = 10
LOAD_DURATION_S = 22
PACKET_RATE = 5000
FLOOD_PACKET_COUNT = 2000
# See docs/protocol.md.
TAG_FIELD = slice(28, 40)
CLIENT_PORT = 40_000
DNS_PORT = 53
LINKS = ("member to regional border", "up to the top-level border", "across the federation",
         "down to the regional border", "regional border to member")

Endpoint = tuple[str, int]


def parse_endpoint(text: str) -> Endpoint:
    host, _, port = text.rpartition(":")
    return host, int(port)


def build_query(source: Node, destination: Node) -> bytes:
    """Returns a unique IPv4 packet from one member's address to the DNS port of another."""
    addresses = [ipaddress.ip_network(node["prefixes"][0])[1].packed
                 for node in (source, destination)]
    udp = struct.pack("!HHH2x16s", CLIENT_PORT, DNS_PORT, 24, os.urandom(16))
    return struct.pack("!BxH4xBB2x4s4s", 0x45, 20 + len(udp), 64, socket.IPPROTO_UDP,
                       *addresses) + udp


def count_resent_packets(routers: list[Node]) -> int:
    return sum(int(fetch_metric(router, "zanmere_resent_packets_total")) for router in routers)


class Observer:
    """Receives on UDP sockets, on a thread of its own, and records each datagram."""

    def __init__(self) -> None:
        # Pairs of a socket's name and a datagram, in order of arrival.
        self.records: list[tuple[str, bytes]] = []
        self._selector = selectors.EpollSelector()
        threading.Thread(target=self._receive_datagrams, daemon=True).start()

    def listen(self, name: str, endpoint: Endpoint, relay_to: Endpoint | None = None) -> str:
        """Returns the bound endpoint."""
        receiver = socket.socket(type=socket.SOCK_DGRAM)
        receiver.bind(endpoint)
        self._selector.register(receiver, selectors.EVENT_READ, (receiver, name, relay_to))
        return "{}:{}".format(*receiver.getsockname())

    def find_records(self, packet: bytes) -> list[tuple[str, bytes]]:
        return [(name, datagram) for name, datagram in self.records if packet in datagram]

    def _receive_datagrams(self) -> None:
        while True:
            for key, _ in self._selector.select():
                receiver, name, relay_to = key.data
                datagram = receiver.recv(65_535)
                self.records.append((name, datagram))
                if relay_to:
                    receiver.sendto(datagram, relay_to)


class Demonstration:
    def __init__(self, lab: Lab) -> None:
        self.lab = lab
        self.failure_count = 0
        self.nodes = lab.fetch_nodes()
        self.victim, self.server = self.nodes["t0-r0-m0"], self.nodes["t2-r1-m2"]
        self._sender = socket.socket(type=socket.SOCK_DGRAM)
        self._deliveries = Observer()
        self._deliveries.listen(self.server["name"], parse_endpoint(self.server["deliver"]))

    def run(self) -> None:
        tagged_datagram = self._capture_packet()
        self._trace_path()
        end_time = time.monotonic() + LOAD_DURATION_S
        with self.lab.generate_load("--rate", PACKET_RATE, "--exclude",
                                    self.server["name"]) as report:
            self._send_flood(tagged_datagram)
            self._join_and_remove_member()
            self._join_on_trial()
            self._kill_border()
            print("\n6. Genuine traffic between all members since step 2, through two rotations")
            time.sleep(max(0, end_time - time.monotonic()))
        self._check_traffic(report)

    def _check(self, condition: bool, description: str) -> None:
        print(f"   [{'ok' if condition else 'FAILED'}] {description}")
        self.failure_count += not condition

    def _send(self, datagram: bytes, endpoint: str) -> None:
        self._sender.sendto(datagram, parse_endpoint(endpoint))

    def _is_delivered(self, source: Node, entry: str | None = None) -> bool:
        """Sends one packet to the server, by default through the router of `source`."""
        packet = build_query(source, self.server)
        self._send(packet, entry or source["inside"])
        time.sleep(0.1)
        return bool(self._deliveries.find_records(packet))

    def _register_endpoint(self, router: Node, endpoint: str) -> None:
        alliances = [router["alliance"]]
        if router["kind"] == "border":
            alliances.append(os.path.dirname(router["alliance"]))
        for alliance in alliances:
            self.lab.administer(alliance, "router", "update", router["name"], "--outside", endpoint)

    @contextlib.contextmanager
    def _capture_path(self) -> Iterator[Observer]:
        """Registers a relay in front of each router that may lie between victim and server."""
        relays = Observer()
        alliances = {path for node in (self.victim, self.server)
                     for path in (node["alliance"], os.path.dirname(node["alliance"]))}
        routers = [self.server, *(node for node in self.nodes.values()
                                  if node["kind"] == "border" and node["alliance"] in alliances)]
        for router in routers:
            outside = parse_endpoint(router["outside"])
            self._register_endpoint(router, relays.listen(router["name"], (outside[0], 0), outside))
        wait_until(lambda: self._is_delivered(self.victim), "the relays forward packets")
        yield relays
        for router in routers:
            self._register_endpoint(router, router["outside"])

    def _capture_packet(self) -> bytes:
        """Returns the datagram on the last link."""
        print(f"\n1. One packet from {self.victim['name']} to {self.server['name']}, "
              "captured on every link")
        packet = build_query(self.victim, self.server)
        with self._capture_path() as relays:
            self._send(packet, self.victim["inside"])
            wait_until(lambda: self._deliveries.find_records(packet), "the packet is delivered")
        hops = relays.find_records(packet)
        tags = [datagram[TAG_FIELD].hex() for _, datagram in hops]
        for link, (receiver, _), tag in zip(LINKS, hops, tags):
            print(f"   {link:30}{receiver:16}tag {tag}")
        self._check(len(set(tags)) == len(LINKS),
                    f"delivered byte for byte, under {len(set(tags))} different tags")
        return hops[-1][1]

    def _trace_path(self) -> None:
        for node in self.nodes.values():
            if node["kind"] == "border" or node in (self.victim, self.server):
                path = Path(node["config"])
                path.write_text(f'contact = "noc@{node["name"]}.example"\n{path.read_text()}')
                run_command(PROGRAM, "config", "reload", path, node["pid"])
        addresses = [str(ipaddress.ip_network(node["prefixes"][0])[1])
                     for node in (self.victim, self.server)]
        print("\n   zanmere trace {} {} CONFIG".format(*addresses))
        trace = json.loads(run_command(
            PROGRAM, "trace", *addresses, self.victim["config"], "--json",
            "--source-port", CLIENT_PORT, "--destination-port", DNS_PORT))
        for number, hop in enumerate(trace["hops"], start=1):
            print("   {}  {role:8}{rtt_ms:7.3f} ms  {verdict:9}{contact}".format(number, **hop))
        self._check(trace["result"] == "delivered" and len(trace["hops"]) == len(LINKS) + 1,
                    f"each of the {len(trace['hops'])} routers answered with its verdict")

    def _count_drops(self) -> Counter[str]:
        return sum((Counter(node.get("drop_counts")) for node in self.lab.fetch_nodes().values()),
                   Counter())

    def _send_flood(self, tagged_datagram: bytes) -> None:
        print(f"\n2. Reflection flood: DNS queries that claim the address of {self.victim['name']}")
        query = build_query(self.victim, self.server)
        attacks = {
            "from another member's network": (query, self.nodes["t1-r0-m0"]["inside"]),
            "from outside the federation": (query, self.server["outside"]),
            "with the tag from step 1": (tagged_datagram[:-len(query)] + query,
                                         self.server["outside"]),
            "as a replay of step 1": (tagged_datagram, self.server["outside"])}
        delivery_count, drop_counts = len(self._deliveries.records), self._count_drops()
        for _ in range(FLOOD_PACKET_COUNT):
            for datagram, endpoint in attacks.values():
                self._send(datagram, endpoint)
            time.sleep(len(attacks) / PACKET_RATE)
        time.sleep(0.5)
        for description in attacks:
            print(f"   {FLOOD_PACKET_COUNT:7,} sent {description}")
        for reason, count in (self._count_drops() - drop_counts).most_common():
            print(f"   {count:7,} dropped: {reason}")
        spoofed_count = len(self._deliveries.records) - delivery_count
        self._check(spoofed_count == 0, f"the server received {spoofed_count} of them")

    def _join_and_remove_member(self) -> None:
        print("\n3. A join with a portable prefix, and a removal")
        self.lab.run("join", "as64500", "--alliance", "/t1/r1", "--prefix", "198.51.100.0/24")
        member = self.lab.fetch_nodes()["as64500"]
        limit_s = 2 * PERIOD_S
        delay_s = wait_until(lambda: self._is_delivered(member), "as64500 is validated")
        self._check(delay_s < limit_s,
                    f"as64500 was validated {delay_s:.1f} s after its join (limit: {limit_s} s)")
        self.lab.administer(member["alliance"], "member", "remove", member["name"])
        delay_s = wait_until(lambda: not self._is_delivered(member), "as64500 is rejected")
        self._check(delay_s < limit_s and not any(self._is_delivered(member) for _ in range(20)),
                    f"as64500 was rejected {delay_s:.1f} s after its removal (limit: {limit_s} s)")

    def _join_on_trial(self) -> None:
        print("\n4. A network joins on trial, and a site that it has forgotten sends without tags")
        self.lab.run("join", "as64501", "--alliance", "/t1/r0", "--prefix", "203.0.113.0/24",
                     "--trial")
        member = self.lab.fetch_nodes()["as64501"]
        self._check(self._is_delivered(member, self.server["outside"])
                    and self.lab.fetch_nodes()[self.server["name"]]["would_drop_count"] == 1,
                    "on trial, the site's packet was delivered, and counted as one to be dropped")
        self.lab.run("enforce", member["name"])
        self._check(not self._is_delivered(member, self.server["outside"]),
                    "after `lab enforce`, the site's packet was dropped")

    def _kill_border(self) -> None:
        print("\n5. A border router fails")
        border = max((node for node in self.lab.fetch_nodes().values() if node["kind"] == "border"),
                     key=lambda node: int(node["forwarded_count"]))
        survivors = [node for node in self.nodes.values()
                     if node["kind"] != "replica" and node["name"] != border["name"]]
        earlier_count = count_resent_packets(survivors)
        os.kill(border["pid"], signal.SIGKILL)
        print("   killed {name}, which had forwarded {forwarded_count:,} packets".format(**border))
        time.sleep(1)
        print(f"   the other routers resent {count_resent_packets(survivors) - earlier_count:,} "
              "packets; step 6 checks that none is lost")

    def _check_traffic(self, report: dict[str, Any]) -> None:
        self._check(report["has_passed"] and report["received_count"] == report["sent_count"] > 0,
                    "{sent_count:,} sent, {received_count:,} received, {lost_count} lost, "
                    "{duplicate_count} duplicated, {corrupt_count} changed".format(**report))


def main() -> None:
    with open_temporary_lab() as lab:
        print("zanmere lab up", lab.directory, *LAB_OPTIONS)
        lab.run("up", *LAB_OPTIONS)
        demonstration = Demonstration(lab)
        counts = Counter(node["kind"] for node in demonstration.nodes.values())
        print("   {member} member routers, {border} border routers and {replica} registry replicas"
              " are ready".format(**counts))
        demonstration.run()
    if demonstration.failure_count:
        sys.exit(f"\n{demonstration.failure_count} checks failed.")
    print("\nEvery check passed, and the lab is down.")


if __name__ == "__main__":
    try:
        main()
    except (CommandError, TimeoutError) as error:
        sys.exit(str(error))
