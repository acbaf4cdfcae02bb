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


def start_flat_root(lab, directory, member_count):
    """Returns the replicas and members of a root without children, once they are its witnesses."""
    members_file = directory / "members.csv"
    members_file.write_text("alliance,member,prefix\n" + "".join(
        f"/,m{index},10.{index}.0.0/16\n/,m{index},fd00:{index}::/32\n"
        for index in range(1, member_count + 1)))
    lab.up("--members", members_file)
    wait_for_witness_count(lab, 3 + member_count)
    return lab.list_nodes("replica"), lab.list_nodes("member")


def wait_for_witness_count(lab, expected_count):
    def is_confirmed():
        status = Alliance(lab, "/").read_json("registry", "status")
        return (status["witness_count"] == expected_count
                and status["confirmed_revision"] == status["revision"])

    wait_until(is_confirmed, f"the root has {expected_count} witnesses")


@pytest.mark.parametrize("member_count", [3, pytest.param(6, marks=pytest.mark.asan)])
def test_root_without_borders_survives_one_lost_and_one_restarted_host(lab, tmp_path, member_count):
    replicas, members = start_flat_root(lab, tmp_path, member_count)
    lab.kill(replicas[0], members[0])
    if member_count == 3:
        wait_for_witness_count(lab, 4)
    restart_nodes(lab, replicas[1], members[1])

    with Traffic(members[1:]) as traffic:
        time.sleep(LEASE_S + 2)

    traffic.report.assert_delivered()


def test_replica_that_is_cut_off_with_a_removed_member_renews_no_lease(lab, tmp_path, firewall):
    replicas, members = start_flat_root(lab, tmp_path, 3)
    firewall.track(*replicas, *members)
    wait_for_witness_count(lab, 6)
    firewall.partition([replicas[0], *members[:2]], [*replicas[1:], members[2]])

    lab.administer("/", "member", "remove", members[0])

    wait_until(lambda: "no lease" in members[1].fetch_page("/readyz")[1],
               f"{members[1]} has no lease", timeout_s=LEASE_S + 1)
    assert "no lease" not in members[2].fetch_page("/readyz")[1]


def test_root_with_one_child_loses_nothing_without_a_quorum(lab):
    """No packet crosses the borders of an only child, so their lease in the root is irrelevant."""
    lab.up("--shape", "1x2x1")

    with Traffic(lab.list_nodes("member")) as traffic:
        lab.kill(*lab.list_nodes("replica", "/")[:2], *sum(list_hosts(lab, "/t0")[:2], ()))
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
