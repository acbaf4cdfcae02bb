"""Gives the links between a lab's routers a capacity, a delay and faults, without `netem`.

The datagrams leave the loopback device through a TUN device, and a thread writes them back when
they are due. Every datagram to a link's receiver passes that thread, also from other senders, so
keep their sum below 15,000 per second on a busy machine. Use it only in a private namespace.
"""

import contextlib
import heapq
import itertools
import os
import random
import select
import struct
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

from support import protocol
from support.namespaces import create_tun_device
from support.packets import IP_HEADER_SIZES
from support.sockets import MAX_DATAGRAM_SIZE
from support.traffic import BackgroundTask

DEVICE_NAME = "links"
# The two UDP ports, and the flags and the sender of the tag header.
HEADERS = struct.Struct("!HH7xBI")


@dataclass
class Bottleneck:
    """A tail-drop queue, which several links can share."""

    bit_rate: float
    max_delay_s: float = 0.02
    idle_time: float = 0

    def enqueue_packet(self, size, now):
        """Returns when a packet of `size` bytes leaves the queue, or None if that is full."""
        if self.idle_time > now + self.max_delay_s:
            return None
        self.idle_time = max(self.idle_time, now) + 8 * size / self.bit_rate
        return self.idle_time


@dataclass
class Link:
    """One direction. A test may change any field while datagrams pass."""

    delay_s: float = 0
    # The most that is added to `delay_s` at random.
    jitter_s: float = 0
    keeps_order: bool = True
    loss_ratio: float = 0
    mtu: int = MAX_DATAGRAM_SIZE
    bottleneck: Bottleneck | None = None
    # Each datagram arrives again after each of these further delays.
    replay_delays_s: tuple = ()
    byte_count: int = 0
    _last_arrival_time: float = field(default=0, init=False)

    def list_arrival_times(self, size, now):
        if size > self.mtu or random.random() < self.loss_ratio:
            return []
        if self.bottleneck and (now := self.bottleneck.enqueue_packet(size, now)) is None:
            return []
        arrival_time = now + self.delay_s + random.uniform(0, self.jitter_s)
        if self.keeps_order:
            arrival_time = self._last_arrival_time = max(arrival_time, self._last_arrival_time)
        self.byte_count += size
        return [arrival_time + delay_s for delay_s in (0, *self.replay_delays_s)]


class EmulatedLinks(BackgroundTask):
    """`max_lateness_s` is the thread's longest stall. It omits the wait in the device's queue."""

    def __init__(self):
        self.max_lateness_s = 0
        # By source and destination port.
        self._links = {}
        self._default_link = Link()
        self._known_ports = {}
        self._redirected_ports = set()
        self._device = create_tun_device(DEVICE_NAME)
        os.set_blocking(self._device.fileno(), False)
        for name in "route_localnet", "accept_local":
            Path("/proc/sys/net/ipv4/conf/all", name).write_text("1")
        run_commands("ip", f"link set {DEVICE_NAME} mtu 65000 txqueuelen 20000 up",
                     f"address add 127.255.255.254/32 dev {DEVICE_NAME}")
        run_commands("tc", "qdisc add dev lo clsact",
                     f"qdisc replace dev {DEVICE_NAME} root pfifo limit 20000")

    def __exit__(self, *_):
        with self._device:
            self.stop()
        run_commands("tc", "qdisc delete dev lo clsact")

    def set_link(self, senders, receivers, link):
        """Applies `link` to the datagrams between two lists of running routers, and returns it."""
        source_ports = [port for sender in senders for _, port in sender.list_endpoints("udp")]
        destination_ports = {receiver.outside[1] for receiver in receivers}
        self._links.update(dict.fromkeys(itertools.product(source_ports, destination_ports), link))
        for port in destination_ports - self._redirected_ports:
            run_commands("tc", f"filter add dev lo egress protocol ip u32 match ip dport {port} "
                               f"0xffff action mirred egress redirect dev {DEVICE_NAME}")
        self._redirected_ports |= destination_ports
        return link

    def _find_link(self, packet):
        """A router opens source ports at any time, so the header's sender identifies it too."""
        source_port, port, flags, sender_id = HEADERS.unpack_from(packet, IP_HEADER_SIZES[4])
        sender = port, flags & protocol.FOR_EDGE, sender_id
        if (source_port, port) in self._links:
            self._known_ports[sender] = source_port
        return self._links.get((self._known_ports.get(sender), port), self._default_link)

    def _run(self):
        descriptor, queue, numbers = self._device.fileno(), [], itertools.count()
        while not self._stop_event.is_set():
            while queue and (lateness_s := time.monotonic() - queue[0][0]) >= 0:
                self.max_lateness_s = max(self.max_lateness_s, lateness_s)
                os.write(descriptor, heapq.heappop(queue)[2])
            timeout_s = max(queue[0][0] - time.monotonic(), 0) if queue else 0.05
            select.select([descriptor], [], [], timeout_s)
            with contextlib.suppress(BlockingIOError):
                for _ in range(64):
                    packet = os.read(descriptor, MAX_DATAGRAM_SIZE)
                    link = self._find_link(packet)
                    for arrival_time in link.list_arrival_times(len(packet), time.monotonic()):
                        heapq.heappush(queue, (arrival_time, next(numbers), packet))


def run_commands(program, *commands):
    subprocess.run([program, "-batch", "-"], input="\n".join(commands), text=True, check=True)
