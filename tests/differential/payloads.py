"""The payloads of tagged datagrams and the IP fields that routers read, from docs/protocol.md."""

import ipaddress
import struct

from support import protocol
from support.packets import IP_HEADER_SIZES, compute_checksum

ACKNOWLEDGEMENT = struct.Struct("!BBBBIQQ10x")
ACKNOWLEDGEMENT_RECORD_TYPE = 1
OPTIONAL_RECORD_TYPES = range(0x02, 0x40)
FRAGMENT_HEADER = struct.Struct("!HBB")
PART_HEADER = struct.Struct("!BBHHHI")
PART_RECORD_TYPE = 0x41
MAX_WORKER_COUNT = 64
# The time slot, the lane and the counter of a stamp.
IDENTITY_MASK = 2**54 - 1
NOT_ECT, ECT1, ECT0, CE = range(4)


def measure_packet(data):
    """Returns the size of the IP packet at the start of `data`, or 0 if it has no whole one."""
    version = data[0] >> 4 if len(data) >= IP_HEADER_SIZES[4] else None
    if version == 4:
        size = int.from_bytes(data[2:4], "big")
        return size if IP_HEADER_SIZES[4] <= data[0] % 16 * 4 <= size <= len(data) else 0
    size = IP_HEADER_SIZES[6] + int.from_bytes(data[4:6], "big")
    return size if version == 6 and size <= len(data) else 0


def get_addresses(packet):
    is_ipv4 = packet[0] >> 4 == 4
    fields = (packet[12:16], packet[16:20]) if is_ipv4 else (packet[8:24], packet[24:40])
    return tuple(map(ipaddress.ip_address, fields))


def find_flow(packet):
    """Returns the addresses, the protocol and the ports, or None if the packet has no ports."""
    protocol_number, offset = ((packet[9], packet[0] % 16 * 4) if packet[0] >> 4 == 4
                               else (packet[6], IP_HEADER_SIZES[6]))
    ports = packet[offset:offset + 4]
    return (*get_addresses(packet), protocol_number, ports) if len(ports) == 4 else None


def get_traffic_class(packet):
    return packet[1] if packet[0] >> 4 == 4 else (packet[0] << 4 | packet[1] >> 4) % 256


def set_traffic_class(packet, traffic_class):
    if packet[0] >> 4 == 6:
        return struct.pack("!H", 0x6000 | traffic_class << 4 | packet[1] % 16) + packet[2:]
    result = bytearray(packet)
    result[1], result[10:12] = traffic_class, bytes(2)
    # Unlike a UDP checksum, that of an IPv4 header is never 0xFFFF (RFC 1624).
    result[10:12] = compute_checksum(result[:packet[0] % 16 * 4]).replace(b"\xff\xff", bytes(2))
    return bytes(result)


def parse_data(payload):
    """Returns the pairs of a stamp and a packet, or None if `payload` is malformed."""
    packets = []
    while payload and payload[0] != 0:
        if payload[0] >= 0x80 and (size := measure_packet(payload[protocol.STAMP_SIZE:])):
            size += protocol.STAMP_SIZE
            packets.append((int.from_bytes(payload[:protocol.STAMP_SIZE], "big"),
                            payload[protocol.STAMP_SIZE:size]))
        elif (payload[0] == ACKNOWLEDGEMENT_RECORD_TYPE and len(payload) >= ACKNOWLEDGEMENT.size
              and 1 <= payload[2] <= MAX_WORKER_COUNT):
            size = ACKNOWLEDGEMENT.size + 8 * payload[3]
        elif payload[0] in OPTIONAL_RECORD_TYPES:
            size = 3 + int.from_bytes(payload[1:3], "big")
        else:
            return None
        if size > len(payload):
            return None
        payload = payload[size:]
    return packets


def build_acknowledgement(header, sequences):
    """Acknowledges `sequences` of the stream of `header`, for a ready router with one worker."""
    highest = max(sequences)
    blocks = [0] * min(highest // 64 - min(sequences) // 64 + 1, 32)
    for sequence in sequences:
        if (age := highest // 64 - sequence // 64) < len(blocks):
            blocks[age] |= 1 << sequence % 64
    return (ACKNOWLEDGEMENT.pack(ACKNOWLEDGEMENT_RECORD_TYPE, 1, 1, len(blocks), highest,
                                 header.stream, header.timestamp_ns)
            + struct.pack(f"!{len(blocks)}Q", *blocks))


def split_record(record, count):
    """Returns the payloads of the `count` fragments of a stamp and its packet."""
    size = -(-len(record) // count)
    return [FRAGMENT_HEADER.pack(len(record), index, count) + record[index * size:][:size]
            for index in range(count)]


def split_record_at(record, first_size, sequence):
    """Returns the two part records of a stamp and its packet."""
    sizes = len(record), first_size, len(record) - first_size
    return [PART_HEADER.pack(PART_RECORD_TYPE, index, *sizes, sequence) + part
            for index, part in enumerate([record[:first_size], record[first_size:]])]


def starts_with_part(payload):
    return payload[:1] == bytes([PART_RECORD_TYPE])


class Reassembler:
    def __init__(self):
        self._parts = {}

    def add_parts(self, header, payload):
        """Returns the sequence number and payload of each completed packet, and of the rest."""
        results = []
        while starts_with_part(payload):
            _, index, total_size, first_size, later_size, sequence = (
                PART_HEADER.unpack_from(payload))
            size = (min(later_size, total_size - first_size - (index - 1) * later_size) if index
                    else first_size)
            key = header.sender, header.stream, sequence
            parts = self._parts.setdefault(key, {})
            parts[index] = payload[PART_HEADER.size:][:size]
            payload = payload[PART_HEADER.size + size:]
            if sum(map(len, parts.values())) == total_size:
                results.append((sequence, self._join_parts(key)))
        return results + [(header.sequence, payload)]

    def _join_parts(self, key):
        return b"".join(part for _, part in sorted(self._parts.pop(key).items()))

    def add_fragment(self, header, payload):
        """Returns the first fragment's sequence number, and the whole payload or None."""
        _, index, count = FRAGMENT_HEADER.unpack_from(payload)
        sequence = header.sequence - index
        key = header.sender, header.stream, sequence
        parts = self._parts.setdefault(key, {})
        parts[index] = payload[FRAGMENT_HEADER.size:]
        if len(parts) < count:
            return sequence, None
        return sequence, self._join_parts(key)
