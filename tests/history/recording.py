"""Runs the load, the clients and the faults of one host, and writes its part of the history."""

import contextlib
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

from history.clients import Reader, SeedRotator, record_read
from history.counters import CounterSampler
from history.faults import Injector
from history.life_cycles import LifeCycleClient, LifeCycleRecorder
from history.load import record_member_traffic
from history.memberships import MembershipChanger, MembershipRecorder
from history.nodes import add_peerings, add_second_routers, select_members
from history.plan import plan_faults
from history.record_files import record_part
from support.node import is_process_running
from support.promises import MEMBERSHIP_DEADLINE_S
from support.waiting import sleep_until

READ_INTERVAL_S = 0.5
ROTATION_INTERVAL_S = 2
# Time for the traffic processes to start.
START_DELAY_S = 10
# The first removals happen this long after the start.
FAULT_DELAY_S = MEMBERSHIP_DEADLINE_S


class Workload(NamedTuple):
    random_seed: int
    duration_s: float
    # Per member, untagged spoofed packets included.
    packet_rate: int
    # The same on every host. None starts as soon as the only host is ready.
    start_time: float | None = None

    @property
    def end_time(self):
        return self.start_time + self.duration_s


def create_clients(lab, history, record_directory, nodes, rounds, end_time):
    members = select_members(nodes)
    yield LifeCycleClient(history, LifeCycleRecorder(lab, record_directory, members, end_time))
    for alliance in {node.alliance for node in nodes}:
        yield Reader(lab, history, alliance, READ_INTERVAL_S)
        yield (rotator := SeedRotator(lab, history, alliance, ROTATION_INTERVAL_S))
        if neighbours := [member for member in members
                          if member.alliance == alliance and member.name != rotator.participant]:
            recorder = MembershipRecorder(lab, record_directory, members, neighbours, end_time)
            yield MembershipChanger(lab, history, alliance, recorder, sum(rounds, []))


@contextlib.contextmanager
def run_tasks(tasks):
    """Runs `BackgroundTask`s, and stops all of them at once."""
    with contextlib.ExitStack() as stack:
        for task in tasks:
            stack.enter_context(task)
        yield
        for task in tasks:
            task.request_stop()


@contextlib.contextmanager
def run_traffic(lab, record_directory, nodes, members, workload):
    """Runs one process for each of `members`, and waits for their end."""
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(len(nodes), context) as executor:
        futures = [executor.submit(record_member_traffic, lab, record_directory, nodes, member,
                                   workload) for member in members]
        yield
    for future in futures:
        future.result()


def record_history(lab, workload, record_directory, has_clients=True, injector_class=Injector):
    """`lab` must be unchanged since its creation, with at least 2 regions of at least 3 members.

    `record_directory` must not exist. Exactly one host of a lab sets `has_clients`.
    """
    record_directory.mkdir()
    nodes = add_second_routers(lab)
    add_peerings(lab)
    local_nodes = lab.list_nodes()
    with record_part(record_directory) as history, injector_class(lab, local_nodes) as injector:
        injector.prepare_nodes()
        workload = workload._replace(start_time=workload.start_time or time.time() + START_DELAY_S)
        plan = plan_faults(nodes, workload.random_seed, workload.start_time + FAULT_DELAY_S,
                           workload.end_time)
        tasks = [CounterSampler(record_directory, node) for node in local_nodes
                 if node.kind != "replica"]
        if has_clients:
            tasks += create_clients(lab, history, record_directory, nodes, plan.rounds,
                                    workload.end_time)
        assert time.time() < workload.start_time, f"the preparation outlasted {workload=}"
        with run_traffic(lab, record_directory, nodes, select_members(local_nodes), workload):
            sleep_until(workload.start_time)
            with run_tasks(tasks):
                injector.inject_plan(plan, record_directory)
                sleep_until(workload.end_time)
            if has_clients:
                for alliance in {node.alliance for node in nodes}:
                    record_read(lab, history, alliance, expected_status=0)
        history.errors += [f"{node} is not running at the end of the run"
                           for node in lab.list_nodes()
                           if node in local_nodes and not is_process_running(node.pid)]
    lab.kill_second_routers()
