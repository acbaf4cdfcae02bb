"""Sends forged acknowledgements to one router of a lab, as fast as a thread can."""

import socket
import time

from support import protocol
from support.traffic import UDP_SEGMENT, BackgroundTask

SEGMENT_COUNT = 64
# Keeps the timestamp within the tolerance.
REFRESH_INTERVAL_S = 0.1


class AcknowledgementFlood(BackgroundTask):
    """The acknowledgements claim to be from `peer`. With a valid tag, all but one are replays."""

    def __init__(self, peer, router, has_valid_tag):
        self._has_valid_tag = has_valid_tag
        self._peer = peer
        self._router = router

    def _run(self):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            while not self._stop_event.is_set():
                datagram = self._peer.build_datagram(self._router, bytes(900))
                datagram = bytes([protocol.ACKNOWLEDGEMENT, *datagram[1:3],
                                  datagram[3] & ~protocol.DATA_KEY]) + datagram[4:]
                if self._has_valid_tag:
                    tag = protocol.compute_tag(self._peer.pair_seeds[self._router.name], datagram)
                    datagram = protocol.replace_tag(datagram, tag)
                batch = datagram * SEGMENT_COUNT
                sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, len(datagram))
                refresh_time = time.monotonic() + REFRESH_INTERVAL_S
                while time.monotonic() < refresh_time:
                    sender.sendto(batch, self._router.outside)
