"""A gateway on a host with its own rules, policies and bridges, or with scarce resources."""

import contextlib
import os
import resource
import shutil
import signal
import time
from pathlib import Path

import pytest

from carrier.deliveries import connect_neighbor, count_deliveries, wait_for_deliveries
from carrier.gateways import SETUP_COMMAND
from carrier.host_traffic import (HostTraffic, check_flows, create_flows, create_forbidden_flows,
                                  create_two_way_flows)
from carrier.network import VERSIONS, add_filter, enable_forwarding, parse_networks
from support.hosts import Host
from support.tools import run_tool
from support.waiting import wait_until
from tun.programs import detach_programs


def assert_nothing_arrives(flows):
    with HostTraffic(flows) as traffic:
        time.sleep(1)
    traffic.report.assert_no_violation()


@pytest.fixture
def runtime_directory(require_namespaces):
    """Gives the gateways a small file system, in the test's private mount namespace."""
    directory = Path("/run/zanmere-gateway")
    directory.mkdir(exist_ok=True)
    run_tool("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", directory)
    yield directory
    run_tool("umount", "--lazy", directory)


@contextlib.contextmanager
def fill_file_system(directory):
    """Shrinks the tmpfs at `directory` to its contents."""
    usage = shutil.disk_usage(directory)
    run_tool("mount", "-o", f"remount,size={usage.used}", directory)
    try:
        yield
    finally:
        run_tool("mount", "-o", f"remount,size={usage.total}", directory)


def test_full_run_directory_prevents_neither_validation_nor_repair(runtime_directory, pair):
    gateway = pair.beta.gateway
    service, (prefix,) = Host(gateway.host.namespace, ["10.9.0.1"]), parse_networks("10.9.0.0/24")
    gateway.host.run("ip", "address", "add", service.addresses[4], "dev", "lo")
    gateway.uplink.peer.add_route(prefix)
    gateway.upstream.announce_prefix(prefix)
    wait_for_deliveries(pair.non_member, service)
    spoofed_flows = create_forbidden_flows(pair.non_member, service,
                                           {4: pair.alpha.host.addresses[4]})

    with fill_file_system(runtime_directory):
        pair.alliance.administer("prefix", "add", "beta", prefix)
        gateway.host.run("ip", "link", "set", "zm-inside", "down")
        wait_until(lambda: ",UP" in gateway.host.run("ip", "link", "show", "zm-inside"),
                   "the watcher has repaired the device")
        check_flows(pair.create_genuine_flows() + spoofed_flows)

        gateway.router.kill()
        gateway.signal_watcher(signal.SIGKILL)
        wait_until(lambda: not gateway.find_watchers(), "the watcher has ended")
        with gateway.host.start(SETUP_COMMAND, "--watch") as watcher:
            assert "configured" in watcher.stdout.readline()
            assert_nothing_arrives(spoofed_flows)


@pytest.mark.parametrize("scope", ["host", "link"])
def test_address_is_validated_whatever_its_scope(testbed, pair, scope):
    gateway = pair.beta.gateway
    service = Host(gateway.host.namespace, ["10.2.200.1"])

    gateway.host.run("ip", "address", "add", service.addresses[4], "dev", "lo", "scope", scope)

    wait_for_deliveries(pair.non_member, service)
    wait_for_deliveries(service, pair.alpha.host)
    assert_nothing_arrives(create_forbidden_flows(connect_neighbor(testbed, gateway).host, service,
                                                  {4: pair.alpha.host.addresses[4]}))


@pytest.mark.parametrize("priority", [0, 1])
def test_allowing_ipsec_policy_leaves_two_filters(pair, priority):
    gateway = pair.beta.gateway
    for prefix in pair.beta.prefixes:
        gateway.host.run("ip", "xfrm", "policy", "add", "dst", prefix, "dir", "in",
                         "priority", priority)
    wait_for_deliveries(pair.non_member, gateway.get_inside_host())

    gateway.signal_watcher(signal.SIGKILL)
    gateway.host.run("nft", "flush", "ruleset")

    assert_nothing_arrives(pair.create_spoofed_flows())


def test_watcher_outlasts_a_lack_of_file_descriptors(pair):
    gateway = pair.beta.gateway
    (pid,) = gateway.find_watchers()
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    used_count = min(len(os.listdir(f"/proc/{pid}/fd")) for _ in range(100))

    for free_count in 3, 2, 1, 0:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (used_count + free_count, limits[1]))
        gateway.host.run("nft", "flush", "ruleset")
        time.sleep(1)
        assert gateway.find_watchers() == [pid]
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        wait_until(lambda: gateway.host.run("nft", "list", "tables").count("zanmere") == 2,
                   "the watcher has restored both tables")


