"""A closed-loop load of prepared Ethernet frames on the veth links of the carrier testbed."""

import contextlib
import ctypes
import mmap
import os
import re
import socket
import struct
import time
from multiprocessing import Process
from pathlib import Path
from typing import NamedTuple

from carrier.network import Interface
from support.namespaces import enter_network_namespace

GENUINE_PORT, SPOOFED_PORT = 9, 19
BURST_SIZE = 32
SOL_PACKET, PACKET_QDISC_BYPASS, SO_SNDBUFFORCE = 263, 20, 32
# `struct iovec`, and `struct mmsghdr` with only that vector.
IO_VECTOR, MESSAGE = struct.Struct("PN"), struct.Struct("16xPN32x")
SETTLING_TIME_S = 0.2


class Frames:
    """Frames for `sendmmsg`, of which one in `period` is genuine."""

    def __init__(self, frames: list[bytes], period: int = 1) -> None:
        self.count, self.period = len(frames), period
        self._buffers = [ctypes.create_string_buffer(frame, len(frame)) for frame in frames]
        self._vectors = ctypes.create_string_buffer(b"".join(
            IO_VECTOR.pack(ctypes.addressof(buffer), len(buffer)) for buffer in self._buffers))
        self.messages = ctypes.create_string_buffer(b"".join(
            MESSAGE.pack(ctypes.addressof(self._vectors) + index * IO_VECTOR.size, 1)
            for index in range(self.count)))


class Load(NamedTuple):
    """`source` sends `frames` while fewer than `window` of them have not reached `sink`."""

    source: Interface
    sink: Interface
    frames: Frames
    window: int


class Trial(NamedTuple):
    """`rates` has the frames per second of busy time of each measured CPU."""

    rates: list[float]
    loss_ratio: float
    spoofed_count: int


def list_receive_threads(link: Interface) -> set[int]:
    threads = set()
    for path in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if path.read_text().startswith(f"napi/{link.name}-"):
                threads.add(int(path.parent.name))
    return threads


def receive_on_cpu(link: Interface, cpu: int) -> None:
    """Makes a kernel thread on `cpu` receive the frames of `link`, as it would those of a card."""
    # A veth link passes frames to that thread only if the sending end has no segmentation offload.
    link.peer.host.run("ethtool", "-K", link.peer.name, "tso", "off", "tx-udp-segmentation", "off")
    link.host.run("ethtool", "-K", link.name, "gro", "on")
    previous_threads = list_receive_threads(link)
    link.host.run("sh", "-ec", f"cd /sys/class/net/{link.name}; echo 50000 > gro_flush_timeout;"
                  "echo 2 > napi_defer_hard_irqs; echo 1 > threaded")
    (thread,) = list_receive_threads(link) - previous_threads
    os.sched_setaffinity(thread, {cpu})
    os.setpriority(os.PRIO_PROCESS, thread, -10)


def add_sink(link: Interface) -> None:
    link.host.run("nft", f"""table netdev {link.name} {{ chain sink {{
        type filter hook ingress device {link.name} priority 0
        udp dport {GENUINE_PORT} counter drop; udp dport {SPOOFED_PORT} counter drop
    }}; }}""")


def read_sink_counts(link: Interface) -> list[int]:
    """Returns the numbers of genuine and of spoofed packets."""
    listing = link.host.run("nft", f"list table netdev {link.name}")
    return list(map(int, re.findall(r"packets (\d+)", listing)))


class ArrivalCounter:
    """Counts the frames that `link` has received since the construction, without a subprocess."""

    def __init__(self, link: Interface) -> None:
        self._pattern = re.compile(rf"\b{link.name}: *\d+ +(\d+)".encode())
        with enter_network_namespace(link.host.namespace):
            self._table = open("/proc/thread-self/net/dev", "rb", buffering=0)
        self._initial_count = 0
        self._initial_count = self.read_count()

    def read_count(self) -> int:
        (count,) = self._pattern.findall(os.pread(self._table.fileno(), 4096, 0))
        return int(count) - self._initial_count


def run_generator(load: Load, arrivals: ArrivalCounter, cpu: int, index: int,
                  sent_counts: memoryview, end_time: float) -> None:
    """Adds the frames that it sends to the element `index` of `sent_counts`."""
    os.sched_setaffinity(0, {cpu})
    with enter_network_namespace(load.source.host.namespace):
        sender = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    sender.setsockopt(SOL_PACKET, PACKET_QDISC_BYPASS, 1)
    sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 16 << 20)
    sender.bind((load.source.name, 0))
    send_messages, frames, limit = ctypes.CDLL(None).sendmmsg, load.frames, load.window
    offset = index * frames.count // len(sent_counts)
    while time.monotonic() < end_time or sent_counts[index] % BURST_SIZE != 0:
        remaining_count = BURST_SIZE - sent_counts[index] % BURST_SIZE
        if remaining_count == BURST_SIZE and sum(sent_counts) + BURST_SIZE > limit:
            limit = arrivals.read_count() * frames.period + load.window
            continue
        # A full receive ring refuses a frame, which is then sent again.
        position = (offset + sent_counts[index]) % frames.count * MESSAGE.size
        sent_counts[index] += max(0, send_messages(
            sender.fileno(), ctypes.byref(frames.messages, position), remaining_count, 0))


def read_busy_time(cpu: int) -> float:
    """Returns the seconds for which `cpu` has been neither idle nor stolen, plus a constant."""
    (fields,) = re.findall(rf"(?m)^cpu{cpu} (.*)", Path("/proc/stat").read_text())
    _, _, _, idle, io_wait, _, _, steal, *_ = map(int, fields.split())
    return time.monotonic() - (idle + io_wait + steal) / os.sysconf("SC_CLK_TCK")


def run_trial(load: Load, generator_cpus: list[int], measured_cpus: list[int],
              duration_s: float) -> Trial:
    initial_counts, arrivals = read_sink_counts(load.sink), ArrivalCounter(load.sink)
    sent_counts = memoryview(mmap.mmap(-1, 8 * len(generator_cpus))).cast("Q")
    end_time = time.monotonic() + duration_s + 2 * SETTLING_TIME_S
    generators = [Process(target=run_generator,
                          args=(load, ArrivalCounter(load.sink), cpu, index, sent_counts, end_time))
                  for index, cpu in enumerate(generator_cpus)]
    for generator in generators:
        generator.start()
    samples = []
    for delay_s in SETTLING_TIME_S, duration_s:
        time.sleep(delay_s)
        samples.append([arrivals.read_count(), *map(read_busy_time, measured_cpus)])
    for generator in generators:
        generator.join()
        if generator.exitcode != 0:
            raise RuntimeError(f"a generator has failed with exitcode={generator.exitcode}")
    time.sleep(SETTLING_TIME_S)
    arrival_count, *busy_times = (end - start for start, end in zip(*samples))
    genuine_count, spoofed_count = (
        end - start for start, end in zip(initial_counts, read_sink_counts(load.sink)))
    return Trial([arrival_count * load.frames.period / busy_time for busy_time in busy_times],
                 1 - genuine_count * load.frames.period / sum(sent_counts), spoofed_count)
