"""The baseline: the same lab, with routers that only look up each destination."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator

from bench.main_job.rate_search import Trial, TrialRunner, offer_load
from bench.main_job.time_table import read_times
from scripts.lab_client import PROGRAM, CommandError, Lab, wait_until


@contextlib.contextmanager
def open_untagged_lab(lab: Lab, load_options: list[object]) -> Iterator[TrialRunner]:
    """Kills the routers of `lab`. Its replicas keep running, for the load to read."""
    def list_router_pids() -> list[int]:
        return [node["pid"] for node in lab.fetch_nodes().values()
                if node["kind"] != "replica" and node["pid"]]

    for pid in list_router_pids():
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not list_router_pids(), "the routers have exited")
    prefix = ["taskset", "-c", lab.node_cpus] if lab.node_cpus else []
    command = [*prefix, str(PROGRAM.with_name("untagged-lab")), str(lab.directory)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout
        if not process.stdout.readline():
            raise CommandError(f"{command}: status={process.wait()}")

        def run_trial(rate: int, duration_s: int) -> Trial:
            initial_times = read_times(process.pid)
            with offer_load(lab, rate, load_options) as trial:
                time.sleep(duration_s)
            trial.cpu_s = (read_times(process.pid) - initial_times)["total"] / 1e9
            return trial

        yield run_trial
