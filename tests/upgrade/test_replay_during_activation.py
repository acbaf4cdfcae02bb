"""While a region has activated and its parent is at version 3, no packet is delivered twice."""

import contextlib
import select
import socket
import time

from failures.test_host_clocks import step_clocks
from support.firewall import run_nft
from support.lab import Lab
from support.release_data import extract_files
from support.sockets import MAX_DATAGRAM_SIZE, bind_receiver, send_datagrams
from support.verdicts import assert_passed, build_udp_packets
from support.waiting import sleep_until, wait_until

CAPTURE_PORT = 9990
REPLAY_DELAY_S = 20
DELIVERY_TIMEOUT_S = 1


def intercept_original(sender, borders, receiver, packet):
    """Returns a border and its first datagram with `packet`. `receiver` delivers a resent copy."""
    with contextlib.ExitStack() as stack:
        captures = {stack.enter_context(bind_receiver((border.outside[0], port))): border
                    for port, border in enumerate(borders, CAPTURE_PORT)}
        listener = stack.enter_context(bind_receiver(receiver.deliver))
        run_nft("add table inet interception\n"
                "add chain inet interception input { type filter hook input priority 0; }\n" +
                "".join(f"add rule inet interception input udp dport {border.outside[1]} "
                        f"udp dport set {port}\n"
                        for port, border in enumerate(borders, CAPTURE_PORT)))
        try:
            send_datagrams(sender.inside, packet)
            datagram = b""
            while packet not in datagram:
                capture = select.select(captures, [], [], 5)[0][0]
                datagram = capture.recv(MAX_DATAGRAM_SIZE)
        finally:
            run_nft("delete table inet interception")
        assert listener.recv(MAX_DATAGRAM_SIZE) == packet
        return captures[capture], datagram


def test_original_of_a_resent_packet_is_not_delivered(tmp_path, require_namespaces):
    extract_files("0.3.0", tmp_path)
    with Lab(tmp_path / "lab") as lab:
        nodes = [node for node in lab.list_nodes() if node.name != "leaver"]
        lab.start(*nodes)
        lab.wait_until_ready(*nodes)
        wait_until(lambda: lab.administer("/t0/r1", "alliance", "activate",
                                          expected_status=None).returncode == 0,
                   "/t0/r1 activates the newest version")
        sender, receiver = map(lab.get_node, ["t0-r0-m0", "t0-r1-m0"])
        time.sleep(2)
        packet, *first_packets = build_udp_packets(sender.get_address(), receiver.get_address())
        assert_passed(sender.inside, receiver.deliver, first_packets)
        borders = lab.list_nodes("border", "/t0/r1")
        capture_time = time.time()
        border, datagram = intercept_original(sender, borders, receiver, packet)
        time.sleep(REPLAY_DELAY_S / 2)
        step_clocks(lab, dict.fromkeys(nodes, -1000 * REPLAY_DELAY_S))
        sleep_until(capture_time + REPLAY_DELAY_S)

        with bind_receiver(receiver.deliver) as listener, contextlib.suppress(socket.timeout):
            listener.settimeout(DELIVERY_TIMEOUT_S)
            send_datagrams(border.outside, datagram)
            assert listener.recv(MAX_DATAGRAM_SIZE) != packet, "the replayed packet was delivered"
