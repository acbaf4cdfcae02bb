"""The packets that one permanent member sends, and the attacks on it and on its borders."""

import ipaddress

from history.nodes import select_members, select_nodes
from history.record_files import record_part
from support.flows import Flow, build_template, create_flows, create_spoofed_flows
from support.peer import Peer, create_route_flows
from support.promises import MEMBERSHIP_DEADLINE_S
from support.traffic import Recorder, Sender, send_segments
from support.waiting import sleep_until

NON_MEMBER_ADDRESSES = [ipaddress.ip_address("192.0.2.1"), ipaddress.ip_address("2001:db8::1")]
NON_MEMBER_PACKET_RATE = 200
# Forged datagrams per packet of the main sender.
FLOOD_SHARE = 0.1
# A round costs one system call per flow, whatever the number of its packets.
ROUND_INTERVAL_S = 0.004
FLOOD_ROUND_INTERVAL_S = 0.02


class CopiedTagFlood(Sender):
    """Sends each batch of packets under the current, correct header and tag of another packet."""

    def __init__(self, peer, routes, packet_rate):
        flows = create_route_flows("copied tag flood", peer.node, routes)
        super().__init__([flow._replace(receiver=None) for flow in flows], packet_rate,
                         FLOOD_ROUND_INTERVAL_S)
        self._peer = peer
        self._routers = {router.outside: router for router, _ in routes}

    def _send_packets(self, sender, flow, sequences):
        other_packet = flow.build_packet(sequences.stop)
        datagram = self._peer.build_datagram(self._routers[flow.target], other_packet)
        header = datagram.removesuffix(other_packet)
        send_segments(sender, [header + flow.build_packet(sequence) for sequence in sequences],
                      flow.target)


def create_non_member_flows(router):
    flows = []
    for address in NON_MEMBER_ADDRESSES:
        own_address = router.get_address(address.version)
        flows += [Flow(f"{address}>{router}", router.outside, build_template(address, own_address),
                       router.member_name),
                  Flow(f"{router}>{address}", router.inside, build_template(own_address, address),
                       f"{router.member_name}.upstream")]
    return flows


def create_mapped_source_flow(victim, receiver):
    """A dual-stack server would answer these IPv6 packets at the IPv4 address of `victim`."""
    source = ipaddress.ip_address(f"::ffff:{victim.get_address(4)}")
    return Flow(f"spoofed {source}>{receiver}", receiver.outside,
                build_template(source, receiver.get_address(6)), None)


def record_member_traffic(lab, record_directory, nodes, member, workload):
    own_routers = [node for node in nodes if node.member_name == member.name]
    with record_part(record_directory) as history, Recorder(own_routers) as recorder:
        others = [other for other in select_members(nodes) if other != member]
        distant = next(other for other in others if other.alliance != member.alliance)
        routes = [(border, distant) for border in select_nodes(nodes, "border", member.alliance)]
        flows = create_flows([(router, other) for router in (own_routers[0], own_routers[-1])
                              for other in others])
        bare_flows = [create_mapped_source_flow(distant, member)]
        for router in own_routers:
            for victim in others[0], others[-1]:
                flows += create_spoofed_flows(victim, router)
            bare_flows += create_non_member_flows(router)
        sender = Sender(flows, workload.packet_rate, ROUND_INTERVAL_S)
        non_member_sender = Sender(bare_flows, NON_MEMBER_PACKET_RATE)
        flood = CopiedTagFlood(Peer(lab, member), routes, workload.packet_rate * FLOOD_SHARE)
        history.recordings.append(recorder.deliveries)
        history.member_logs.append(sender.log)
        history.non_member_logs.append(non_member_sender.log)
        history.other_logs.append(flood.log)
        sleep_until(workload.start_time)
        with sender, non_member_sender, flood:
            sleep_until(workload.end_time)
        # A member that joins at the end has yet to be validated.
        sleep_until(workload.end_time + MEMBERSHIP_DEADLINE_S)
