"""An unlisted link cannot spoof replies to an enforced address of the gateway's source NAT."""

import pytest

from carrier.deliveries import connect_neighbor, receive_datagrams
from carrier.host_traffic import open_sender
from tun.test_nat import CLIENT_PORT, SERVICE_PORT, add_rule
from tun.test_translated_fragments import PUBLIC_ADDRESSES

pytestmark = pytest.mark.long


@pytest.mark.parametrize("is_host_address", [pytest.param(True, id="control"),
                                             False])
def test_unlisted_link_cannot_answer_a_translated_source(testbed, pair, is_host_address):
    gateway, server_address = pair.beta.gateway, pair.alpha.host.addresses[4]
    neighbor, native = connect_neighbor(testbed, gateway).host, gateway.uplink.addresses[4]
    address = (gateway.downlink.addresses if is_host_address else PUBLIC_ADDRESSES)[4]
    add_rule(gateway, 4, "postrouting",
             f"ip saddr {native} udp sport {CLIENT_PORT} snat to {address}")

    with open_sender(gateway.host, 4, native, CLIENT_PORT) as client_socket:
        client_socket.sendto(b"request", (server_address, SERVICE_PORT))
        for sender, expected_count in (pair.alpha.host, 5), (pair.non_member, 0), (neighbor, 0):
            with open_sender(sender, 4, server_address, SERVICE_PORT) as sending_socket:
                for _ in range(5):
                    sending_socket.sendto(b"reply", (address, CLIENT_PORT))
            assert len(receive_datagrams(client_socket, expected_count)) == expected_count
