"""Counts single UDP datagrams between two hosts of the testbed."""

import select
import time

from carrier.host_traffic import open_receiver, open_sender
from support.waiting import wait_until

PORT = 5001
SILENCE_TIMEOUT_S = 1


def receive_datagrams(receiver, expected_count=0):
    """Returns the payloads that arrive until a silence, which is longer before `expected_count`."""
    payloads = []
    while select.select([receiver], [], [],
                        SILENCE_TIMEOUT_S * (5 if len(payloads) < expected_count else 1))[0]:
        payloads.append(receiver.recv(65535))
    return payloads


def count_deliveries(sender, receiver, version=4, count=50, size=64, port=PORT):
    """Sends `count` payloads of `size` bytes, each from a new socket. Returns how many arrive."""
    with open_receiver(receiver, port) as receiving_socket:
        for index in range(count):
            with open_sender(sender, version, sender.addresses[version]) as sending_socket:
                sending_socket.sendto(bytes([index % 256]) * size,
                                      (receiver.addresses[version], port))
            time.sleep(0.01)
        return len(receive_datagrams(receiving_socket))


def wait_for_deliveries(sender, receiver, version=4, count=50, size=64):
    wait_until(lambda: count_deliveries(sender, receiver, version, count, size) == count,
               f"{count} consecutive datagrams of {size} bytes reach {receiver.namespace}")


def connect_neighbor(testbed, gateway):
    """Returns the interface of a new host, which is behind an unlisted link of `gateway`."""
    host = testbed.network.create_host("neighbor")
    interface = testbed.network.connect(host, "uplink", gateway.host)
    interface.add_default_routes()
    return interface
