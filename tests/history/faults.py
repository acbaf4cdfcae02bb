"""Injects planned faults into the nodes of this host."""

import contextlib
import dataclasses
import os
import random
import signal
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from history.link_faults import LINK_FAULTS, apply_rule, close_discard_port, inject_link_fault
from history.record_files import record_part
from support.disks import Volume, back_up_disk, corrupt_disk, restore_disk, wipe_disk
from support.firewall import Firewall, format_set
from support.node import parse_endpoint
from support.waiting import sleep_until, wait_until

CLOCK_STEP_MS = 60_000


def measure_ready_time(node):
    """Waits until `node` is ready, and returns the last time at which it was seen not to be."""
    probe_times = [time.time()]

    def probe_node():
        probe_times.append(time.time())
        return node.is_ready()

    wait_until(probe_node, f"{node} is ready")
    return probe_times[-2]


def match_destinations(endpoints):
    elements = (f"{address} . {port}" for address, port in endpoints)
    return f"ip daddr . th dport {format_set(elements)}"


class Injector(contextlib.ExitStack):
    """Injects the faults of `local_nodes`. Needs root for firewall rules and loop devices."""

    def __init__(self, lab, local_nodes):
        super().__init__()
        self._lab = lab
        self._local_nodes = local_nodes

    def prepare_nodes(self):
        """Restarts the nodes so that they can be partitioned and can lose power."""
        self._firewall = self.enter_context(Firewall(self._lab))
        self.enter_context(close_discard_port())
        self._firewall.track(*self._local_nodes)
        replicas = [node for node in self._local_nodes if node.kind == "replica"]
        self._lab.kill(*replicas)
        self._backups = {node: back_up_disk(node) for node in self._local_nodes}
        self._volumes = {replica: self.enter_context(Volume(replica)) for replica in replicas}
        self._lab.start(*replicas)
        self._lab.wait_until_ready()

    def inject_plan(self, plan, record_directory):
        with ThreadPoolExecutor(1) as executor:
            host_outage = executor.submit(self._inject_round, plan.host_outage, record_directory)
            for faults in plan.rounds:
                self._inject_round(faults, record_directory)
        host_outage.result()

    def _inject_round(self, faults, record_directory):
        """Records the faults that hit this host. Returns once their nodes are ready again."""
        with ThreadPoolExecutor(1 + sum(len(fault.nodes) for fault in faults)) as executor:
            futures = [executor.submit(self._inject_fault, dataclasses.replace(fault), node,
                                       record_directory)
                       for fault in faults for node in fault.nodes if node in self._local_nodes]
        for future in futures:
            future.result()

    def _inject_fault(self, fault, node, record_directory):
        with record_part(record_directory) as history:
            history.faults.append(fault)
            sleep_until(fault.start_time)
            fault.start_time = time.time()
            with self._create_fault_context(fault.kind, node):
                sleep_until(fault.end_time)
                fault.end_time = time.time()
            fault.ready_time = measure_ready_time(node)

    def _create_fault_context(self, kind, node):
        if kind in LINK_FAULTS:
            return inject_link_fault(kind, node, self._lab.group_ids[node.name])
        return getattr(self, f"_{kind}")(node)

    @contextlib.contextmanager
    def _kill(self, node, damage_disk=lambda node: None, signal_number=signal.SIGKILL):
        self._lab.kill(node, signal_number=signal_number)
        damage_disk(node)
        yield
        self._lab.start(node)

    def _terminate(self, node):
        return self._kill(node, signal_number=signal.SIGTERM)

    def _wipe(self, node):
        return self._kill(node, wipe_disk)

    def _corrupt(self, node):
        return self._kill(node, corrupt_disk)

    def _restore(self, node):
        return self._kill(node, lambda node: restore_disk(node, self._backups[node]))

    def _cut_power(self, node):
        return self._kill(node, lambda node: self._volumes[node].cut_power())

    @contextlib.contextmanager
    def _pause(self, node):
        (pid,) = self._lab.send_signal(signal.SIGSTOP, node)
        yield
        # `Lab.resume` would first wait 2 s for the status of the paused node.
        os.kill(pid, signal.SIGCONT)

    @contextlib.contextmanager
    def _isolate(self, node):
        self._firewall.isolate(node)
        yield
        self._firewall.remove_rules()

    @contextlib.contextmanager
    def _stay_down(self, node):
        """Like a host that is down, the node's endpoints answer with no reset and no ICMP."""
        endpoints = [self._lab.get_node(node).find_control_endpoint()]
        endpoints += [node.outside] if node.kind == "border" else []
        with apply_rule("input", f"{match_destinations(endpoints)} drop"), self._kill(node):
            yield

    def _block_registry(self, node):
        """Cuts a router off from its alliance's replicas, but not from the witnesses."""
        config_path = self._lab.get_config_path(node)
        alliance_path = config_path.parent / tomllib.loads(config_path.read_text())["alliance_file"]
        match = match_destinations(parse_endpoint(replica["control"]) for replica
                                   in tomllib.loads(alliance_path.read_text())["replica"])
        return apply_rule("output", f"ct mark {self._lab.group_ids[node.name]} {match} drop")

    @contextlib.contextmanager
    def _step_clock(self, node):
        offset_ms = self._lab.set_clock_offset(node, random.choice([-1, 1]) * CLOCK_STEP_MS)
        yield
        self._lab.set_clock_offset(node, offset_ms)
