"""A link that reorders datagrams, and loses none, loses no split packet."""

import collections
import contextlib
import heapq
import multiprocessing
import random
import time

import pytest

from support.flows import create_flow
from support.node import format_endpoint
from support.promises import MAX_LOSS_RATIO
from support.sockets import MAX_DATAGRAM_SIZE, bind_receiver
from support.traffic import Traffic

PACKET_RATE = 10_000
FLOW_COUNT = 10
DURATION_S = 8
# Below the margin of the resend timeout, which is 45 ms.
JITTER_S = 0.04
ROUTER_ADDRESS = "127.0.1.1"

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("require_namespaces")]


def forward_datagrams(proxy, target, jitter_s):
    """Delays each datagram by a random time of up to `jitter_s`."""
    proxy.setblocking(False)
    queue = []
    while True:
        with contextlib.suppress(BlockingIOError):
            while True:
                datagram = proxy.recv(MAX_DATAGRAM_SIZE)
                heapq.heappush(queue, (time.monotonic() + random.uniform(0, jitter_s), datagram))
        while queue and queue[0][0] <= time.monotonic():
            proxy.sendto(heapq.heappop(queue)[1], target)
        time.sleep(0.0005)


@contextlib.contextmanager
def start_jitter_proxy(lab, router, jitter_s):
    """Binds the registered endpoint of the stopped `router`, which moves to ROUTER_ADDRESS."""
    target = (ROUTER_ADDRESS, router.outside[1])
    path = lab.get_config_path(router)
    path.write_text(path.read_text().replace(format_endpoint(*router.outside),
                                             format_endpoint(*target)))
    with bind_receiver(router.outside) as proxy:
        process = multiprocessing.get_context("fork").Process(
            target=forward_datagrams, args=(proxy, target, jitter_s))
        process.start()
        try:
            yield
            assert process.is_alive(), f"the proxy exited with {process.exitcode=}"
        finally:
            process.kill()
            process.join()


@pytest.mark.parametrize("packet_size, jitter_s", [
    pytest.param(1500, JITTER_S, id="split_with_jitter"),
    pytest.param(1400, JITTER_S, id="control_without_split"),
    pytest.param(1500, 0, id="control_without_jitter")])
def test_reordering_loses_no_packet(lab, packet_size, jitter_s):
    lab.run("create", "--shape", "1x1x2", "--borders", 1)
    sender, receiver = lab.list_nodes("member")
    with start_jitter_proxy(lab, receiver, jitter_s):
        lab.up()
        sender, receiver = lab.list_nodes("member")
        flows = [create_flow(sender, receiver, size=packet_size) for _ in range(FLOW_COUNT)]
        with Traffic([receiver], flows, PACKET_RATE) as traffic:
            time.sleep(DURATION_S)

    print({member: +collections.Counter(member.drop_counts) for member in lab.list_nodes("member")})
    traffic.report.assert_delivered(max_loss_ratio=MAX_LOSS_RATIO)
