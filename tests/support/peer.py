"""Sends tagged datagrams with the key of a lab's router, valid or invalid."""

import collections
import functools
import itertools
import secrets
import time

from support import protocol
from support.flows import Flow, build_template
from support.promises import PERIOD_S, TIMESTAMP_TOLERANCE_S
from support.traffic import Sender

RECEIVER_NONCE_VERSION = 5
RATE_PER_GENUINE_FLOW = 20
RATE_PER_FORGED_FLOW = 2


class Peer:
    """Acts as `node` in `alliance`, with the seeds that the registry has now. It never updates.

    It always uses the nonce of the receiver's current process, as an attacker on the path could.
    """

    def __init__(self, lab, node, alliance=None, clock_offset_s=0):
        # The timeout outlasts the longest registry outage that a test injects.
        state = lab.read_registry(alliance or node.alliance, "--verbose", "--timeout", "90")
        self.node = node
        self._seeds = {router["name"]: protocol.select_sending_seed(router)
                       for participant in [state["edge"], *state["members"]]
                       for router in participant["routers"]}
        self._edge_names = {router["name"] for router in state["edge"]["routers"]}
        self.seed = self._seeds.pop(node.name)
        private_key = lab.read_key(node, "exchange-1.pem")
        alliance_id = bytes.fromhex(state["alliance_id"])
        self.pair_seeds = {
            name: protocol.derive_pair_seed(private_key, alliance_id, self.seed, seed)
            for name, seed in self._seeds.items()}
        # The listing of release 0.4.0 lacks this key.
        uses_nonces = state.get("active_version", 0) >= RECEIVER_NONCE_VERSION
        self._flags = protocol.DATA_KEY * uses_nonces
        self._clock_offset_s = clock_offset_s
        self._streams = {name: (secrets.randbits(48), itertools.count()) for name in self._seeds}

    def build_datagram(self, receiver, packet, age_s=0):
        return self.build_bundle(receiver, [packet], age_s)

    def build_bundle(self, receiver, packets, age_s=0, padding=b""):
        stream, sequences = self._streams[receiver.name]
        timestamp_ns = time.time_ns() + int((self._clock_offset_s - age_s) * 1e9)
        payload = b"".join(
            protocol.build_stamp(timestamp_ns, stream % 256, secrets.randbits(32)) + packet
            for packet in packets) + padding
        header = protocol.Header(
            version_and_type=protocol.DATA, queue=stream % 256, sender=self.seed.router_id,
            selectors=self.seed.selector << 4 | self._seeds[receiver.name].selector,
            flags=self._flags | protocol.FOR_EDGE * (receiver.name in self._edge_names),
            timestamp_ns=timestamp_ns, stream=stream, sequence=next(sequences))
        return protocol.seal_datagram(self.pair_seeds[receiver.name], header, payload,
                                      receiver.read_nonce())


def create_route_flows(label, source, routes):
    return [Flow(f"{label} {source}>{router}>{receiver}/IPv{version}", router.outside,
                 build_template(source.get_address(version), receiver.get_address(version)),
                 receiver.name) for router, receiver in routes for version in (4, 6)]


class TaggedSender(Sender):
    """Sends correct datagrams with the addresses of `source`, which defaults to the peer's member.

    A route is the router that gets the datagrams and the member that should deliver them. Each
    datagram is followed by a replay of an earlier one, which may have been for another router.
    """

    def __init__(self, peer, routes, source=None, replay_distance=32):
        flows = create_route_flows("keyed", source or peer.node, routes)
        super().__init__(flows, RATE_PER_GENUINE_FLOW * len(flows))
        self.recent_datagrams = collections.deque(maxlen=replay_distance)
        self._peer = peer
        self._routers = {router.outside: router for router, _ in routes}

    def _send_packets(self, sender, flow, sequences):
        for packet in map(flow.build_packet, sequences):
            datagram = self._peer.build_datagram(self._routers[flow.target], packet)
            sender.sendto(datagram, flow.target)
            self.recent_datagrams.append(datagram)
            sender.sendto(self.recent_datagrams[0], flow.target)


def forge_random_tag(peer, router, packet):
    return protocol.replace_tag(peer.build_datagram(router, packet),
                                secrets.token_bytes(protocol.TAG_SIZE))


def forge_copied_tag(peer, router, packet):
    other_packet = packet[:-1] + bytes([packet[-1] ^ 1])
    return peer.build_datagram(router, other_packet).replace(other_packet, packet)


FORGERIES = {
    "random tag": forge_random_tag,
    "copied tag": forge_copied_tag,
    # A receiver's clock may be 400 ms behind.
    "expired": functools.partial(Peer.build_datagram, age_s=TIMESTAMP_TOLERANCE_S + 0.5),
    "previous epoch": functools.partial(Peer.build_datagram, age_s=PERIOD_S),
    # Still in the future when a paused router resumes and reads it.
    "future": functools.partial(Peer.build_datagram, age_s=-120),
}


class ForgingSender(Sender):
    """Sends each of `FORGERIES`, and correct tags on packets with the addresses of `victims`."""

    def __init__(self, peer, routes, victims, source=None):
        cases = [(label, source or peer.node, forge) for label, forge in FORGERIES.items()]
        cases += [("stolen source", victim, Peer.build_datagram) for victim in victims]
        self._forgers = {flow._replace(receiver=None): forge for label, member, forge in cases
                         for flow in create_route_flows(label, member, routes)}
        super().__init__(list(self._forgers), RATE_PER_FORGED_FLOW * len(self._forgers))
        self._peer = peer
        self._routers = {router.outside: router for router, _ in routes}

    def _send_packets(self, sender, flow, sequences):
        for packet in map(flow.build_packet, sequences):
            datagram = self._forgers[flow](self._peer, self._routers[flow.target], packet)
            sender.sendto(datagram, flow.target)
