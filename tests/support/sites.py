"""Hosts in network namespaces, joined by links with a delay. It needs no `netem` in the kernel."""

import collections
import contextlib
import multiprocessing
import os
import select
import socket
import subprocess
import time

from support.namespaces import create_tun_device, enter_network_namespace
from support.sockets import MAX_DATAGRAM_SIZE

DEVICE_NAME = "wan"
DEVICE_QUEUE_LENGTH = 20_000
IPV4_DESTINATION = slice(16, 20)


def relay_packets(source_descriptor, routes):
    """`routes` maps a packed IPv4 address to the TUN descriptor of its host and the delay in s."""
    queues = {address: collections.deque() for address in routes}
    while True:
        timeout_s = 1
        for address, queue in queues.items():
            now = time.monotonic()
            while queue and queue[0][0] <= now:
                os.write(routes[address][0], queue.popleft()[1])
            if queue:
                timeout_s = min(timeout_s, queue[0][0] - now)
        select.select([source_descriptor], [], [], timeout_s)
        with contextlib.suppress(BlockingIOError):
            for _ in range(64):
                packet = os.read(source_descriptor, MAX_DATAGRAM_SIZE)
                if packet[0] >> 4 == 4 and (address := packet[IPV4_DESTINATION]) in routes:
                    queues[address].append((time.monotonic() + routes[address][1], packet))


def get_namespace_name(address):
    return f"zanmere-{os.getpid()}-{address}"


@contextlib.contextmanager
def create_host(address):
    """Yields the descriptor of the only link of a new namespace, which has `address`/24."""
    name = get_namespace_name(address)
    with contextlib.ExitStack() as stack:
        subprocess.run(["ip", "netns", "add", name], check=True)
        stack.callback(subprocess.run, ["ip", "netns", "delete", name], check=True)
        with enter_network_namespace(name):
            descriptor = stack.enter_context(create_tun_device(DEVICE_NAME)).fileno()
            os.set_blocking(descriptor, False)
            subprocess.run(["ip", "-batch", "-"], check=True, text=True, input=(
                f"link set lo up\naddress add {address}/24 dev {DEVICE_NAME}\n"
                f"link set {DEVICE_NAME} txqueuelen {DEVICE_QUEUE_LENGTH} up\n"))
        yield descriptor


@contextlib.contextmanager
def create_sites(site_by_address, round_trips_s):
    """`round_trips_s[a][b]` is the round trip between the sites with the indices `a` and `b`."""
    with contextlib.ExitStack() as stack:
        descriptors = {address: stack.enter_context(create_host(address))
                       for address in site_by_address}
        for source, source_site in site_by_address.items():
            routes = {socket.inet_aton(address): (descriptors[address],
                                                  round_trips_s[source_site][site] / 2)
                      for address, site in site_by_address.items()}
            relay = multiprocessing.get_context("fork").Process(
                target=relay_packets, args=(descriptors[source], routes))
            relay.start()
            stack.callback(relay.join)
            stack.callback(relay.kill)
        yield
