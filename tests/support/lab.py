"""Drives a lab through the command line and signals. A `node` argument is a `Node` or its name."""

import contextlib
import json
import os
import re
import signal
import subprocess
import tomllib
from pathlib import Path

from cryptography.hazmat.primitives.serialization import load_pem_private_key

from support.administration import create_identity
from support.node import ENDPOINT_FIELDS, Node, format_endpoint, is_process_running
from support.program import BINARY, SANITIZER_ENVIRONMENT, run_zanmere
from support.waiting import DEFAULT_TIMEOUT_S, wait_until

SANITIZER_REPORT = re.compile(r"(ERROR|WARNING): \w+Sanitizer|: runtime error: ")
LOG_EXCERPT_SIZE = 6000


class Lab:
    """On exit from its context, stops every process and fails if a node crashed.

    End nodes with `kill` or `down`: any other exit counts as a crash.
    """

    def __init__(self, directory):
        self.directory = Path(directory)
        # The Unix group in which `start` runs a node, by name.
        self.group_ids = {}
        # The program that `start` runs in place of the one under test, by name.
        self.programs = {}
        self._is_up = False
        self._killed_names = set()
        # The nodes of `add_second_router`, which `zanmere lab` does not know, by name.
        self._second_routers = {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        try:
            self._assert_no_crash()
        finally:
            try:
                self.kill_second_routers()
                self.run("down", expected_status=None)
            finally:
                leaked_pids = self._kill_remaining_processes()
                self.assert_no_sanitizer_report()
        assert not leaked_pids, f"lab down left pids={leaked_pids} running"

    def run(self, command, *arguments, **options):
        """Runs `zanmere lab COMMAND DIRECTORY ARGUMENTS`, with the options of `run_zanmere`."""
        return run_zanmere("lab", command, self.directory, *arguments, **options)

    def up(self, *arguments, **options):
        result = self.run("up", *arguments, **options)
        if result.returncode == 0:
            self._is_up = True
            self._killed_names.clear()
        return result

    def down(self):
        self._assert_no_crash()
        self._is_up = False
        self.kill_second_routers()
        self.run("down")

    def administer(self, alliance, *arguments, **options):
        return self.run("admin", alliance, *arguments, **options)

    def join(self, name, alliance, *prefixes):
        """Returns the new member, which may not be ready yet."""
        self.run("join", name, "--alliance", alliance, *(f"--prefix={item}" for item in prefixes))
        return self.get_node(name)

    def add_second_router(self, member):
        """Registers and starts `member.describe_second_router()`, which may not be ready yet."""
        router = member.describe_second_router()
        config = self.get_config_path(member).read_text()
        for key in ENDPOINT_FIELDS:
            config = config.replace(*(format_endpoint(*getattr(node, key))
                                      for node in (member, router)))
        path = self.get_config_path(router)
        path.parent.mkdir()
        path.write_text(config)
        self.administer(member.alliance, "router", "add", member, create_identity(
            path.with_name("identity"), "router", "--name", router,
            "--outside", format_endpoint(*router.outside)), "--timeout", DEFAULT_TIMEOUT_S)
        self._second_routers[router.name] = router.replace(data_directory=path.with_name("data"))
        self.start(router)
        return self._second_routers[router.name]

    def peer(self, first, second):
        """Runs `lab peer`, and gives the members' second routers the same entries."""
        self.run("peer", first, second)
        for member in first, second:
            if router := self._second_routers.get(member.describe_second_router().name):
                path, marker = self.get_config_path(router), "[[member.peer]]"
                _, *entries = self.get_config_path(member).read_text().partition(marker)
                path.write_text(path.read_text().partition(marker)[0] + "".join(entries))
                run_zanmere("config", "reload", path, router.pid)

    def read_registry(self, alliance, *arguments):
        """Returns the parsed output of `member list --json`."""
        return json.loads(self.administer(alliance, "member", "list", "--json", *arguments).stdout)

    def read_members(self, alliance):
        return {member["name"]: member for member in self.read_registry(alliance)["members"]}

    def read_alliance_id(self, alliance):
        return bytes.fromhex(self.read_registry(alliance, "--verbose")["alliance_id"])

    def read_key(self, node, file_name="signing.pem"):
        path = self.get_config_path(node).with_name("identity") / file_name
        return load_pem_private_key(path.read_bytes(), password=None)

    def read_administrator_key(self):
        path = self.directory / "administrator" / "signing.pem"
        return load_pem_private_key(path.read_bytes(), password=None)

    def list_nodes(self, kind=None, alliance=None, on_all_hosts=False):
        result = self.run("status", "--json", *["--all-hosts"] * on_all_hosts)
        nodes = [*map(Node, json.loads(result.stdout)["nodes"]), *self._second_routers.values()]
        return [node for node in nodes
                if kind in (None, node.kind) and alliance in (None, node.alliance)]

    def get_node(self, node):
        """Returns a new snapshot of `node`."""
        return {current.name: current for current in self.list_nodes()}[str(node)]

    def get_config_path(self, node):
        return self.directory / "nodes" / str(node) / "config.toml"

    def wait_for_leader(self, alliance):
        def find_leader():
            leaders = [node for node in self.list_nodes("replica", alliance) if node.leader]
            return leaders[0] if len(leaders) == 1 else None

        return wait_until(find_leader, f"{alliance} has one leader")

    def wait_until_ready(self, *nodes, timeout_s=DEFAULT_TIMEOUT_S):
        """Waits for `nodes` or, by default, for every node that was not killed."""
        for node in self._refresh_nodes(nodes) if nodes else self._list_started_nodes():
            wait_until(node.is_ready, f"{node} is ready", timeout_s)

    def send_signal(self, signal_number, *nodes):
        """Returns the process identifiers of `nodes`."""
        pids = [node.pid for node in self._refresh_nodes(nodes)]
        for pid in pids:
            os.kill(pid, signal_number)
        return pids

    def pause(self, *nodes):
        self.send_signal(signal.SIGSTOP, *nodes)

    def resume(self, *nodes):
        self.send_signal(signal.SIGCONT, *nodes)

    def kill(self, *nodes, signal_number=signal.SIGKILL):
        """Signals all of `nodes`, then waits until they have exited."""
        self._killed_names.update(map(str, nodes))
        pids = self.send_signal(signal_number, *nodes)
        wait_until(lambda: not any(map(is_process_running, pids)), f"{nodes} have exited")

    def kill_second_routers(self):
        if routers := [router for router in self._second_routers.values()
                       if is_process_running(router.pid)]:
            self.kill(*routers)

    def start(self, *nodes):
        """Starts dead nodes without waiting for readiness."""
        for name in map(str, nodes):
            if name in self._second_routers:
                self._start_second_router(name)
            else:
                self.run("start", name, group=self.group_ids.get(name),
                         program=self.programs.get(name, BINARY))
            self._killed_names.discard(name)

    def set_clock_offset(self, node, offset_ms):
        """Steps the wall clock of a running node, and returns its previous offset."""
        path = self.get_config_path(node)
        text = path.read_text()
        other_lines = re.sub(r"(?m)^clock_offset_ms\b.*\n", "", text)
        path.write_text(f"clock_offset_ms = {offset_ms}\n{other_lines}")
        self.send_signal(signal.SIGHUP, node)
        return tomllib.loads(text).get("clock_offset_ms", 0)

    def assert_no_sanitizer_report(self):
        for path in self.directory.rglob("*.log"):
            text = path.read_text(errors="replace")
            if report := SANITIZER_REPORT.search(text):
                raise AssertionError(f"{path}:\n{text[report.start():][:LOG_EXCERPT_SIZE]}")

    def _start_second_router(self, name):
        """Detaches the process, as `lab start` does."""
        path = self.get_config_path(name).resolve()
        program = self.programs.get(name, BINARY)
        pid = subprocess.check_output(
            ["sh", "-c", '"$@" >> node.log 2>&1 & echo $!', "sh", program, "router", "run", path],
            cwd=path.parent, env=os.environ | SANITIZER_ENVIRONMENT, group=self.group_ids.get(name),
            start_new_session=True)
        self._second_routers[name] = self._second_routers[name].replace(pid=int(pid))

    def _refresh_nodes(self, nodes):
        nodes_by_name = {node.name: node for node in self.list_nodes()}
        return [nodes_by_name[str(node)] for node in nodes]

    def _list_started_nodes(self):
        return [node for node in self.list_nodes() if node.name not in self._killed_names]

    def _assert_no_crash(self):
        if self._is_up:
            dead = [node for node in self._list_started_nodes() if not is_process_running(node.pid)]
            assert not dead, f"nodes={dead} exited unexpectedly; logs are in {self.directory}"

    def _kill_remaining_processes(self):
        """Kills the processes that run a configuration of this lab, and returns their pids."""
        argument_prefix = os.fsencode(f"\0run\0{self.directory.resolve()}/nodes/")
        pids = []
        for entry in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if argument_prefix in Path("/proc", entry, "cmdline").read_bytes():
                    os.kill(int(entry), signal.SIGKILL)
                    pids.append(int(entry))
        return pids