def test_new_links_cost_the_watcher_few_writes(pair):
    gateway, link_count = pair.beta.gateway, 200
    (pid,) = gateway.find_watchers()

    def read_written_size():
        return int(Path(f"/proc/{pid}/task/{pid}/io").read_text().split()[3])

    gateway.signal_watcher(signal.SIGSTOP)
    start_size = read_written_size()
    gateway.host.run("sh", "-ec",
                     f"seq {link_count} | sed 's/.*/link add extra& type ifb/' | ip -batch -")
    gateway.signal_watcher(signal.SIGCONT)

    wait_until(lambda: gateway.host.run("sh", "-c", "cat /proc/sys/net/ipv6/conf/extra*/accept_ra")
               == "2\n" * link_count, "the watcher has configured each link")
    assert read_written_size() - start_size < 500 * link_count


@pytest.fixture
def bridged_hosts(testbed, pair):
    """Two hosts on the bridge "lan" of beta's gateway."""
    gateway, subnets, hosts = pair.beta.gateway, pair.beta.get_subnets(9), []
    gateway.host.run("ip", "link", "add", "lan", "up", "type", "bridge", "nf_call_iptables", 1,
                     "nf_call_ip6tables", 1)
    for index in 2, 3:
        host = testbed.network.create_host(f"lan{index}", [subnet[index] for subnet in subnets])
        hosts.append(host)
        gateway.host.run("ip", "link", "add", f"port{index}", "up", "master", "lan", "type", "veth",
                         "peer", "uplink", "netns", host.namespace)
        host.run("ip", "link", "set", "uplink", "up")
        for subnet in subnets:
            host.run("ip", "address", "add", f"{subnet[index]}/{subnet.prefixlen}", "dev", "uplink")
    return hosts


@pytest.mark.parametrize("tracks_connections", [False, True])
def test_hosts_of_an_inside_bridge_reach_each_other(pair, bridged_hosts, tracks_connections):
    gateway = pair.beta.gateway
    if tracks_connections:
        add_filter(gateway.host, "input", "ct state established,related accept")

    gateway.run_setup_command("lan", gateway.uplink.name)

    check_flows(create_two_way_flows(*bridged_hosts)
                + create_two_way_flows(*bridged_hosts, size=3000) + pair.create_flows())


@pytest.mark.parametrize("removed_filter", ["programs", "nftables"])
def test_either_filter_drops_a_packet_that_is_routed_back_into_its_bridge(pair, bridged_hosts,
                                                                          removed_filter):
    gateway, (sender, receiver) = pair.beta.gateway, bridged_hosts
    for subnet in pair.beta.get_subnets(9):
        gateway.host.run("ip", "address", "add", f"{subnet[1]}/{subnet.prefixlen}", "dev", "lan")
        sender.run("ip", "route", "add", receiver.addresses[subnet.version], "via", subnet[1])
    gateway.set_up()
    gateway.signal_watcher(signal.SIGKILL)
    removals = {"programs": lambda: detach_programs(gateway.host, "lan"),
                "nftables": lambda: gateway.host.run("nft", "flush", "ruleset")}

    removals.pop(removed_filter)()

    assert_nothing_arrives(create_forbidden_flows(sender, receiver, pair.alpha.host.addresses))
    removals.popitem()[1]()
    wait_for_deliveries(sender, receiver, count=5)


def test_rule_for_an_input_link_applies_to_all_its_packets(testbed):
    pair = testbed.prepare_pair()
    gateway, prefix = pair.beta.gateway, pair.beta.prefixes[0]
    enable_forwarding(gateway.host)
    gateway.host.run("ip", "route", "delete", prefix)
    gateway.downlink.add_route(prefix, "table", 100)
    gateway.host.run("ip", "rule", "add", "iif", gateway.uplink.name, "table", 100)

    pair.enrol()

    check_flows(pair.create_flows())


