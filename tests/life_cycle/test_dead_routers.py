"""What becomes of a member's traffic when its only router has failed."""

import time

from support.administration import Alliance, create_identity
from support.flows import create_flows
from support.internet import accepts_untagged, create_live_traffic
from support.program import run_zanmere
from support.traffic import Recorder, Sender
from support.waiting import wait_until

REGION = "/t0/r0"
FALLBACK_DEADLINE_S = 30


def read_stages(region):
    return {name: record["stage"] for name, record in region.read_members().items()}


def wait_for_native_packet(sender, receiver, timeout_s):
    flow = create_flows([(sender, receiver)])[0]
    with Recorder([sender]) as recorder, Sender([flow], 50):
        wait_until(lambda: recorder.has_delivered(flow), f"{flow} leaves natively", timeout_s)


def test_trial_falls_back_to_native_traffic_and_resumes(federation):
    region = Alliance(federation, REGION)
    federation.run("join", "new", "--alliance", REGION, "--trial",
                   "--prefix", "198.51.100.0/24", "--prefix", "2001:db8:100::/48")
    enforced, _, _, remote, new = federation.list_nodes("member")
    federation.kill(new, enforced)

    wait_for_native_packet(remote, new, FALLBACK_DEADLINE_S)

    wait_until(lambda: read_stages(region) == {enforced.name: "enforced", "new": "announced"},
               "the member's own region has the stage")
    assert not accepts_untagged(federation, enforced.get_address(), remote)
    federation.start(enforced, new)
    wait_until(lambda: accepts_untagged(federation, remote.get_address(), new), "new has a lease")
    with create_live_traffic([remote, new], create_flows([(remote, new)])) as traffic:
        wait_until(lambda: read_stages(region)["new"] == "trial", "the trial has resumed")
        time.sleep(1)
    traffic.report.assert_delivered()


def test_own_administrator_lowers_an_enforced_member(federation, tmp_path):
    region = Alliance(federation, REGION)
    member, _, _, remote = federation.list_nodes("member")
    identity = tmp_path / "operator"
    region.run("member", "add", "other", "--prefix", "10.0.200.0/24")
    region.run("admin", "add", "operator", create_identity(identity, "admin"),
               "--participant", member)
    command = ("prefix", "relax", "--descriptor", region.get_descriptor_file(), "--identity")
    for arguments in [(identity, "other"), (identity, member, member.prefixes[0]),
                      (identity, member.prefixes[0]),
                      (region.get_identity_directory(member), member)]:
        result = run_zanmere(*command, *arguments, "--announced", expected_status=1)
        assert "permission denied" in result.stderr
    federation.kill(member)

    run_zanmere(*command, identity, member, "--announced")

    wait_for_native_packet(remote, member, 5)
    assert read_stages(region) == {member.name: "announced", "other": "enforced"}
    assert region.read_audit_log()[-1]["actor"] == "operator"
    region.run("registry", "audit", "--verify")
    federation.start(member)
    federation.wait_until_ready(member)
    region.run("prefix", "enforce", member)
    assert not accepts_untagged(federation, member.get_address(), remote)
