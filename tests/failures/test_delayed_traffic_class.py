"""A traffic class that the network delays, but does not drop, loses nothing beside a fast one."""

import collections
import contextlib
import multiprocessing
import socket
import time

import pytest

from support.firewall import run_nft
from support.flows import create_flow, parse_packet
from support.packets import IP_HEADER_SIZES, compute_checksum
from support.sockets import MAX_DATAGRAM_SIZE, bind_receiver
from support.traffic import (ARRIVAL_TIMEOUT_S, MAX_SEGMENT_COUNT, UDP_GRO, BackgroundTask, Sender,
                             send_segments)

TABLE = "inet zanmere_delayed_class"
DSCP = 8
PACKET_RATE = 200
PACKET_SIZE = 100
BULK_PACKET_SIZE = 800
DURATION_S = 6

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("require_namespaces")]


class DelayProxy(BackgroundTask):
    """Delays the datagrams with DSCP that are sent to `target` by `delay_s`."""

    def __init__(self, target, delay_s):
        self._target, self._delay_s = target, delay_s

    def _run(self):
        queue = collections.deque()
        with bind_receiver((self._target[0], 0)) as proxy, contextlib.ExitStack() as stack:
            proxy.settimeout(0.001)
            run_nft(f"table {TABLE} {{ chain output {{ type filter hook output priority 0; "
                    f"ip dscp {DSCP} udp dport {self._target[1]} "
                    f"udp dport set {proxy.getsockname()[1]}; }}; }}")
            stack.callback(run_nft, f"delete table {TABLE}")
            while not self._stop_event.is_set():
                with contextlib.suppress(TimeoutError):
                    queue.append((proxy.recv(MAX_DATAGRAM_SIZE), time.monotonic() + self._delay_s))
                while queue and queue[0][1] <= time.monotonic():
                    proxy.sendto(queue.popleft()[0], self._target)


class SequenceRecorder(BackgroundTask):
    """Records the sequence numbers of `flow`, and skips the bulk traffic cheaply."""

    def __init__(self, endpoint, flow):
        self._receiver, self._flow = bind_receiver(endpoint), flow
        self.sequences = set()

    def _run(self):
        with self._receiver as receiver:
            receiver.setsockopt(socket.SOL_UDP, UDP_GRO, 1)
            receiver.settimeout(0.05)
            while not self._stop_event.is_set():
                with contextlib.suppress(TimeoutError):
                    data = receiver.recv(MAX_DATAGRAM_SIZE)
                    # Only the last segments of a batch can be small.
                    for end in range(len(data), 0, -PACKET_SIZE):
                        template, sequence = parse_packet(data[end - PACKET_SIZE:end])
                        if template != self._flow.template:
                            break
                        self.sequences.add(sequence)


def set_dscp(flow):
    template = bytearray(flow.template)
    template[1], template[10:12] = DSCP << 2, bytes(2)
    template[10:12] = compute_checksum(template[:IP_HEADER_SIZES[4]])
    return flow._replace(template=bytes(template))


def send_bulk_packets(flow, packet_rate):
    packets = [flow.build_packet(0)] * MAX_SEGMENT_COUNT
    start_time = time.monotonic()
    with socket.socket(type=socket.SOCK_DGRAM) as host:
        for sent_count in range(0, packet_rate * DURATION_S, len(packets)):
            if time.monotonic() < start_time + sent_count / packet_rate:
                time.sleep(0.001)
            send_segments(host, packets, flow.target)


@pytest.mark.parametrize("delay_s, bulk_packet_rate", [
    pytest.param(0.03, 400_000, id="delay_of_12000_datagrams"),
    pytest.param(0.005, 400_000, id="control_with_short_delay"),
    pytest.param(0.03, 100_000, id="control_with_low_rate")])
def test_delayed_class_loses_nothing(lab, delay_s, bulk_packet_rate):
    lab.up("--shape", "1x1x2", "--borders", 1)
    source, destination = lab.list_nodes("member")
    flow = set_dscp(create_flow(source, destination, size=PACKET_SIZE))
    bulk_sender = multiprocessing.get_context("fork").Process(
        target=send_bulk_packets,
        args=(create_flow(source, destination, size=BULK_PACKET_SIZE), bulk_packet_rate))

    bulk_sender.start()
    with (DelayProxy(destination.outside, delay_s),
          SequenceRecorder(destination.deliver, flow) as recorder):
        time.sleep(1)
        with Sender([flow], PACKET_RATE) as sender:
            bulk_sender.join()
        time.sleep(ARRIVAL_TIMEOUT_S)

    print({member: +collections.Counter(member.drop_counts) for member in lab.list_nodes("member")})
    sent_count, delivered_count = sender.log.sequence_count, len(recorder.sequences)
    assert delivered_count == sent_count, f"{delivered_count=} of {sent_count=}"
