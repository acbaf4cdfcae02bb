"""The installed package under systemd. These tests reconfigure the machine on which they run, so
only run.sh starts them, in its virtual machine. Each continues from the state of the previous one.
"""

import contextlib
import os
import select
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.guide import (DELIVER_PORT, FIRST_USER_ID, NUMBERS, Shell, assert_guide_works,
                           parse_blocks, read_guide)
from support.namespaces import enter_network_namespace
from support.packets import build_udp_packet
from support.sockets import bind_receiver, send_datagrams
from support.waiting import wait_until

GATEWAY_UNIT = "zanmere-router@alpha-router"
WATCHER_UNIT = "zanmere-gateway"
REPAIR_DEADLINE_S = 5
GATEWAY_CONFIG = Path("/etc/zanmere/alpha-router/config.toml")
SUBSCRIBER = ("10.1.0.2", 5000)
GATEWAY_INSIDE = ("10.1.0.1", 5000)
HUB_HOST = ("10.4.0.1", 5000)
HUB_INSIDE = ("127.0.0.4", 7101)
HUB_DELIVER = ("127.0.0.4", DELIVER_PORT)
(_, START_FUNCTION), (_, GATEWAY_COMMANDS) = parse_blocks(read_guide("installation"))


def run_shell(commands):
    return subprocess.check_output(["bash", "-euc", commands], text=True).strip()


def read_property(unit, name):
    return run_shell(f"systemctl show --value --property={name} {unit}")


def wait_for_status(unit, expected="ready"):
    wait_until(lambda: read_property(unit, "StatusText") == expected, f"{unit} is {expected}")


def create_gateway_links():
    for link, namespace, network in ("eth1", "subscriber", "10.1.0"), ("eth0", "other", "192.0.2"):
        run_shell(f"""
            printf '%s\\n' [Match] Name={link} [Network] Address={network}.1/24 \
                > /etc/systemd/network/{link}.network
            ip netns add {namespace}
            ip link add {link} up type veth peer uplink netns {namespace}
            ip address add {network}.1/24 dev {link}
            ip -netns {namespace} link set uplink up
            ip -netns {namespace} address add {network}.2/24 dev uplink
            ip -netns {namespace} route add default via {network}.1""")


@contextlib.contextmanager
def assert_nothing_spoofed_passes():
    """Sends spoofed packets to the subscriber and to the gateway until 1 s after the context."""
    targets, stop_event = (SUBSCRIBER, GATEWAY_INSIDE), threading.Event()

    def send_packets():
        with (enter_network_namespace("other"),
              socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as sender):
            while not stop_event.wait(0.002):
                for address, port in targets:
                    sender.sendto(build_udp_packet(HUB_HOST[0], address, b"spoofed",
                                                   destination_port=port), (address, port))

    with enter_network_namespace("subscriber"):
        subscriber = bind_receiver(SUBSCRIBER)
    with subscriber, bind_receiver(GATEWAY_INSIDE) as gateway, ThreadPoolExecutor() as executor:
        sending = executor.submit(send_packets)
        try:
            yield
            time.sleep(1)
        finally:
            stop_event.set()
        sending.result()
        assert select.select([subscriber, gateway], [], [], 0.5)[0] == []


def assert_gateway_forwards():
    for unit in GATEWAY_UNIT, "zanmere-router@hub-router", "zanmere-router@beta-border":
        wait_for_status(unit)
    run_shell("ip netns exec subscriber ping -c 1 -W 20 192.0.2.2")
    with (bind_receiver(HUB_DELIVER) as hub, contextlib.ExitStack() as stack):
        with enter_network_namespace("subscriber"):
            subscriber = stack.enter_context(bind_receiver(SUBSCRIBER))
        subscriber.sendto(b"request", HUB_HOST)
        assert hub.recv(100).endswith(b"request")

        def build_reply(payload):
            return build_udp_packet(HUB_HOST[0], SUBSCRIBER[0], payload,
                                    destination_port=SUBSCRIBER[1])

        with (enter_network_namespace("other"),
              socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as non_member):
            non_member.sendto(build_reply(b"spoofed"), SUBSCRIBER)
        status_command = f"zanmere router status {GATEWAY_CONFIG}"
        wait_until(lambda: "missing_tag" in run_shell(status_command), "the packet is dropped")
        send_datagrams(HUB_INSIDE, build_reply(b"genuine"))
        assert subscriber.recv(100) == b"genuine"


def test_enrolment_guide_works_with_the_units():
    assert run_shell("sysctl --values net.core.rmem_max") == str(32 << 20)
    run_shell("install -d -m 1777 /home/public")
    for name, number in NUMBERS.items():
        run_shell(f"useradd --uid {FIRST_USER_ID + number} {name}\n"
                  f"echo '{name} ALL=(ALL) NOPASSWD: ALL' >> /etc/sudoers")
    assert_guide_works({name: Shell(Path("/home"), name) for name in NUMBERS}, START_FUNCTION)


def test_start_fails_without_a_configuration():
    assert subprocess.run(["systemctl", "start", "zanmere-router@missing"]).returncode != 0
    run_shell("systemctl stop zanmere-router@missing")


