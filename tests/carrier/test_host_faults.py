"""A router attracts traffic exactly while its host or its edge router can deliver it."""

import signal
import time

import pytest

from carrier import test_withdrawal
from carrier.back_ends import DpdkGateway
from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.gateways import SETUP_COMMAND, TunGateway
from carrier.host_traffic import HostTraffic, create_flows
from carrier.network import add_filter, parse_networks, remove_filters
from carrier.routed_site import RoutedSite
from carrier.routing_daemons import Frr
from carrier.test_withdrawal import COPY_METRIC, stop_thread
from support.known_issues import PacketLossError, check_no_loss, mark_known_issue
from support.waiting import wait_until

use_both_back_ends = pytest.mark.parametrize("gateway_class", [TunGateway, DpdkGateway])
member = test_withdrawal.member


def read_log(router):
    return router.config_path.with_name("node.log").read_text()


def wait_for_reason(router, reason):
    wait_until(lambda: reason in router.fetch_page("/readyz")[1], f"/readyz says {reason!r}")


def is_withdrawn(gateway):
    return "routing: withdrawn" in gateway.host.run(SETUP_COMMAND, "--status", check=False)


def check_tagged_deliveries(member):
    check_no_loss(count_deliveries(member._alpha.host, member.site.host))


def check_traffic(member):
    with member.create_traffic() as traffic:
        time.sleep(3)
    traffic.assert_delivered()


@use_both_back_ends
def test_sibling_delivers_while_the_interior_sessions_are_down(member):
    router, link = member.backup.router, member.backup.downlink.peer.name
    wait_until(lambda: "bird" in member.backup.host.run("ip", "route", "show", "10.2.0.0/16"),
               "the gateway has its interior route")
    check_traffic(member)

    add_filter(member.site.host, "prerouting", f"iifname {link} drop")
    wait_for_reason(router, "the routes into the member's network are lost")
    check_traffic(member)

    # The next process has never seen the routes.
    router.kill()
    router.start()
    router.wait_until_started()
    wait_until(lambda: router.is_ready() or "BGP sessions" in router.fetch_page("/readyz")[1],
               "the router accepts packets")
    time.sleep(5)
    check_traffic(member)

    remove_filters(member.site.host)
    member.wait_for_routing()
    router.wait_until_ready()


@use_both_back_ends
def test_sibling_delivers_the_family_whose_interior_session_is_down(member):
    gateway = member.backup

    add_filter(member.site.host, "prerouting",
               f"iifname {gateway.downlink.peer.name} meta nfproto ipv6 drop")

    wait_until(lambda: not gateway.host.run("ip", "-6", "route", "show", member.site.prefixes[1]),
               "the daemon has deleted the route")
    wait_until(lambda: read_log(gateway.router).rpartition("IPv6 prefixes have")[2].startswith(
        " no route"), "the router has noticed that")
    check_traffic(member)


@use_both_back_ends
def test_sibling_delivers_the_addresses_of_one_lost_route(member):
    """Each gateway loses another route, so neither could deliver all packets."""
    sender, receiver = member._alpha.host, member.site.host
    with HostTraffic(create_flows(sender, receiver, count=12), rate_per_flow=20) as traffic:
        for gateway, subnet in zip(member.site.gateways, member.site.get_subnets(0)):
            gateway.uplink.add_route(subnet)
        time.sleep(2)
        start_time = time.time()
        time.sleep(2)

    traffic.assert_delivered(start_time=start_time)


@mark_known_issue("a destination is surveyed after its first packets", PacketLossError,
                  is_deterministic=False)
@use_both_back_ends
def test_sibling_delivers_the_first_packets_for_a_lost_route(member):
    member.backup.uplink.add_route(member.site.get_subnets(0)[0])
    time.sleep(2)

    check_tagged_deliveries(member)


@pytest.mark.parametrize("gateway_class", [TunGateway, pytest.param(DpdkGateway, marks=[
    mark_known_issue("a discarded probe looks like a routed one", PacketLossError)])])
def test_sibling_delivers_the_addresses_of_one_discard_route(member):
    member.backup.host.run("ip", "route", "add", "blackhole", member.site.get_subnets(0)[0])
    count_deliveries(member._alpha.host, member.site.host)
    time.sleep(1)

    check_tagged_deliveries(member)


@use_both_back_ends
def test_sibling_delivers_while_a_discard_route_replaces_the_interior_route(member):
    check_traffic(member)

    member.backup.host.run("ip", "route", "add", "blackhole", member.site.prefixes[0])

    wait_until(lambda: count_deliveries(member._alpha.host, member.site.host) == 50,
               "all flows arrive", timeout_s=15)


def test_packets_to_a_filtered_port_withdraw_no_gateway(testbed, member):
    scanner, router = testbed.add_host("scanner", testbed.west), member.primary.router
    add_filter(member.primary.host, "forward", "udp dport 23 drop")
    wait_for_deliveries(scanner, member.site.host, count=5)
    log_size = len(read_log(router))

    assert count_deliveries(scanner, member.site.host, count=300, port=23) == 0

    assert "withdrew from routing" not in read_log(router)[log_size:]
    assert router.is_ready()


def test_gateway_stays_withdrawn_while_its_firewall_drops_everything(member):
    router = member.primary.router
    with member.create_traffic():
        add_filter(member.primary.host, "forward", "drop")
        member.wait_for_routing(gateway_count=1)
    log_size = len(read_log(router))

    check_traffic(member)

    assert "returned to routing" not in read_log(router)[log_size:]
    assert "firewall" in router.fetch_page("/readyz")[1]
    remove_filters(member.primary.host)
    router.wait_until_ready()
    member.wait_for_routing()


