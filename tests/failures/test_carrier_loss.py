"""P2 and P5 when one carrier's hosts are gone, and changes while routers are dead or cut off."""

import signal
import time

import pytest

from support.administration import Alliance
from support.promises import LEASE_S, RECOVERY_DEADLINE_S
from support.traffic import Traffic
from support.waiting import wait_until

REGION = "/t0/r0"


def list_hosts(lab, alliance):
    """Returns the replica and the border of each of an alliance's three carriers."""
    return list(zip(lab.list_nodes("replica", alliance), lab.list_nodes("border", alliance)))


def restart_nodes(lab, *nodes):
    lab.kill(*nodes, signal_number=signal.SIGTERM)
    lab.start(*nodes)
    lab.wait_until_ready(*(node for node in nodes if node.kind != "replica"),
                         timeout_s=RECOVERY_DEADLINE_S)


def wait_for_witness_change(lab, alliance, routers, expected):
    def is_confirmed():
        records = Alliance(lab, alliance).read_routers()
        status = Alliance(lab, alliance).read_json("registry", "status")
        return (all(records[router.name]["witness"] == expected for router in routers)
                and status["confirmed_revision"] == status["revision"])

    wait_until(is_confirmed, f"witness={expected} for {routers}")


@pytest.mark.parametrize("alliance", [pytest.param(REGION, marks=pytest.mark.asan), "/t0"])
def test_restart_of_a_host_right_after_the_loss_of_another_loses_nothing(lab, alliance):
    lab.up("--shape", "2x1x2")
    lost_host, restarted_host, _ = list_hosts(lab, alliance)

    with Traffic(lab.list_nodes("member")) as traffic:
        lab.kill(*lost_host, signal_number=signal.SIGTERM)
        restart_nodes(lab, *restarted_host)
        time.sleep(LEASE_S + 2)

    traffic.report.assert_delivered()


def test_region_of_three_carriers_survives_a_restart_after_one_has_left(lab):
    """Each host also has a member router, so only one of three hosts keeps running."""
    lab.up("--shape", "2x1x3")
    members = lab.list_nodes("member", REGION)
    hosts = [(*host, member) for host, member in zip(list_hosts(lab, REGION), members)]
    lab.kill(*hosts[0])
    wait_for_witness_change(lab, REGION, hosts[0][1:], expected=False)

    with Traffic([members[2], lab.list_nodes("member", "/t1/r0")[0]]) as traffic:
        restart_nodes(lab, *hosts[1])
        time.sleep(LEASE_S + 2)

    traffic.report.assert_delivered()
    lab.start(*hosts[0])
    wait_for_witness_change(lab, REGION, hosts[0][1:], expected=True)


def test_rolling_restart_of_all_borders_during_an_outage_loses_nothing(lab):
    lab.up("--shape", "2x1x2")
    borders = lab.list_nodes("border")
    lost_borders = {border.alliance: border for border in borders}.values()

    with Traffic(lab.list_nodes("member")) as traffic:
        lab.kill(*lab.list_nodes("replica"))
        lab.kill(*lost_borders, signal_number=signal.SIGTERM)
        for border in borders:
            if border not in lost_borders:
                restart_nodes(lab, border)
        time.sleep(LEASE_S + 2)

    traffic.report.assert_delivered()


def test_restart_of_half_of_the_roots_witnesses_during_an_outage_loses_nothing(lab):
    lab.up("--shape", "2x1x1")
    borders = [*lab.list_nodes("border", "/t0")[:2], lab.list_nodes("border", "/t1")[0]]

    with Traffic(lab.list_nodes("member")) as traffic:
        lab.kill(*lab.list_nodes("replica", "/"))
        restart_nodes(lab, *borders)
        time.sleep(LEASE_S + 2)

    traffic.report.assert_delivered()


def test_silent_members_delay_no_removal(lab):
    lab.up("--shape", "1x1x6")
    members = lab.list_nodes("member")
    lab.pause(*members)
    lab.administer(REGION, "member", "remove", members[0], "--timeout", LEASE_S // 2)


def test_routers_without_a_lease_delay_no_new_address_space(lab):
    lab.up("--shape", "2x1x3")
    lab.kill(lab.list_nodes("member", REGION)[0], lab.list_nodes("member", "/t1/r0")[0],
             lab.list_nodes("border", "/t1/r0")[0], lab.list_nodes("border", "/t1")[0])
    time.sleep(LEASE_S + 1)

    lab.run("join", "joiner", "--alliance", REGION, "--prefix", "198.51.100.0/24",
            "--timeout", LEASE_S // 2)

    records = Alliance(lab, REGION).read_json("prefix", "list", "joiner")["prefixes"]
    assert [record["state"] for record in records] == ["owned"]


def test_router_with_a_lease_from_witnesses_delays_new_address_space(lab, firewall):
    lab.up("--shape", "1x1x3")
    replicas, router = lab.list_nodes("replica", REGION), lab.list_nodes("member")[0]
    firewall.track(*replicas, router)
    firewall.partition([router], replicas)
    time.sleep(LEASE_S + 1)
    assert router.is_ready()
    firewall.isolate(router)

    lab.administer("/", "prefix", "add", "t0", "198.51.100.0/24")

    assert not router.is_ready()


def test_border_without_control_connections_loses_no_packet_of_a_new_member(lab, firewall):
    lab.up("--shape", "1x2x1")
    border = lab.list_nodes("border", REGION)[0]
    firewall.track(border)
    firewall.isolate(border)

    new_member = lab.join("joiner", REGION)
    lab.wait_until_ready(new_member)
    assert not border.is_ready()
    with Traffic([lab.get_node(new_member), *lab.list_nodes("member", "/t0/r1")]) as traffic:
        time.sleep(2)

    traffic.report.assert_delivered()