def test_member_becomes_a_gateway():
    create_gateway_links()
    run_shell(GATEWAY_COMMANDS)
    assert_gateway_forwards()


def test_reload_applies_all_or_nothing():
    pid, original = read_property(GATEWAY_UNIT, "MainPID"), GATEWAY_CONFIG.read_text()
    valid = original + 'customer_prefixes = ["198.51.100.0/24"]\n'
    explain_command = f"zanmere explain 198.51.100.1 192.0.2.2 {GATEWAY_CONFIG}"
    explanation = run_shell(explain_command)

    GATEWAY_CONFIG.write_text("unknown_key = 1\n" + valid)
    assert subprocess.run(["systemctl", "reload", GATEWAY_UNIT]).returncode != 0
    GATEWAY_CONFIG.write_text("worker_count = 2\n" + valid)
    assert subprocess.run(["systemctl", "reload", GATEWAY_UNIT]).returncode != 0
    wait_for_status(GATEWAY_UNIT, "ready; the last reload was refused")
    assert run_shell(explain_command) == explanation

    GATEWAY_CONFIG.write_text(valid)
    run_shell(f"systemctl reload {GATEWAY_UNIT}")
    wait_for_status(GATEWAY_UNIT)
    assert run_shell(explain_command) != explanation
    assert read_property(GATEWAY_UNIT, "MainPID") == pid


def test_rolling_restart_of_the_borders_loses_no_packet():
    def restart_borders():
        for unit in "zanmere-router@alpha-border", "zanmere-router@beta-border":
            run_shell(f"systemctl restart {unit}")
            wait_for_status(unit)

    with ThreadPoolExecutor() as executor, bind_receiver(HUB_DELIVER) as hub:
        restarts = executor.submit(restart_borders)
        with enter_network_namespace("subscriber"):
            while not restarts.done():
                # Each call has another source port, so the flows spread over both borders.
                send_datagrams(HUB_HOST, payload := os.urandom(8))
                assert hub.recv(100).endswith(payload)
                time.sleep(0.002)
        restarts.result()


@pytest.mark.parametrize("unit", [GATEWAY_UNIT, WATCHER_UNIT])
def test_killed_process_is_restarted(unit):
    pid = read_property(unit, "MainPID")
    run_shell(f"systemctl kill --signal=KILL {unit}")
    wait_until(lambda: read_property(unit, "MainPID") not in (pid, "0"), "it restarts")
    assert_gateway_forwards()


@pytest.mark.parametrize("commands", [
    "systemctl restart systemd-networkd; networkctl reconfigure eth0 eth1",
    "systemctl restart nftables",
    "systemctl restart systemd-sysctl; ip link delete zm-inside",
    "systemctl restart systemd-networkd nftables & ip link delete zm-upstream; wait"])
def test_host_tools_pass_nothing_spoofed_and_are_repaired(commands):
    def read_configuration():
        return run_shell("ip rule; ip route show table all | grep zm- | sort;"
                         "nft list tables | grep zanmere | sort")

    expected = read_configuration()
    with assert_nothing_spoofed_passes():
        run_shell(commands)
        wait_until(lambda: read_configuration() == expected, "the host is repaired",
                   REPAIR_DEADLINE_S)
    assert_gateway_forwards()


def test_host_tools_pass_nothing_spoofed_without_the_watcher():
    run_shell(f"systemctl stop {WATCHER_UNIT}")
    with assert_nothing_spoofed_passes():
        run_shell("systemctl restart systemd-networkd nftables; ip rule flush table 7302")
    assert "the watcher of the gateway does not answer" in read_property(GATEWAY_UNIT, "StatusText")

    run_shell(f"systemctl start {WATCHER_UNIT}")
    assert_gateway_forwards()


def test_key_rotation_needs_no_restart():
    run_shell(f"sudo -u zanmere zanmere router rotate-key {GATEWAY_CONFIG}")
    assert_gateway_forwards()


def test_nodes_return_after_reboot():
    assert "fwd: block" in run_shell("ip xfrm policy getdefault")
    create_gateway_links()
    assert_gateway_forwards()
    output = run_shell("zanmere member list --descriptor ~alpha/north.toml --identity ~alpha/admin")
    assert "beta" in output and "gamma" not in output


def test_undo_after_reboot_ends_the_watcher():
    run_shell("zanmere-gateway --undo")
    wait_until(lambda: read_property(WATCHER_UNIT, "ActiveState") == "inactive", "it has ended")
    assert "fwd: accept" in run_shell("ip xfrm policy getdefault")

    run_shell(f"systemctl restart {GATEWAY_UNIT}")
    assert_gateway_forwards()


def test_removal_after_reboot_stops_the_nodes_and_keeps_their_keys():
    run_shell("apt-get purge -qq zanmere")
    assert run_shell("pgrep --count --uid zanmere || true") == "0"
    assert read_property(WATCHER_UNIT, "MainPID") == "0"
    assert GATEWAY_CONFIG.with_name("identity").joinpath("signing.pem").exists()
