"""`lab up --dpdk`, with a memif client in another process."""

import contextlib
import json
import os
import re
import subprocess
import time
from pathlib import Path

import pytest

from support import program
from support.known_issues import PacketLossError, mark_known_issue
from support.promises import PERIOD_S
from support.traffic import Traffic

MAX_LOSS_RATIO = 1e-4
MAX_SKIPPED_RATIO = 0.02
MAX_IDLE_CORE_SHARE = 0.05
COLD_RATE = 1_000_000
# Above their capacity, the routers must still deliver what they carry without loss when cold.
MIN_DELIVERY_RATE = COLD_RATE


@contextlib.contextmanager
def send_load(lab, rate, duration_s, *options):
    """Yields a dictionary once packets flow, and fills it with the result on exit."""
    command = [program.BINARY.with_name("memif-load"), lab.directory, "--rate", rate,
               "--duration", duration_s, *options]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as client:
        try:
            assert client.stdout.readline() == "started\n"
            result = {}
            yield result
            result |= json.loads(client.stdout.read() or "{}")
            print(result)
        finally:
            client.kill()


def assert_bounded_loss(lab, result, rate, duration_s):
    """Also asserts that no router has exited, and that no delivery was wrong."""
    assert result["wrong_count"] == 0, result
    if rate > MIN_DELIVERY_RATE:
        assert result["sent_count"] - result["lost_count"] >= MIN_DELIVERY_RATE * duration_s, result
    lab.wait_until_ready(*lab.list_nodes("member"), *lab.list_nodes("border"))


def assert_nothing_lost(result):
    assert result["sent_count"] > 0 and result["wrong_count"] == 0, result
    if result["lost_count"] != 0:
        raise PacketLossError(result)


def count_kernel_datagrams():
    rows = [line.split() for line in Path("/proc/thread-self/net/snmp").read_text().splitlines()]
    return int(dict(zip(*(row for row in rows if row[0] == "Udp:")))["OutDatagrams"])


def read_cpu_seconds(node):
    fields = Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def replace_memif_links_with_vhost_user(lab):
    def convert_device(match):
        index, directory, role, link_id = match.groups()
        path = f"{directory}/{link_id}.sock"
        if role == "server":
            return f"virtio_user{index},path={path},server=1,queue_size=1024"
        return f"net_vhost{index},iface={path},client=1"

    for path in lab.directory.glob("nodes/*/config.toml"):
        text = re.sub(r"net_memif(\d+),[^\"]*cwd/([^\"]*)/peers.sock,role=(\w+),id=(\d+)[^\"]*",
                      convert_device, path.read_text())
        path.write_text(text.replace("descriptor_count = 256", "descriptor_count = 1024"))


@pytest.mark.parametrize("worker_count", [1, pytest.param(3, marks=pytest.mark.asan)])
def test_frames_cross_six_routers_and_no_socket_during_a_seed_change(
        require_namespaces, lab, worker_count):
    lab.up("--shape", "2x1x1", "--borders", 1, "--workers", worker_count, "--dpdk")
    datagram_count = count_kernel_datagrams()

    with send_load(lab, 5000, 4) as result:
        lab.administer("/", "seed", "rotate", "--all")

    assert_nothing_lost(result)
    assert count_kernel_datagrams() == datagram_count
    for router in lab.list_nodes("member") + lab.list_nodes("border"):
        assert router.forwarded_count >= result["sent_count"]


def test_udp_endpoints_and_joins_work_as_in_any_lab(lab):
    lab.up("--shape", "1x2x1", "--borders", 1, "--dpdk")
    lab.wait_until_ready(lab.join("joiner", "/t0/r0"))

    with Traffic(lab.list_nodes("member")) as traffic:
        time.sleep(2)

    traffic.report.assert_delivered()