@pytest.mark.parametrize("is_inverted, priority", [(False, -150), (True, -150), (False, 100)])
def test_rule_for_a_whole_mark_applies_to_the_routers_output(pair, is_inverted, priority):
    gateway = pair.beta.gateway
    gateway.host.run("nft", "add table inet operator; add chain inet operator late { type filter "
                     f"hook prerouting priority {priority}; meta mark set 1; }}")
    add_filter(gateway.host, "forward", "meta mark != 1 drop")
    marked_table, unmarked_table = ("main", 100) if is_inverted else (100, "main")
    rule = ["not"] * is_inverted + ["fwmark", 1, "table", 100, "priority", 20000]

    for version in VERSIONS:
        for link, host in (gateway.uplink, pair.non_member), (gateway.downlink, pair.beta.host):
            (prefix,) = parse_networks(host.addresses[version])
            link.add_route(prefix, "table", marked_table)
            gateway.host.run("ip", "route", "add", "blackhole", prefix, "table", unmarked_table)
        gateway.host.run("ip", f"-{version}", "rule", "add", *rule)
        wait_for_deliveries(pair.beta.host, pair.non_member, version, count=5)
    check_flows(pair.create_flows())


def route_marked_packets(pair):
    """Gives all packets the mark 1. Table 100 delivers them, 200 drops them, and 99 is empty."""
    gateway, (prefix,) = pair.beta.gateway, parse_networks(pair.beta.host.addresses[4])
    add_filter(gateway.host, "prerouting", "meta mark set 1")
    gateway.downlink.add_route(prefix, "table", 100)
    gateway.host.run("ip", "route", "add", "blackhole", prefix, "table", 200)
    return gateway


def change_rules(gateway, action, *rules):
    for rule in rules:
        gateway.host.run("ip", "rule", action, "priority", *rule.split())


@pytest.mark.parametrize("rules", [
    pytest.param(["20000 fwmark 1 table 100", "20000 table 200"], id="first"),
    pytest.param(["20000 fwmark 2 table 200", "20000 fwmark 1 table 100", "20000 table 200"],
                 id="second"),
    pytest.param(["20000 fwmark 1 table 200", "19999 fwmark 1 table 99", "20000 table 200",
                  "19999 fwmark 1 table 100"], id="added-before-a-copy"),
    pytest.param(["19000 goto 20000", "20000 fwmark 1 table 100", "20000 fwmark 2 table 200",
                  "20001 table 200"], id="goto-target"),
    pytest.param(["19000 not fwmark 1 table 200", "20000 fwmark 1 table 100", "20000 table 200"],
                 id="after-not"),
    pytest.param(["20000 table 99", "20000 fwmark 1 table 100", "20000 table 200"], id="between"),
    pytest.param(["20000 not fwmark 1 table 200", "20000 table 100", "20001 table 200"], id="not"),
    pytest.param(["19000 goto 20000", "20000 fwmark 1 table 100", "20000 table 200"], id="goto")])
def test_rules_for_a_whole_mark_keep_their_order(pair, rules):
    gateway = route_marked_packets(pair)

    for rule in rules:
        change_rules(gateway, "add", rule)
        gateway.run_setup_command(gateway.downlink.name, gateway.uplink.name)

    gateway.router.wait_until_ready()
    assert count_deliveries(pair.alpha.host, pair.beta.host) == 50


def test_udp_of_the_routers_user_gets_a_tag(pair):
    """The payloads start with each byte up to 49, which includes those of tagged datagrams."""
    for version in VERSIONS:
        wait_for_deliveries(pair.beta.gateway.get_inside_host(), pair.alpha.host, version)


def add_local_routes(gateway, prefixes):
    """Returns the gateway's host with an address of each of `prefixes`."""
    for prefix in prefixes:
        gateway.host.run("ip", "route", "add", "local", prefix, "dev", "lo")
    gateway.run_setup_command(gateway.downlink.name, gateway.uplink.name)
    return Host(gateway.host.namespace, [prefix[1] for prefix in prefixes])


def test_addresses_of_a_local_route_are_validated_behind_both_filters(pair):
    gateway = pair.beta.gateway
    service = add_local_routes(gateway, pair.beta.get_subnets(254))
    spoofed_flows = create_forbidden_flows(pair.non_member, service, pair.alpha.host.addresses)

    check_flows(create_two_way_flows(pair.non_member, service)
                + create_two_way_flows(pair.alpha.host, service) + spoofed_flows)

    gateway.signal_watcher(signal.SIGKILL)
    gateway.host.run("nft", "flush", "ruleset")
    check_flows(create_flows(pair.non_member, pair.beta.host) + spoofed_flows)


def add_unprotected_local_routes(pair):
    prefixes = parse_networks("203.0.113.0/24", "2001:db8:eeee::/48")
    for prefix in prefixes:
        pair.beta.announce_prefix(prefix)
        pair.beta.gateway.host.run("ip", f"-{prefix.version}", "route", "delete", prefix)
    service = add_local_routes(pair.beta.gateway, prefixes)
    return prefixes, service


