"""`zanmere lab load` and the benchmark's testbeds, at rates that any machine carries."""

import json
import subprocess

import pytest

from support.program import BINARY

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


@pytest.mark.parametrize("device", [[], ["--untagged"]])
@pytest.mark.parametrize("role", ["ingress", "border", "egress"])
@pytest.mark.parametrize("workload", ["imix", "wire"])
def test_benchmark_testbed_forwards(workload, role, device):
    command = [BINARY.with_name("zanmere-bench"), "trial", f"--workload={workload}",
               f"--role={role}", "--workers=2", "--rate=1000", "--duration=0.2", *device]
    trial = json.loads(subprocess.check_output(command))
    assert trial["delivered_pps"] > 0 and trial["violation_count"] == 0