def test_routers_outlive_clients_that_disconnect_under_load(lab):
    lab.up("--shape", "1x1x2", "--borders", 1, "--dpdk")
    for index, member in enumerate(lab.list_nodes("member")):
        # DPDK's interrupt thread then preempts the worker in the middle of a burst.
        cpus = sorted(os.sched_getaffinity(0))
        for thread_id in os.listdir(f"/proc/{member.pid}/task"):
            os.sched_setaffinity(int(thread_id), [cpus[index % len(cpus)]])

    # The routers must be sending to each client when it disconnects.
    command = [program.BINARY, "lab", "load", lab.directory, "--rate=2e6", "--duration=600"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as load:
        try:
            for _ in range(8):
                with send_load(lab, 1, 0):
                    pass
        finally:
            load.kill()

    with send_load(lab, 5000, 1) as result:
        pass
    assert result["lost_count"] == 0


EXCEEDS_CAPACITY = mark_known_issue("one worker per router lacks the speed for this rate",
                                    PacketLossError, is_deterministic=False)


@pytest.mark.parametrize("driver, rate", [
    ("vhost-user", 20_000), ("memif", 20_000),
    pytest.param("vhost-user", 2_000_000, marks=[pytest.mark.long, EXCEEDS_CAPACITY]),
    pytest.param("memif", 3_000_000, marks=[pytest.mark.long, EXCEEDS_CAPACITY])])
def test_killed_and_hung_borders_lose_no_packet(lab, driver, rate):
    duration_s = 12
    lab.run("create", "--shape", "1x2x1", "--borders", 2, "--dpdk")
    if driver == "vhost-user":
        replace_memif_links_with_vhost_user(lab)
    lab.up()
    first, second = lab.list_nodes("border", "/t0/r0")

    with send_load(lab, rate, duration_s) as result:
        time.sleep(1)
        assert lab.get_node(first).forwarded_count > 0
        lab.kill(first)
        lab.start(first)
        lab.wait_until_ready(first)
        time.sleep(5)
        lab.pause(second)
        time.sleep(1)
        lab.resume(second)

    assert_bounded_loss(lab, result, rate, duration_s)
    assert lab.get_node(first).forwarded_count > 0
    assert_nothing_lost(result)


@pytest.mark.long
@pytest.mark.parametrize("driver, rate", [
    ("memif", 3_000_000),
    pytest.param("vhost-user", 2_000_000, marks=mark_known_issue(
        "resends displace new packets", PacketLossError, is_deterministic=False))])
def test_overloaded_routers_keep_delivering(lab, driver, rate):
    duration_s = 6
    lab.run("create", "--shape", "1x2x1", "--borders", 1, "--dpdk")
    if driver == "vhost-user":
        replace_memif_links_with_vhost_user(lab)
    lab.up()

    with send_load(lab, rate, duration_s) as result:
        pass

    assert result["wrong_count"] == 0, result
    if result["sent_count"] - result["lost_count"] < MIN_DELIVERY_RATE * duration_s:
        raise PacketLossError(result)


@pytest.mark.long
def test_cold_routers_lose_nothing_at_the_full_rate(lab):
    lab.up("--shape", "1x1x2", "--borders", 1, "--dpdk")

    with send_load(lab, COLD_RATE, 2, "--cold") as result:
        pass

    assert result["skipped_count"] < MAX_SKIPPED_RATIO * result["sent_count"]
    assert_nothing_lost(result)


def test_alliance_that_needs_too_many_devices_is_refused(lab):
    result = lab.up("--shape", "1x1x32", "--dpdk", expected_status=1)

    assert re.search("DPDK devices, and the limit is 32|too small", result.stderr)


@pytest.mark.long
def test_overloaded_border_loses_no_acknowledgements():
    log = subprocess.run([program.BINARY.with_name("zanmere-bench"), "trial", "--workload=wire",
                          "--role=border", "--rate=6e6"], check=True, capture_output=True).stderr

    forwarded_count, resent_count = re.search(rb"(\d+) forwarded, (\d+) resent", log).groups()
    assert int(resent_count) < int(forwarded_count) / 100


@pytest.mark.long
@pytest.mark.parametrize("rate", [2_000_000, pytest.param(3_000_000, marks=EXCEEDS_CAPACITY)])
def test_six_routers_carry_a_high_rate_during_a_seed_change_and_then_idle(lab, rate):
    duration_s = 2 * PERIOD_S + 2
    lab.up("--shape", "2x1x1", "--borders", 1, "--dpdk")

    with send_load(lab, rate, duration_s, "--from", "/t0") as result:
        for alliance in "/", "/t0", "/t0/r0", "/t1", "/t1/r0":
            lab.administer(alliance, "seed", "rotate", "--all")

    assert_bounded_loss(lab, result, rate, duration_s)
    routers = lab.list_nodes("member") + lab.list_nodes("border")
    start_seconds = {router: read_cpu_seconds(router) for router in routers}
    time.sleep(PERIOD_S)
    core_shares = [(read_cpu_seconds(node) - start_seconds[node]) / PERIOD_S for node in routers]
    print(f"{core_shares=}")
    assert max(core_shares) < MAX_IDLE_CORE_SHARE
    if (result["skipped_count"] >= MAX_SKIPPED_RATIO * rate * duration_s
            or result["lost_count"] >= MAX_LOSS_RATIO * result["sent_count"]):
        raise PacketLossError(result)
