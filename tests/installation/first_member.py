"""docs/first-member.md works as it is written, with the commands of docs/life-cycle.md."""

import re
import select
import socket

from installation.machine import (HUB_DELIVER, HUB_HOST, create_link, follow_enrolment_guide,
                                  run_shell, wait_for_status)
from support.guide import read_commands, read_section
from support.namespaces import enter_network_namespace
from support.packets import build_udp_packet
from support.sockets import bind_receiver, send_datagrams
from support.waiting import wait_until

CONFIG = "/etc/zanmere/member/config.toml"
SUBSCRIBER = ("198.51.100.2", 5000)
NON_MEMBER_ADDRESS = "192.0.2.2"
INSPECTION_TIMEOUT_S = 5


def run_step(number):
    return run_shell("cd /root\n" + read_commands("first-member", f"{number}. "))


def create_links():
    create_link("eth1", "198.51.100.1", "subscriber", SUBSCRIBER[0])
    create_link("eth0", "192.0.2.10", "other", NON_MEMBER_ADDRESS)
    create_link("eth2", "198.18.0.14", "second-upstream", "198.18.0.13")
    create_link("ix0", "203.0.113.10", "exchange", "203.0.113.11")
    run_step(1)


def assert_non_member_is_reachable():
    run_shell(f"ip netns exec subscriber ping -c 1 -w 30 {NON_MEMBER_ADDRESS}")


def assert_hub_is_reachable():
    for name in "member", "hub-router", "alpha-border", "beta-border":
        wait_for_status(f"zanmere-router@{name}")
    with bind_receiver(HUB_DELIVER) as hub, enter_network_namespace("subscriber"):
        send_datagrams(HUB_HOST, b"genuine")
        assert hub.recv(100).endswith(b"genuine")


def send_from_upstream(source, payload):
    with (enter_network_namespace("other"),
          socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as sender):
        packet = build_udp_packet(source, SUBSCRIBER[0], payload, destination_port=SUBSCRIBER[1])
        sender.sendto(packet, SUBSCRIBER)


def is_spoofed_packet_delivered():
    with enter_network_namespace("subscriber"):
        subscriber = bind_receiver(SUBSCRIBER)
    with subscriber:
        send_from_upstream(HUB_HOST[0], b"spoofed")
        send_from_upstream(NON_MEMBER_ADDRESS, b"native")
        # The native packet overtakes one that the router inspects.
        payloads = [subscriber.recv(100)]
        while select.select([subscriber], [], [], INSPECTION_TIMEOUT_S)[0]:
            payloads.append(subscriber.recv(100))
    assert b"native" in payloads
    return b"spoofed" in payloads


def test_router_passes_native_traffic_before_it_is_registered():
    follow_enrolment_guide()
    create_links()
    run_shell("cp ~alpha/north.toml /root")
    run_step(2)

    assert "status: in force" in run_step(3)
    assert_non_member_is_reachable()
    wait_until(lambda: "not registered" in run_shell(f"zanmere router status {CONFIG}"),
               "the router reports that its key is not registered")


def test_trial_tags_traffic_and_counts_spoofed_packets():
    commands = dict(re.findall(r"\| `?(\w+)`? \| `zanmere (.*)` \|",
                               read_section("life-cycle", "Join on trial")))
    # This federation has two levels, so its root takes the part of `europe`.
    run_shell(f"cd /root; federation {commands['europe']}; north {commands['north']}")

    assert "stage: trial" in run_step(4)
    assert_hub_is_reachable()
    assert is_spoofed_packet_delivered()
    wait_until(lambda: "10.4.0.0/24" in run_shell(f"zanmere router top {CONFIG}"),
               "the spoofed source is listed")


def test_enforced_member_drops_spoofed_packets():
    run_step(5)
    run_shell("north prefix enforce as64500")

    assert "stage: enforced" in run_shell(f"zanmere router status {CONFIG}")
    assert_hub_is_reachable()
    assert not is_spoofed_packet_delivered()


def test_member_stays_enforced_after_reboot():
    create_links()

    assert_hub_is_reachable()
    assert_non_member_is_reachable()
    assert not is_spoofed_packet_delivered()


def test_member_leaves_and_its_host_keeps_forwarding_after_reboot():
    section = read_section("installation", "Take a gateway out of service")
    (undo_command,) = re.findall("(?m)^    (.*)", section)

    run_shell(f"north member leave as64500\n{undo_command}\n"
              "systemctl disable --now zanmere-router@member")

    assert_non_member_is_reachable()
    assert is_spoofed_packet_delivered()
