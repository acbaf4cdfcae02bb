"""A router that cannot forward withdraws from BGP while its sibling can carry the traffic."""

import os
import signal
import time

import pytest

from carrier.back_ends import DpdkGateway
from carrier.gateways import TunGateway
from carrier.routed_site import RoutedSite
from carrier.routing_daemons import Bird, Frr
from support.promises import COPY_WINDOW_S
from support.report import Report

MAX_OUTAGE_S = 1
# Each has a gateway class, and its routing daemon or None for sessions through a TUN gateway.
LAYOUTS = {"tun-bird": (TunGateway, Bird), "tun-frr": (TunGateway, Frr),
           "tun-transit": (TunGateway, None),
           "dpdk-bird": (DpdkGateway, Bird), "dpdk-frr": (DpdkGateway, Frr)}


def use_layouts(*names):
    return pytest.mark.parametrize("gateway_class, daemon_class",
                                   [pytest.param(*LAYOUTS[name], id=name) for name in names])


@pytest.fixture
def member(testbed, tmp_path, daemon_class):
    member = RoutedSite(testbed, tmp_path)
    if daemon_class:
        member.start_gateway_sessions(daemon_class)
    else:
        member.start_transit_sessions()
    member.enrol()
    return member


class RouterFaultReport(Report):
    """Excuses one second copy of a packet to the member within 2 s of its router's death or hang.

    A host behind both routers cannot tell which of them has delivered a copy. The failed one can
    have delivered only a packet that was sent before `stop_time`, when it had stopped running.
    """

    def __init__(self, report, receiver, fault_time, stop_time):
        (log,) = report.logs
        self._receiver, self._fault_time = receiver, fault_time
        self._end_sequence = log.find_sequence(stop_time)
        super().__init__(report.logs, report.deliveries)

    def _check_copy(self, flow, delivery, other, *further_copies):
        delay_s = max(delivery.start_time, other.start_time) - self._fault_time
        if (further_copies or flow.receiver != self._receiver or not 0 <= delay_s <= COPY_WINDOW_S
                or min(delivery.end_sequence, other.end_sequence) > self._end_sequence):
            super()._check_copy(flow, delivery, other, *further_copies)


def check_outage(traffic, report=None):
    """Asserts that the lost packets were sent within `MAX_OUTAGE_S`, and prints that duration.

    A packet that a hung router has delayed for longer counts as lost.
    """
    report = report or traffic.report
    report.assert_no_violation()
    (log,) = report.logs
    gaps = [loss for loss in report.losses if loss.count_packets(traffic.start_time)]
    gaps += [delivery for deliveries in report.deliveries.values() for delivery in deliveries
             if delivery.start_time > log.get_send_end_time(delivery.start_sequence) + MAX_OUTAGE_S]
    outage_s = (max((log.get_send_time(gap.end_sequence - 1) for gap in gaps), default=0)
                - min((log.get_send_end_time(gap.start_sequence) for gap in gaps), default=0))
    print(f"{outage_s=:.2f}")
    assert outage_s < MAX_OUTAGE_S, "\n".join(map(repr, gaps))


@use_layouts(*LAYOUTS)
def test_traffic_leaves_a_killed_router_and_returns(member):
    router = member.primary.router

    with member.create_traffic() as traffic:
        fault_time = time.time()
        router.kill()
        stop_time = time.time()
        member.wait_for_routing(gateway_count=1)
        router.start()
        router.wait_until_ready()
        member.wait_for_routing()

    check_outage(traffic, RouterFaultReport(traffic.report, member.site.host.namespace, fault_time,
                                            stop_time))


@use_layouts("tun-bird", "dpdk-bird")
def test_traffic_leaves_a_hung_router_and_returns(member):
    router = member.primary.router

    with member.create_traffic() as traffic:
        fault_time = time.time()
        router.send_signal(signal.SIGSTOP)
        os.waitpid(router.get_pid(), os.WUNTRACED)
        stop_time = time.time()
        time.sleep(4 * MAX_OUTAGE_S)
        router.send_signal(signal.SIGCONT)
        member.wait_for_routing()

    check_outage(traffic, RouterFaultReport(traffic.report, member.site.host.namespace, fault_time,
                                            stop_time))


@use_layouts("tun-bird", "tun-transit", "dpdk-bird")
def test_router_without_a_lease_withdraws_and_still_gets_the_next(member):
    with member.create_traffic() as traffic:
        with member.end_leases(member.primary):
            time.sleep(4 * MAX_OUTAGE_S)
        member.primary.router.wait_until_ready()
        member.wait_for_routing()

    check_outage(traffic)


@use_layouts("tun-bird", "dpdk-bird")
def test_routers_keep_their_sessions_while_none_has_a_lease(member):
    with member.end_leases(member.primary, member.backup):
        time.sleep(MAX_OUTAGE_S)
        member.wait_for_routing()

    member.site.wait_until_ready()


@use_layouts(*LAYOUTS)
def test_drain_and_rolling_restart_lose_nothing(member):
    with member.create_traffic() as traffic:
        for command, gateway_count in ("drain", 1), ("resume", 2):
            member.alliance.administer("router", command, member.primary.router.name)
            member.wait_for_routing(gateway_count)
        member.site.wait_until_ready()
        for gateway in member.backup, member.primary:
            gateway.router.kill(signal.SIGTERM)
            gateway.router.start()
            gateway.router.wait_until_ready()
        member.wait_for_routing()

    traffic.assert_delivered()
