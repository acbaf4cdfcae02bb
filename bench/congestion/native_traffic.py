"""Tagged traffic shares a link with native traffic."""

import json
import random
import socket
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor

from bench.congestion.testbed import (LINK_BYTE_RATE, MAX_FRAME_SIZE, RESENT_PACKETS, create_links,
                                      disable_offload, fetch_borders, get_port, print_result,
                                      run_command, sum_metrics)
from scripts.lab_client import Lab, Node

SO_SNDBUFFORCE = 32
FLOOD_PORT = 5301
COMPARISON_PORT = 5302
NATIVE_CLIENT = f"iperf3 --client 127.0.0.1 --port {COMPARISON_PORT}"
# These UDP payloads fill a frame.
NATIVE_PAYLOAD_SIZE = MAX_FRAME_SIZE - 42
TAGGED_PAYLOAD_SIZE = NATIVE_PAYLOAD_SIZE - 76
# The rates of the measured traffic and of the flood, relative to the link's.
FLOOD_LOADS = (0.3, 1.1), (0.5, 2), (1, 0.7), (1, 0.4)


def build_udp_options(load: float, payload_size: int) -> str:
    """Uses 8 sockets, because the buffer of one is smaller than the link's queue."""
    bit_rate = round(load * LINK_BYTE_RATE * payload_size / MAX_FRAME_SIZE)
    return f" --udp --parallel 8 --length {payload_size} --bitrate {bit_rate}"


def measure_byte_rate(client_command: str, duration_s: int) -> float:
    report = json.loads(run_command(f"{client_command} --time {duration_s} --json"))
    return float(report["end"]["sum_received"]["bytes"] / duration_s)


def send_flood(load: float, duration_s: int) -> None:
    """Sends full frames at random times, so that no other sender is in phase with them."""
    payload = bytes(NATIVE_PAYLOAD_SIZE)
    send_time = time.monotonic()
    end_time = send_time + duration_s
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        # The default buffer would block the sender before the link's queue is full.
        sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 32 << 20)
        sender.bind(("127.0.0.1", FLOOD_PORT))
        while (now := time.monotonic()) < end_time:
            if now >= send_time:
                sender.sendto(payload, sender.getsockname())
                send_time += random.expovariate(load * LINK_BYTE_RATE / MAX_FRAME_SIZE)


def start_lab(lab: Lab, options: Namespace) -> tuple[Node, str]:
    """Limits the link into the receiving member. Returns the sender, and its client command.

    A link into a border would also carry the acknowledgements of tagged TCP, but not of native TCP.
    """
    lab.run("up", "--shape", "1x2x1", "--borders", 1, "--tun")
    # The queue would otherwise drop whole segmented messages, which a real link never sees.
    disable_offload(lab, fetch_borders(lab, "/t0/r1"))
    nodes = lab.fetch_nodes()
    sender, receiver = nodes["t0-r0-m0"], nodes["t0-r1-m0"]
    create_links([[get_port(receiver), FLOOD_PORT, COMPARISON_PORT]], options.queue_ms)
    run_command(f"iperf3 --server --daemon --port {COMPARISON_PORT}")
    run_command(f"ip netns exec {receiver['namespace']} iperf3 --server --daemon")
    time.sleep(1)
    return sender, (f"ip netns exec {sender['namespace']} "
                    f"iperf3 --client {receiver['host_addresses'][0]}")


def count_lowered_mtus(member: Node) -> int:
    return run_command(f"ip -netns {member['namespace']} route show cache").count(" mtu ")


def measure_native_flood(lab: Lab, options: Namespace) -> None:
    """Sends the same frames beside a flood twice: tagged, and then natively."""
    def measure_delivered_ratio(client: str, payload_size: int) -> float:
        with ThreadPoolExecutor() as executor:
            byte_rate = executor.submit(
                measure_byte_rate, client + build_udp_options(load, payload_size), options.duration)
            # iperf3 does not repeat the datagram that opens its stream.
            time.sleep(0.1)
            send_flood(flood_load, options.duration)
        return byte_rate.result() * MAX_FRAME_SIZE / payload_size / (load * LINK_BYTE_RATE)

    sender, tagged_client = start_lab(lab, options)
    for load, flood_load in FLOOD_LOADS:
        tagged = measure_delivered_ratio(tagged_client, TAGGED_PAYLOAD_SIZE)
        native = measure_delivered_ratio(NATIVE_CLIENT, NATIVE_PAYLOAD_SIZE)
        print_result(load=load, flood_load=flood_load, tagged_percent=100 * tagged,
                     native_percent=100 * native, ratio=tagged / native,
                     lowered_mtu_count=count_lowered_mtus(sender))


def measure_tcp_share(lab: Lab, options: Namespace) -> None:
    """As many tagged as native CUBIC connections share the link."""
    _, tagged_client = start_lab(lab, options)
    for count in 1, 8:
        commands = [f"{client} --congestion cubic --parallel {count}"
                    for client in (tagged_client, NATIVE_CLIENT)]
        with ThreadPoolExecutor() as executor:
            tagged, native = executor.map(measure_byte_rate, commands, [options.duration] * 2)
        print_result(connection_count=count, tagged_percent=100 * tagged / (tagged + native),
                     goodput_percent=100 * (tagged + native) / LINK_BYTE_RATE)


def measure_reverse_flood(lab: Lab, options: Namespace) -> None:
    """Floods only the link that carries the acknowledgements."""
    lab.run("up", "--shape", "1x1x2")
    nodes = lab.fetch_nodes()
    create_links([[get_port(nodes["t0-r0-m0"]), FLOOD_PORT]], options.queue_ms, counts_frames=True)
    for flood_load in 2, 5:
        initial_metrics = sum_metrics(nodes.values())
        with lab.generate_load("--from", "t0-r0-m0", "--to", "t0-r0-m1") as report:
            time.sleep(1)
            send_flood(flood_load, options.duration)
        resent_count = (sum_metrics(nodes.values()) - initial_metrics)[RESENT_PACKETS]
        print_result(flood_load=flood_load, lost_count=report["lost_count"],
                     p99_ms=report["p99_us"] / 1000, max_ms=report["max_us"] / 1000,
                     resent_percent=100 * resent_count / report["sent_count"])
