"""An open-loop sender and a recorder of deliveries, each on a thread while its context is open."""

import contextlib
import itertools
import math
import selectors
import socket
import struct
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.flows import create_mesh_flows, create_spoofed_flows, parse_packet
from support.promises import COPY_WINDOW_S
from support.report import Delivery, Report, SendLog
from support.sockets import MAX_DATAGRAM_SIZE, bind_receiver
from support.waiting import DEFAULT_TIMEOUT_S, wait_until

UDP_SEGMENT = 103
UDP_GRO = 104
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("qq")
# 40 packets of 1,500 bytes fit in one segmented send.
MAX_SEGMENT_COUNT = 40
DEFAULT_PACKET_RATE = 1000
MIN_ROUND_INTERVAL_S = 0.001
MAX_DELIVERY_DURATION_S = 0.1
# Longer than a tag lives, so a packet that has not arrived by then is lost.
ARRIVAL_TIMEOUT_S = 3


def send_segments(sender, datagrams, endpoint):
    """Sends `datagrams`, which have one size, in one segmented system call."""
    segment_size = len(datagrams[0]).to_bytes(2, sys.byteorder)
    sender.sendmsg(datagrams, [(socket.SOL_UDP, UDP_SEGMENT, segment_size)], 0, endpoint)


class BackgroundTask:
    """Runs `_run` until `_stop_event` is set. `stop` raises what `_run` raised."""

    def __enter__(self):
        self._stop_event = threading.Event()
        executor = ThreadPoolExecutor(1)
        self._future = executor.submit(self._run)
        executor.shutdown(wait=False)
        return self

    def __exit__(self, *_):
        self.stop()

    def request_stop(self):
        self._stop_event.set()

    def stop(self):
        self.request_stop()
        self._future.result()


class Sender(BackgroundTask):
    """Sends `packet_rate` packets per second, spread evenly over `flows`."""

    def __init__(self, flows, packet_rate=DEFAULT_PACKET_RATE,
                 min_round_interval_s=MIN_ROUND_INTERVAL_S):
        self.flows = flows
        self.log = SendLog(flows)
        self._rate_per_flow = packet_rate / len(flows)
        self._round_interval_s = max(min_round_interval_s, 0.5 / self._rate_per_flow)

    def _run(self):
        start_time = time.monotonic()
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            while not self._stop_event.is_set():
                first = self.log.sequence_count
                due_count = int((time.monotonic() - start_time) * self._rate_per_flow) + 1
                if sequences := range(first, min(due_count, first + MAX_SEGMENT_COUNT)):
                    self.log.record_round(time.time(), len(sequences))
                    for flow in self.flows:
                        self._send_packets(sender, flow, sequences)
                    self.log.round_end_times.append(time.time())
                self._stop_event.wait(self._round_interval_s)

    def _send_packets(self, sender, flow, sequences):
        send_segments(sender, list(map(flow.build_packet, sequences)), flow.target)


