"""Clock errors that several nodes share, or that outlast a router's process."""

import re
import signal
import time

import pytest

from support.disks import wipe_disk
from support.flows import create_mesh_flows
from support.known_issues import SpoofedDeliveryError
from support.peer import Peer
from support.promises import RECOVERY_DEADLINE_S, TIMESTAMP_TOLERANCE_S
from support.sockets import MAX_DATAGRAM_SIZE, Capture, bind_receiver, send_datagrams
from support.traffic import Traffic
from support.verdicts import assert_dropped, assert_passed, build_udp_packets
from support.waiting import sleep_until, wait_until

REGION = "/t0/r0"
RENEWAL_INTERVAL_S = 3


def write_clock_offset(lab, node, offset_ms):
    path = lab.get_config_path(node)
    other_lines = re.sub(r"(?m)^clock_offset_ms\b.*\n", "", path.read_text())
    path.write_text(f"clock_offset_ms = {offset_ms}\n{other_lines}")


def step_clocks(lab, offsets_ms):
    """Gives the nodes in `offsets_ms` their offsets at one time."""
    for node, offset_ms in offsets_ms.items():
        write_clock_offset(lab, node, offset_ms)
    lab.send_signal(signal.SIGHUP, *offsets_ms)


def assert_delivered(sender, receiver):
    assert_passed(sender.inside, receiver.deliver,
                  build_udp_packets(sender.get_address(), receiver.get_address()))


@pytest.mark.parametrize("shared_nodes", ["leader", "leader_and_border", "only_server"])
def test_host_with_a_router_and_servers_accepts_no_expired_tag(lab, shared_nodes):
    step_s = -30
    lab.up("--shape", "1x1x2", "--borders", 1 if shared_nodes == "only_server" else 3)
    sender, receiver = lab.list_nodes("member")
    attacker = Peer(lab, sender, clock_offset_s=step_s)
    leader, border = lab.wait_for_leader(REGION), lab.list_nodes("border", REGION)[0]
    nodes = {"leader": [receiver, leader], "leader_and_border": [receiver, leader, border],
             "only_server": [receiver, border]}[shared_nodes]
    # The router stores its state before it exits.
    lab.kill(receiver, signal_number=signal.SIGTERM)
    if shared_nodes == "only_server":
        lab.kill(*lab.list_nodes("replica", REGION))
    step_clocks(lab, dict.fromkeys(nodes[1:], step_s * 1000))
    write_clock_offset(lab, receiver, step_s * 1000)
    lab.start(receiver)
    time.sleep(2 * TIMESTAMP_TOLERANCE_S)

    for _ in range(RECOVERY_DEADLINE_S):
        packets = build_udp_packets(sender.get_address(), receiver.get_address())
        assert_dropped(receiver, receiver.outside,
                       [attacker.build_datagram(receiver, packet) for packet in packets],
                       "clock_invalid", "no_lease")
        time.sleep(0.5)

    step_clocks(lab, dict.fromkeys(nodes, 0))
    lab.wait_until_ready(receiver)


def test_router_that_restarts_after_a_tolerated_step_loses_no_packet(lab):
    lab.up("--shape", "1x2x1")
    sender, receiver = members = lab.list_nodes("member")
    lab.set_clock_offset(sender, 1400)
    lab.set_clock_offset(receiver, -250)
    lab.kill(*members, signal_number=signal.SIGTERM)
    lab.start(*members)
    lab.wait_until_ready()
    time.sleep(TIMESTAMP_TOLERANCE_S)

    assert_delivered(sender, receiver)


@pytest.mark.parametrize("step_s", [3600, 20])
def test_delivery_resumes_after_the_clocks_of_a_region_are_corrected(lab, step_s):
    lab.up("--shape", "1x2x2")
    receiver, near_sender, far_sender, _ = lab.list_nodes("member")

    # With the smaller step, the corrected clocks repeat the time in which packets were delivered.
    for offset_s, senders in (step_s, [near_sender]), (0, [near_sender, far_sender]):
        step_clocks(lab, dict.fromkeys(lab.list_nodes(alliance=REGION), offset_s * 1000))
        time.sleep(RECOVERY_DEADLINE_S)
        for sender in senders * 20:
            assert_delivered(sender, receiver)
            time.sleep(0.25)


def test_tolerated_step_of_a_host_with_a_router_and_the_leader_loses_no_packet(lab):
    lab.run("create", "--shape", "1x1x2", "--borders", 1)
    write_clock_offset(lab, lab.list_nodes("member")[1], -400)
    lab.up()
    router, _ = members = lab.list_nodes("member")

    with Traffic(members, create_mesh_flows(members)) as traffic:
        step_clocks(lab, {router: 1200, lab.wait_for_leader(REGION): 1200})
        time.sleep(3 * RENEWAL_INTERVAL_S)

    traffic.report.assert_delivered()


