"""A running router and the model get the same random input, and must agree on every packet."""

import collections
import os
import re
import signal
import time

import pytest

from differential import payloads
from differential.drivers import DpdkDriver, SocketDriver
from differential.generator import InputGenerator
from differential.model import INSIDE, OUTSIDE, Input, Output, RouterModel
from differential.peers import ReceivingPeer
from support import protocol
from support.peer import Peer
from support.waiting import DEFAULT_TIMEOUT_S

# Both sides of each size at which a vector of lookups, a group or a batch is full.
BURST_SIZES = [1, 2, *(size + offset for size in (4, 8, 16, 32, 64, 128, 256)
                       for offset in (-1, 0, 1))]
# The values of ZANMERE_MAX_VECTOR_BITS and of worker_count.
VARIANTS = [(512, 1), (256, 1), (128, 1), (0, 1), (512, 3)]
RANDOM_SEED = os.environ.get("ZANMERE_RANDOM_SEED", "0")


class Comparison:
    """One run of the router's process, beside one instance of the model."""

    def __init__(self, router, driver, peers, model):
        self._router = router
        self._driver = driver
        self._peers = {peer.name: peer for peer in peers}
        self._model = model
        self._outputs = []
        # By identity: the packets that peers have received.
        self._received = {}
        self._recovery_count = 0

    def serve_until(self, predicate):
        """Acts as the peers until `predicate` is true or the default timeout has expired."""
        deadline = time.monotonic() + DEFAULT_TIMEOUT_S
        while True:
            self._receive_outputs(timeout_s=0.005)
            for peer in self._peers.values():
                for datagram in peer.build_acknowledgements():
                    self._driver.send_input(Input(OUTSIDE, datagram))
            if predicate() or time.monotonic() > deadline:
                return

    def compare_burst(self, burst):
        now_ns = time.time_ns()
        for item in burst:
            self._model.process_input(item, now_ns)
        expected_outputs = remove_copies(self._model.outputs)
        # The router finds the whole burst in its queue when it continues.
        os.kill(self._router.pid, signal.SIGSTOP)
        try:
            for item in burst:
                self._driver.send_input(item)
        finally:
            os.kill(self._router.pid, signal.SIGCONT)
        self.serve_until(lambda: (
            len(self._outputs) + self._fetch_counts()[0].total()
            >= len(expected_outputs) + self._model.drop_counts.total()))

        drop_counts, recovery_count = self._fetch_counts()
        assert drop_counts == self._model.drop_counts
        assert collections.Counter(self._outputs) == collections.Counter(expected_outputs)
        # A packet that was held or resent may be overtaken.
        if recovery_count == self._recovery_count:
            assert group_by_flow(self._outputs) == group_by_flow(expected_outputs)
        self._recovery_count = recovery_count
        self._outputs, self._model.outputs = [], []

    def check_remaining_outputs(self):
        """Follows the end of the process, which may have sent only copies since the last burst."""
        self._receive_outputs(timeout_s=0.1)
        assert self._outputs == []

    def _receive_outputs(self, timeout_s):
        for target, data, traffic_class in self._driver.receive_outputs(timeout_s):
            if target in self._peers:
                for stamp, packet in self._peers[target].receive_datagram(data, traffic_class):
                    self._record_tagged_packet(target, stamp, packet)
            elif not is_packet_too_big(data):
                self._outputs.append(Output(target, data))

    def _record_tagged_packet(self, target, stamp, packet):
        """A late acknowledgement causes further copies, which must equal the first."""
        identity = stamp & payloads.IDENTITY_MASK
        if identity in self._received:
            first_stamp, first_output = self._received[identity]
            assert first_output == (target, packet) and (stamp | first_stamp) & protocol.RESENT
            return
        self._received[identity] = stamp, (target, packet)
        is_border = self._router.kind == "border"
        self._outputs.append(
            Output(target, packet, identity | stamp & protocol.DIVERTED if is_border else None))

    def _fetch_counts(self):
        """Returns the drops by reason, and the number of held and resent packets."""
        metrics = self._router.fetch_metrics()
        drop_counts = collections.Counter({
            match[1]: int(count) for series, count in metrics.items()
            if (match := re.fullmatch(r'zanmere_dropped_packets_total\{reason="(\w+)"}', series))})
        # Both reasons apply to an old stamp, and the protocol does not rank them.
        drop_counts["expired_timestamp"] += drop_counts.pop("before_restart")
        # These packets have arrived, but the test was late with their acknowledgements.
        del drop_counts["unacknowledged"]
        return +drop_counts, (metrics["zanmere_held_packets_total"]
                              + metrics["zanmere_resent_packets_total"])


def is_packet_too_big(packet):
    """The router sends these for packets that it splits. The input has no ICMP."""
    return (packet[9], packet[20:22]) == (1, b"\x03\x04") if packet[0] >> 4 == 4 else (
        (packet[6], packet[40:41]) == (58, b"\x02"))


def remove_copies(outputs):
    """Keeps the first of the outputs of a border that have one identity."""
    first_outputs = {}
    for index, output in enumerate(outputs):
        key = ("index", index) if output.stamp is None else output.stamp & payloads.IDENTITY_MASK
        first_outputs.setdefault(key, output)
    return list(first_outputs.values())


def group_by_flow(outputs):
    flows = collections.defaultdict(list)
    for output in outputs:
        if flow := payloads.find_flow(output.packet):
            flows[flow].append(output)
    return flows


@pytest.mark.asan
@pytest.mark.parametrize("driver_type", [SocketDriver, DpdkDriver])
@pytest.mark.parametrize("name", ["t0-r0-m0", "t0-r0-border0"])
def test_router_agrees_with_the_model(require_namespaces, lab, monkeypatch, name, driver_type):
    lab.up("--shape", "2x1x2", "--borders", 1)
    router = lab.get_node(name)
    edge = lab.get_node("t0-border0" if router.kind == "border" else "t0-r0-border0")
    next_hops = {member: INSIDE if member == router else
                 member.name if member.alliance == router.alliance else edge.name
                 for member in lab.list_nodes("member")}
    peer_nodes = [edge, *(member for member in next_hops if next_hops[member] == member.name)]
    peer_keys = [Peer(lab, node) for node in peer_nodes]
    router_ids = [Peer(lab, router, node.alliance).seed.router_id for node in peer_nodes]
    config_path = lab.get_config_path(router)
    lab.kill(router)

    with driver_type(lab, router, peer_nodes) as driver:
        for vector_bit_count, worker_count in VARIANTS:
            monkeypatch.setenv("ZANMERE_MAX_VECTOR_BITS", str(vector_bit_count))
            config_path.write_text(re.sub(r"worker_count = \d+", f"worker_count = {worker_count}",
                                          config_path.read_text()))
            lab.start(router)
            peers = [ReceivingPeer(keys, router, router_id)
                     for keys, router_id in zip(peer_keys, router_ids)]
            model = RouterModel(router, worker_count, peers, next_hops)
            generator = InputGenerator(router, worker_count, peers, next_hops,
                                       f"{RANDOM_SEED} {vector_bit_count} {worker_count}")
            comparison = Comparison(lab.get_node(router), driver, peers, model)
            comparison.serve_until(router.is_ready)
            assert router.is_ready()

            for size in BURST_SIZES:
                for burst in generator.draw_bursts(size):
                    print(f"{vector_bit_count=} {worker_count=} {size=} origin={burst[0].origin}")
                    comparison.compare_burst(burst)
            lab.kill(router)
            comparison.check_remaining_outputs()