def test_unprotected_addresses_of_a_local_route_are_reachable_while_the_lease_lasts(pair):
    _, service = add_unprotected_local_routes(pair)
    check_flows(create_two_way_flows(pair.non_member, service)
                + create_two_way_flows(pair.alpha.host, service))

    pair.beta.gateway.router.kill()

    for version in VERSIONS:
        wait_until(lambda: count_deliveries(pair.non_member, service, version, count=5) == 0,
                   "the addresses are closed, because they may be protected by now")


def test_local_route_can_have_protected_and_unprotected_parts(pair):
    prefixes, unprotected = add_unprotected_local_routes(pair)
    parts = [list(prefix.subnets())[1] for prefix in prefixes]
    protected = Host(unprotected.namespace, [part[1] for part in parts])
    spoofed_flows = create_forbidden_flows(pair.non_member, protected, pair.alpha.host.addresses)

    pair.alliance.administer("prefix", "add", "beta", *parts)

    check_flows([flow for partner in (pair.non_member, pair.alpha.host)
                 for service in (protected, unprotected)
                 for flow in create_two_way_flows(partner, service)] + spoofed_flows)
    pair.beta.gateway.signal_watcher(signal.SIGKILL)
    protected.run("nft", "flush", "ruleset")
    check_flows(create_flows(pair.non_member, unprotected) + spoofed_flows)


@pytest.mark.parametrize("link_name, rp_filter, has_mark_rule", [
    *((name, value, False) for name in ("uplink", "downlink") for value in (0, 1)),
    ("uplink", 1, True)])
def test_proxy_arp_answers_only_for_addresses_behind_another_link(pair, link_name, rp_filter,
                                                                  has_mark_rule):
    gateway = pair.beta.gateway
    link = getattr(gateway, link_name)
    neighbor = link.peer.host
    remote_host = pair.beta.host if link is gateway.uplink else pair.non_member
    remote_address, unused_address = remote_host.addresses[4], link.networks[4][5]
    gateway.host.run("sysctl", f"net.ipv4.conf.{link.name}.proxy_arp=1",
                     f"net.ipv4.conf.{link.name}.rp_filter={rp_filter}",
                     f"net.ipv4.neigh.{link.name}.proxy_delay=0")
    gateway.run_setup_command(gateway.downlink.name, gateway.uplink.name)
    if has_mark_rule:
        gateway.host.run("ip", "rule", "add", "priority", 9000, "fwmark", "1/1", "table", 100)
        gateway.run_setup_command(gateway.downlink.name, gateway.uplink.name)
        assert gateway.host.run("sysctl", "-n", "net.ipv4.conf.uplink.src_valid_mark") == "0\n"
    neighbor.run("ip", "route", "add", remote_address, "dev", link.peer.name)

    neighbor.ping(unused_address, check=False)

    unused_entry = neighbor.run("ip", "neighbor", "show", unused_address)
    check_flows(pair.create_genuine_flows() + pair.create_spoofed_flows())
    assert "lladdr" in neighbor.run("ip", "neighbor", "show", remote_address)
    assert "lladdr" not in unused_entry


def test_proxy_arp_for_a_private_vlan_answers_for_the_same_link(pair):
    gateway = pair.beta.gateway
    link = gateway.downlink
    address = link.networks[4][5]
    gateway.host.run("sysctl", f"net.ipv4.conf.{link.name}.proxy_arp_pvlan=1",
                     f"net.ipv4.neigh.{link.name}.proxy_delay=0")
    gateway.run_setup_command(link.name, gateway.uplink.name)

    link.peer.host.ping(address, check=False)

    assert "lladdr" in link.peer.host.run("ip", "neighbor", "show", address)
    check_flows(pair.create_flows())


def test_proxy_arp_on_an_interior_link_keeps_the_upstream_address_reachable(testbed):
    provider = testbed.add_site("provider", testbed.west)
    customer = testbed.add_customer("customer", provider, provider.get_subnets(9))
    gateway, link = customer.gateway, customer.gateway.uplink
    gateway.host.run("sysctl", f"net.ipv4.conf.{link.name}.proxy_arp=1",
                     f"net.ipv4.conf.{link.name}.rp_filter=1")
    alliance = testbed.create_alliance("federation", testbed.west)
    alliance.enrol(provider)
    alliance.enrol(customer)
    wait_for_deliveries(provider.host, customer.host, count=5)

    wait_for_deliveries(Host(link.peer.host.namespace, link.peer.addresses.values()),
                        Host(gateway.host.namespace, link.addresses.values()))
