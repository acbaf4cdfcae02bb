"""A TUN gateway stays closed, and repairs itself, whatever the host's tools remove."""

import json
import signal
import time

import pytest

from carrier.host_traffic import HostTraffic, check_flows
from carrier.network import enable_forwarding
from support.waiting import wait_until
from tun.programs import detach_programs

REPAIR_DEADLINE_S = 5
# A router cannot report damage at the instant at which it happens.
DETECTION_TIMEOUT_S = 1
DEVICES = ("zm-inside", "zm-upstream")
KERNEL_TABLES = ("local", "main", "default")
WITHOUT_CAPABILITIES = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]


def run_in_one_process(gateway, program, commands):
    """Leaves no time for a repair between `commands`, and ignores objects that are gone."""
    gateway.host.run("sh", "-c", f'printf "%s\\n" "$@" | {program} -force -batch -', "sh",
                     *commands, check=False)


def list_objects(gateway, *arguments):
    return json.loads(gateway.host.run("ip", "-json", *arguments))


def delete_rules(gateway):
    for family in "-4", "-6":
        run_in_one_process(gateway, f"ip {family}", [
            f"rule delete priority {rule['priority']}"
            for rule in list_objects(gateway, family, "rule")
            if rule["priority"] not in (0, 32766, 32767)])


def flush_routes(gateway):
    for family in "-4", "-6":
        run_in_one_process(gateway, f"ip {family}", {
            f"route flush table {route['table']}"
            for route in list_objects(gateway, family, "route", "show", "table", "all")
            if route.get("table", "main") not in KERNEL_TABLES})


def flush_ruleset(gateway):
    gateway.host.run("nft", "flush ruleset")


def delete_programs(gateway):
    detach_programs(gateway.host, gateway.uplink.name, gateway.downlink.name, *DEVICES)


def set_devices_down(gateway):
    run_in_one_process(gateway, "ip", [f"link set {device} down" for device in DEVICES])


def set_devices_down_and_up(gateway):
    run_in_one_process(gateway, "ip", [f"link set {device} {state}" for device in DEVICES
                                       for state in ("down", "up")])


def delete_devices(gateway):
    run_in_one_process(gateway, "ip", [f"link delete {device}" for device in DEVICES])


def remove_everything(gateway):
    """It leaves the programs of the links, which are one of the two filters."""
    for damage_host in flush_ruleset, delete_rules, flush_routes, delete_devices:
        damage_host(gateway)
    gateway.host.run("sysctl", "net.ipv4.ip_forward=0")
    enable_forwarding(gateway.host)


@pytest.fixture
def pair(testbed):
    pair = testbed.prepare_pair()
    pair.beta.gateway.router.launcher = WITHOUT_CAPABILITIES
    pair.enrol()
    return pair


@pytest.mark.parametrize("damage_host", [
    delete_rules, flush_routes, flush_ruleset, set_devices_down, set_devices_down_and_up,
    delete_devices, delete_programs, remove_everything])
def test_damage_passes_nothing_spoofed_and_is_repaired_in_time(pair, damage_host):
    gateway = pair.beta.gateway

    with HostTraffic(pair.create_flows()) as traffic:
        damage_host(gateway)
        time.sleep(DETECTION_TIMEOUT_S)
        wait_until(gateway.router.is_ready, "the router is ready",
                   REPAIR_DEADLINE_S - DETECTION_TIMEOUT_S)
        ready_time = time.time()
        time.sleep(1)

    traffic.assert_delivered(start_time=ready_time)


@pytest.mark.long
@pytest.mark.parametrize("damage_host", [delete_devices, delete_programs])
def test_router_is_not_ready_during_a_slow_repair(pair, damage_host):
    """Each change of the watcher is delayed, as by other users of the kernel's RTNL lock."""
    gateway = pair.beta.gateway
    (pid,) = gateway.find_watchers()
    delay = {delete_devices: "ioctl:delay_exit=500ms", delete_programs: "bpf:delay_exit=20ms"}
    with gateway.host.start("strace", "-o", "/dev/null", "-e", f"inject={delay[damage_host]}",
                            "-p", pid) as tracer:
        assert "attached" in tracer.stdout.readline()
        damage_host(gateway)

        wait_until(lambda: "is restoring" in gateway.router.fetch_page("/readyz")[1],
                   "the router reports the repair")

    gateway.router.wait_until_ready()
    check_flows(pair.create_flows())


def test_damage_that_nothing_repairs_passes_nothing_spoofed_and_ends_readiness(pair):
    gateway = pair.beta.gateway

    with HostTraffic(pair.create_spoofed_flows()) as traffic:
        gateway.signal_watcher(signal.SIGKILL)
        remove_everything(gateway)
        time.sleep(DETECTION_TIMEOUT_S)

    traffic.report.assert_no_violation()
    assert not gateway.router.is_ready()
    gateway.set_up()
    gateway.router.wait_until_ready()
    check_flows(pair.create_flows())
