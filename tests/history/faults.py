"""Plans random faults from a seed, and injects them."""

import contextlib
import dataclasses
import itertools
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from history.events import Fault
from history.record_files import record_part
from support.disks import Volume, back_up_disk, corrupt_disk, restore_disk, wipe_disk
from support.firewall import TABLE, Firewall, run_nft
from support.promises import RECOVERY_DEADLINE_S
from support.waiting import sleep_until, wait_until

REPLICA_FAULTS = ["kill", "terminate", "pause", "isolate", "step_clock", "wipe", "restore"]
ROUTER_FAULTS = [*REPLICA_FAULTS, "corrupt", "drop_incoming", "drop_outgoing"]
# These hit all replicas of a registry.
REGISTRY_FAULTS = ["cut_power", "pause", "isolate"]
SHORT_DURATIONS_S = [1, 3, 8]
# Long enough for a removal to be made and its deadline to pass.
LONG_DURATION_S = 35
CLOCK_STEP_MS = 60_000


def shuffle_repeatedly(generator, values):
    """Yields `values` without end, in a new order each time, so that a short run sees them all."""
    while True:
        yield from generator.sample(values, len(values))


def plan_rounds(nodes, seed, start_time, end_time):
    """Yields lists of faults that overlap and end together: a member, a border, and registries.

    Every host of a lab computes the same plan from the same arguments.
    """
    generator = random.Random(seed)
    nodes = sorted(nodes, key=str)
    members, borders, replicas = ([node for node in nodes if node.kind == kind]
                                  for kind in ("member", "border", "replica"))
    alliances = sorted({replica.alliance for replica in replicas})
    border_kinds, member_kinds = (shuffle_repeatedly(generator, ROUTER_FAULTS) for _ in range(2))
    long_member_kinds = itertools.cycle(["isolate", "pause"])
    registry_faults = shuffle_repeatedly(generator, [(kind, 1) for kind in REPLICA_FAULTS]
                                         + [(kind, 3) for kind in REGISTRY_FAULTS])
    for duration_s in shuffle_repeatedly(generator, [*SHORT_DURATIONS_S, LONG_DURATION_S]):
        repair_time = start_time + duration_s
        if repair_time + RECOVERY_DEADLINE_S > end_time:
            return
        member_kind = next(long_member_kinds if duration_s == LONG_DURATION_S else member_kinds)
        targets = [(member_kind, [generator.choice(members)]),
                   (next(border_kinds), [generator.choice(borders)])]
        for alliance in generator.sample(alliances, (len(alliances) + 1) // 2):
            kind, count = next(registry_faults)
            group = [replica for replica in replicas if replica.alliance == alliance]
            targets.append((kind, generator.sample(group, count)))
        yield [Fault(*target, start_time + generator.random(), repair_time) for target in targets]
        start_time = repair_time + RECOVERY_DEADLINE_S + 2


def measure_ready_time(node):
    """Waits until `node` is ready, and returns the last time at which it was seen not to be."""
    probe_times = [time.time()]

    def probe_node():
        probe_times.append(time.time())
        return node.is_ready()

    wait_until(probe_node, f"{node} is ready")
    return probe_times[-2]


class Injector(contextlib.ExitStack):
    """Injects the faults of `local_nodes`. Needs root for firewall rules and loop devices."""

    def __init__(self, lab, local_nodes):
        super().__init__()
        self._lab = lab
        self._local_nodes = local_nodes

    def prepare_nodes(self):
        """Restarts the nodes so that they can be partitioned and can lose power."""
        self._firewall = self.enter_context(Firewall(self._lab))
        self._firewall.track(*self._local_nodes)
        replicas = [node for node in self._local_nodes if node.kind == "replica"]
        self._lab.kill(*replicas)
        self._backups = {node: back_up_disk(node) for node in self._local_nodes}
        self._volumes = {replica: self.enter_context(Volume(replica)) for replica in replicas}
        self._lab.start(*replicas)
        self._lab.wait_until_ready()

    def inject_round(self, faults, record_directory):
        """Records the faults that hit this host. Returns once their nodes are ready again."""
        with ThreadPoolExecutor(max_workers=len(self._local_nodes)) as executor:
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
            with getattr(self, f"_{fault.kind}")(node):
                fault.injection_duration_s = time.time() - fault.start_time
                sleep_until(fault.end_time)
                fault.end_time = time.time()
            fault.ready_time = measure_ready_time(node)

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
        self._firewall.heal()

    def _drop_incoming(self, node):
        address, port = node.outside
        return self._drop_datagrams(node, "input", f"ip daddr {address} udp dport {port}")

    def _drop_outgoing(self, node):
        return self._drop_datagrams(node, "output", f"meta skgid {self._lab.group_ids[node.name]}")

    @contextlib.contextmanager
    def _drop_datagrams(self, node, hook, match):
        """Cuts a router's data link in one direction. Its control connections stay up."""
        chain = f"chain {TABLE} {node}"
        run_nft(f"add {chain} {{ type filter hook {hook} priority filter; }}\n"
                f"add rule {TABLE} {node} meta l4proto udp {match} drop")
        yield
        run_nft(f"flush {chain}\ndelete {chain}")

    @contextlib.contextmanager
    def _step_clock(self, node):
        offset_ms = self._lab.set_clock_offset(node, random.choice([-1, 1]) * CLOCK_STEP_MS)
        yield
        self._lab.set_clock_offset(node, offset_ms)
