"""Upgrades a running lab of the previous release, as the faults of a history checker's run."""

import contextlib
import os
import random
import signal
import time
from pathlib import Path

from history.events import Fault
from history.faults import Injector
from history.nodes import select_nodes
from support.disks import restore_disk
from support.lab import Lab
from support.node import is_process_running
from support.program import BINARY, run_zanmere
from support.waiting import wait_until

PREVIOUS_BINARY = Path(os.environ.get("ZANMERE_PREVIOUS_BINARY", "")).resolve()
RANDOM_SEED = int(os.environ.get("ZANMERE_UPGRADE_SEED", 1))
# Long enough for a router to ask the registry and then the witnesses.
OBSERVATION_TIME_S = 6
# Covers the removal of the members that the previous release's `lab join` has started.
ACTIVATION_TIMEOUT_S = 90


class MixedLab(Lab):
    """Runs the administrators' commands, and the routers that they start, with `client_program`."""

    client_program = PREVIOUS_BINARY

    def run(self, command, *arguments, **options):
        return super().run(command, *arguments, **{"program": self.client_program} | options)


class UpgradeInjector(Injector):
    """Restarts each node as `systemctl restart` does, instead of injecting the planned faults."""

    _has_activated = False

    def inject_plan(self, plan, record_directory):
        self._record_directory = record_directory
        generator = random.Random(RANDOM_SEED)
        member_names = [node.member_name for node in select_nodes(self._local_nodes, "member")]
        nodes = [node.replace(has_sibling=node.kind == "member"
                              and member_names.count(node.member_name) > 1)
                 for node in generator.sample(self._local_nodes, len(self._local_nodes))]
        # The procedure starts with the members that have several routers.
        nodes.sort(key=lambda node: not node.has_sibling)
        for index, node in enumerate(nodes):
            self._restart_node(node, BINARY)
            if index == len(nodes) // 3:
                self._lab.client_program = BINARY

        nodes = [node for node in nodes if not node.has_sibling]
        samples = [generator.choice(select_nodes(nodes, kind))
                   for kind in ("border", "member", "replica")]
        for node in samples:
            self._restart_node(node, PREVIOUS_BINARY)
            self._assert_activation_refused(node)
        for node in samples:
            self._restart_node(node, BINARY)

        self._activate_alliances({node.alliance for node in nodes}, generator)
        self._has_activated = True
        for node in samples:
            self._restart_node(node, BINARY)

    def _restart_node(self, node, program):
        self._lab.programs[node.name] = program
        self._inject_round([Fault("terminate", [node], time.time(), time.time())],
                           self._record_directory)
        assert Path(f"/proc/{self._lab.get_node(node).pid}/exe").resolve() == program

    def _assert_activation_refused(self, node):
        result = self._lab.administer(node.alliance, "alliance", "activate", expected_status=1)
        name = (f":{self._lab.get_node(node).find_control_endpoint()[1]}"
                if node.kind == "replica" else node.name)
        release = run_zanmere("--version", program=PREVIOUS_BINARY).stdout.split()[-1]
        assert name in result.stderr and f"release {release}" in result.stderr, result.stderr

    def _activate_alliances(self, paths, generator):
        """Tries the alliances in random order, so that the command decides which order is valid."""
        def activate_random_alliance():
            path = generator.choice(sorted(paths))
            if self._lab.administer(path, "alliance", "activate",
                                    expected_status=None).returncode == 0:
                paths.remove(path)
            return not paths

        wait_until(activate_random_alliance, "every alliance has activated", ACTIVATION_TIMEOUT_S)

    @contextlib.contextmanager
    def _terminate(self, node):
        with super()._terminate(node):
            if self._has_activated:
                self._assert_previous_release_unready(node)
                if node.kind == "replica":
                    restore_disk(node, self._backups[node])
                    self._assert_previous_release_unready(node)
            yield

    def _assert_previous_release_unready(self, node):
        self._lab.run("start", node, program=PREVIOUS_BINARY, group=self._lab.group_ids[node.name])
        deadline = time.time() + OBSERVATION_TIME_S
        while time.time() < deadline:
            assert not node.is_ready(), f"{node} is ready with the previous release"
            time.sleep(0.2)
        if is_process_running(self._lab.get_node(node).pid):
            self._lab.kill(node, signal_number=signal.SIGTERM)
