"""P1 at every role, with datagrams from an independent implementation of the protocol."""

import time
from typing import NamedTuple

import pytest

from support import protocol
from support.flows import create_flow
from support.lab import Lab
from support.node import Node
from support.peer import ForgingSender, Peer, TaggedSender, create_route_flows
from support.promises import TIMESTAMP_TOLERANCE_S
from support.sockets import MAX_DATAGRAM_SIZE, Capture, bind_receiver, send_datagrams
from support.traffic import Traffic

pytestmark = pytest.mark.asan

# The alliance of the hop, its two routers as (kind, alliance), and the regions of the members at
# the ends of the path.
HOPS = {
    "member_to_member": ("/t0/r0", ("member", "/t0/r0"), ("member", "/t0/r0"), "/t0/r0", "/t0/r0"),
    "member_to_region": ("/t0/r0", ("member", "/t0/r0"), ("border", "/t0/r0"), "/t0/r0", "/t1/r0"),
    "region_to_region": ("/t0", ("border", "/t0/r0"), ("border", "/t0/r1"), "/t0/r0", "/t0/r1"),
    "region_to_top": ("/t0", ("border", "/t0/r0"), ("border", "/t0"), "/t0/r0", "/t1/r0"),
    "top_to_top": ("/", ("border", "/t0"), ("border", "/t1"), "/t0/r0", "/t1/r0"),
    "top_to_region": ("/t1", ("border", "/t1"), ("border", "/t1/r0"), "/t0/r0", "/t1/r0"),
    "region_to_member": ("/t1/r0", ("border", "/t1/r0"), ("member", "/t1/r0"), "/t0/r0", "/t1/r0"),
}


class Hop(NamedTuple):
    peer: Peer
    router: Node
    source: Node
    receiver: Node
    # The members whose addresses `peer` may not use. `receiver` is one of them.
    victims: list


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with Lab(tmp_path_factory.mktemp("spoofing") / "lab") as lab:
        lab.up("--shape", "2x2x3", "--borders", 2, "--workers", 2)
        yield lab


@pytest.fixture(params=HOPS.values(), ids=HOPS)
def hop(request, federation):
    alliance, sender_key, router_key, source_region, receiver_region = request.param
    sender = federation.list_nodes(*sender_key)[0]

    def is_behind_sender(member):
        if sender.kind == "member":
            return member == sender
        is_edge = sender.alliance == alliance
        return member.alliance.startswith(sender.alliance) != is_edge

    return Hop(Peer(federation, sender, alliance), federation.list_nodes(*router_key)[1],
               federation.list_nodes("member", source_region)[0],
               federation.list_nodes("member", receiver_region)[1],
               [member for member in federation.list_nodes("member")
                if not is_behind_sender(member)])


def test_only_genuine_datagrams_pass(federation, hop):
    routes = [(hop.router, hop.receiver)]
    genuine = TaggedSender(hop.peer, routes, hop.source)
    bare_flows = [flow._replace(receiver=None) for victim in (hop.source, hop.receiver)
                  for flow in create_route_flows("bare", victim, routes)]

    with Traffic(federation.list_nodes("member"), bare_flows) as traffic:
        traffic.start_sender(ForgingSender(hop.peer, routes, hop.victims, hop.source))
        traffic.start_sender(genuine)
        time.sleep(2)

    traffic.report.assert_delivered(genuine.flows)


def flip_bit(datagram, index):
    return (int.from_bytes(datagram, "big") ^ 1 << index).to_bytes(len(datagram), "big")


def truncate_datagram(datagram, size):
    return datagram[:size]


@pytest.mark.parametrize("version", [4, 6])
def test_every_flipped_bit_and_truncation_is_dropped(hop, version):
    flow = create_flow(hop.source, hop.receiver, version)
    size = len(hop.peer.build_datagram(hop.router, flow.build_packet(0)))
    mutations = [(flip_bit, index) for index in range(8 * size)]
    mutations += [(truncate_datagram, index) for index in range(size)]
    # It follows each mutation on the same path, so it arrives first only if that was dropped.
    marker = flow.build_packet(1)

    with bind_receiver(hop.receiver.deliver) as deliveries:
        for mutate, index in mutations:
            mutation = mutate(hop.peer.build_datagram(hop.router, flow.build_packet(0)), index)
            send_datagrams(hop.router.outside, mutation,
                           hop.peer.build_datagram(hop.router, marker))
            assert deliveries.recv(MAX_DATAGRAM_SIZE) == marker, (mutate, index)


@pytest.mark.parametrize("age_s", [TIMESTAMP_TOLERANCE_S + 0.01, -2 * TIMESTAMP_TOLERANCE_S])
def test_timestamp_out_of_tolerance_is_dropped(hop, age_s):
    packet, marker = map(create_flow(hop.source, hop.receiver).build_packet, range(2))

    with bind_receiver(hop.receiver.deliver) as deliveries:
        send_datagrams(hop.router.outside, hop.peer.build_datagram(hop.router, packet, age_s),
                       hop.peer.build_datagram(hop.router, marker))
        assert deliveries.recv(MAX_DATAGRAM_SIZE) == marker


def test_each_packet_of_a_bundle_is_classified_separately(hop):
    first, second = map(create_flow(hop.source, hop.receiver).build_packet, range(2))
    spoofed = [create_flow(victim, hop.receiver).build_packet(0) for victim in hop.victims]
    bundle = hop.peer.build_bundle(hop.router, [first, *spoofed, second], padding=bytes(9))

    with bind_receiver(hop.receiver.deliver) as deliveries:
        send_datagrams(hop.router.outside, bundle)
        assert [deliveries.recv(MAX_DATAGRAM_SIZE) for _ in range(2)] == [first, second]


def test_replay_from_another_port_passes_no_router(federation, hop):
    genuine = TaggedSender(hop.peer, [(hop.router, hop.receiver)], hop.source)
    routers = federation.list_nodes("border") + federation.list_nodes("member")

    with Traffic([hop.source, hop.receiver]) as traffic:
        traffic.start_sender(genuine)
        for _ in range(20):
            traffic.wait_for_delivery(genuine)
            for router in routers:
                send_datagrams(router.outside, *list(genuine.recent_datagrams)[-4:])
        traffic.wait_for_delivery(genuine)

    traffic.report.assert_delivered()


def test_captured_datagram_passes_once_and_only_with_its_packet(lab, require_namespaces):
    lab.up("--shape", "1x1x2")
    sender, receiver = lab.list_nodes("member")
    flow = create_flow(sender, receiver)
    captured_packet, other_packet, marker = map(flow.build_packet, range(3))

    with bind_receiver(receiver.deliver) as deliveries, Capture(receiver.outside) as capture:
        send_datagrams(sender.inside, captured_packet)
        assert deliveries.recv(MAX_DATAGRAM_SIZE) == captured_packet
        datagram = next(item for item in capture.read_datagrams() if captured_packet in item)
        send_datagrams(receiver.outside, datagram, datagram.replace(captured_packet, other_packet))
        send_datagrams(sender.inside, marker)
        assert deliveries.recv(MAX_DATAGRAM_SIZE) == marker

    pair_seed = Peer(lab, sender).pair_seeds[receiver.name]
    assert datagram[protocol.TAG] == protocol.compute_tag(pair_seed, datagram,
                                                          receiver.read_nonce())