@pytest.mark.parametrize("step_ms, skew_ms", [(-1000, 500), (1200, 400)])
def test_equal_step_of_all_clocks_loses_no_packet(lab, step_ms, skew_ms):
    # Each router learns of the step in one of three random renewal slots.
    lab.run("create", "--shape", "1x1x16", "--borders", 1)
    offsets_ms = {member: skew_ms // 2 * (-1) ** index
                  for index, member in enumerate(lab.list_nodes("member"))}
    for member, offset_ms in offsets_ms.items():
        write_clock_offset(lab, member, offset_ms)
    lab.up()
    members = lab.list_nodes("member")

    with Traffic(members, create_mesh_flows(members), 2000) as traffic:
        time.sleep(RENEWAL_INTERVAL_S)
        step_clocks(lab, {node: offsets_ms.get(node, 0) + step_ms for node in lab.list_nodes()})
        time.sleep(2 * RENEWAL_INTERVAL_S)

    traffic.report.assert_delivered()


@pytest.mark.parametrize("replay_delay_s", [5, 15])
def test_restarted_router_refuses_a_replay_after_all_clocks_step_back(lab, replay_delay_s):
    lab.up("--shape", "1x1x2", "--borders", 1)
    sender, receiver = lab.list_nodes("member")
    peer, nodes = Peer(lab, sender), lab.list_nodes()
    (packet,) = build_udp_packets(sender.get_address(), receiver.get_address(), 1)
    with bind_receiver(receiver.deliver) as listener:
        capture_time, datagram = time.time(), peer.build_datagram(receiver, packet)
        send_datagrams(receiver.outside, datagram)
        assert listener.recv(len(packet)) == packet
    lab.kill(receiver)
    lab.start(receiver)
    lab.wait_until_ready(receiver)

    replay_time = time.time() + replay_delay_s
    step_clocks(lab, dict.fromkeys(nodes, round(1000 * (capture_time - replay_time))))
    sleep_until(replay_time)

    assert_dropped(receiver, receiver.outside, [datagram], "before_restart", "clock_invalid",
                   "expired_timestamp", "tag_mismatch")


@pytest.mark.parametrize("events", [
    "restart step", "step restart", "kill step start", "kill wipe step start",
    "kill wipe step stop_servers start_servers start",
    "kill wipe step stop_servers delete_clocks start_servers start"])
def test_captured_datagram_is_refused_when_its_time_repeats(lab, require_namespaces, events):
    lab.up("--shape", "1x1x2", "--borders", 1)
    sender, receiver = lab.list_nodes("member")
    old_packet, new_packet = build_udp_packets(sender.get_address(), receiver.get_address(), 2)
    with Capture(receiver.outside) as capture:
        capture_time = time.time()
        assert_passed(sender.inside, receiver.deliver, [old_packet])
        datagram = next(datagram for datagram in capture.read_datagrams() if old_packet in datagram)
    replay_time = time.time() + (3 if "servers" in events else 2) * RECOVERY_DEADLINE_S
    offset_ms = round(1000 * (capture_time - replay_time))
    running_nodes = lab.list_nodes()

    for event in events.replace("restart", "kill start").split():
        if event == "kill":
            lab.kill(receiver)
            running_nodes = [node for node in running_nodes if node.name != receiver.name]
        elif event == "wipe":
            wipe_disk(receiver)
        elif event == "stop_servers":
            lab.kill(*running_nodes, signal_number=signal.SIGTERM)
        elif event == "delete_clocks":
            for node in running_nodes:
                (node.data_directory / "clock").unlink()
        elif event == "start_servers":
            lab.start(*running_nodes)
        elif event == "start":
            lab.start(receiver)
            lab.wait_until_ready(receiver)
            running_nodes.append(receiver)
        else:
            write_clock_offset(lab, receiver, offset_ms)
            step_clocks(lab, dict.fromkeys(running_nodes, offset_ms))
            time.sleep(2 * RENEWAL_INTERVAL_S)
    sleep_until(replay_time)

    with bind_receiver(receiver.deliver) as listener:
        send_datagrams(receiver.outside, datagram)
        send_datagrams(sender.inside, new_packet)
        if listener.recv(MAX_DATAGRAM_SIZE) != new_packet:
            raise SpoofedDeliveryError("the replayed packet was delivered")


def test_step_of_the_only_reachable_host_admits_no_expired_tag(lab):
    step_s = -30
    lab.up("--shape", "1x1x2", "--borders", 1)
    sender, receiver = lab.list_nodes("member")
    attacker = Peer(lab, sender, clock_offset_s=step_s)
    nodes = [receiver, lab.list_nodes("border", REGION)[0]]
    lab.kill(receiver, signal_number=signal.SIGTERM)
    lab.kill(*lab.list_nodes("replica", REGION))
    lab.start(receiver)
    lab.wait_until_ready(receiver)

    step_clocks(lab, dict.fromkeys(nodes, step_s * 1000))
    wait_until(lambda: not receiver.is_ready(), f"{receiver} has applied the step")
    for _ in range(2 * RECOVERY_DEADLINE_S):
        (packet,) = build_udp_packets(sender.get_address(), receiver.get_address(), 1)
        assert_dropped(receiver, receiver.outside, [attacker.build_datagram(receiver, packet)],
                       "clock_invalid", "no_lease")
        time.sleep(0.5)

    step_clocks(lab, dict.fromkeys(nodes, 0))
    lab.wait_until_ready(receiver, timeout_s=RECOVERY_DEADLINE_S)
