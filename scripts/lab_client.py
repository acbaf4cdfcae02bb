"""Drives a lab through the command line, for the demonstration and the scale benchmark."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

PROGRAM = Path(os.environ.get("ZANMERE_BINARY",
                              Path(__file__).resolve().parents[1] / "build/bin/zanmere"))

# One element of the output of `lab status --json`.
Node = dict[str, Any]


class CommandError(Exception):
    pass


def run_command(*command: object) -> str:
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if result.returncode != 0:
        raise CommandError(f"{result.args}: status={result.returncode}: {result.stderr}")
    return result.stdout


class Lab:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        # If set, the nodes run on this CPU list of `taskset` instead of the caller's CPUs.
        self.node_cpus: str | None = None

    def run(self, command: str, *arguments: object) -> str:
        """Returns the output of `zanmere lab COMMAND DIRECTORY ARGUMENTS`."""
        return run_command(*self._build_command(command, *arguments))

    def administer(self, alliance: str, *arguments: object) -> Any:
        return json.loads(self.run("admin", alliance, *arguments, "--json"))

    def fetch_nodes(self) -> dict[str, Node]:
        """Returns the status of the nodes of all hosts, by name."""
        status = json.loads(self.run("status", "--json", "--all-hosts"))
        return {node["name"]: node for node in status["nodes"]}

    @contextlib.contextmanager
    def generate_load(self, *arguments: object) -> Iterator[dict[str, Any]]:
        """Runs `lab load` while the context is open, then fills the result with its report."""
        report: dict[str, Any] = {}
        command = self._build_command("load", "--json", "--duration", 3600, *arguments)
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                              text=True) as process:
            assert process.stderr
            # The first line of progress follows the selection of the members.
            first_line = process.stderr.readline()
            try:
                yield report
            finally:
                process.terminate()
                output, errors = process.communicate()
        if not output:
            raise CommandError(f"{command}: status={process.returncode}: {first_line}{errors}")
        report.update(json.loads(output), has_passed=process.returncode == 0)

    def _build_command(self, command: str, *arguments: object) -> list[str]:
        starts_nodes = command in ("up", "start", "join")
        prefix = ("taskset", "-c", self.node_cpus) if self.node_cpus and starts_nodes else ()
        return list(map(str, (*prefix, PROGRAM, "lab", command, self.directory, *arguments)))


@contextlib.contextmanager
def open_temporary_lab() -> Iterator[Lab]:
    """Yields a lab that is not up yet. On exit, stops its processes and deletes its files."""
    with tempfile.TemporaryDirectory(prefix="zanmere-") as directory:
        lab = Lab(Path(directory))
        try:
            yield lab
        finally:
            if (lab.directory / "manifest").exists():
                lab.run("down")


def fetch_metric(node: Node, name: str, **labels: str) -> float:
    """Returns the sum of the node's samples of the metric `name` that have `labels`."""
    with urllib.request.urlopen(f"http://{node['metrics']}/metrics.json") as response:
        return float(sum(item["value"] for item in json.load(response)
                         if item["name"] == name and labels.items() <= item["labels"].items()))


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = 60) -> float:
    """Returns the seconds until `predicate` held, or raises `TimeoutError`."""
    start_time = time.monotonic()
    while not predicate():
        if time.monotonic() - start_time > timeout_s:
            raise TimeoutError(f"timeout_s={timeout_s} expired before: {description}")
        time.sleep(0.05)
    return time.monotonic() - start_time
