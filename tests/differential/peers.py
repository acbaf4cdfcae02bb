"""The receiving half of a router's peer."""

import collections
import itertools
import secrets
import time

from differential import payloads
from support import protocol
from support.waiting import wait_until


class ReceivingPeer:
    """Verifies and acknowledges what `router` sends to a peer.

    `keys` is that peer's `support.peer.Peer`, and `router_id` identifies `router` in its alliance.
    """

    def __init__(self, keys, router, router_id):
        self._router_id = router_id
        self.name = keys.node.name
        self.pair_seed = keys.pair_seeds[router.name]
        # A valid header of a datagram for `router`.
        self.header = protocol.parse_header(keys.build_bundle(router, []))
        self._router = router
        # The peer's real process still runs, and can announce its nonce to `router` at any time.
        self._own_nonce = keys.node.read_nonce()
        self._reassembler = payloads.Reassembler()
        self._sequences = collections.defaultdict(set)
        # By stream: the newest header that has not been acknowledged.
        self._pending_headers = {}
        self._own_stream = secrets.randbits(48)
        self._own_sequences = itertools.count()

    def compute_tag(self, datagram):
        """Returns the tag that belongs in a datagram for the router."""
        return protocol.compute_tag(self.pair_seed, datagram, self._router.read_nonce())

    def seal_datagram(self, header, payload):
        return protocol.seal_datagram(self.pair_seed, header, payload, self._router.read_nonce())

    def receive_datagram(self, datagram, traffic_class):
        """Returns the pairs of a stamp and a packet that `datagram` contains or completes."""
        header, payload = protocol.parse_header(datagram), datagram[protocol.PAYLOAD]
        if header.sender != self._router_id:
            # The lab's other routers also probe this peer.
            return []
        has_packets = header.version_and_type in (protocol.DATA, protocol.FRAGMENT)
        assert header.flags & protocol.DATA_KEY == protocol.DATA_KEY * has_packets
        assert datagram[protocol.TAG] == protocol.compute_tag(self.pair_seed, datagram,
                                                              self._own_nonce)
        records = [(header.sequence, payload)]
        if header.version_and_type == protocol.FRAGMENT:
            records = [self._reassembler.add_fragment(header, payload)]
        elif header.version_and_type == protocol.DATA:
            records = self._reassembler.add_parts(header, payload)
        sequences = self._sequences[header.stream]
        assert header.sequence not in sequences, f"{header=} repeats a nonce"
        if records[0][1] is None:
            return []
        sequences.update(sequence for sequence, _ in records)
        if header.version_and_type != protocol.ACKNOWLEDGEMENT or not payload:
            self._pending_headers[header.stream] = header
        if header.version_and_type == protocol.ACKNOWLEDGEMENT and payload:
            # A new process can send its nonce before it has stored it.
            wait_until(lambda: protocol.build_nonce_record(self._router.read_nonce()) in payload,
                       "the nonce file to hold the nonce of the acknowledgement")
        if not has_packets:
            return []
        results = [payloads.parse_data(record) for _, record in records]
        assert None not in results, f"payload={payload.hex()} is malformed"
        packets = [packet for result in results for packet in result]
        assert packets or payloads.starts_with_part(payload), f"{payload=} has no packets"
        for stamp, packet in packets:
            # The router's own resends may have their ECN bits alone. The path simulation checks
            # which ones, because that depends on the timing.
            masks = (0xff, 3) if stamp & protocol.RESEND_COUNT_MASK else (0xff,)
            assert traffic_class in [payloads.get_traffic_class(packet) & mask for mask in masks]
        return packets

    def build_acknowledgements(self):
        while self._pending_headers:
            stream, header = self._pending_headers.popitem()
            own_header = self.header._replace(
                version_and_type=protocol.ACKNOWLEDGEMENT, queue=stream >> 56,
                flags=self.header.flags & ~protocol.DATA_KEY,
                timestamp_ns=time.time_ns(), stream=self._own_stream,
                sequence=next(self._own_sequences))
            yield protocol.seal_datagram(
                self.pair_seed, own_header,
                payloads.build_acknowledgement(header, self._sequences[stream])
                + protocol.build_nonce_record(self._own_nonce))