class Recorder(BackgroundTask):
    """Records what arrives at the `deliver` and `upstream` endpoints of members.

    `deliveries` maps each template to its `Delivery` list. The receiver of an `upstream` endpoint
    is named "MEMBER.upstream". Each of a member's routers has its own endpoints, which identify it
    across restarts, so `members` must list all of them.
    """

    def __init__(self, members=()):
        self.deliveries = {}
        self._selector = selectors.EpollSelector()
        for member in members:
            self.add_member(member)

    def add_member(self, member):
        for suffix, endpoint in ("", member.deliver), (".upstream", member.upstream):
            self.add_receiver(bind_receiver(endpoint), member.member_name + suffix, member.name)

    def add_receiver(self, receiver, name, router_name=None):
        """Takes ownership of the bound UDP socket `receiver`.

        If it has SO_TIMESTAMPNS, its delivery times are the kernel's.
        """
        receiver.setblocking(False)
        receiver.setsockopt(socket.SOL_UDP, UDP_GRO, 1)
        self._selector.register(receiver, selectors.EVENT_READ, (name, router_name))

    def has_delivered(self, flow, min_sequence=0):
        deliveries = reversed(self.deliveries.get(flow.template, []))
        return any(delivery.end_sequence > min_sequence for delivery in deliveries)

    def _run(self):
        try:
            while not self._stop_event.is_set():
                for key, _ in self._selector.select(timeout=0.05):
                    self._receive_packets(key.fileobj, *key.data)
        finally:
            for key in self._selector.get_map().values():
                key.fileobj.close()
            self._selector.close()

    def _receive_packets(self, receiver, name, router_name):
        data, ancillary, _, _ = receiver.recvmsg(MAX_DATAGRAM_SIZE,
                                                 2 * socket.CMSG_SPACE(TIMESPEC.size))
        now, size = time.time(), len(data)
        for _, option, value in ancillary:
            if option == SO_TIMESTAMPNS:
                seconds, nanoseconds = TIMESPEC.unpack(value)
                now = seconds + nanoseconds / 1e9
            else:
                size = int.from_bytes(value, sys.byteorder)
        for offset in range(0, len(data), size):
            template, sequence = parse_packet(data[offset:offset + size])
            deliveries = self.deliveries.setdefault(template, [])
            last = deliveries[-1] if deliveries else None
            if (last and last.end_sequence == sequence and last.receiver == name
                    and last.router == router_name
                    and now - last.start_time < MAX_DELIVERY_DURATION_S):
                last.end_sequence, last.end_time = sequence + 1, now
            else:
                deliveries.append(Delivery(name, sequence, sequence + 1, now, now, router_name))


class Traffic(contextlib.ExitStack):
    """Records at `members` while senders run. `report` is set when the context exits.

    The default `flows` are a full mesh and spoofed packets for every member. Entering the context
    waits until each genuine one has been delivered.
    """

    delivery_timeout_s = DEFAULT_TIMEOUT_S

    def __init__(self, members, flows=None, packet_rate=DEFAULT_PACKET_RATE, sender_class=Sender):
        super().__init__()
        if flows is None:
            flows = create_mesh_flows(members)
            for victim, receiver in itertools.pairwise([*members, members[0]]):
                flows += create_spoofed_flows(victim, receiver)
        self.flows = flows
        self.recorder = Recorder(members)
        self.report = None
        self._main_sender = sender_class(flows, packet_rate)
        self._senders = []
        self._copy_intervals = []

    def __enter__(self):
        self.enter_context(self.recorder)
        self.callback(self._wait_for_arrivals)
        try:
            self.wait_for_delivery(self.start_sender(self._main_sender))
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception):
        super().__exit__(*exception)
        self.report = self._create_report()

    def start_sender(self, sender):
        self._senders.append(sender)
        return self.enter_context(sender)

    def wait_for_delivery(self, sender=None):
        """Waits until each genuine flow of `sender` delivers a packet sent after this call."""
        log = (sender or self._main_sender).log
        sequence = log.sequence_count
        for flow in log.list_genuine_flows():
            wait_until(lambda: self.recorder.has_delivered(flow, sequence), f"{flow} is delivered",
                       self.delivery_timeout_s)

    @contextlib.contextmanager
    def allow_copies(self):
        """Declares that one of a receiver's two routers is down, hung or unready in the context."""
        self._copy_intervals.append(interval := [time.time(), math.inf])
        yield
        interval[1] = time.time() + COPY_WINDOW_S

    def _may_duplicate(self, _, delivery_time):
        return any(start <= delivery_time <= end for start, end in self._copy_intervals)

    def _create_report(self):
        return Report([sender.log for sender in self._senders], dict(self.recorder.deliveries),
                      self._may_duplicate)

    def _wait_for_arrivals(self):
        """Waits for every recent packet, because a resent one arrives after the last."""
        start_time = time.time() - ARRIVAL_TIMEOUT_S
        deadline = time.monotonic() + ARRIVAL_TIMEOUT_S
        while time.monotonic() < deadline and self._create_report().count_lost(None, start_time):
            time.sleep(0.05)
