"""The counters of peer bytes and of socket drops equal what was sent and dropped."""

import os
import signal
import socket
import time

import pytest

from support.flows import create_flow
from support.program import run_zanmere
from support.protocol import STAMP_SIZE
from support.traffic import MAX_SEGMENT_COUNT, Traffic, send_segments
from support.waiting import wait_until

BURST_PACKET_COUNT = 120_000


def start_members(lab, use_offload):
    lab.run("create", "--shape", "1x1x2", "--borders", 1)
    path = lab.get_config_path(lab.list_nodes("member")[0])
    if not use_offload:
        path.write_text(path.read_text().replace("use_offload = true", "use_offload = false"))
    lab.up()
    return lab.list_nodes("member")


def read_sent_counts(lab, sender, receiver):
    """Returns the packets and the bytes that `receiver` has acknowledged to `sender`."""
    lines = run_zanmere("router", "status", lab.get_config_path(sender)).stdout.splitlines()
    (row,) = (line.split() for line in lines if line.startswith(receiver.name))
    return tuple(map(int, row[-4:-2]))


def test_peer_byte_count_omits_the_padding_of_a_batch(lab):
    sender, receiver = start_members(lab, use_offload=True)
    sizes = (1400, 1200, 1300) * 4
    packets = [create_flow(sender, receiver, size=size).build_packet(0) for size in sizes]

    # The first burst waits for a probe and the MTU search, so it does not leave in one batch.
    for burst_count in range(1, 4):
        os.kill(sender.pid, signal.SIGSTOP)
        with socket.socket(type=socket.SOCK_DGRAM) as host:
            for packet in packets:
                host.sendto(packet, sender.inside)
        os.kill(sender.pid, signal.SIGCONT)

        wait_until(lambda: read_sent_counts(lab, sender, receiver)[0] >= burst_count * len(sizes),
                   "all packets are acknowledged")
        _, byte_count = read_sent_counts(lab, sender, receiver)
        assert byte_count == burst_count * (sum(sizes) + len(sizes) * STAMP_SIZE)


@pytest.mark.long
@pytest.mark.parametrize("use_offload", [True, pytest.param(False, id="control")])
def test_peer_byte_count_covers_only_packets_and_stamps(lab, use_offload):
    sender, receiver = start_members(lab, use_offload)
    sizes = (1400, 1100, 1200, 1000, 1300)
    flows = [create_flow(sender, receiver, size=size) for size in sizes]
    with Traffic([receiver], flows, 20_000) as traffic:
        time.sleep(2)
    traffic.report.assert_delivered()
    time.sleep(1)

    packet_count, byte_count = read_sent_counts(lab, sender, receiver)
    expected_byte_count = packet_count * (sum(sizes) / len(sizes) + STAMP_SIZE)
    assert byte_count == pytest.approx(expected_byte_count, rel=0.01)


@pytest.mark.long
@pytest.mark.parametrize("use_offload", [True, pytest.param(False, id="control")])
def test_socket_drop_count_covers_each_datagram(lab, use_offload):
    sender, receiver = start_members(lab, use_offload)
    packets = [create_flow(sender, receiver, size=1400).build_packet(0)] * MAX_SEGMENT_COUNT

    os.kill(sender.pid, signal.SIGSTOP)
    with socket.socket(type=socket.SOCK_DGRAM) as host:
        for _ in range(BURST_PACKET_COUNT // MAX_SEGMENT_COUNT):
            send_segments(host, packets, sender.inside)
    os.kill(sender.pid, signal.SIGCONT)
    time.sleep(4)

    prefixes = ("zanmere_forwarded_packets", "zanmere_dropped_packets", "zanmere_socket_dropped")
    counts = {series: value for series, value in sender.fetch_metrics().items()
              if value and series.startswith(prefixes)}
    assert sum(counts.values()) == pytest.approx(BURST_PACKET_COUNT, rel=0.01), f"{counts=}"
