"""Runs the load, the clients and the faults of one host, and returns its part of the history."""

import contextlib
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

from history.clients import MembershipChanger, Reader, SeedRotator
from history.events import History
from history.faults import Injector, plan_rounds
from support.flows import create_flows, create_spoofed_flows
from support.promises import MEMBERSHIP_DEADLINE_S
from support.traffic import Recorder, Sender
from support.waiting import sleep_until

READ_INTERVAL_S = 0.5
ROTATION_INTERVAL_S = 2
# Time for the traffic processes to start.
START_DELAY_S = 10
# The first removals happen this long after the start.
FAULT_DELAY_S = MEMBERSHIP_DEADLINE_S


class Workload(NamedTuple):
    seed: int
    duration_s: float
    # Per member, spoofed packets included.
    packet_rate: int
    # The same on every host. None starts as soon as the only host is ready.
    start_time: float | None = None


def record_member_traffic(member, others, packet_rate, start_time, end_time):
    flows = create_flows([(member, other) for other in others] * 2)
    flows += create_spoofed_flows(others[0], member) + create_spoofed_flows(others[-1], member)
    with Recorder([member]) as recorder:
        sleep_until(start_time)
        with Sender(flows, packet_rate) as sender:
            sleep_until(end_time)
        # A member that joins at the end has yet to be validated.
        sleep_until(end_time + MEMBERSHIP_DEADLINE_S)
    return History(member_logs={member.name: sender.log}, recordings=[recorder.deliveries])


def create_clients(lab, history, nodes):
    members = [node for node in nodes if node.kind == "member"]
    for alliance in {node.alliance for node in nodes}:
        yield Reader(lab, history, alliance, READ_INTERVAL_S)
        yield (rotator := SeedRotator(lab, history, alliance, ROTATION_INTERVAL_S))
        if neighbours := [member for member in members
                          if member.alliance == alliance and member.name != rotator.participant]:
            yield MembershipChanger(lab, history, members, neighbours)


def record_history(lab, workload, has_clients=True):
    """`lab` must be unchanged since its creation, with at least 2 regions of at least 2 members.

    Exactly one host of a lab sets `has_clients`.
    """
    nodes = lab.list_nodes(on_all_hosts=True)
    local_nodes = lab.list_nodes()
    members = [node for node in nodes if node.kind == "member"]
    history = History()
    with contextlib.ExitStack() as stack:
        injector = stack.enter_context(Injector(lab, local_nodes))
        injector.prepare_nodes()
        start_time = workload.start_time or time.time() + START_DELAY_S
        end_time = start_time + workload.duration_s
        executor = stack.enter_context(
            ProcessPoolExecutor(len(members), multiprocessing.get_context("spawn")))
        futures = [executor.submit(record_member_traffic, member,
                                   [other for other in members if other != member],
                                   workload.packet_rate, start_time, end_time)
                   for member in members if member in local_nodes]
        assert time.time() < start_time, f"{start_time=} passed during the preparation"
        sleep_until(start_time)
        clients = list(create_clients(lab, history, nodes)) if has_clients else []
        for client in clients:
            stack.enter_context(client)
        for faults in plan_rounds(nodes, workload.seed, start_time + FAULT_DELAY_S, end_time):
            history.faults += injector.inject_round(faults)
        sleep_until(end_time)
        for client in clients:
            client.request_stop()
    for future in futures:
        history.merge(future.result())
    return history
