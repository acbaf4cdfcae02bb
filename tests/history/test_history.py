"""Runs the history checker on one machine."""

import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor

import pytest

from history.record_files import load_history
from history.recording import Workload, record_history
from history.verdict import check_history
from support.lab import Lab
from support.namespaces import enter_network_namespace
from support.program import run_zanmere
from support.report import AvailabilityError
from support.sites import create_sites, get_namespace_name

LOSS_CHECKS = {"P2", "failover", "non-member"}
LAB_OPTIONS = ("--shape", "2x1x4", "--skew-ms", 500)
SITE_BY_ADDRESS = {f"192.0.2.{index + 1}": index // 2 for index in range(6)}
SITE_ROUND_TRIPS_S = ((0, 0.02, 0.08), (0.02, 0, 0.05), (0.08, 0.05, 0))
SITE_PREPARATION_S = 60


def assert_promises_kept(record_directories):
    violations, summary = check_history(load_history(record_directories))
    print(summary)
    examples = {promise: items[:3] for promise, items in violations.items() if items}
    if examples:
        raise (AvailabilityError if set(examples) <= LOSS_CHECKS else AssertionError)(str(examples))


@pytest.mark.timeout(3600)
@pytest.mark.parametrize("workload", [
    pytest.param(Workload(random_seed=1, duration_s=120, packet_rate=1000), id="short"),
    pytest.param(Workload(random_seed=2, duration_s=1800, packet_rate=180_000), id="long",
                 marks=pytest.mark.long)])
def test_random_faults_break_no_promise(lab, require_loop_devices, workload):
    lab.up(*LAB_OPTIONS)
    record_directory = lab.directory / "history"

    record_history(lab, workload, record_directory)

    assert_promises_kept([record_directory])


def record_host(lab_directory, namespace_name, workload, has_clients, end_barrier):
    """Keeps the host's nodes running until every host has reached `end_barrier`."""
    record_directory = lab_directory / "history"
    with enter_network_namespace(namespace_name), Lab(lab_directory) as lab:
        try:
            lab.up()
            record_history(lab, workload, record_directory, has_clients)
        finally:
            end_barrier.wait()
    return record_directory


@pytest.mark.long
@pytest.mark.timeout(3600)
def test_random_faults_break_no_promise_in_three_sites(tmp_path, require_loop_devices):
    hosts_file = tmp_path / "hosts.txt"
    hosts_file.write_text("".join(f"{address}\n" for address in SITE_BY_ADDRESS))
    run_zanmere("lab", "create", tmp_path, *LAB_OPTIONS, "--hosts", hosts_file)
    workload = Workload(random_seed=41, duration_s=1800, packet_rate=1000,
                        start_time=time.time() + SITE_PREPARATION_S)
    context = multiprocessing.get_context("spawn")

    with (create_sites(SITE_BY_ADDRESS, SITE_ROUND_TRIPS_S), context.Manager() as manager,
          ProcessPoolExecutor(len(SITE_BY_ADDRESS), context) as executor):
        end_barrier = manager.Barrier(len(SITE_BY_ADDRESS))
        futures = [executor.submit(record_host, tmp_path / address, get_namespace_name(address),
                                   workload, index == 0, end_barrier)
                   for index, address in enumerate(SITE_BY_ADDRESS)]
        record_directories = [future.result() for future in futures]

    assert_promises_kept(record_directories)
