"""Open bugs of a TUN gateway."""

import signal

import pytest

from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.network import parse_networks
from support.known_issues import PacketLossError, check_no_loss, mark_known_issue

pytestmark = pytest.mark.long


@mark_known_issue("a sibling link needs all routers of the member", PacketLossError)
def test_backbone_carries_members_packets_while_a_third_router_is_down(testbed):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, testbed.east, testbed.east)
    first, second, third = beta.gateways
    backbone = testbed.network.connect(first.host, "backbone", second.host, beta.get_subnets(9))
    backbone.add_route(*parse_networks(beta.host.addresses[4]))
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    for gateway, link in (first, backbone), (second, backbone.peer):
        gateway.run_setup_command("--sibling", link.name)
    wait_for_deliveries(alpha.host, beta.host)

    third.router.kill(signal.SIGTERM)

    check_no_loss(count_deliveries(alpha.host, beta.host, count=200), 200)
