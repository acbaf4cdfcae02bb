"""Flows of numbered packets that a receiver can identify and verify without any shared table.

A packet is its flow's constant template followed by a trailer: the sequence number and its
complement. The trailer adds zero to the UDP checksum, and any changed byte either breaks the
trailer or yields a template that no flow has.
"""

import itertools
import random
import struct
from ipaddress import ip_address
from typing import NamedTuple

from support.packets import IP_HEADER_SIZES, UDP_HEADER_SIZE, build_udp_packet

TRAILER = struct.Struct("!II")
SEQUENCE_MASK = 0xFFFFFFFF
PACKET_SIZES = (64, 576, 65, 1400, 64, 333, 1500)


class Flow(NamedTuple):
    label: str
    # The UDP endpoint to which the packets are sent.
    target: tuple
    template: bytes
    # The member that should deliver the packets, or None if none may.
    receiver: str | None
    # Those that deliver them instead of `receiver` after a change of ownership.
    other_receivers: tuple = ()

    def __repr__(self):
        return self.label

    def build_packet(self, sequence):
        return self.template + TRAILER.pack(sequence, sequence ^ SEQUENCE_MASK)


def parse_packet(packet):
    """Returns (template, sequence). A packet without a valid trailer is its own template."""
    if len(packet) > TRAILER.size:
        sequence, complement = TRAILER.unpack_from(packet, -TRAILER.size)
        if sequence ^ complement == SEQUENCE_MASK:
            return packet[:-TRAILER.size], sequence
    return packet, 0


def build_template(source, destination, size=64):
    """Returns a unique template for packets of `size` bytes between two `ipaddress` objects."""
    filler_size = size - IP_HEADER_SIZES[source.version] - UDP_HEADER_SIZE - TRAILER.size
    payload = random.randbytes(filler_size) + TRAILER.pack(0, SEQUENCE_MASK)
    source_port = random.randrange(1024, 65536)
    return build_udp_packet(source, destination, payload, source_port)[:-TRAILER.size]


def create_flow(sender, receiver, version=4, size=64):
    """Returns a genuine flow between two members."""
    template = build_template(sender.get_address(version), receiver.get_address(version), size)
    return Flow(f"{sender}>{receiver}/IPv{version}/{size}", sender.inside, template, receiver.name)


def create_flows(pairs):
    """Returns an IPv4 and an IPv6 flow, of mixed sizes, for each (sender, receiver) pair."""
    sizes = itertools.cycle(PACKET_SIZES)
    return [create_flow(*pair, version, next(sizes)) for pair in pairs for version in (4, 6)]


def create_mesh_flows(members):
    return create_flows(itertools.permutations(members, 2))


def create_spoofed_flows(victim, receiver):
    """Returns flows that claim the address of `victim`, without a tag, at both receiver ports."""
    return [Flow(f"spoofed {victim}>{receiver}.{port}/IPv{version}", getattr(receiver, port),
                 build_template(victim.get_address(version), receiver.get_address(version)), None)
            for port in ("inside", "outside") for version in (4, 6)]


def create_bare_flow(target, source, destination, receiver):
    template = build_template(ip_address(source), ip_address(destination))
    return Flow(f"{source}>{destination}", target, template, receiver)
