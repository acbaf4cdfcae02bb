"""`prefix sync` against StayRTR."""

import contextlib
import json
import os
import socket
import subprocess

import pytest

from support.administration import Alliance
from support.program import BINARY, SANITIZER_ENVIRONMENT
from support.rpki_cache import RpkiCache
from support.traffic import Traffic
from support.waiting import DEFAULT_TIMEOUT_S, wait_until

OWN_AS, OTHER_AS = 64500, 64510
IPV4_PREFIX, IPV6_PREFIX = "198.51.100.0/24", "2001:db8:aa::/48"
OWN_ROAS = [(OWN_AS, IPV4_PREFIX), (OWN_AS, IPV6_PREFIX)]
FOREIGN_ROAS = [(65000 + index, f"100.64.{index}.0/24") for index in range(20)]


@pytest.fixture
def cache(require_namespaces, tmp_path):
    with RpkiCache(tmp_path) as instance:
        yield instance


@contextlib.contextmanager
def run_sync(alliance, path):
    """Yields the path of the log. The process must notify systemd, and exit 0 only on SIGTERM."""
    log_path = path.with_suffix(".log")
    notifications = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    notifications.bind("")
    notifications.settimeout(DEFAULT_TIMEOUT_S)
    environment = {"NOTIFY_SOCKET": "@" + notifications.getsockname()[1:].decode()}
    with notifications, log_path.open("a") as log, subprocess.Popen(
            [BINARY, "lab", "admin", alliance.lab.directory, alliance.path, "prefix", "sync", path],
            stderr=log, env=os.environ | SANITIZER_ENVIRONMENT | environment) as process:
        try:
            assert notifications.recv(64) == b"READY=1"
            yield log_path
            assert process.poll() is None, log_path.read_text()
            process.terminate()
            assert process.wait(DEFAULT_TIMEOUT_S) == 0, log_path.read_text()
        finally:
            process.kill()
            print(log_path.read_text())


def read_row(alliance, prefix):
    """Returns the state and the stage of `prefix`, once its last change is in force."""
    rows = alliance.read_json("prefix", "list")["prefixes"]
    return next(((row["state"], row["stage"]) for row in rows
                 if row["prefix"] == prefix and row["settled"]), None)


def wait_for_row(alliance, prefix, *expected):
    wait_until(lambda: read_row(alliance, prefix) == expected,
               f"{prefix} is {expected} in {alliance.path}", interval_s=0.2)


def wait_for_line(log_path, text):
    wait_until(lambda: text in log_path.read_text(), f"{log_path.name} has {text!r}")


def test_three_levels_follow_a_roa_from_its_creation_to_its_expiry(lab, cache, tmp_path):
    lab.up("--shape", "2x1x1", "--borders", 1)
    member, remote_member = lab.list_nodes("member")
    levels = [(Alliance(lab, path), name)
              for path, name in (("/t0/r0", member.name), ("/t0", "r0"), ("/", "t0"))]
    region = levels[0][0]
    cache.publish_roas(FOREIGN_ROAS)
    cache.start()

    with contextlib.ExitStack() as stack:
        log_path, *_ = [stack.enter_context(run_sync(alliance, cache.write_sync_file(
            tmp_path / f"{name}.toml", {name: [OWN_AS]}, enforce_after_seconds=1,
            withdraw_after_seconds=1))) for alliance, name in levels]
        cache.publish_roas(FOREIGN_ROAS + OWN_ROAS)
        for prefix in IPV4_PREFIX, IPV6_PREFIX:
            wait_for_row(region, prefix, "owned", "enforced")
        sender = member.replace(prefixes=[IPV4_PREFIX, IPV6_PREFIX])
        with Traffic([sender, remote_member]) as traffic:
            traffic.wait_for_delivery()
        traffic.report.assert_delivered()

        nested_roa = (OTHER_AS, "2001:db8:aa:100::/56")
        cache.publish_roas(FOREIGN_ROAS + OWN_ROAS + [nested_roa])
        wait_for_line(log_path, f"alert: {member}: {nested_roa[1]} keeps its stage")
        cache.stop()
        wait_for_line(log_path, "is unreachable")
        cache.publish_roas(FOREIGN_ROAS[10:] + OWN_ROAS[1:] + [nested_roa])
        cache.start()
        wait_for_line(log_path, "alert: the cache may lack a trust anchor")
        for prefix in IPV4_PREFIX, IPV6_PREFIX:
            assert read_row(region, prefix) == ("owned", "enforced")

        assert "RTR Socket" not in log_path.read_text()
        cache.publish_roas(FOREIGN_ROAS + OWN_ROAS[1:])
        for alliance, _ in levels:
            wait_for_row(alliance, IPV4_PREFIX, "native", None)
        entry = region.read_audit_log()[-1]
        assert IPV4_PREFIX in entry["change"] and entry["idempotency_key"].startswith("sync-")

        cache.publish_roas(FOREIGN_ROAS + OWN_ROAS)
        wait_for_row(region, IPV4_PREFIX, "owned", "enforced")


@pytest.mark.asan
def test_single_runs_share_their_timers_and_change_nothing_twice(root, region, cache, tmp_path):
    def run_once(alliance, name, expected_status=0, **settings):
        path = cache.write_sync_file(tmp_path / f"{name}.toml", {name: [OWN_AS]}, **settings)
        result = alliance.run("prefix", "sync", path, "--once", "--json", "--timeout",
                              DEFAULT_TIMEOUT_S if expected_status == 0 else 2,
                              expected_status=expected_status)
        return result.stderr if expected_status else json.loads(result.stdout)["status"]

    assert "is unreachable" in run_once(root, "north", expected_status=1)
    # The last one is free space of the region's enforced block.
    cache.publish_roas(FOREIGN_ROAS + OWN_ROAS + [(OWN_AS, "10.9.0.0/16")])
    cache.start()
    assert "no participant west" in run_once(root, "west", expected_status=1)
    assert "another alliance" in run_once(region, "as64500", expected_status=3)
    assert [run_once(root, "north"), run_once(region, "as64500")] == ["complete"] * 2
    assert [run_once(root, "north"), run_once(region, "as64500")] == ["unchanged"] * 2
    assert read_row(region, IPV4_PREFIX) == ("owned", "trial")
    assert read_row(region, "10.9.0.0/16") == ("owned", "enforced")

    # No run sees this prefix enforced, so only the audit log shows the administrator's decision.
    for verb in "enforce", "relax":
        region.run("prefix", verb, "as64500", IPV6_PREFIX, "--timeout", DEFAULT_TIMEOUT_S)
    assert run_once(region, "as64500", enforce_after_seconds=0) == "complete"
    assert read_row(region, IPV4_PREFIX) == ("owned", "enforced")
    assert read_row(region, IPV6_PREFIX) == ("owned", "trial")
    region.run("prefix", "relax", "as64500", IPV4_PREFIX)
    assert run_once(region, "as64500", enforce_after_seconds=0) == "unchanged"
