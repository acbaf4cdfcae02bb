"""Alliances whose active version is still that of release 0.2.0."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.flows import create_bare_flow
from support.lab import Lab
from support.program import BINARY, run_zanmere
from support.release_data import REGION, extract_files
from support.traffic import Traffic
from upgrade.rolling_upgrade import PREVIOUS_BINARY, MixedLab

# A member router of 0.2.0 passes its packets through its siblings for this long after its start.
FENCE_DURATION_S = 3


@pytest.fixture
def lab(tmp_path, require_namespaces):
    """A lab of 0.2.0 whose nodes are all upgraded."""
    extract_files("0.2.0", tmp_path)
    with Lab(tmp_path / "lab") as instance:
        nodes = [node for node in instance.list_nodes() if node.name != "leaver"]
        instance.start(*nodes)
        instance.wait_until_ready(*nodes)
        yield instance


@pytest.fixture
def previous_lab(tmp_path):
    """A lab that runs 0.2.0."""
    if not PREVIOUS_BINARY.is_file() or "0.2.0" not in run_zanmere(
            "--version", program=PREVIOUS_BINARY).stdout:
        pytest.skip("ZANMERE_PREVIOUS_BINARY is not release 0.2.0")
    with MixedLab(tmp_path / "lab") as instance:
        instance.up("--shape", "1x2x1")
        yield instance


def create_host_flows(sender, destination, receiver):
    return [create_bare_flow(sender.inside, sender.get_address() + index, destination, receiver)
            for index in range(16)]


def test_stopping_member_router_outlasts_the_fence_of_a_sibling(lab):
    member = lab.get_node("t0-r0-m0")
    lab.wait_until_ready(lab.add_second_router(member))
    start_time = time.monotonic()
    lab.kill(member, signal_number=signal.SIGTERM)
    assert time.monotonic() - start_time >= FENCE_DURATION_S


@pytest.mark.long
def test_upgraded_border_fails_beside_member_routers_of_0_2_0(previous_lab):
    lab = previous_lab
    sender, receiver = lab.list_nodes("member")
    lab.programs[receiver.describe_second_router().name] = PREVIOUS_BINARY
    sibling = lab.add_second_router(receiver)
    borders = lab.list_nodes("border", receiver.alliance)
    for border in borders:
        lab.kill(border, signal_number=signal.SIGTERM)
        lab.programs[border.name] = BINARY
        lab.start(border)
        lab.wait_until_ready()
    flows = create_host_flows(sender, receiver.get_address(), receiver.name)
    with Traffic([receiver, sibling], flows, packet_rate=2000) as traffic, traffic.allow_copies():
        lab.kill(sibling, signal_number=signal.SIGTERM)
        time.sleep(10)
        lab.kill(borders[0])
        time.sleep(5)
    traffic.report.assert_delivered()


@pytest.mark.long
@pytest.mark.xfail(raises=AssertionError, reason="a state of protocol version 2 has no switch time")
def test_transfer_during_failovers_delivers_to_one_owner(lab):
    sender = lab.join("sender", "/t0/r1")
    for path, participant in ("/", "t0"), ("/t0", "r0"), (REGION, "t0-r0-m0"):
        lab.administer(path, "prefix", "add", participant, "192.0.2.0/24")
    flows = create_host_flows(sender, "192.0.2.1", "t0-r0-m0")
    borders = lab.list_nodes("border", sender.alliance)
    with Traffic(lab.list_nodes("member"), flows, 2000) as traffic, ThreadPoolExecutor(1) as pool:
        transfers = [pool.submit(lab.run, "transfer", "192.0.2.0/24", "--to", owner)
                     for owner in ["joined", "t0-r0-m0"] * 2]
        while not transfers[-1].done():
            for border in borders:
                lab.pause(border)
                time.sleep(0.3)
                lab.resume(border)
                time.sleep(0.2)
        for transfer in transfers:
            transfer.result()
    for flow in flows:
        owners = {}
        for delivery in traffic.report.deliveries[flow.template]:
            for sequence in range(delivery.start_sequence, delivery.end_sequence):
                assert owners.setdefault(sequence, delivery.receiver) == delivery.receiver
