"""No packet to a member is lost when one of its two routers fails."""

import signal
import time

import pytest

from support.flows import create_flows
from support.link_faults import drop_datagrams, match_datagrams
from support.promises import COPY_WINDOW_S
from support.traffic import Traffic
from support.waiting import wait_until

# Gives flows to every router and source port.
PAIR_REPEAT_COUNT = 50
PACKET_RATE = 2000


@pytest.fixture
def routers(lab):
    """Returns the two routers of the receiving member."""
    lab.up("--shape", "1x2x1", "--workers", 2, "--skew-ms", 500)
    member = lab.list_nodes("member")[-1]
    lab.wait_until_ready(sibling := lab.add_second_router(member))
    return member, sibling


def create_traffic(lab):
    sender, *routers = lab.list_nodes("member")
    return Traffic(routers, create_flows([(sender, routers[0])] * PAIR_REPEAT_COUNT), PACKET_RATE)


def wait_until_forwarding(router):
    def fetch_count():
        return router.fetch_metrics()["zanmere_forwarded_packets_total"]

    initial_count = fetch_count()
    wait_until(lambda: fetch_count() > initial_count + 100, f"{router} carries traffic")


def kill_busiest_border(lab, alliance):
    lab.kill(max(lab.list_nodes("border", alliance), key=lambda border: border.forwarded_count))


@pytest.mark.parametrize("fault, repair", [("kill", "start"), ("pause", "resume")])
def test_failure_of_each_router_loses_nothing(lab, routers, fault, repair):
    with create_traffic(lab) as traffic:
        for router in routers:
            wait_until_forwarding(router)
            with traffic.allow_copies():
                getattr(lab, fault)(router)
                time.sleep(0.5)
                getattr(lab, repair)(router)
                lab.wait_until_ready(router)
        # Both routers work again, so the resends after a border's failure must arrive only once.
        time.sleep(COPY_WINDOW_S)
        kill_busiest_border(lab, routers[0].alliance)
        traffic.wait_for_delivery()

    traffic.report.assert_delivered()


def test_failed_borders_and_lossy_links_lose_nothing_after_a_router_failure(require_namespaces, lab,
                                                                            routers):
    all_routers = lab.list_nodes("member") + lab.list_nodes("border")
    match = f"{match_datagrams(all_routers, all_routers)} numgen random mod 100 == 0"

    with create_traffic(lab) as traffic, drop_datagrams(match), traffic.allow_copies():
        lab.kill(routers[0])
        for alliance in {router.alliance for router in all_routers if router.kind == "member"}:
            kill_busiest_border(lab, alliance)
            time.sleep(2)

    traffic.report.assert_delivered()


def test_rolling_restart_loses_and_duplicates_nothing(lab, routers):
    with create_traffic(lab) as traffic:
        for router in routers[1], *routers:
            lab.kill(router, signal_number=signal.SIGTERM)
            lab.start(router)
            lab.wait_until_ready(router)

    traffic.report.assert_delivered()
