"""Open bugs of a TUN gateway."""

import signal

import pytest

from carrier.deliveries import PORT, count_deliveries, receive_datagrams, wait_for_deliveries
from carrier.host_traffic import open_receiver, open_sender
from carrier.network import parse_networks
from support.hosts import Host
from support.known_issues import (PacketLossError, SpoofedDeliveryError, check_no_loss,
                                  check_no_spoofing, mark_known_issue)
from support.waiting import wait_until
from tun.test_nat import add_rule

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


@mark_known_issue("a packet whose resume point is evicted counts as tagged", SpoofedDeliveryError)
def test_nat_leads_no_packet_of_a_flood_to_an_enforced_address(pair):
    """The pause stands for a flood that is much faster than the router."""
    gateway, server, (prefix,) = pair.beta.gateway, pair.beta.host, parse_networks("203.0.113.0/24")
    service = Host(server.namespace, [prefix[1]])
    pair.alliance.administer("prefix", "add", pair.beta.name, prefix, "--trial")
    pair.beta.announce_prefix(prefix)
    add_rule(gateway, 4, "prerouting", f"ip daddr {prefix} dnat to {server.addresses[4]}")
    wait_for_deliveries(pair.non_member, service, count=1)

    with (open_receiver(server, PORT) as receiver,
          open_sender(pair.non_member, 4, pair.alpha.host.addresses[4]) as sender):
        gateway.router.send_signal(signal.SIGSTOP)
        wait_until(lambda: all(line.startswith("T") for line in gateway.host.run(
            "ps", "-Lo", "stat=", gateway.router.get_pid()).splitlines()), "the router has stopped")
        for port in [PORT, *2 * list(range(PORT + 1, 65_536))]:
            sender.sendto(b"spoofed", (service.addresses[4], port))
        gateway.router.send_signal(signal.SIGCONT)
        gateway.router.wait_until_ready()

        check_no_spoofing(len(receive_datagrams(receiver)))
