"""A faulty path between running routers loses no packet and duplicates none."""

import itertools
import time

import pytest

from support.firewall import format_set
from support.flows import create_flows
from support.link_faults import (REPLAY_DELAYS_S, Replayer, drop_datagrams, find_data_ports,
                                 match_datagrams)
from support.traffic import Traffic
from support.waiting import wait_until

# Exceeds the time for which a router retains a packet, so the repair cannot hide a loss.
FAULT_DURATION_S = 4
# Gives flows to every border and source port.
PAIR_REPEAT_COUNT = 50
PACKET_RATE = 2000

pytestmark = pytest.mark.usefixtures("require_namespaces")


def create_traffic(lab, settings=""):
    lab.run("create", "--shape", "2x1x1", "--workers", 2, "--skew-ms", 500)
    for router in list_routers(lab):
        path = lab.get_config_path(router)
        path.write_text(settings + path.read_text())
    lab.up()
    first, second = members = lab.list_nodes("member")
    flows = create_flows([(first, second), (second, first)] * PAIR_REPEAT_COUNT)
    return Traffic(members, flows, PACKET_RATE)


def list_routers(lab):
    return lab.list_nodes("member") + lab.list_nodes("border")


def sum_metric(routers, series="zanmere_resent_packets_total"):
    return sum(router.fetch_metrics()[series] for router in routers)


def inject_fault(senders, *matches):
    """Drops `matches` for FAULT_DURATION_S, and fails unless `senders` had to resend packets."""
    initial_count = sum_metric(senders)
    with drop_datagrams(*matches):
        time.sleep(FAULT_DURATION_S)
    assert sum_metric(senders) > initial_count, f"{matches=} affected no packet"


@pytest.mark.parametrize("alliance, receiver_kind, receiver_alliance", [
    ("/t0", "border", "/t1"), ("/t0", "border", "/t0/r0"), ("/t0/r0", "member", "/t0/r0")])
def test_one_way_cut_loses_nothing(lab, alliance, receiver_kind, receiver_alliance):
    with create_traffic(lab) as traffic:
        senders = lab.list_nodes("border", alliance)[:1]
        receivers = lab.list_nodes(receiver_kind, receiver_alliance)
        inject_fault(senders, match_datagrams(senders, receivers))

    traffic.report.assert_delivered()


@pytest.mark.parametrize("kind", ["member", "border"])
@pytest.mark.parametrize("port_count", [1, 3, 6])
def test_blocked_source_ports_lose_nothing(lab, kind, port_count):
    with create_traffic(lab, "multipath_threshold_mbps = 0\n" * (port_count > 1)) as traffic:
        senders = lab.list_nodes(kind)
        ports = [port for sender in senders for port in find_data_ports(sender, port_count)]
        match = match_datagrams(senders, list_routers(lab))
        inject_fault(senders, f"{match} udp sport {format_set(ports)}")

    traffic.report.assert_delivered()


@pytest.mark.parametrize("loss_percent", [1, 10])
def test_lossy_link_of_a_border_loses_nothing(lab, loss_percent):
    with create_traffic(lab) as traffic:
        routers, lossy = list_routers(lab), lab.list_nodes("border", "/t0")[:1]
        inject_fault(routers, *(f"{match_datagrams(*ends)} numgen random mod 100 < {loss_percent}"
                                for ends in ((lossy, routers), (routers, lossy))))

    traffic.report.assert_delivered()


def test_ten_border_failures_in_a_minute_lose_nothing(lab):
    faults = itertools.cycle([(lab.kill, lab.start), (lab.pause, lab.resume)])

    with create_traffic(lab) as traffic:
        for border, (fault, repair) in zip(lab.list_nodes("border")[:10], faults):
            initial_count = lab.get_node(border).forwarded_count
            wait_until(lambda: lab.get_node(border).forwarded_count > initial_count + 100,
                       f"{border} carries traffic")
            fault(border)
            time.sleep(1)
            repair(border)
            lab.wait_until_ready(border)

    traffic.report.assert_delivered()


def test_dropped_and_replayed_datagrams_duplicate_nothing_with_two_routers_per_member(lab):
    lab.run("create", "--shape", "1x2x1", "--workers", 3, "--skew-ms", 500)
    for path in map(lab.get_config_path, list_routers(lab)):
        path.write_text(path.read_text().replace("use_offload = true", "use_offload = false"))
    lab.up()
    first, second = lab.list_nodes("member")
    member_routers = [first, lab.add_second_router(first), second, lab.add_second_router(second)]
    lab.wait_until_ready()
    routers = member_routers + lab.list_nodes("border")
    flows = create_flows(list(zip(member_routers, [second, second, first, first])) * 8)

    with (Traffic(member_routers, flows) as traffic, Replayer(routers),
          drop_datagrams(f"{match_datagrams(routers, routers)} numgen random mod 100 < 3")):
        time.sleep(max(REPLAY_DELAYS_S) + FAULT_DURATION_S)

    for router in member_routers:
        assert sum_metric([router], "zanmere_duplicate_packets_total") > 0
        assert sum_metric([router], 'zanmere_dropped_packets_total{reason="replay"}') > 0
    traffic.report.assert_delivered()
