"""A running gateway of ZANMERE_PREVIOUS_BINARY is converted, and back, with no open moment."""

import time

import pytest

from carrier import gateways, nodes
from carrier.deliveries import wait_for_deliveries
from carrier.host_traffic import HostTraffic, check_flows, create_forbidden_flows
from carrier.network import add_filter, remove_filters
from support.hosts import Host
from support.program import run_zanmere
from support.waiting import wait_until
from tun.test_nat import OWN_LINK_NETWORKS, build_pair
from upgrade.rolling_upgrade import PREVIOUS_BINARY

pytestmark = [pytest.mark.long, pytest.mark.skipif(not PREVIOUS_BINARY.is_file(),
                                                   reason="ZANMERE_PREVIOUS_BINARY is not set")]
CURRENT_BINARY = nodes.BINARY


def select_release(monkeypatch, binary):
    """Applies to the nodes and gateways that start from now on."""
    monkeypatch.setattr(nodes, "BINARY", binary)
    monkeypatch.setattr(gateways, "SETUP_COMMAND", binary.with_name("zanmere-gateway"))


@pytest.fixture
def old_pair(testbed, monkeypatch):
    select_release(monkeypatch, PREVIOUS_BINARY)
    monkeypatch.setitem(run_zanmere.__kwdefaults__, "program", PREVIOUS_BINARY)
    pair = build_pair(testbed, OWN_LINK_NETWORKS)
    host = pair.beta.gateway.host
    wait_until(lambda: pair.beta.gateway.uplink.addresses[4] in host.run(
        "nft", "list chain ip zanmere prerouting"), "the upstream address is validated")
    select_release(monkeypatch, CURRENT_BINARY)
    return pair


def restart_router(gateway):
    gateway.router.kill()
    gateway.router.start()
    gateway.router.wait_until_ready()


def test_gateway_is_converted_and_taken_back(old_pair, monkeypatch):
    pair, gateway = old_pair, old_pair.beta.gateway
    upstream_host = Host(gateway.host.namespace, gateway.uplink.addresses.values())
    spoofed_flows = pair.create_spoofed_flows() + create_forbidden_flows(
        pair.non_member, upstream_host, pair.alpha.host.addresses)
    (old_watcher,) = gateway.find_watchers()

    def check_genuine_traffic():
        for sender in pair.alpha.host, pair.non_member:
            wait_for_deliveries(sender, pair.beta.host)
            wait_for_deliveries(pair.beta.host, sender, 6)

    with HostTraffic(spoofed_flows, rate_per_flow=500) as traffic:
        gateway.set_up()
        wait_until(lambda: old_watcher not in gateway.find_watchers(), "the old watcher has ended")
        assert "730" not in gateway.host.run("sh", "-c", "ip rule; ip -6 rule; ip xfrm policy")
        # The old router works with the new programs.
        check_genuine_traffic()
        restart_router(gateway)
        check_genuine_traffic()

        gateway.run_setup_command("--suspend")
        time.sleep(0.5)
        select_release(monkeypatch, PREVIOUS_BINARY)
        gateway.router.kill()
        gateway.set_up()
        restart_router(gateway)

    traffic.report.assert_no_violation()
    check_flows(pair.create_flows())


def test_conversion_is_refused_while_a_rule_names_only_a_device(old_pair):
    gateway = old_pair.beta.gateway
    add_filter(gateway.host, "forward", 'iifname "zm-inside" tcp dport 23 drop',
               'iifname "zm-inside" tcp dport 25 drop', 'iifname "uplink" tcp dport 25 drop')

    with pytest.raises(AssertionError, match='forward: iifname "zm-inside" tcp dport 23 drop$'):
        gateway.set_up()

    check_flows(old_pair.create_flows())
    remove_filters(gateway.host)
    add_filter(gateway.host, "forward", 'iifname { "zm-inside", "uplink" } tcp dport 23 drop')
    gateway.set_up()
    restart_router(gateway)
    check_flows(old_pair.create_flows())


def test_conversion_is_refused_for_a_rule_of_iptables_legacy(old_pair):
    gateway = old_pair.beta.gateway

    def add_rule(link):
        gateway.host.run("iptables-legacy", "-t", "nat", "-A", "PREROUTING", "-i", link,
                         *"-p tcp --dport 23 -j ACCEPT".split())

    add_rule("zm-inside")
    with pytest.raises(AssertionError, match='iptables nat, chain PREROUTING: -i "zm-inside" -p'):
        gateway.set_up()

    add_rule(gateway.uplink.name)
    gateway.set_up()
