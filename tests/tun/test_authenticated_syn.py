"""The MSS clamp must not change a SYN whose options TCP-AO (RFC 5925) authenticates."""

import ipaddress
import socket
import struct

import pytest

from carrier.host_traffic import open_socket
from support.packets import compute_checksum

TCP_AO_KIND = 29
MSS_OPTION = struct.pack("!BBH", 2, 4, 1460)


def build_authenticated_syn(source, destination):
    options = MSS_OPTION + bytes([TCP_AO_KIND, 16, 1, 1]) + bytes(range(12))
    header = struct.pack("!HHIIBBH", 40000, 5001, 1, 0, (20 + len(options)) << 2, 2, 65535)
    pseudo_header = (ipaddress.ip_address(source).packed + ipaddress.ip_address(destination).packed
                     + struct.pack("!HH", socket.IPPROTO_TCP, 20 + len(options)))
    return header + compute_checksum(pseudo_header + header + options) + bytes(2) + options


@pytest.mark.parametrize("is_sender_member", [True, False], ids=["member", "control"])
def test_authenticated_syn_arrives_unchanged(pair, is_sender_member):
    client, server = pair.alpha.host if is_sender_member else pair.non_member, pair.beta.host
    segment = build_authenticated_syn(client.addresses[4], server.addresses[4])
    arguments = socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP
    with open_socket(client, *arguments) as sender, open_socket(server, *arguments) as receiver:
        receiver.settimeout(10)
        sender.bind((client.addresses[4], 0))
        sender.sendto(segment, (server.addresses[4], 0))
        assert receiver.recv(2048)[20:].hex() == segment.hex()
