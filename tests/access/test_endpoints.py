"""A router's own key cannot point the exception for nodes at another member's host."""

import os
import socket
import struct
import time

from support.administration import Alliance
from support.packets import build_ip_packet, build_udp_packet
from support.program import run_zanmere
from support.verdicts import PACKET_COUNT, assert_dropped, assert_passed, reload_member_settings
from support.waiting import DEFAULT_TIMEOUT_S

REGION = "/t0/r0"
FIRST_NODE_PORT = 64512
TCP_SYN = 0x02
NTP_PORT = 123
NTP_CLIENT_REQUEST = 0x23


def update_own_router(alliance, router, *options, expected_status=0):
    return run_zanmere(
        "router", "update", router, *options, "--descriptor", alliance.get_descriptor_file(),
        "--identity", alliance.get_identity_directory(router), "--timeout", DEFAULT_TIMEOUT_S,
        expected_status=expected_status)


def build_connection_requests(source, destination):
    """Returns TCP segments from node ports to port 443."""
    return [build_ip_packet(source, destination, socket.IPPROTO_TCP,
                            struct.pack("!HH8xBB6x", FIRST_NODE_PORT + index, 443, 5 << 4, TCP_SYN))
            for index in range(PACKET_COUNT)]


def assert_host_is_validated(member, other_member):
    host, other_host = member.get_address(), other_member.get_address()
    assert_dropped(member, member.outside, build_connection_requests(other_host, host),
                   "missing_tag")
    assert_passed(member.inside, other_member.deliver, build_connection_requests(host, other_host))


def test_border_cannot_move_itself_to_a_members_address(lab):
    lab.up("--shape", "2x1x2")
    member, other_member = lab.list_nodes("member", REGION)

    for path, border_path in ("/", "/t1"), ("/", "/t0"), ("/t0", REGION), (REGION, REGION):
        for option in "--control", "--outside":
            result = update_own_router(
                Alliance(lab, path), lab.list_nodes("border", border_path)[0], option,
                f"{member.get_address()}:443", expected_status=1)
            assert "administrator" in result.stderr

    assert_host_is_validated(member, other_member)


def test_endpoint_that_a_border_chose_earlier_exempts_no_host_of_a_new_member(lab):
    lab.up("--shape", "2x1x1")
    root, border = Alliance(lab, "/"), lab.list_nodes("border", "/t1")[0]
    (other_member,) = lab.list_nodes("member", REGION)
    update_own_router(root, border, "--outside", "127.200.0.1:443")

    member = lab.join("joiner", REGION, "127.200.0.0/24")
    lab.wait_until_ready(member)

    assert_host_is_validated(member, other_member)


def test_aggregate_in_customer_prefixes_exempts_no_host_of_the_provider(lab):
    lab.up("--shape", "1x1x2")
    spoofed_member, updated_member = lab.list_nodes("member")
    # Peers probe the registered endpoint, so it must be a loopback address.
    provider = lab.join("provider", REGION, "127.200.0.0/24")
    lab.wait_until_ready(provider)
    reload_member_settings(lab, provider, customer_prefixes=["127.200.0.0/16", "10.0.0.0/16"])
    region, endpoint = Alliance(lab, REGION), f"{provider.get_address()}:{NTP_PORT}"

    update_own_router(region, updated_member, "--outside", endpoint, expected_status=1)
    region.run("router", "update", updated_member, "--outside", endpoint)
    # This command returns once every router has it, and so the update before it.
    region.run("prefix", "exclude", provider, "127.200.0.128/25", "--timeout", DEFAULT_TIMEOUT_S)

    # The first byte and the timestamp make an NTP request look like a tagged datagram.
    packets = [build_udp_packet(
        spoofed_member.get_address(), provider.get_address(),
        struct.pack("!B7xQ", NTP_CLIENT_REQUEST, time.time_ns()) + os.urandom(32),
        destination_port=NTP_PORT) for _ in range(PACKET_COUNT)]
    assert_dropped(provider, provider.outside, packets, "missing_tag")
