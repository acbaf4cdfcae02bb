"""What a ready router does with each input, implemented from docs/protocol.md and docs/rules.md.

All addresses of members are enforced, and no member has customers or a second router.
"""

import collections
import ipaddress
from typing import NamedTuple

from differential import payloads
from support import protocol

INSIDE, UPSTREAM, OUTSIDE = "inside", "upstream", "outside"
TOLERANCE_NS = 1_500_000_000
REPLAY_WINDOW_SIZE = 8128


class Input(NamedTuple):
    """A bare packet from `INSIDE` or `UPSTREAM`, or a UDP payload for the endpoint `OUTSIDE`."""

    origin: str
    data: bytes
    traffic_class: int = 0


class Output(NamedTuple):
    """A packet for `INSIDE`, `UPSTREAM` or the peer with that name."""

    target: str
    packet: bytes
    # The fields of the stamp that the protocol prescribes, which it does only for a border.
    stamp: int | None = None


class RouterModel:
    """`next_hops` maps each member to the name of the peer that leads to it, or to `INSIDE`."""

    def __init__(self, router, worker_count, peers, next_hops):
        self.outputs = []
        self.drop_counts = collections.Counter()
        self._is_border = router.kind == "border"
        self._worker_count = worker_count
        self._peers = {(peer.header.is_for_edge, peer.header.sender): peer for peer in peers}
        self._sides = {peer.name: peer.header.is_for_edge for peer in peers}
        self._networks = [(ipaddress.ip_network(prefix), next_hop)
                          for member, next_hop in next_hops.items() for prefix in member.prefixes]
        self._sequences = collections.defaultdict(set)
        self._reassembler = payloads.Reassembler()
        # By source address and identity: whether a delivered packet or a copy of it was resent.
        self._delivered = {}

    def process_input(self, item, now_ns):
        if item.origin == OUTSIDE:
            self._record_result(self._process_datagram(item, now_ns))
        elif payloads.measure_packet(item.data) == 0:
            self._record_result("malformed")
        else:
            self._record_result(self._route_bare_packet(item.origin, item.data))

    def _record_result(self, result):
        """`result` is an `Output`, a drop reason or None, as for all methods below."""
        if isinstance(result, Output):
            self.outputs.append(result)
        elif result is not None:
            self.drop_counts[result] += 1

    def _find_next_hops(self, packet):
        return [next((next_hop for network, next_hop in self._networks if address in network), None)
                for address in payloads.get_addresses(packet)]

    def _route_bare_packet(self, origin, packet):
        sender, receiver = self._find_next_hops(packet)
        if origin == INSIDE:
            return Output(receiver or UPSTREAM, packet) if sender == INSIDE else "source_not_owned"
        if self._is_border or sender is not None:
            return "missing_tag"
        return Output(INSIDE, packet) if receiver == INSIDE else "no_route"

    def _check_header(self, datagram, now_ns):
        if (len(datagram) < protocol.PAYLOAD.start
                or not protocol.DATA <= datagram[0] <= protocol.FRAGMENT):
            return "malformed"
        header = protocol.parse_header(datagram)
        if (header.stream >> 48) % 256 not in (0, self._worker_count):
            return "wrong_queue"
        if abs(header.timestamp_ns - now_ns) > TOLERANCE_NS:
            # The timestamp is signed.
            is_future = now_ns < header.timestamp_ns < 2**63
            return "future_timestamp" if is_future else "expired_timestamp"
        if (peer := self._peers.get((header.is_for_edge, header.sender))) is None:
            return "unknown_peer"
        if header.version_and_type != protocol.PROBE and not header.flags & protocol.DATA_KEY:
            # The comparison counts `before_restart` under this reason.
            return "expired_timestamp"
        if header.selectors != peer.header.selectors:
            return "unknown_seed"
        is_authentic = peer.compute_tag(datagram) == datagram[protocol.TAG]
        return None if is_authentic else "tag_mismatch"

    def _process_datagram(self, item, now_ns):
        if reason := self._check_header(item.data, now_ns):
            is_probe = item.data[0] == protocol.PROBE
            return None if is_probe and reason not in ("malformed", "tag_mismatch") else reason
        header = protocol.parse_header(item.data)
        payload = item.data[protocol.PAYLOAD]
        records = [(header.sequence, payload)]
        if header.version_and_type == protocol.FRAGMENT:
            records = [self._reassembler.add_fragment(header, payload)]
        elif header.version_and_type == protocol.DATA:
            records = self._reassembler.add_parts(header, payload)
        for sequence, record in records:
            if record is not None and (
                    reason := self._process_payload(item, header, sequence, record, now_ns)):
                return reason
        return None

    def _process_payload(self, item, header, sequence, payload, now_ns):
        peer = self._peers[header.is_for_edge, header.sender]
        packets = [] if header.version_and_type == protocol.PROBE else payloads.parse_data(payload)
        if packets is None:
            return "malformed"
        sequences = self._sequences[peer.name, header.stream, header.queue % self._worker_count]
        if sequence in sequences or max(sequences, default=0) - sequence >= REPLAY_WINDOW_SIZE:
            return "replay"
        sequences.add(sequence)
        for stamp, packet in packets:
            marked = apply_ecn(item.traffic_class % 4, packet)
            self._record_result(
                self._route_tagged_packet(peer, stamp, marked, now_ns) if marked else "congestion")
        return None

    def _route_tagged_packet(self, peer, stamp, packet, now_ns):
        sender, receiver = self._find_next_hops(packet)
        if sender != peer.name:
            return "source_not_owned"
        if receiver == INSIDE:
            return self._deliver_packet(stamp, packet, now_ns)
        if receiver is None or self._sides[receiver] == self._sides[sender]:
            return "no_route"
        is_diverted = stamp & (protocol.RESENT | protocol.DIVERTED) != 0
        return Output(receiver, packet,
                      stamp & payloads.IDENTITY_MASK | is_diverted * protocol.DIVERTED)

    def _deliver_packet(self, stamp, packet, now_ns):
        age_ns = (((now_ns >> 24) - (stamp >> 40) + 2**13) % 2**14 - 2**13) << 24
        if not -TOLERANCE_NS <= age_ns <= 2 * TOLERANCE_NS:
            return "expired_timestamp" if age_ns > 0 else "future_timestamp"
        key = payloads.get_addresses(packet)[0], stamp & payloads.IDENTITY_MASK
        is_repeated = key in self._delivered
        self._delivered[key] = self._delivered.get(key) or stamp & protocol.RESENT != 0
        return None if is_repeated and self._delivered[key] else Output(INSIDE, packet)


def apply_ecn(outer_ecn, packet):
    """Returns the packet that leaves a tunnel, or None if it is dropped (RFC 6040, figure 4)."""
    dscp, inner_ecn = divmod(payloads.get_traffic_class(packet), 4)
    if inner_ecn == payloads.NOT_ECT:
        return None if outer_ecn == payloads.CE else packet
    if outer_ecn == payloads.CE or (outer_ecn, inner_ecn) == (payloads.ECT1, payloads.ECT0):
        return payloads.set_traffic_class(packet, 4 * dscp + outer_ecn)
    return packet
