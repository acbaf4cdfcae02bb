"""Builds IP packets. The addresses in them are data only: nothing is ever sent to one."""

import ipaddress
import socket
import struct

HOP_LIMIT = 64
IP_HEADER_SIZES = {4: 20, 6: 40}
UDP_HEADER_SIZE = 8


def compute_checksum(data):
    """Returns the Internet checksum (RFC 1071), with zero written as 0xFFFF."""
    padded = data + bytes(len(data) % 2)
    return (0xFFFF - int.from_bytes(padded, "big") % 0xFFFF).to_bytes(2, "big")


def build_ip_packet(source, destination, protocol, payload):
    """Returns an IPv4 or IPv6 packet, according to the version of the addresses."""
    source, destination = ipaddress.ip_address(source), ipaddress.ip_address(destination)
    assert source.version == destination.version, f"{source=} and {destination=} differ in version"
    addresses = source.packed + destination.packed
    if source.version == 6:
        header = struct.pack("!IHBB", 6 << 28, len(payload), protocol, HOP_LIMIT)
        return header + addresses + payload
    total_size = IP_HEADER_SIZES[4] + len(payload)
    header = struct.pack("!BBHHHBB", 0x45, 0, total_size, 0, 0, HOP_LIMIT, protocol)
    return header + compute_checksum(header + addresses) + addresses + payload


def build_udp_packet(source, destination, payload=b"", source_port=40000, destination_port=9):
    """Returns an IP packet that holds a UDP datagram with a valid checksum."""
    size = UDP_HEADER_SIZE + len(payload)
    header = struct.pack("!HHH", source_port, destination_port, size)
    pseudo_header = (ipaddress.ip_address(source).packed + ipaddress.ip_address(destination).packed
                     + struct.pack("!HH", socket.IPPROTO_UDP, size))
    checksum = compute_checksum(pseudo_header + header + payload)
    return build_ip_packet(source, destination, socket.IPPROTO_UDP, header + checksum + payload)
