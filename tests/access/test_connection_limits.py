"""Oversized, slow and numerous connections cost no lease and no packet."""

import contextlib
import resource
import select
import socket
import time

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from support.control import LENGTH_SIZE, ControlConnection, Message, encode_frame
from support.promises import LEASE_S
from support.traffic import Traffic
from support.waiting import wait_until

REGION = "/t0/r0"
ADMISSION_TIMEOUT_S = 10
MAX_UNADMITTED_COUNT = 1024
MAX_UNADMITTED_MESSAGE_SIZE = 4 << 10
MAX_MESSAGE_SIZE = 256 << 20


@pytest.fixture
def servers(lab):
    """Every source of the region's leases. The test runs under traffic that must lose nothing."""
    lab.up("--shape", "1x1x2")
    with Traffic(lab.list_nodes("member")) as traffic:
        yield lab.list_nodes("replica", REGION) + lab.list_nodes("border", REGION)
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()


def count_open(connections):
    poller = select.poll()
    for connection in connections:
        poller.register(connection, select.POLLRDHUP)
    return len(connections) - len(poller.poll(0))


def connect_with_small_window(endpoint):
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
    connection.connect(endpoint)
    return connection


@pytest.mark.asan
def test_oversized_or_malformed_message_ends_the_connection(lab, servers):
    member_key = lab.read_key(lab.list_nodes("member")[0])
    cases = [
        (Ed25519PrivateKey.generate(), MAX_UNADMITTED_MESSAGE_SIZE + 1, b""),
        (member_key, MAX_MESSAGE_SIZE + 1, b""),
        (member_key, 6, b"\x01\xdd\xff\xff\xff\xff"),  # An array of 4 billion elements.
        (member_key, 100_001, b"\x01" + b"\x91" * 100_000),  # Arrays nested 100,000 deep.
    ]
    for server in servers:
        for key, size, content in cases:
            with ControlConnection(server.find_control_endpoint(), key) as link:
                link.send_bytes(size.to_bytes(LENGTH_SIZE, "big") + content)
                wait_until(lambda: count_open([link.socket]) == 0, f"{server} refuses {size=}",
                           ADMISSION_TIMEOUT_S - 2)


def test_numerous_silent_connections_are_bounded_and_expire(lab, servers):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    endpoints = [server.find_control_endpoint() for server in servers]
    endpoints += [lab.list_nodes("member")[0].metrics, servers[0].metrics]

    # Two batches outlast a lease.
    for _ in range(2):
        with contextlib.ExitStack() as stack:
            batches = []
            for endpoint in endpoints:
                batches.append([stack.enter_context(socket.create_connection(endpoint))
                                for _ in range(MAX_UNADMITTED_COUNT + 100)])
                wait_until(lambda: count_open(batches[-1]) <= MAX_UNADMITTED_COUNT,
                           f"{endpoint} closes the excess", ADMISSION_TIMEOUT_S / 2)
            lab.administer(REGION, "seed", "rotate", "--all")
            wait_until(lambda: not any(map(count_open, batches)), "silent connections expire",
                       2 * ADMISSION_TIMEOUT_S, interval_s=0.5)


@pytest.mark.asan
def test_clients_that_never_read_block_no_server(lab, servers):
    key = lab.read_key(lab.list_nodes("member")[0])
    alliance_id = lab.read_alliance_id(REGION)
    with contextlib.ExitStack() as stack:
        for node in lab.list_nodes(alliance=REGION):
            for request in b"GET /metrics HT", b"GET /metrics HTTP/1.1\r\n\r\n":
                stack.enter_context(connect_with_small_window(node.metrics)).sendall(request)
        links = [stack.enter_context(ControlConnection(server.find_control_endpoint(), key))
                 for server in servers]
        for link in links:
            link.send_watch(alliance_id)

        # The unread replies exceed what the kernel buffers.
        for _ in range(LEASE_S + 5):
            for link in links:
                link.send_bytes(encode_frame(Message.LEASE_REQUEST, 2**63) * 10_000)
            time.sleep(1)

        lab.administer(REGION, "seed", "rotate", "--all")
        assert all(node.fetch_metrics() for node in lab.list_nodes(alliance=REGION))
