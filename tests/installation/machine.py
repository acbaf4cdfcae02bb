"""The federation of the enrolment guide, installed from the package and run by systemd.

The scenarios in this directory reconfigure the machine on which they run, so only run.sh starts
them, in its virtual machine. Each test continues from the state that the previous one left.
"""

import contextlib
import select
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.guide import (DELIVER_PORT, FIRST_USER_ID, MANUAL_DIRECTORY, NUMBERS, Shell,
                           assert_guide_works, parse_blocks, read_guide)
from support.namespaces import enter_network_namespace
from support.packets import build_udp_packet
from support.sockets import bind_receiver, send_datagrams
from support.waiting import wait_until

# Shell functions that run an administration command in each alliance.
ALLIANCE_FUNCTIONS = """
north() { zanmere "$@" --descriptor ~alpha/north.toml --identity ~alpha/admin; }
federation() { zanmere "$@" --descriptor ~hub/federation.toml --identity ~hub/admin; }
"""
GATEWAY_UNIT = "zanmere-router@alpha-router"
WATCHER_UNIT = "zanmere-gateway"
GATEWAY_CONFIG = Path("/etc/zanmere/alpha-router/config.toml")
SUBSCRIBER = ("10.1.0.2", 5000)
GATEWAY_INSIDE = ("10.1.0.1", 5000)
HUB_HOST = ("10.4.0.1", 5000)
HUB_INSIDE = ("127.0.0.4", 7101)
HUB_DELIVER = ("127.0.0.4", DELIVER_PORT)


def run_shell(commands):
    script = ALLIANCE_FUNCTIONS + commands
    return subprocess.check_output(["bash", "-euc", script], text=True).strip()


def read_property(unit, name):
    return run_shell(f"systemctl show --value --property={name} {unit}")


def wait_for_status(unit, expected="ready"):
    wait_until(lambda: read_property(unit, "StatusText") == expected, f"{unit} is {expected}")


def create_link(link, address, namespace, peer_address):
    """Connects a new network namespace, whose default route leads to this machine.

    This machine's default route leads to the namespace "other".
    """
    is_upstream = namespace == "other"
    run_shell(f"""
        printf '%s\\n' [Match] Name={link} [Network] Address={address}/24 \
            {f"Gateway={peer_address}" * is_upstream} > /etc/systemd/network/{link}.network
        ip netns add {namespace}
        ip link add {link} up type veth peer uplink netns {namespace}
        ip address add {address}/24 dev {link}
        ip -netns {namespace} link set uplink up
        ip -netns {namespace} address add {peer_address}/24 dev uplink
        ip -netns {namespace} route add default via {address}""")
    if is_upstream:
        run_shell(f"ip route replace default via {peer_address}")


def create_gateway_links():
    create_link("eth1", GATEWAY_INSIDE[0], "subscriber", SUBSCRIBER[0])
    create_link("eth0", "192.0.2.1", "other", "192.0.2.2")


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


def follow_enrolment_guide(manual_directory=MANUAL_DIRECTORY):
    run_shell("install -d -m 1777 /home/public")
    for name, number in NUMBERS.items():
        run_shell(f"useradd --uid {FIRST_USER_ID + number} {name}\n"
                  f"echo '{name} ALL=(ALL) NOPASSWD: ALL' >> /etc/sudoers")
    (_, functions), _ = parse_blocks(read_guide("installation", manual_directory))
    shells = {name: Shell(Path("/home"), name) for name in NUMBERS}
    assert_guide_works(shells, functions, manual_directory)


def convert_member_to_gateway(manual_directory=MANUAL_DIRECTORY):
    create_gateway_links()
    _, (_, commands) = parse_blocks(read_guide("installation", manual_directory))
    run_shell(commands)
