"""P2 while border routers fail, drain and return."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.acknowledgement_flood import AcknowledgementFlood
from support.flows import create_flows, create_spoofed_flows
from support.peer import Peer
from support.promises import LOSS_WINDOW_S
from support.traffic import Traffic
from support.waiting import sleep_until, wait_until

PAIR_REPEAT_COUNT = 15

at_both_levels = pytest.mark.parametrize("alliance", ["/t0/r0", "/t0"])
with_both_faults = pytest.mark.parametrize("fault, repair",
                                           [("kill", "start"), ("pause", "resume")])


def create_traffic(lab, packet_rate=1000, shape="2x1x1"):
    """Starts the lab. The traffic has enough flows on the longest path to use every border."""
    lab.up("--shape", shape, "--skew-ms", 500)
    first, *_, second = lab.list_nodes("member")
    flows = create_flows([(first, second), (second, first)] * PAIR_REPEAT_COUNT)
    return Traffic([first, second], flows + create_spoofed_flows(first, second), packet_rate)


def list_borders_by_load(lab, alliance):
    return sorted(lab.list_nodes("border", alliance), key=lambda border: -border.forwarded_count)


def wait_for_failback(lab, border):
    lab.wait_until_ready(border)
    # Exceeds what a paused border finds in its socket buffer and can still forward.
    expected_count = lab.get_node(border).forwarded_count + 500
    wait_until(lambda: (lab.get_node(border).forwarded_count or 0) > expected_count,
               f"{border} carries traffic again", interval_s=0.5)


@at_both_levels
@with_both_faults
def test_border_failure_loses_nothing(lab, alliance, fault, repair):
    with create_traffic(lab) as traffic:
        border = list_borders_by_load(lab, alliance)[0]
        getattr(lab, fault)(border)
        time.sleep(4)
        getattr(lab, repair)(border)
        wait_for_failback(lab, border)

    traffic.report.assert_delivered()


@pytest.mark.long
@at_both_levels
@with_both_faults
def test_border_failure_loses_nothing_at_a_high_rate(lab, alliance, fault, repair):
    with create_traffic(lab, packet_rate=30_000) as traffic:
        start_time = time.time()
        sleep_until(start_time + LOSS_WINDOW_S / 3)
        border = list_borders_by_load(lab, alliance)[0]
        getattr(lab, fault)(border)
        sleep_until(start_time + LOSS_WINDOW_S / 2)
        getattr(lab, repair)(border)
        wait_for_failback(lab, border)
        sleep_until(start_time + LOSS_WINDOW_S)

    print(f"lost_count={traffic.report.count_lost()} sent_count={traffic.report.count_sent()}")
    traffic.report.assert_delivered()


@pytest.mark.long
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_border_failure_delays_no_packet_by_over_50_ms(lab, fault):
    lab.up("--shape", "2x1x1")
    border = lab.list_nodes("border", "/t0")[0]
    with ThreadPoolExecutor() as executor:
        load = executor.submit(lab.run, "load", "--rate", 30_000, "--duration", 6, "--json")
        wait_until(lambda: lab.get_node(border).forwarded_count > 10_000, "the border has traffic")
        getattr(lab, fault)(border)

    report = json.loads(load.result().stdout)
    assert report["lost_count"] == 0
    assert 10_000 < report["max_us"] <= 50_000


def overflow_queue(router):
    """Stalls the router, which otherwise reads faster than a flood is sent."""
    os.kill(router.pid, signal.SIGSTOP)
    time.sleep(0.5)
    os.kill(router.pid, signal.SIGCONT)
    return router.fetch_metrics()["zanmere_socket_dropped_datagrams_total"]


@pytest.mark.parametrize("has_valid_tag", [False, True])
def test_flood_of_acknowledgements_does_not_disturb_recovery(lab, has_valid_tag):
    with create_traffic(lab, packet_rate=10_000, shape="2x1x2") as traffic:
        sender, idle_member = lab.list_nodes("member", "/t0/r0")
        peer = Peer(lab, idle_member)
        border, *siblings = list_borders_by_load(lab, "/t0/r0")
        for router in sender, *siblings:
            traffic.enter_context(AcknowledgementFlood(peer, router, has_valid_tag))
        for sibling in siblings:
            wait_until(lambda: overflow_queue(sibling), f"the flood overflows a queue of {sibling}")
        time.sleep(1)
        os.kill(border.pid, signal.SIGSTOP)
        time.sleep(4)

    print(f"lost_count={traffic.report.count_lost()}")
    traffic.report.assert_delivered()


@pytest.mark.asan
@pytest.mark.tsan
def test_two_of_three_borders_fail_at_both_levels(lab):
    with create_traffic(lab) as traffic:
        regional, top = (list_borders_by_load(lab, alliance) for alliance in ("/t0/r0", "/t0"))
        lab.pause(regional[0], top[0])
        lab.kill(regional[1], top[1])
        time.sleep(22)

    traffic.report.assert_delivered()


@at_both_levels
def test_rolling_restart_loses_nothing(lab, alliance):
    with create_traffic(lab) as traffic:
        for border in lab.list_nodes("border", alliance):
            lab.kill(border, signal_number=signal.SIGTERM)
            lab.start(border)
            lab.wait_until_ready(border)
        wait_for_failback(lab, border)

    traffic.report.assert_delivered()


def test_drained_border_can_be_killed_without_loss(lab):
    def is_idle(border):
        forwarded_count = lab.get_node(border).forwarded_count
        traffic.wait_for_delivery()
        time.sleep(1)
        return forwarded_count and lab.get_node(border).forwarded_count == forwarded_count

    with create_traffic(lab) as traffic:
        border = list_borders_by_load(lab, "/t0/r0")[0]
        for alliance in "/t0/r0", "/t0":
            lab.administer(alliance, "router", "drain", border)
        wait_until(lambda: is_idle(border), f"{border} forwards nothing")
        lab.kill(border)
        traffic.wait_for_delivery()

    traffic.report.assert_delivered()


@pytest.mark.long
def test_sixty_four_borders_share_the_load_and_killing_one_loses_nothing(lab, tmp_path):
    members_file = tmp_path / "members.csv"
    members_file.write_text("alliance,member,prefix\n/a,a0,10.0.0.0/24\n/b,b0,10.1.0.0/24\n")
    lab.up("--members", members_file, "--borders", 64)

    # The largest flow of the default distribution alone is 1.54 times a border's mean.
    def run_load():
        return json.loads(lab.run("load", "--json", "--rate", 10_000, "--duration", 8,
                                  "--flow-exponent", 0).stdout)

    assert run_load()["lost_count"] == 0
    for alliance in ("/a", "/b"):
        counts = [border.forwarded_count for border in lab.list_nodes("border", alliance)]
        assert len(counts) == 64
        assert max(counts) < 1.25 * sum(counts) / 64, f"{alliance=} {counts=}"

    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(run_load)
        time.sleep(3)
        lab.kill("a-border0")
        assert load.result()["lost_count"] == 0
