"""Sends and receives single datagrams. `support.traffic` does the same for continuous load."""

import contextlib
import socket

from support.packets import IP_HEADER_SIZES, UDP_HEADER_SIZE
from support.waiting import DEFAULT_TIMEOUT_S

MAX_DATAGRAM_SIZE = 65535
RECEIVE_BUFFER_SIZE = 32 << 20
SO_RCVBUFFORCE = 33


def bind_receiver(endpoint, family=socket.AF_INET):
    """Returns a UDP socket, with a large buffer, whose `recv` raises after the default timeout."""
    receiver = socket.socket(family, socket.SOCK_DGRAM)
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_SIZE)
    with contextlib.suppress(PermissionError):
        receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, RECEIVE_BUFFER_SIZE)
    receiver.settimeout(DEFAULT_TIMEOUT_S)
    receiver.bind(endpoint)
    return receiver


def send_datagrams(endpoint, *datagrams):
    """Sends `datagrams` in order, from one new source port."""
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for datagram in datagrams:
            sender.sendto(datagram, endpoint)


class Capture(socket.socket):
    """Copies the datagrams that are sent to a loopback endpoint. Needs root.

    A segmented send appears as one datagram.
    """

    def __init__(self, endpoint):
        super().__init__(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
        self.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 4 * RECEIVE_BUFFER_SIZE)
        self.setblocking(False)
        self._port = endpoint[1]

    def read_datagrams(self):
        """Yields the datagrams that have been captured and not yet read."""
        with contextlib.suppress(BlockingIOError):
            while True:
                segment = self.recv(MAX_DATAGRAM_SIZE)[IP_HEADER_SIZES[4]:]
                if int.from_bytes(segment[2:4], "big") == self._port:
                    yield segment[UDP_HEADER_SIZE:]
