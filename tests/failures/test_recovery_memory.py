"""The memory for packets whose destination has failed."""

import re
import time
from pathlib import Path

from support.flows import create_flow
from support.traffic import Traffic
from support.waiting import wait_until

MIB = 1 << 20


def read_memory_size(router, field):
    status = Path(f"/proc/{router.pid}/status").read_text()
    return int(re.search(rf"{field}:\s+(\d+) kB", status)[1]) * 1024


def send_to_dead_member(lab, sender, receiver):
    """Offers 40 MiB in each 1.5 s for which packets can wait."""
    flows = [create_flow(sender, receiver, size=1400)]
    with Traffic([sender, receiver], flows, packet_rate=20_000) as traffic:
        traffic.wait_for_delivery()
        lab.kill(receiver)
        time.sleep(4)


def test_router_returns_its_recovery_memory(lab):
    lab.up("--shape", "1x1x2")
    sender, receiver = lab.list_nodes("member")
    initial_size = read_memory_size(sender, "VmRSS")

    send_to_dead_member(lab, sender, receiver)

    growth = read_memory_size(sender, "VmHWM") - initial_size
    assert growth > 16 * MIB
    wait_until(lambda: read_memory_size(sender, "VmRSS") < initial_size + 16 * MIB,
               "the router has freed its memory")


def test_router_drops_and_counts_at_its_recovery_memory_limit(lab):
    lab.up("--shape", "1x1x2")
    sender, receiver = lab.list_nodes("member")
    lab.kill(sender)
    config_path = lab.get_config_path(sender)
    config_path.write_text(config_path.read_text().replace(
        "\nworker_count", "\nrecovery_memory_mib = 16\nworker_count"))
    lab.start(sender)
    lab.wait_until_ready(sender)
    sender = lab.get_node(sender)
    initial_size = read_memory_size(sender, "VmRSS")

    send_to_dead_member(lab, sender, receiver)

    assert read_memory_size(sender, "VmHWM") < initial_size + 20 * MIB
    assert lab.get_node(sender).drop_counts["peer_unreachable"] > 10_000
