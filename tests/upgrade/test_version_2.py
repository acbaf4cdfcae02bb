"""Alliances whose active version is still that of release 0.2.0."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.flows import create_bare_flow
from support.lab import Lab
from support.release_data import REGION, extract_files
from support.traffic import Traffic


@pytest.fixture
def lab(tmp_path, require_namespaces):
    """A lab of 0.2.0 whose nodes are all upgraded."""
    extract_files("0.2.0", tmp_path)
    with Lab(tmp_path / "lab") as instance:
        nodes = [node for node in instance.list_nodes() if node.name != "leaver"]
        instance.start(*nodes)
        instance.wait_until_ready(*nodes)
        yield instance


def create_host_flows(sender, destination, receiver):
    return [create_bare_flow(sender.inside, sender.get_address() + index, destination, receiver)
            for index in range(16)]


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
