"""Draws valid and invalid input for a router. The addresses in its packets are data only."""

import itertools
import random
import socket
import struct
import time

from differential import payloads
from differential.model import INSIDE, OUTSIDE, REPLAY_WINDOW_SIZE, UPSTREAM, Input
from support import protocol
from support.packets import IP_HEADER_SIZES, build_ip_packet

MTU = 1500
MAX_PAYLOAD_SIZE = MTU - 28 - protocol.PAYLOAD.start
NON_MEMBER_ADDRESSES = {4: "198.51.100.1", 6: "2001:db8::1"}
# With few lanes, the flows of a burst have several packets.
LANES = [0, 1, 2, 63, 64, 255]
STAMP_FLAGS = [0] * 8 + [protocol.RESENT, protocol.RESENT | protocol.DIVERTED]
SECOND_NS = 10**9


class InputGenerator:
    """Takes the arguments of `RouterModel`."""

    def __init__(self, router, worker_count, peers, next_hops, random_seed):
        self._random = random.Random(random_seed)
        self._origins = [OUTSIDE, OUTSIDE, UPSTREAM] + [INSIDE] * (router.kind == "member")
        self._worker_count = worker_count
        self._peers = peers
        self._next_hops = next_hops
        self._counters = itertools.count()
        # By peer, sending worker and receiving worker: the identifier and the highest sequence.
        self._streams = {}

    def draw_bursts(self, size):
        """Yields lists of `size` inputs. Each has one origin, so that it fills one queue."""
        for origin, fault_ratio in zip(self._origins, (0, 0.4, 0.2, 0.2)):
            now_ns, burst = time.time_ns(), []
            while len(burst) < size:
                items = (self._draw_datagrams(fault_ratio, now_ns, burst) if origin == OUTSIDE
                         else [self._draw_bare_packet(origin, fault_ratio)])
                burst += items if len(burst) + len(items) <= size else []
            yield burst

    def _draw_boolean(self, probability):
        return self._random.random() < probability

    def _draw_packet(self, sender, lane, fault_ratio, max_size, traffic_class):
        """The source is usually behind the next hop `sender`, which is None for a non-member.

        A flow has only one lane, so the destination port follows from `lane`.
        """
        version = self._random.choice([4, 6])
        addresses = {member.get_address(version): next_hop
                     for member, next_hop in self._next_hops.items()}
        addresses[NON_MEMBER_ADDRESSES[version]] = None
        is_spoofed = self._draw_boolean(fault_ratio)
        source = self._random.choice(
            [address for address in addresses if is_spoofed or addresses[address] == sender])
        own_addresses = [address for address in addresses if addresses[address] == INSIDE]
        destination = self._random.choice([*addresses, *own_addresses * 6 * (sender != INSIDE)])
        max_size = self._random.choice([min(max_size, 200), max_size]) - IP_HEADER_SIZES[version]
        packet = build_ip_packet(
            source, destination, self._random.choice([socket.IPPROTO_UDP, socket.IPPROTO_TCP, 253]),
            (struct.pack("!HH", 40000, 1000 + lane)
             + self._random.randbytes(max_size))[:self._random.randint(0, max_size)])
        if version == 4 and len(packet) >= 24 and self._draw_boolean(0.1):
            # Four "no operation" options
            packet = b"\x46" + packet[1:20] + b"\x01" * 4 + packet[20:-4]
        return payloads.set_traffic_class(packet, traffic_class)

    def _draw_traffic_class(self):
        return self._random.choice([0, 0, 0, payloads.ECT0, self._random.getrandbits(8)])

    def _draw_bare_packet(self, origin, fault_ratio):
        packet = self._draw_packet(INSIDE if origin == INSIDE else None, self._random.randrange(4),
                                   fault_ratio, MTU, self._draw_traffic_class())
        if self._draw_boolean(fault_ratio / 2):
            packet = packet[:self._random.randrange(1, len(packet))]
        return Input(origin, packet)

    def _draw_record(self, peer, header, lane, fault_ratio, max_size, traffic_class):
        offset_s = self._random.choice([-20, 100]) if self._draw_boolean(fault_ratio / 4) else 0
        flags = self._random.choice(STAMP_FLAGS)
        return (protocol.build_stamp(header.timestamp_ns + offset_s * SECOND_NS, lane,
                                     next(self._counters), flags * (fault_ratio > 0))
                + self._draw_packet(peer.name, lane, fault_ratio, max_size - protocol.STAMP_SIZE,
                                    traffic_class))

    def _draw_header(self, peer, lane, now_ns, sequence_count):
        """The second sending worker does not know the router's worker count."""
        sender_index = self._random.randrange(2)
        assumed_count = 0 if sender_index == 1 else self._worker_count
        state = self._streams.setdefault((peer.name, sender_index, lane % self._worker_count), [
            sender_index << 56 | assumed_count << 48 | self._random.getrandbits(48),
            self._random.randrange(2**16, 2**31)])
        sequence = state[1] + self._random.choice([1] * 20 + [2, 64, 3000])
        state[1] = sequence + sequence_count - 1
        # Random low bits would at times equal the queue secret, and that datagram would overtake.
        timestamp_ns = (now_ns + self._random.randrange(SECOND_NS // 2, SECOND_NS)) >> 16 << 16
        return peer.header._replace(
            queue=lane % (assumed_count or 256), stream=state[0], sequence=sequence,
            timestamp_ns=timestamp_ns)

    def _draw_datagrams(self, fault_ratio, now_ns, earlier_inputs):
        if earlier_inputs and self._draw_boolean(fault_ratio / 4):
            original = self._random.choice(earlier_inputs)
            is_split = (original.data[0] == protocol.FRAGMENT
                        or payloads.starts_with_part(original.data[protocol.PAYLOAD]))
            return [original] * (not is_split)
        peer, lane = self._random.choice(self._peers), self._random.choice(LANES)
        outer_class = traffic_class = self._draw_traffic_class()
        fragment_count = self._random.choice([1] * 30 + [2, 3, 3])
        header = self._draw_header(peer, lane, now_ns, fragment_count)
        if fragment_count > 1:
            record = self._draw_record(peer, header, lane, fault_ratio, MTU, traffic_class)
            if fragment_count == 3 and self._draw_boolean(0.5):
                first_size = self._random.randint(max(len(record) - 1000, 1),
                                                  min(len(record) - 1, 1000))
                parts = payloads.split_record_at(record, first_size, header.sequence + 2)
                return [Input(OUTSIDE, peer.seal_datagram(
                    header._replace(sequence=header.sequence + index), part), traffic_class)
                    for index, part in enumerate(self._random.sample(parts, 2))]
            return [Input(OUTSIDE, peer.seal_datagram(header._replace(
                version_and_type=protocol.FRAGMENT, sequence=header.sequence + index), part),
                traffic_class)
                for index, part in enumerate(payloads.split_record(record, fragment_count))]
        count = self._random.choice([1] * 8 + [2, 3, 20])
        records = [self._draw_record(peer, header, lane, fault_ratio, MAX_PAYLOAD_SIZE // count,
                                     traffic_class) for _ in range(count)]
        payload = b"".join(self._vary_records(records, header, fault_ratio))
        if len(payload) > MAX_PAYLOAD_SIZE:
            return []
        if self._draw_boolean(fault_ratio / 2):
            outer_class = self._random.getrandbits(8)
        if self._draw_boolean(fault_ratio / 2):
            header = self._corrupt_header(header)
        datagram = peer.seal_datagram(header, payload)
        if self._draw_boolean(fault_ratio / 2):
            datagram = self._corrupt_datagram(datagram)
        return [Input(OUTSIDE, datagram, outer_class)]

    def _vary_records(self, records, header, fault_ratio):
        if self._draw_boolean(fault_ratio / 2):
            resent_copy = bytes([records[0][0] | protocol.RESENT >> 56]) + records[0][1:]
            records.insert(self._random.randint(0, len(records)), resent_copy)
        while self._draw_boolean(0.1):
            records.insert(self._random.randint(0, len(records)),
                           self._draw_other_record(header, fault_ratio))
        if self._draw_boolean(fault_ratio / 4):
            records[-1] = records[-1][:self._random.randrange(1, len(records[-1]))]
        elif self._draw_boolean(0.1):
            records.append(bytes(self._random.randint(1, 70)))
        return records

    def _draw_other_record(self, header, fault_ratio):
        if self._draw_boolean(0.5):
            # The router has no such stream, and so ignores this acknowledgement.
            return payloads.build_acknowledgement(header, [header.sequence])
        record_types = [0x40, 0x7f] if self._draw_boolean(fault_ratio) else [0x3e, 0x3f]
        body = self._random.randbytes(self._random.choice([0, 1, 30, 300]))
        return struct.pack("!BH", self._random.choice(record_types), len(body)) + body

    def _corrupt_header(self, header):
        """The datagram gets a correct tag for the result."""
        return header._replace(**self._random.choice([
            {"version_and_type": self._random.choice([protocol.PROBE, 0x24, 0x2f, 0x10, 0x30])},
            {"stream": header.stream | 32 << 48},
            {"timestamp_ns": header.timestamp_ns + self._random.choice([-3, -11, 600]) * SECOND_NS},
            {"sender": self._random.choice([0, 2**32 - 1, self._peers[0].header.sender])},
            {"flags": header.flags ^ self._random.choice([protocol.FOR_EDGE, protocol.DATA_KEY])},
            {"selectors": header.selectors ^ self._random.randint(1, 255)},
            {"sequence": header.sequence - self._random.choice([1, 2, 70, 2 * REPLAY_WINDOW_SIZE])},
        ]))

    def _corrupt_datagram(self, datagram):
        offset = self._random.randrange(1, self._random.choice([41, len(datagram)]))
        if self._draw_boolean(0.2):
            return datagram[:offset]
        # The protocol defines no other values of byte 3. Byte 12 could move the timestamp so near
        # to a limit that the result would depend on the time of arrival.
        bit = 1 if offset in (3, 12) else 1 << self._random.randrange(8)
        return datagram[:offset] + bytes([datagram[offset] ^ bit]) + datagram[offset + 1:]
