"""What a withdrawal from routing blocks, and what it must leave intact."""

import contextlib
import ctypes
import os
import signal
import time
from pathlib import Path

import pytest

from carrier.back_ends import DpdkGateway
from carrier.frames import add_ether_type, check_frames
from carrier.network import add_filter, parse_networks, remove_filters
from carrier.routed_site import RoutedSite
from carrier.routing_daemons import Bird
from carrier.test_routing import RouterFaultReport, check_outage
from support.packets import build_ip_packet, build_udp_packet
from support.program import run_zanmere
from support.waiting import wait_until

COPY_METRIC = 4290007301
BFD_PORT, OSPF_PROTOCOL = 3784, 89
IS_IS_HEADER, LACP_HEADER = "0032 fefe03 83", "8809 01"
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


@pytest.fixture
def member(testbed, tmp_path):
    member = RoutedSite(testbed, tmp_path)
    member.start_gateway_sessions(Bird)
    member.enrol()
    return member


def find_worker(router):
    """Returns the ID of a worker thread, or None."""
    paths = Path(f"/proc/{router.get_pid()}/task").glob("*/comm")
    return next((int(path.parent.name) for path in paths if path.read_text() == "worker\n"), None)


@contextlib.contextmanager
def stop_thread(thread_id):
    """Stops one thread, and lets the other threads of its process run."""
    ptrace = ctypes.CDLL(None).ptrace
    for request in PTRACE_SEIZE, PTRACE_INTERRUPT:
        assert ptrace(request, thread_id, None, None) == 0
    os.waitpid(thread_id, 0)
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH, thread_id, None, None)


def test_traffic_leaves_a_router_with_a_hung_worker(member):
    with member.create_traffic() as traffic:
        fault_time = time.time()
        with stop_thread(find_worker(member.primary.router)):
            stop_time = time.time()
            member.wait_for_routing(gateway_count=1)
            time.sleep(2)

    check_outage(traffic, RouterFaultReport(traffic.report, member.site.host.namespace, fault_time,
                                            stop_time))


def test_traffic_leaves_a_revoked_router(member):
    """Senders resend the packets that the router has not acknowledged to its sibling."""
    with member.create_traffic() as traffic:
        fault_time = time.time()
        member.alliance.administer("router", "revoke", member.primary.router.name)
        stop_time = time.time()
        time.sleep(4)
        member.wait_for_routing(gateway_count=1)

    report = RouterFaultReport(traffic.report, member.site.host.namespace, fault_time, stop_time)
    check_outage(traffic, report)
    report.assert_delivered(member.select_tagged_inbound_flows(traffic.flows), traffic.start_time)


def test_sessions_end_while_the_check_of_the_host_hangs(member):
    """A check hangs like this while another program holds the kernel's RTNL lock."""
    gateway = member.primary
    # The watcher's snapshot of the routes is up to 1 s old.
    time.sleep(1.5)

    with stop_thread(*gateway.find_watchers()):
        gateway.router.kill()
        member.wait_for_routing(gateway_count=1)
        wait_until(lambda: not gateway.host.run("ip", "route", "show", "default"),
                   "the daemon has deleted its routes")

    wait_until(lambda: str(COPY_METRIC) in gateway.host.run("ip", "route", "show", "default"),
               "the watcher has copied the default route")


def test_gateway_without_a_route_to_its_registry_lets_its_sessions_start(member):
    gateway = member.primary
    gateway.uplink.add_route(*parse_networks(member.backup.uplink.addresses[4]))
    gateway.router.kill()
    member.wait_for_routing(gateway_count=1)

    gateway.host.run("ip", "route", "flush", "metric", COPY_METRIC)
    gateway.router.start()

    gateway.router.wait_until_ready()


def test_withdrawal_outlasts_the_watcher_and_readiness_waits_for_the_sessions(testbed, member):
    gateway = member.primary
    gateway.router.kill()
    member.wait_for_routing(gateway_count=1)
    gateway.signal_watcher(signal.SIGKILL)
    gateway.set_up()
    with pytest.raises(AssertionError, match="routing: withdrawn"):
        gateway.run_setup_command("--status")

    add_filter(testbed.east.host, "input", f"iifname {gateway.uplink.peer.name} tcp flags syn drop")
    gateway.router.start()
    gateway.router.wait_until_started()
    time.sleep(5)
    wait_until(lambda: "BGP sessions" in gateway.router.fetch_page("/readyz")[1],
               "the router waits for the sessions")
    assert "BGP sessions" in run_zanmere("router", "status", gateway.router.config_path).stdout
    remove_filters(testbed.east.host)

    gateway.router.wait_until_ready()
    assert str(COPY_METRIC) not in gateway.host.run("ip", "route", "show", "table", "all")


def test_gateway_without_a_sibling_keeps_its_sessions(testbed):
    gateway = testbed.build_pair().beta.gateway

    gateway.router.send_signal(signal.SIGSTOP)
    time.sleep(1)

    assert "withdrawn" not in gateway.run_setup_command("--status")


@pytest.mark.asan
@pytest.mark.parametrize("gateway_class", [DpdkGateway])
def test_drained_or_starting_dpdk_router_blocks_only_routing_protocols(testbed):
    site = testbed.add_site("alpha", testbed.west, testbed.west)
    alliance = testbed.create_alliance("federation", testbed.west)
    alliance.enrol(site)
    router, uplink = site.gateway.router, site.gateway.uplink
    is_is, lacp = (bytes.fromhex(text).ljust(56, b"\0") for text in (IS_IS_HEADER, LACP_HEADER))

    def check_blocked_frames(is_withdrawn):
        for entry in uplink, uplink.peer:
            routing_frames = [is_is, *map(add_ether_type, [
                build_udp_packet("fe80::1", "fe80::2", destination_port=BFD_PORT),
                build_ip_packet(entry.addresses[4], "224.0.0.5", OSPF_PROTOCOL, bytes(24)),
                build_udp_packet(entry.addresses[6], entry.peer.addresses[6],
                                 destination_port=BFD_PORT)])]
            if is_withdrawn:
                check_frames(entry, [lacp], dropped=routing_frames)
            else:
                check_frames(entry, routing_frames)

    for command in "drain", "resume":
        alliance.administer("router", command, router.name)
        sample = f"\nzanmere_routing_withdrawn {int(command == 'drain')}"
        wait_until(lambda: sample in router.fetch_page("/metrics")[1], f"{command} is in force")
        check_blocked_frames(command == "drain")

    # A starting router passes frames before it has read its state, for which it waits on a pipe.
    router.kill()
    state_path = router.data_directory / "upper.state"
    state_path.unlink()
    os.mkfifo(state_path)
    router.start()
    wait_until(lambda: find_worker(router), "the worker runs")
    check_blocked_frames(is_withdrawn=True)
