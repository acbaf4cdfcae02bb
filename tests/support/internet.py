"""The network between a lab's members, which carries what their routers send natively."""

import contextlib
import ipaddress
import select
import socket

from support.flows import Flow, build_template
from support.sockets import MAX_DATAGRAM_SIZE, bind_receiver, send_datagrams
from support.traffic import Recorder, Traffic
from support.waiting import wait_until


def get_destination(packet):
    return ipaddress.ip_address(packet[16:20] if packet[0] >> 4 == 4 else packet[24:40])


class Internet(Recorder):
    """Passes each packet from an `upstream` endpoint to the `outside` endpoint of its route."""

    def __init__(self, members):
        super().__init__(members)
        self.routes = {ipaddress.ip_network(prefix): member
                       for member in members for prefix in member.prefixes}

    def _receive_packets(self, receiver, name, router_name):
        if not name.endswith(".upstream"):
            return super()._receive_packets(receiver, name, router_name)
        data, ancillary, _, _ = receiver.recvmsg(MAX_DATAGRAM_SIZE, socket.CMSG_SPACE(4))
        size = int.from_bytes(ancillary[0][2], "little") if ancillary else len(data)
        for packet in (data[offset:offset + size] for offset in range(0, len(data), size)):
            destination = get_destination(packet)
            route = max((network for network in self.routes if destination in network),
                        key=lambda network: network.prefixlen)
            receiver.sendto(packet, self.routes[route].outside)


def create_live_traffic(members, flows):
    """Returns `Traffic` in which a packet also counts if it arrives natively."""
    traffic = Traffic([], flows)
    traffic.recorder = Internet(members)
    return traffic


def is_delivered(lab, target, source, receiver, destination=None):
    """Sends one packet to the endpoint `target`, and waits until it arrives or is dropped."""
    def count_drops():
        return sum(sum((node.drop_counts or {}).values())
                   for node in lab.list_nodes() if node.kind != "replica")

    def has_arrived():
        return bool(select.select([listener], [], [], 0)[0])

    source = ipaddress.ip_address(source)
    destination = ipaddress.ip_address(destination or receiver.get_address(source.version))
    packet = Flow("probe", target, build_template(source, destination), None).build_packet(0)
    with contextlib.closing(bind_receiver(receiver.deliver)) as listener:
        drop_count = count_drops()
        send_datagrams(target, packet)
        wait_until(lambda: has_arrived() or count_drops() > drop_count,
                   f"the packet from {source} is delivered or dropped")
        return has_arrived()


def accepts_untagged(lab, source, receiver):
    return is_delivered(lab, receiver.outside, source, receiver)
