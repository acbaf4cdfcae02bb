"""Drops and replays the datagrams between a lab's routers. Use it only in a private namespace."""

import contextlib
import heapq
import random
import socket
import struct
import time

from support import protocol
from support.firewall import format_set, run_nft
from support.packets import IP_HEADER_SIZES, UDP_HEADER_SIZE
from support.sockets import MAX_DATAGRAM_SIZE
from support.traffic import BackgroundTask
from support.waiting import wait_until

TABLE = "inet zanmere_link_faults"
ETH_P_IP = 0x0800
# From a duplicate that follows at once to one that has outlived its timestamp.
REPLAY_DELAYS_S = (0, 0.03, 0.08, 0.3, 0.9, 1.6, 3.2)


def match_datagrams(senders, receivers):
    """Returns an nftables match for the datagrams between two lists of running routers."""
    source_ports = [port for sender in senders for _, port in sender.list_endpoints("udp")]
    return (f"udp sport {format_set(source_ports)} "
            f"udp dport {format_set(receiver.outside[1] for receiver in receivers)}")


def find_data_ports(router, port_count):
    """Returns the first `port_count` source ports from which a running router sends packets."""
    own_ports = {port for _, port in router.list_endpoints("udp")}
    data_ports = set()

    def capture_datagram():
        segment = capture.recv(MAX_DATAGRAM_SIZE)[IP_HEADER_SIZES[4]:]
        if segment[UDP_HEADER_SIZE] == protocol.DATA:
            data_ports.update(own_ports & {int.from_bytes(segment[:2], "big")})
        return len(data_ports) == port_count

    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as capture:
        wait_until(capture_datagram, f"{router} uses {port_count=} source ports", interval_s=0)
    return data_ports


@contextlib.contextmanager
def drop_datagrams(*matches):
    """Drops on input, so that the sender's system call succeeds."""
    rules = "".join(f"{match} drop; " for match in matches)
    run_nft(f"table {TABLE} {{ chain input {{ type filter hook input priority 0; {rules} }}; }}")
    try:
        yield
    finally:
        run_nft(f"delete table {TABLE}")


class Replayer(BackgroundTask):
    """Repeats each datagram to `routers` after a random delay, also if `drop_datagrams` drops it.

    The senders need `use_offload = false`, since a segmented send is captured as one datagram.
    """

    def __init__(self, routers):
        self._endpoints = {router.outside[1]: router.outside for router in routers}

    def _run(self):
        with (socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as capture,
              socket.socket(type=socket.SOCK_DGRAM) as sender):
            capture.bind(("lo", ETH_P_IP))
            capture.settimeout(0.01)
            sender.bind(("127.0.0.1", 0))
            own_port = sender.getsockname()[1]
            queue = []
            while not self._stop_event.is_set():
                with contextlib.suppress(TimeoutError):
                    segment = capture.recv(MAX_DATAGRAM_SIZE)[IP_HEADER_SIZES[4]:]
                    source_port, port = struct.unpack_from("!HH", segment)
                    if source_port != own_port and port in self._endpoints:
                        due_time = time.monotonic() + random.choice(REPLAY_DELAYS_S)
                        heapq.heappush(queue, (due_time, segment[UDP_HEADER_SIZE:], port))
                while queue and queue[0][0] <= time.monotonic():
                    _, datagram, port = heapq.heappop(queue)
                    sender.sendto(datagram, self._endpoints[port])
