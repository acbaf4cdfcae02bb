"""Captures the UDP packets on a link. It knows nothing of the tagged datagram's format."""

import socket
import struct
from typing import NamedTuple

from carrier.host_traffic import FAMILIES, open_socket
from support.packets import IP_HEADER_SIZES, UDP_HEADER_SIZE
from support.sockets import MAX_DATAGRAM_SIZE, RECEIVE_BUFFER_SIZE, SO_RCVBUFFORCE
from support.traffic import BackgroundTask

ETH_P_ALL = 3
ETHER_TYPES = (0x0800, 0x86DD)
POLL_INTERVAL_S = 0.01


class UdpPacket(NamedTuple):
    size: int
    traffic_class: int
    flow_label: int
    source: tuple
    destination: tuple
    payload: bytes


def parse_udp_packet(packet):
    """Returns None for an IP packet of another protocol."""
    version = packet[0] >> 4
    if version == 4:
        traffic_class, protocol, *addresses = struct.unpack_from("!xB7xB2x4s4s", packet)
        flow_label = 0
    else:
        first_word, protocol, *addresses = struct.unpack_from("!I2xBx16s16s", packet)
        traffic_class, flow_label = first_word >> 20 & 0xFF, first_word & 0xFFFFF
    if protocol != socket.IPPROTO_UDP:
        return None
    offset = IP_HEADER_SIZES[version]
    endpoints = zip((socket.inet_ntop(FAMILIES[version], address) for address in addresses),
                    struct.unpack_from("!HH", packet, offset))
    return UdpPacket(len(packet), traffic_class, flow_label, *endpoints,
                     packet[offset + UDP_HEADER_SIZE:])


class LinkCapture(BackgroundTask):
    """Appends the packets of both directions to `packets` while its context is open."""

    def __init__(self, interface):
        self.packets = []
        self._socket = open_socket(interface.host, socket.AF_PACKET, socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, RECEIVE_BUFFER_SIZE)
        self._socket.settimeout(POLL_INTERVAL_S)
        self._socket.bind((interface.name, ETH_P_ALL))

    def list_packets(self, flow):
        """Returns the packets that belong to `flow` or carry it. There must be one."""
        packets = [packet for packet in self.packets if flow.template in packet.payload]
        assert packets, f"{flow} did not cross the captured link"
        return packets

    def _handle_packet(self, packet):
        self.packets.append(packet)

    def _run(self):
        with self._socket:
            while not self._stop_event.is_set():
                try:
                    data, (_, ether_type, *_) = self._socket.recvfrom(MAX_DATAGRAM_SIZE)
                except TimeoutError:
                    continue
                if ether_type in ETHER_TYPES and (packet := parse_udp_packet(data)):
                    self._handle_packet(packet)
