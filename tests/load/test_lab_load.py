"""`zanmere lab load` and the benchmark's testbeds, at rates that any machine carries."""

import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from support.lab import Lab
from support.program import BINARY, run_zanmere
from support.traffic import Recorder
from support.waiting import wait_until

PATH_OPTIONS = ["--from", "/t0", "--to", "/t1", "--rate", 1000, "--duration", 2, "--json"]


@pytest.mark.asan
def test_delivers_genuine_packets_under_a_flood(lab):
    lab.up("--shape", "2x1x2", "--borders", 1, "--workers", 2)
    report = json.loads(lab.run("load", *PATH_OPTIONS, "--flood", 1000).stdout)

    assert report["sent_count"] == report["received_count"] == report["flood_count"] == 2000
    assert report["spoofed_count"] == report["reordered_count"] == 0
    for breakdown in ("seconds", "members"):
        assert sum(entry["received_count"] for entry in report[breakdown]) == 2000
    for member in lab.list_nodes("member", "/t1/r0"):
        for reason in ("missing_tag", "tag_mismatch", "replay"):
            assert member.drop_counts[reason] > 0


def test_border_reports_its_traffic_by_participant_and_its_busy_time(lab):
    lab.up("--shape", "2x1x2", "--borders", 1)
    report = json.loads(lab.run("load", *PATH_OPTIONS, "--sizes", "small").stdout)
    [border] = lab.list_nodes("border", "/t1/r0")
    expected = {(member["name"], "sent"): member["received_count"] for member in report["members"]
                if member["received_count"] > 0}

    def are_packets_counted():
        result = run_zanmere("router", "status", "--json", lab.get_config_path(border))
        peers = {peer["participant"]: peer for peer in json.loads(result.stdout)["peers"]}
        # Each packet has 64 bytes and a stamp of 8. A resent packet can count twice.
        return all(count <= peers[name][f"{direction}_packet_count"]
                   == peers[name][f"{direction}_byte_count"] / 72 < 2 * count
                   for (name, direction), count in expected.items())

    assert len(expected) == 2
    expected["@edge", "received"] = report["received_count"]
    wait_until(are_packets_counted, "the border has counted the acknowledged packets")
    assert [sample["value"] > 0 for sample in json.loads(border.fetch_page("/metrics.json")[1])
            if sample["name"] == "zanmere_worker_busy_seconds_total"] == [True]


def test_reports_the_loss_of_a_dead_member(lab):
    lab.up("--shape", "2x1x2", "--borders", 1)
    dead, live = lab.list_nodes("member", "/t1/r0")
    lab.kill(dead)
    report = json.loads(lab.run("load", *PATH_OPTIONS, expected_status=1).stdout)

    members = {member["name"]: member for member in report["members"]}
    assert report["lost_count"] == members[dead.name]["sent_count"] > 0
    assert report["received_count"] == members[live.name]["sent_count"] > 0
    assert "nobody" in lab.run("load", "--to", "nobody", expected_status=1).stderr
    assert "later --start-at" in lab.run("load", "--start-at", 1, expected_status=1).stderr


def test_waits_for_packets_that_routers_still_hold(lab):
    lab.up("--shape", "2x1x1", "--borders", 1)
    [receiver] = lab.list_nodes("member", "/t1/r0")
    with ThreadPoolExecutor() as executor:
        end_time = int(time.time()) + 5
        load = executor.submit(lab.run, "load", *PATH_OPTIONS, "--start-at", end_time - 2,
                               expected_status=None)
        time.sleep(end_time - 0.05 - time.time())
        os.kill(receiver.pid, signal.SIGSTOP)
        resumption = threading.Timer(1.3, os.kill, [receiver.pid, signal.SIGCONT])
        resumption.start()
        load.result()

    with Recorder([receiver]) as recorder:
        resumption.join()
        time.sleep(1)
    assert not recorder.deliveries


def test_scores_a_lab_whose_borders_have_their_own_hosts(tmp_path, require_namespaces):
    hosts = [f"127.0.0.{index}" for index in range(2, 6)]
    hosts_file = tmp_path / "hosts.txt"
    hosts_file.write_text("{}\n{}\n{} /t0\n{} /t0\n".format(*hosts))
    run_zanmere("lab", "create", tmp_path, "--shape", "2x1x1", "--borders", 1,
                "--hosts", hosts_file)
    results = [tmp_path / "sender.result", tmp_path / "receiver.result"]
    other_run = tmp_path / "other.result"
    with ExitStack() as stack, ThreadPoolExecutor() as executor:
        labs = [stack.enter_context(Lab(tmp_path / host)) for host in hosts]
        list(executor.map(Lab.up, labs))
        options = [*PATH_OPTIONS, "--start-at", int(time.time()) + 15, "--output"]
        list(executor.map(lambda lab, result: lab.run("load", *options, result), labs, results))
        for index, lab in enumerate(labs[2:]):
            assert [node.name for node in lab.list_nodes()] == [f"t0-border{index}"]
        labs[1].run("load", *PATH_OPTIONS, "--output", other_run)
        labs[1].run("load", "--output", hosts_file, expected_status=1)

    report = json.loads(run_zanmere("lab", "score", "--json", *results).stdout)
    assert report["sent_count"] == report["received_count"] == 2000
    assert report["lost_count"] == 0
    for files, message in ((results[:1], "host 127.0.0.3 is missing"),
                           (results * 2, "second result of host 127.0.0.2"),
                           ([results[0], other_run], "differ in their options"),
                           ([hosts_file], "is not a file from")):
        assert message in run_zanmere("lab", "score", *files, expected_status=1).stderr


@pytest.mark.parametrize("role", ["ingress", "border", "egress"])
@pytest.mark.parametrize("workload, options", [
    ("imix", ["--workers=2"]), ("imix", ["--workers=2", "--untagged"]),
    ("wire", ["--workers=2"]), ("wire", ["--workers=2", "--untagged"]), ("wire", ["--ipsec"]),
    ("wire-bundled", ["--workers=2", "--no-steering"])])
def test_benchmark_testbed_forwards(workload, role, options):
    command = [BINARY.with_name("zanmere-bench"), "trial", f"--workload={workload}",
               f"--role={role}", "--rate=1000", "--duration=0.2", *options]
    trial = json.loads(subprocess.check_output(command))
    # `delivered_pps` also depends on the delay, which a stall of the sink distorts.
    assert trial["offered_pps"] > 0 and trial["loss_ratio"] < 1 and trial["violation_count"] == 0
