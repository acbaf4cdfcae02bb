"""A router without interior routes needs its sibling, also while that one stalls."""

import signal
import time

from carrier.host_traffic import HostTraffic, create_flows
from carrier.test_host_faults import read_log
from support.known_issues import PacketLossError, mark_known_issue
from support.waiting import wait_until

STALL_S = 0.3


@mark_known_issue("a packet without a known route waits for no sibling", PacketLossError,
                  is_deterministic=False)
def test_stall_of_the_only_sibling_loses_no_delegated_packet(testbed):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, testbed.east)
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    router, sibling = (gateway.router for gateway in beta.gateways)
    for prefix in beta.prefixes:
        beta.gateway.host.run("ip", "route", "replace", "blackhole", prefix)
    wait_until(lambda: all(f"IPv{version} prefixes have no route" in read_log(router)
                           for version in (4, 6)), "the router has noticed its lost routes")

    with HostTraffic(create_flows(alpha.host, beta.host, count=8), rate_per_flow=50) as traffic:
        for _ in range(3):
            time.sleep(1.5)
            sibling.send_signal(signal.SIGSTOP)
            time.sleep(STALL_S)
            sibling.send_signal(signal.SIGCONT)
        time.sleep(2)

    traffic.report.assert_no_violation()
    if lost_count := traffic.report.count_lost(None, traffic.start_time):
        raise PacketLossError(f"{lost_count=}")
