"""A new installation is started, reloaded, disturbed, rebooted and removed."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from installation.machine import (GATEWAY_CONFIG, GATEWAY_UNIT, HUB_DELIVER, HUB_HOST, WATCHER_UNIT,
                                  assert_gateway_forwards, assert_nothing_spoofed_passes,
                                  convert_member_to_gateway, create_gateway_links,
                                  follow_enrolment_guide, read_property, run_shell, wait_for_status)
from support.namespaces import enter_network_namespace
from support.sockets import bind_receiver, send_datagrams
from support.waiting import wait_until

REPAIR_DEADLINE_S = 5


def test_gateway_filters_work_on_the_debian_kernel():
    run_shell("ZANMERE_BINARY=/usr/bin/zanmere ZANMERE_GATEWAY_COMMAND=/usr/sbin/zanmere-gateway "
              "python3 -m pytest -x --tb=short tests/tun -k 'filter or subscribers' >&2")


def test_enrolment_guide_works_with_the_units():
    assert run_shell("sysctl --values net.core.rmem_max") == str(32 << 20)
    follow_enrolment_guide()


def test_start_fails_without_a_configuration():
    assert subprocess.run(["systemctl", "start", "zanmere-router@missing"]).returncode != 0
    run_shell("systemctl stop zanmere-router@missing")


def test_member_becomes_a_gateway():
    convert_member_to_gateway()
    assert_gateway_forwards()


def test_reload_applies_all_or_nothing():
    pid, original = read_property(GATEWAY_UNIT, "MainPID"), GATEWAY_CONFIG.read_text()
    valid = original + 'customer_prefixes = ["198.51.100.0/24"]\n'
    explain_command = f"zanmere explain 198.51.100.1 192.0.2.2 {GATEWAY_CONFIG}"
    explanation = run_shell(explain_command)

    GATEWAY_CONFIG.write_text("unknown_key = 1\n" + valid)
    assert subprocess.run(["systemctl", "reload", GATEWAY_UNIT]).returncode != 0
    GATEWAY_CONFIG.write_text("worker_count = 2\n" + valid)
    assert subprocess.run(["systemctl", "reload", GATEWAY_UNIT]).returncode != 0
    wait_for_status(GATEWAY_UNIT, "ready; the last reload was refused")
    assert run_shell(explain_command) == explanation

    GATEWAY_CONFIG.write_text(valid)
    run_shell(f"systemctl reload {GATEWAY_UNIT}")
    wait_for_status(GATEWAY_UNIT)
    assert run_shell(explain_command) != explanation
    assert read_property(GATEWAY_UNIT, "MainPID") == pid


def test_rolling_restart_of_the_borders_loses_no_packet():
    def restart_borders():
        for unit in "zanmere-router@alpha-border", "zanmere-router@beta-border":
            run_shell(f"systemctl restart {unit}")
            wait_for_status(unit)

    with ThreadPoolExecutor() as executor, bind_receiver(HUB_DELIVER) as hub:
        restarts = executor.submit(restart_borders)
        with enter_network_namespace("subscriber"):
            while not restarts.done():
                # Each call has another source port, so the flows spread over both borders.
                send_datagrams(HUB_HOST, payload := os.urandom(8))
                assert hub.recv(100).endswith(payload)
                time.sleep(0.002)
        restarts.result()


@pytest.mark.parametrize("unit", [GATEWAY_UNIT, WATCHER_UNIT])
def test_killed_process_is_restarted(unit):
    pid = read_property(unit, "MainPID")
    run_shell(f"systemctl kill --signal=KILL {unit}")
    wait_until(lambda: read_property(unit, "MainPID") not in (pid, "0"), "it restarts")
    assert_gateway_forwards()


@pytest.mark.parametrize("commands", [
    "systemctl restart systemd-networkd; networkctl reconfigure eth0 eth1",
    "systemctl restart nftables",
    "tc qdisc delete dev eth0 clsact",
    "systemctl restart systemd-sysctl; ip link delete zm-inside",
    "systemctl restart systemd-networkd nftables & ip link delete zm-upstream; wait"])
def test_host_tools_pass_nothing_spoofed_and_are_repaired(commands):
    def read_configuration():
        return run_shell("for link in eth0 eth1 zm-inside zm-upstream; do tc filter show dev $link "
                         "ingress | grep -c zanmere; done;"
                         "nft list tables | grep zanmere | sort")

    expected = read_configuration()
    with assert_nothing_spoofed_passes():
        run_shell(commands)
        wait_until(lambda: read_configuration() == expected, "the host is repaired",
                   REPAIR_DEADLINE_S)
    assert_gateway_forwards()


def test_host_tools_pass_nothing_spoofed_without_the_watcher():
    run_shell(f"systemctl stop {WATCHER_UNIT}")
    with assert_nothing_spoofed_passes():
        run_shell("systemctl restart systemd-networkd nftables")
    assert "the watcher of the gateway does not answer" in read_property(GATEWAY_UNIT, "StatusText")

    run_shell(f"systemctl start {WATCHER_UNIT}")
    assert_gateway_forwards()


def test_key_rotation_needs_no_restart():
    run_shell(f"sudo -u zanmere zanmere router rotate-key {GATEWAY_CONFIG}")
    assert_gateway_forwards()


def test_nodes_return_after_reboot():
    assert ("fwd: block" in run_shell("ip xfrm policy getdefault")
            or "chain guard" in run_shell("nft list ruleset"))
    create_gateway_links()
    assert_gateway_forwards()
    output = run_shell("zanmere member list --descriptor ~alpha/north.toml --identity ~alpha/admin")
    assert "beta" in output and "gamma" not in output
    assert "zanmere" in run_shell("tc filter show dev zm-inside ingress")


def test_undo_after_reboot_ends_the_watcher():
    run_shell("zanmere-gateway --undo")
    wait_until(lambda: read_property(WATCHER_UNIT, "ActiveState") == "inactive", "it has ended")
    assert "fwd: accept" in run_shell("ip xfrm policy getdefault")

    run_shell(f"systemctl restart {GATEWAY_UNIT}")
    assert_gateway_forwards()


def test_removal_after_reboot_stops_the_nodes_and_keeps_their_keys():
    run_shell("apt-get purge -qq zanmere")
    assert run_shell("pgrep --count --uid zanmere || true") == "0"
    assert read_property(WATCHER_UNIT, "MainPID") == "0"
    assert GATEWAY_CONFIG.with_name("identity").joinpath("signing.pem").exists()
