"""Before the activation, a running router delivers no packet twice when the time repeats."""

import contextlib
import socket
import time

import pytest

from failures.test_host_clocks import step_clocks
from support.firewall import run_nft
from support.lab import Lab
from support.release_data import extract_files
from support.sockets import MAX_DATAGRAM_SIZE, bind_receiver, send_datagrams
from support.verdicts import assert_passed, build_udp_packets
from support.waiting import sleep_until

CAPTURE_PORT = 9999
REPLAY_DELAY_S = 20
DELIVERY_TIMEOUT_S = 1


def intercept_original(sender, receiver, packet):
    """Returns the first datagram with `packet`, of which `receiver` delivers a resent copy."""
    with bind_receiver((receiver.outside[0], CAPTURE_PORT)) as capture, \
            bind_receiver(receiver.deliver) as listener:
        run_nft(f"""
            add table inet interception
            add chain inet interception input {{ type filter hook input priority 0; }}
            add rule inet interception input udp dport {receiver.outside[1]} \
                udp dport set {CAPTURE_PORT}""")
        try:
            send_datagrams(sender.inside, packet)
            while packet not in (datagram := capture.recv(MAX_DATAGRAM_SIZE)):
                pass
        finally:
            run_nft("delete table inet interception")
        assert listener.recv(MAX_DATAGRAM_SIZE) == packet
    return datagram


@pytest.mark.parametrize("has_step", [False, True], ids=["control", "step"])
def test_original_of_a_resent_packet_is_not_delivered(tmp_path, require_namespaces, has_step):
    extract_files("0.3.0", tmp_path)
    with Lab(tmp_path / "lab") as lab:
        nodes = [node for node in lab.list_nodes() if node.name not in ("joined", "leaver")]
        lab.start(*nodes)
        sender, receiver = map(lab.get_node, ["t0-r0-m0", "t0-r1-m0"])
        lab.wait_until_ready(*nodes)
        time.sleep(2)
        packet, *first_packets = build_udp_packets(sender.get_address(), receiver.get_address())
        assert_passed(sender.inside, receiver.deliver, first_packets)
        capture_time = time.time()
        datagram = intercept_original(sender, receiver, packet)
        # The tag expires, and so does the packet's time slot.
        time.sleep(REPLAY_DELAY_S / 2)
        if has_step:
            step_clocks(lab, dict.fromkeys(nodes, -1000 * REPLAY_DELAY_S))
        sleep_until(capture_time + REPLAY_DELAY_S)

        with bind_receiver(receiver.deliver) as listener, contextlib.suppress(socket.timeout):
            listener.settimeout(DELIVERY_TIMEOUT_S)
            send_datagrams(receiver.outside, datagram)
            assert listener.recv(MAX_DATAGRAM_SIZE) != packet, "the replayed packet was delivered"