def test_sibling_takes_over_while_the_firewall_drops_all_but_the_devices(member):
    with member.create_traffic():
        add_filter(member.primary.host, "forward", 'oifname != { "zm-inside", "zm-upstream" } drop')
        time.sleep(5)
        counts = [count_deliveries(sender, member.site.host)
                  for sender in (member._alpha.host, member._non_member)]

    assert counts == [50, 50]
    check_traffic(member)


@use_both_back_ends
def test_router_that_is_revoked_beside_a_drained_sibling_withdraws(testbed, member):
    member.alliance.administer("router", "drain", member.backup.router.name)
    member.wait_for_routing(gateway_count=1)

    member.alliance.administer("router", "revoke", member.primary.router.name)
    member.alliance.administer("router", "resume", member.backup.router.name)

    for version, address in member.backup.downlink.addresses.items():
        wait_until(lambda: address in member.site.host.run("ip", f"-{version}", "route", "show",
                                                           "default"), "the sibling is in routing")
        wait_until(lambda: member.backup.uplink.peer.name in testbed.east.host.run(
            "ip", "route", "get", member.site.host.addresses[version], check=False),
            "the upstream uses the sibling")
    check_traffic(member)


def test_dead_gateway_stays_withdrawn_when_its_uplink_flaps(member):
    gateway = member.primary
    gateway.host.run("sysctl", f"net.ipv6.conf.{gateway.uplink.name}.keep_addr_on_down=1")
    gateway.router.kill()
    wait_until(lambda: is_withdrawn(gateway), "the gateway has withdrawn")
    wait_until(lambda: not gateway.host.run("ip", "route", "show", "protocol", "bird"),
               "the daemon has deleted its routes")

    for state in "down", "up":
        gateway.uplink.set_link(state)
        time.sleep(0.5)
        assert is_withdrawn(gateway)

    gateway.router.start()
    gateway.router.wait_until_ready()


@pytest.mark.long
@use_both_back_ends
def test_stop_beside_a_drained_sibling_loses_nothing(member):
    member.alliance.administer("router", "drain", member.backup.router.name)
    member.wait_for_routing(gateway_count=1)

    with member.create_traffic() as traffic:
        member.primary.router.kill(signal.SIGTERM)
        time.sleep(2)

    traffic.assert_delivered()


def test_set_up_under_running_frr_keeps_its_next_hops(testbed, tmp_path):
    member = RoutedSite(testbed, tmp_path)
    member.start_gateway_sessions(Frr)
    member.wait_for_routing()

    member.enrol()

    check_traffic(member)


def test_drained_gateway_stays_withdrawn_with_only_next_hop_objects(testbed, tmp_path):
    member = RoutedSite(testbed, tmp_path)
    for gateway in member.site.gateways:
        gateway.host.run("sysctl", "net.ipv4.nexthop_compat_mode=0")
    member.start_gateway_sessions(Frr)
    member.enrol()
    gateway = member.primary

    member.alliance.administer("router", "drain", gateway.router.name)
    member.wait_for_routing(gateway_count=1)

    for version in "-4", "-6":
        assert str(COPY_METRIC) in gateway.host.run("ip", version, "route", "show", "default")
    check_traffic(member)
    assert is_withdrawn(gateway)


def test_large_set_of_another_program_does_not_delay_a_withdrawal(member, tmp_path):
    """libnftables reads such a set again after each transaction, and so would never finish."""
    gateway, rules_path = member.primary, tmp_path / "rules.nft"
    prefixes = ",".join(f"{20 + (index >> 15)}.{index >> 7 & 255}.{index % 128 * 2}.0/24"
                        for index in range(100_000))
    rules_path.write_text("table inet operator { set blocklist { type ipv4_addr; flags interval; "
                          f"elements = {{ {prefixes} }}; }}\n}}\n")
    gateway.host.run("nft", "-f", rules_path)
    updates = "while sleep 0.02; do nft 'add table inet other; delete table inet other'; done"
    # The watcher's snapshot of the routes is up to 1 s old.
    time.sleep(1.5)

    with gateway.host.start("sh", "-c", updates), stop_thread(*gateway.find_watchers()):
        gateway.router.kill()
        member.wait_for_routing(gateway_count=1)


@pytest.mark.parametrize("loses_carrier", [True, False])
def test_stale_route_copy_does_not_hide_the_default_route(testbed, member, loses_carrier):
    gateway, client = member.primary, testbed.add_host("client", testbed.west)
    link = testbed.network.connect(gateway.host, "peering", testbed.network.create_host("peer"))
    gateway.run_setup_command(gateway.downlink.name, link.name)
    (prefix,) = parse_networks(client.addresses[4])
    link.add_route(prefix, "protocol", "bgp", "mtu", 1400)
    member.alliance.administer("router", "drain", gateway.router.name)
    member.wait_for_routing(gateway_count=1)
    gateway.host.run("ip", "route", "delete", prefix, "protocol", "bgp")
    assert f"metric {COPY_METRIC} mtu 1400" in gateway.host.run("ip", "route", "show", prefix)
    # One session stays down, as that of the peer would.
    add_filter(testbed.east.host, "input",
               f"iifname {gateway.uplink.peer.name} ip6 nexthdr tcp drop")
    if loses_carrier:
        link.peer.set_link("down")
        wait_until(lambda: not gateway.host.run("ip", "route", "show", prefix), "the copy is gone")

    member.alliance.administer("router", "resume", gateway.router.name)

    wait_until(lambda: gateway.downlink.addresses[4] in member.site.host.run(
        "ip", "route", "get", client.addresses[4], check=False), "the gateway is in routing")
    wait_for_deliveries(member.site.host, client)
