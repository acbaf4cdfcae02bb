"""UDP flows and TCP connections between the kernels of the testbed's hosts."""

import contextlib
import functools
import random
import socket
import time
from typing import NamedTuple

from carrier.network import VERSIONS
from support.flows import TRAILER, Flow
from support.hosts import Host
from support.namespaces import enter_network_namespace
from support.packets import IP_HEADER_SIZES, UDP_HEADER_SIZE
from support.sockets import bind_receiver
from support.traffic import SO_TIMESTAMPNS, BackgroundTask, Sender, Traffic

FAMILIES = {4: socket.AF_INET, 6: socket.AF_INET6}
TRAFFIC_CLASS_OPTIONS = {4: (socket.SOL_IP, socket.IP_TOS),
                         6: (socket.IPPROTO_IPV6, socket.IPV6_TCLASS)}
UDP_PORT = 5000
RATE_PER_FLOW = 100
FIRST_DELIVERY_TIMEOUT_S = 15
TCP_TIMEOUT_S = 15
TCP_BLOCK_SIZE = 32_768
TCP_BLOCK_INTERVAL_S = 0.05


def open_socket(host, *arguments):
    with enter_network_namespace(host.namespace):
        return socket.socket(*arguments)


def open_sender(host, version, source_address, source_port=0):
    """Returns a UDP socket that sends from `source_address`, which `host` need not have."""
    sender = open_socket(host, FAMILIES[version], socket.SOCK_DGRAM)
    sender.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
    sender.bind((source_address, source_port))
    return sender


def open_receiver(host, port=UDP_PORT):
    """Returns a UDP socket for all addresses of `host`, of both IP versions."""
    with enter_network_namespace(host.namespace):
        return bind_receiver(("::", port), socket.AF_INET6)


class Route(NamedTuple):
    """The `target` of a flow between hosts."""

    sender: Host
    receiver: Host
    version: int
    source_address: str
    traffic_class: int = 0

    def open_sender(self):
        sender = open_sender(self.sender, self.version, self.source_address)
        sender.setsockopt(*TRAFFIC_CLASS_OPTIONS[self.version], self.traffic_class)
        return sender


def create_flow(route, size=100, is_genuine=True):
    """Returns a flow of IP packets of `size` bytes. Unless `is_genuine`, none may arrive."""
    sender, receiver, version, source_address, _ = route
    label = f"{source_address}>{receiver.addresses[version]}/{size} from {sender.namespace}"
    template = random.randbytes(size - IP_HEADER_SIZES[version] - UDP_HEADER_SIZE - TRAILER.size)
    return Flow(label, route, template, receiver.namespace if is_genuine else None)


def create_flows(sender, receiver, size=100, count=1, traffic_class=0):
    """Returns `count` genuine flows for each IP version of `sender`."""
    return [create_flow(Route(sender, receiver, *item, traffic_class), size)
            for item in sender.addresses.items() for _ in range(count)]


def create_two_way_flows(first, second, size=100, count=1):
    return create_flows(first, second, size, count) + create_flows(second, first, size, count)


def create_forbidden_flows(sender, receiver, source_addresses):
    """`source_addresses` maps an IP version to the address that the packets claim."""
    return [create_flow(Route(sender, receiver, *item), is_genuine=False)
            for item in source_addresses.items()]


class HostSender(Sender):
    """Gives each flow a socket, and so a source port, of its own."""

    def _run(self):
        with contextlib.ExitStack() as stack:
            self._sockets = {flow: stack.enter_context(flow.target.open_sender())
                             for flow in self.flows}
            super()._run()

    def _send_packets(self, _, flow, sequences):
        destination = flow.target.receiver.addresses[flow.target.version], UDP_PORT
        for sequence in sequences:
            self._sockets[flow].sendto(flow.build_packet(sequence), destination)


class HostTraffic(Traffic):
    """Sends `flows` while its context is open. `start_time` follows their first deliveries."""

    delivery_timeout_s = FIRST_DELIVERY_TIMEOUT_S

    def __init__(self, flows, rate_per_flow=RATE_PER_FLOW, burst_size=1):
        super().__init__([], flows, rate_per_flow * len(flows), functools.partial(
            HostSender, min_round_interval_s=burst_size / rate_per_flow))
        for host in {flow.target.receiver.namespace: flow.target.receiver
                     for flow in flows}.values():
            receiver = open_receiver(host)
            # A stall of this process must not look like a delay of the packets.
            receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            self.recorder.add_receiver(receiver, host.namespace)

    def __enter__(self):
        super().__enter__()
        self.start_time = time.time()
        return self

    def assert_delivered(self, start_time=None, **options):
        """Fails on any forbidden or duplicate delivery, and on loss from `start_time` on."""
        self.report.assert_delivered(start_time=start_time or self.start_time, **options)


def check_flows(flows, duration_s=1, **options):
    """Asserts that the genuine `flows` lose nothing, and that the others deliver nothing."""
    with HostTraffic(flows, **options) as traffic:
        time.sleep(duration_s)
    traffic.assert_delivered()


class TcpConnection(BackgroundTask):
    """An established connection. In its context it exchanges data, and then it closes.

    A reset, a wrong byte or a stall of `TCP_TIMEOUT_S` fails the test.
    """

    def __init__(self, client, server, version, port=0):
        with open_socket(server, FAMILIES[version]) as listener:
            connector = open_socket(client, FAMILIES[version])
            for end, host, local_port in (listener, server, port), (connector, client, 0):
                end.settimeout(TCP_TIMEOUT_S)
                end.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 * TCP_BLOCK_SIZE)
                end.bind((host.addresses[version], local_port))
            listener.listen()
            connector.connect(listener.getsockname())
            self._ends = connector, listener.accept()[0]
        self._ends[1].settimeout(TCP_TIMEOUT_S)

    def exchange_blocks(self):
        """Sends one block of full-sized segments in each direction."""
        for sender, receiver in self._ends, reversed(self._ends):
            block = random.randbytes(TCP_BLOCK_SIZE)
            try:
                sender.sendall(block)
                with receiver.makefile("rb") as stream:
                    assert stream.read(len(block)) == block, "the received bytes differ"
            except (OSError, AssertionError) as error:
                error.add_note(f"from {sender.getsockname()} to {receiver.getsockname()}")
                raise

    def _run(self):
        with self._ends[0], self._ends[1]:
            while not self._stop_event.wait(TCP_BLOCK_INTERVAL_S):
                self.exchange_blocks()
            self.exchange_blocks()


def check_tcp(client, server, versions=VERSIONS):
    for version in versions:
        with TcpConnection(client, server, version):
            pass
