"""Connects the test to all sides of one router of a lab, in place of its networks and peers.

Each driver has `send_input(item)`, and `receive_outputs(timeout_s)`, which yields the target,
the bytes and the outer traffic class of each datagram or bare packet that the router has sent.
"""

import contextlib
import re
import select
import socket
import subprocess

from differential import payloads
from differential.model import INSIDE, OUTSIDE, UPSTREAM
from support.packets import build_udp_packet
from support.sockets import MAX_DATAGRAM_SIZE, RECEIVE_BUFFER_SIZE, SO_RCVBUFFORCE, bind_receiver

ETH_P_ALL = 3
ETHER_TYPES = {4: b"\x08\x00", 6: b"\x86\xdd"}
ETHERNET_HEADER_SIZE = 14
OUTER_HEADER_SIZE = 28
# No interface has this address, so the kernel ignores the frames that the router sends.
MAC_ADDRESS = bytes([2, 0, 0, 0, 0, 1])


def receive_messages(sockets, timeout_s):
    """Yields each socket that has input, with the result of `recvmsg`, until none has any."""
    while ready_sockets := select.select(sockets, [], [], timeout_s)[0]:
        timeout_s = 0
        for ready in ready_sockets:
            yield ready, ready.recvmsg(MAX_DATAGRAM_SIZE, socket.CMSG_SPACE(1))


class SocketDriver(contextlib.ExitStack):
    """Redirects the datagrams for the endpoints of `peers` to sockets of its own."""

    def __init__(self, lab, router, peers):
        super().__init__()
        self._router = router
        self._sender = self.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        endpoints = {peer.name: (peer.outside[0], 0) for peer in peers}
        if router.kind == "member":
            endpoints |= {INSIDE: router.deliver, UPSTREAM: router.upstream}
        self._targets = {self.enter_context(bind_receiver(endpoint)): target
                         for target, endpoint in endpoints.items()}
        rules = ""
        for peer, receiver in zip(peers, self._targets):
            receiver.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
            rules += f"udp dport {peer.outside[1]} udp dport set {receiver.getsockname()[1]}; "
        subprocess.run(["nft", "table ip differential { chain output { "
                        f"type filter hook output priority raw; {rules} }}; }}"], check=True)
        self.callback(subprocess.run, ["nft", "delete table ip differential"], check=True)

    def send_input(self, item):
        self._sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, item.traffic_class)
        self._sender.sendto(item.data,
                            self._router.inside if item.origin == INSIDE else self._router.outside)

    def receive_outputs(self, timeout_s):
        for receiver, (data, controls, _, _) in receive_messages(self._targets, timeout_s):
            yield self._targets[receiver], data, controls[0][2][0] if controls else None


class DpdkDriver(contextlib.ExitStack):
    """Configures the router with DPDK ports on TAP devices, for its next start."""

    def __init__(self, lab, router, peers):
        super().__init__()
        self._outside = router.outside
        self._peer_names = {peer.outside[1]: peer.name for peer in peers}
        sides = [OUTSIDE] + [INSIDE] * (router.kind == "member")
        self._sockets = {side: self._create_device(side) for side in sides}
        path = lab.get_config_path(router)
        text = re.sub(r"(?m)^(inside|deliver|upstream) = .*\n", "", path.read_text())
        # With one queue the input stays in order, and most of it passes between workers.
        text += ("[dpdk]\nuse_huge_pages = false\ndescriptor_count = 256\n"
                 "[[dpdk.link]]\nmax_queue_count = 1\n")
        for index, side in enumerate(sides):
            text += (f'{side}_device = "net_tap{index},iface={side},persist"\n'
                     f'{side}_next_hop = "{MAC_ADDRESS.hex(":")}"\n')
        path.write_text(text)

    def _create_device(self, name):
        subprocess.run(["ip", "tuntap", "add", name, "mode", "tap", "multi_queue"], check=True)
        self.callback(subprocess.run, ["ip", "link", "delete", name], check=True)
        subprocess.run(["sysctl", "-q", f"net.ipv6.conf.{name}.disable_ipv6=1"], check=True)
        subprocess.run(["ip", "link", "set", name, "txqueuelen", "10000", "up"], check=True)
        device = self.enter_context(socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
        device.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, RECEIVE_BUFFER_SIZE)
        device.bind((name, ETH_P_ALL))
        return device

    def send_input(self, item):
        packet = item.data
        if item.origin == OUTSIDE:
            address, port = self._outside
            packet = payloads.set_traffic_class(
                build_udp_packet(address, address, packet, destination_port=port),
                item.traffic_class)
        self._sockets[INSIDE if item.origin == INSIDE else OUTSIDE].send(
            2 * MAC_ADDRESS + ETHER_TYPES[packet[0] >> 4] + packet)

    def receive_outputs(self, timeout_s):
        for device, (frame, *_) in receive_messages(self._sockets.values(), timeout_s):
            packet = frame[ETHERNET_HEADER_SIZE:]
            assert (frame[:6], frame[12:14]) == (MAC_ADDRESS, ETHER_TYPES[packet[0] >> 4])
            if device is not self._sockets[OUTSIDE]:
                yield INSIDE, packet, None
            elif str(payloads.get_addresses(packet)[0]) != self._outside[0]:
                yield UPSTREAM, packet, None
            else:
                traffic_class = payloads.get_traffic_class(packet)
                assert payloads.set_traffic_class(packet, traffic_class) == packet, "bad checksum"
                assert payloads.measure_packet(packet) == len(packet)
                yield (self._peer_names[int.from_bytes(packet[22:24], "big")],
                       packet[OUTER_HEADER_SIZE:], traffic_class)
