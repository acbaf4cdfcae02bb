"""Sends Ethernet frames across a link. The contents of a frame follow its MAC addresses."""

import socket
import struct
import time

from carrier.capture import ETH_P_ALL
from carrier.host_traffic import open_socket
from support.waiting import DEFAULT_TIMEOUT_S

# Of two stations that do not exist, so that no kernel reacts to the frames.
MAC_ADDRESSES = bytes.fromhex("020000000a01 020000000a02")
SOL_PACKET, PACKET_AUXDATA, TP_STATUS_VLAN_VALID = 263, 8, 1 << 4


def add_ether_type(packet):
    return bytes.fromhex("0800" if packet[0] >> 4 == 4 else "86dd") + packet


def open_frame_socket(interface):
    frame_socket = open_socket(interface.host, socket.AF_PACKET, socket.SOCK_RAW)
    frame_socket.setsockopt(SOL_PACKET, PACKET_AUXDATA, 1)
    frame_socket.settimeout(DEFAULT_TIMEOUT_S)
    frame_socket.bind((interface.name, ETH_P_ALL))
    return frame_socket


def receive_contents(frame_socket):
    """Returns the next test frame after its addresses, with the tag that the kernel removed."""
    deadline = time.monotonic() + DEFAULT_TIMEOUT_S
    while time.monotonic() < deadline:
        frame, [(_, _, details)], _, _ = frame_socket.recvmsg(2048, 64)
        if frame.startswith(MAC_ADDRESSES):
            status, tag, tag_type = struct.unpack("I12xHH", details)
            prefix = struct.pack("!HH", tag_type, tag) if status & TP_STATUS_VLAN_VALID else b""
            return prefix + frame.removeprefix(MAC_ADDRESSES)
    raise TimeoutError("only other frames have arrived")


def check_frames(interface, expected, dropped=()):
    """Asserts that of the contents sent on `interface`, only `expected` reach its peer."""
    with open_frame_socket(interface) as sender, open_frame_socket(interface.peer) as receiver:
        for contents in dropped:
            sender.send(MAC_ADDRESSES + contents)
        # The second round would follow a frame of `dropped` that the first had overtaken.
        for contents in 2 * expected:
            sender.send(MAC_ADDRESSES + contents)
            assert receive_contents(receiver) == contents
