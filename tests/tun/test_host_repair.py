"""Each part of a gateway's kernel configuration, with and without the watcher that repairs it."""

import signal
import time

import pytest

from carrier.host_traffic import HostTraffic, Route, check_flows, create_flow, create_flows
from carrier.network import add_filter, remove_filters
from support.waiting import wait_until
from tun.programs import detach_programs

REPAIR_TIMEOUT_S = 2
DAMAGE_COMMANDS = {
    "routing": ["ip -4 rule add priority 100 table main; ip -6 rule add table main"],
    "filters": [
        "nft flush table ip zanmere; nft add table ip6 zanmere '{ flags dormant; }'",
        "nft insert rule ip zanmere guard drop",
    ],
    "devices": [
        "printf 'link set zm-inside down\\nlink set zm-inside name other\\n' | ip -force -batch -",
        "ip link set zm-upstream mtu 576",
    ],
    "sysctls": [
        "sysctl net.ipv4.conf.all.rp_filter=1 net.ipv4.conf.zm-upstream.rp_filter=2",
        "sysctl net.ipv4.conf.uplink.forwarding=0 net.ipv6.conf.all.forwarding=0",
        "sysctl net.ipv6.conf.zm-inside.disable_ipv6=1 net.ipv4.conf.zm-inside.disable_policy=1",
    ],
}
FILTER_REMOVALS = {
    "nftables": lambda gateway: gateway.host.run("nft", "flush ruleset"),
    "upstream": lambda gateway: detach_programs(gateway.host, gateway.uplink.name,
                                                hooks=["ingress"]),
    "egress": lambda gateway: detach_programs(gateway.host, gateway.uplink.name, hooks=["egress"]),
    "inside": lambda gateway: detach_programs(gateway.host, gateway.downlink.name),
    "devices": lambda gateway: detach_programs(gateway.host, "zm-inside", "zm-upstream")}


@pytest.mark.parametrize("removed_filter", FILTER_REMOVALS)
def test_either_filter_alone_keeps_an_unrepaired_gateway_closed(pair, removed_filter):
    pair.beta.gateway.signal_watcher(signal.SIGKILL)

    FILTER_REMOVALS[removed_filter](pair.beta.gateway)

    with HostTraffic(pair.create_spoofed_flows()) as traffic:
        time.sleep(1)
    traffic.report.assert_no_violation()


def test_spoofed_packets_arrive_without_both_filters(pair):
    gateway = pair.beta.gateway
    gateway.signal_watcher(signal.SIGKILL)

    gateway.host.run("nft", "flush ruleset")
    detach_programs(gateway.host, gateway.uplink.name, gateway.downlink.name)

    check_flows([create_flow(flow.target) for flow in pair.create_spoofed_flows()])


@pytest.mark.parametrize("part", DAMAGE_COMMANDS)
def test_watcher_repairs(pair, part):
    gateway = pair.beta.gateway
    inside_host = gateway.get_inside_host()
    for command in DAMAGE_COMMANDS[part]:
        gateway.host.run("sh", "-c", command, check=part != "devices")
        time.sleep(REPAIR_TIMEOUT_S)

        check_flows(pair.create_flows() + [create_flow(Route(pair.alpha.host, inside_host, *item))
                                           for item in pair.alpha.host.addresses.items()])
        gateway.router.wait_until_ready()


def test_watcher_leaves_an_intact_configuration_alone(pair):
    host = pair.beta.gateway.host
    tables = host.run("nft", "--handle", "--stateless", "--terse", "list", "ruleset")

    with host.start("timeout", 2, "ip", "monitor", "rule", "route", "netconf") as monitor:
        host.run("nft", "add table inet other; delete table inet other")
        events = monitor.communicate()[0]

    assert "zm-" not in events and "730" not in events
    assert host.run("nft", "--handle", "--stateless", "--terse", "list", "ruleset") == tables


def test_router_is_not_ready_while_the_watcher_is_stopped(pair):
    gateway = pair.beta.gateway

    gateway.signal_watcher(signal.SIGSTOP)
    try:
        wait_until(lambda: not gateway.router.is_ready(), "the router is not ready")
        check_flows(pair.create_flows())
    finally:
        gateway.signal_watcher(signal.SIGCONT)

    gateway.router.wait_until_ready()


def test_rule_of_the_highest_priority_bypasses_no_validation(pair):
    pair.beta.gateway.host.run("ip", "rule", "add", "priority", 0, "table", "main")

    check_flows(pair.create_flows())
    assert pair.beta.gateway.router.is_ready()


def test_firewall_ends_readiness_only_if_it_drops_everything(pair):
    gateway, flows = pair.beta.gateway, pair.create_genuine_flows()
    add_filter(gateway.host, "forward", "meta nfproto ipv6 drop")
    check_flows([create_flow(flow.target, is_genuine=flow.target.version == 4) for flow in flows])

    with HostTraffic([flow for flow in flows if flow.target.version == 4]):
        assert gateway.router.is_ready()
        add_filter(gateway.host, "forward", "drop")
        wait_until(lambda: not gateway.router.is_ready(), "the router is not ready")
        remove_filters(gateway.host)
        gateway.router.wait_until_ready()


@pytest.mark.parametrize("broken_index", [0, 1])
def test_gateway_without_inside_link_loses_nothing_while_its_sibling_stalls(testbed, broken_index):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, testbed.west)
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    broken, healthy = beta.gateways[broken_index], beta.gateways[1 - broken_index]
    broken.downlink.peer.set_link("down")
    wait_until(lambda: not broken.router.is_ready(), "the router is not ready")

    with HostTraffic(create_flows(alpha.host, beta.host, count=8), rate_per_flow=20) as traffic:
        time.sleep(1)
        start_time = time.time()
        for signal_number, duration_s in (signal.SIGSTOP, 0.3), (signal.SIGCONT, 2):
            healthy.router.send_signal(signal_number)
            time.sleep(duration_s)

    traffic.assert_delivered(start_time=start_time)
