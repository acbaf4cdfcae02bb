"""Checks what a router does with single packets, by its output and its drop counters."""

import contextlib
import json
import os
import re

from support.packets import build_udp_packet
from support.program import run_zanmere
from support.sockets import MAX_DATAGRAM_SIZE, bind_receiver, send_datagrams
from support.waiting import wait_until

PACKET_COUNT = 50
COUNTER_TIMEOUT_S = 30


def build_udp_packets(source, destination, packet_count=PACKET_COUNT):
    """Returns distinct packets of different flows."""
    return [build_udp_packet(source, destination, os.urandom(16), 1024 + index % 1000)
            for index in range(packet_count)]


def reload_member_settings(lab, node, **settings):
    """Adds `settings` to the [member] table of a running router."""
    path = lab.get_config_path(node)
    text = path.read_text()
    for key, value in settings.items():
        text = re.sub(rf"(?m)^{key}\b.*\n", "", text)
        text = text.replace("[member]\n", f"[member]\n{key} = {json.dumps(value)}\n")
    path.write_text(text)
    run_zanmere("config", "reload", path, lab.get_node(node).pid)


def fetch_drop_count(router, *reasons):
    metrics = router.fetch_metrics()
    return sum(metrics[f'zanmere_dropped_packets_total{{reason="{reason}"}}'] for reason in reasons)


def assert_dropped(router, entry, packets, *reasons):
    """Sends `packets` to the endpoint `entry`. `router` must drop each for one of `reasons`."""
    expected_count = fetch_drop_count(router, *reasons) + len(packets)
    send_datagrams(entry, *packets)
    wait_until(lambda: fetch_drop_count(router, *reasons) >= expected_count,
               f"{router} has dropped {len(packets)} packets with {reasons=}", COUNTER_TIMEOUT_S)


def assert_passed(entry, destination, packets):
    """Sends `packets` to the endpoint `entry`. Each must reach the endpoint `destination`."""
    missing_packets = set(packets)
    with bind_receiver(destination) as receiver:
        receiver.settimeout(COUNTER_TIMEOUT_S)
        send_datagrams(entry, *packets)
        while missing_packets:
            missing_packets.discard(receiver.recv(max(map(len, packets))))


def count_delivered(entry, destination, packets, timeout_s=3):
    """Sends `packets` to the endpoint `entry`, and counts those that reach `destination`."""
    missing_packets = set(packets)
    with bind_receiver(destination) as receiver, contextlib.suppress(TimeoutError):
        receiver.settimeout(timeout_s)
        send_datagrams(entry, *packets)
        while missing_packets:
            missing_packets.discard(receiver.recv(MAX_DATAGRAM_SIZE))
    return len(packets) - len(missing_packets)
