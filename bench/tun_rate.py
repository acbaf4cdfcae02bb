"""Measures the packet rate between two TUN gateways, on the carrier testbed. Needs root.

A veth link runs the receiver's kernel on the sender's CPU. The host at the far end of the gateway's
link therefore counts and drops each packet as it arrives.
"""

import argparse
import contextlib
import math
import random
import re
import socket
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from carrier.gateways import TunGateway
from carrier.host_traffic import UDP_PORT, open_sender
from carrier.network import Interface
from carrier.testbed import CarrierTestbed
from support.namespaces import enter_private_namespaces

UDP_SEGMENT = 103
# The UDP payload of a 64-byte IPv4 packet.
PAYLOAD_SIZE = 36
BURST_SIZE = 64
MAX_GENERATOR_RATE = 160_000
FLOWS_PER_GENERATOR = 100
MAX_LOSS_RATIO = 1e-4
MIN_OVERLOAD_LOSS_RATIO = 0.05
OVERLOAD_RATE_PER_WORKER = 480_000
SATURATION_DURATION_S = 3
RATE_DURATION_S = 22
BISECTION_STEP_COUNT = 3
ARRIVAL_TIMEOUT_S = 0.5


class Result(NamedTuple):
    delivered_rate: float
    loss_ratio: float


def run_generator(source: Interface, sink: Interface, rate: float, duration_s: int) -> int:
    """Returns the number of packets sent. The link splits each burst into single frames."""
    with contextlib.ExitStack() as stack:
        flows = [stack.enter_context(open_sender(source.host, 4, source.addresses[4]))
                 for _ in range(FLOWS_PER_GENERATOR)]
        for flow in flows:
            flow.setsockopt(socket.SOL_UDP, UDP_SEGMENT, PAYLOAD_SIZE)
        sent_count, start_time = 0, time.monotonic()
        while (elapsed_s := time.monotonic() - start_time) < duration_s:
            if sent_count > elapsed_s * rate:
                time.sleep(BURST_SIZE / rate)
                continue
            random.choice(flows).sendto(bytes(BURST_SIZE * PAYLOAD_SIZE),
                                        (sink.addresses[4], UDP_PORT))
            sent_count += BURST_SIZE
    return sent_count


def read_arrival_count(sink: Interface) -> int:
    (count,) = re.findall(r"packets (\d+)", sink.host.run("nft", "list table netdev sink"))
    return int(count)


def send_packets(source: Interface, sink: Interface, rate: float, duration_s: int) -> Result:
    sink.host.run("nft", f"""table netdev sink {{ chain ingress {{
        type filter hook ingress device {sink.name} priority 0; udp dport {UDP_PORT} counter drop
    }}; }}""")
    generator_count = math.ceil(rate / MAX_GENERATOR_RATE)
    with ProcessPoolExecutor(generator_count) as executor:
        generators = [executor.submit(run_generator, source, sink, rate / generator_count,
                                      duration_s) for _ in range(generator_count)]
        sent_count = sum(generator.result() for generator in generators)
    # Packets that are still queued are not lost, but counting them would overstate the rate.
    delivered_rate = read_arrival_count(sink) / duration_s
    time.sleep(ARRIVAL_TIMEOUT_S)
    loss_ratio = 1 - read_arrival_count(sink) / sent_count
    sink.host.run("nft", "delete table netdev sink")
    return Result(delivered_rate, loss_ratio)


def measure_saturation(source: Interface, sink: Interface, offered_rate: int) -> float:
    result = send_packets(source, sink, offered_rate, SATURATION_DURATION_S)
    if result.loss_ratio < MIN_OVERLOAD_LOSS_RATIO:
        raise RuntimeError(f"the generators do not saturate the gateway: {result}")
    return result.delivered_rate


def find_rate(source: Interface, sink: Interface, saturation: float) -> float:
    """Returns the highest rate below `saturation` whose loss stays under MAX_LOSS_RATIO."""
    lower_bound, upper_bound, best_rate = 0.0, saturation, 0.0
    for _ in range(BISECTION_STEP_COUNT):
        offered_rate = (lower_bound + upper_bound) / 2
        result = send_packets(source, sink, offered_rate, RATE_DURATION_S)
        if result.loss_ratio < MAX_LOSS_RATIO:
            lower_bound, best_rate = offered_rate, result.delivered_rate
        else:
            upper_bound = offered_rate
    return best_rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=5, help="saturation runs")
    parser.add_argument("--workers", type=int, default=1, help="workers of each router")
    parser.add_argument("--quick", action="store_true", help="measure only the saturation")
    arguments = parser.parse_args()
    if not enter_private_namespaces():
        parser.error("creating network namespaces needs root")
    with (tempfile.TemporaryDirectory() as directory,
          CarrierTestbed(Path(directory), TunGateway, outer_version=4) as testbed):
        pair = testbed.build_pair(worker_count=arguments.workers)
        first, second = (site.gateway.downlink.peer for site in (pair.alpha, pair.beta))
        rates = [measure_saturation(first, second, arguments.workers * OVERLOAD_RATE_PER_WORKER)
                 for _ in range(arguments.runs)]
        saturation = statistics.median(rates)
        line = f"member to member: saturation {saturation / 1e6:.3f} Mpps"
        line += f", worst {min(rates) / 1e6:.3f}"
        if not arguments.quick:
            line += f", rate {find_rate(first, second, saturation) / 1e6:.3f}"
        print(line)


if __name__ == "__main__":
    main()
