"""The host's own IPsec (XFRM) policies apply to the traffic that passes its router."""

import signal

import pytest

from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.host_traffic import (HostTraffic, check_flows, create_flows, create_forbidden_flows,
                                  create_two_way_flows)
from carrier.network import VERSIONS
from support.waiting import wait_until

# They are the defaults of `ip xfrm` and strongSwan, and the value of release 0.3.0's blocks.
PRIORITIES = (0, 375_423, 7301)


def require_esp(gateway, direction, destination, priority):
    """Makes `gateway` refuse cleartext packets for the addresses of the host `destination`."""
    for version in VERSIONS:
        gateway.host.run("ip", "xfrm", "policy", "update", "dst", destination.addresses[version],
                         "proto", "udp", "dir", direction, "priority", priority,
                         "tmpl", "src", gateway.uplink.peer.addresses[version],
                         "dst", gateway.uplink.addresses[version], "proto", "esp", "mode", "tunnel")


@pytest.mark.parametrize("priority", PRIORITIES)
def test_cleartext_is_dropped_where_the_host_requires_esp(testbed, priority):
    pair = testbed.prepare_pair()
    gateway, senders = pair.beta.gateway, (pair.alpha.host, pair.non_member)
    receivers = {"fwd": pair.beta.host, "in": gateway.get_inside_host()}
    for direction, receiver in receivers.items():
        require_esp(gateway, direction, receiver, priority)

    pair.enrol()

    check_flows([flow for sender in senders for receiver in receivers.values()
                 for flow in create_forbidden_flows(sender, receiver, sender.addresses)]
                + [flow for host in senders for flow in create_flows(pair.beta.host, host)]
                + pair.create_spoofed_flows())


def test_first_policy_applies_before_the_watcher_has_seen_it(pair):
    gateway, sender = pair.beta.gateway, pair.non_member
    gateway.signal_watcher(signal.SIGKILL)

    require_esp(gateway, "fwd", pair.beta.host, PRIORITIES[1])

    check_flows([flow for host in (sender, pair.alpha.host)
                 for flow in create_forbidden_flows(host, pair.beta.host, host.addresses)]
                + create_flows(pair.alpha.host, gateway.get_inside_host()))


def test_transit_traffic_passes_without_nftables_and_the_watcher(pair):
    pair.beta.gateway.signal_watcher(signal.SIGKILL)

    pair.beta.gateway.host.run("nft", "flush", "ruleset")

    check_flows(create_two_way_flows(pair.alpha.host, pair.beta.host)
                + create_two_way_flows(pair.non_member, pair.beta.host))


def test_decapsulated_packet_is_not_forwarded_without_nftables(pair):
    """Such a packet inherits the mark of the outer one, which the router has delivered."""
    gateway, sender, receiver = pair.beta.gateway, pair.alpha.host, pair.beta.host
    ends = sender.addresses[4], gateway.downlink.addresses[4]
    for index, host in enumerate((sender, gateway.host)):
        host.run("ip", "link", "add", "tunnel", "up", "type", "vxlan", "id", 1, "dstport", 4789,
                 "local", ends[index], "remote", ends[1 - index])
        host.run("ip", "address", "add", f"192.168.9.{index + 1}/24", "dev", "tunnel")
    sender.run("ip", "route", "add", receiver.addresses[4], "via", "192.168.9.2")
    sender.ping("192.168.9.2")
    gateway.signal_watcher(signal.SIGKILL)

    gateway.host.run("nft", "flush", "ruleset")

    check_flows(create_forbidden_flows(sender, receiver, {4: "10.2.9.9"})
                + create_flows(pair.non_member, receiver))


def test_set_up_removes_the_blocking_policies_of_release_0_3_0(testbed):
    pair = testbed.prepare_pair()
    gateway = pair.beta.gateway
    for prefix in pair.beta.prefixes:
        gateway.host.run("ip", "xfrm", "policy", "add", "dst", prefix,
                         *"dir in action block priority 7301 mark 0 mask 0x20000000".split())
    gateway.host.run("sh", "-c", "ip xfrm policy add dst 203.0.113.1 dir in priority 7301")

    pair.enrol()

    check_flows(create_flows(pair.non_member, gateway.get_inside_host()))
    assert gateway.host.run("ip", "xfrm", "policy").count("priority 7301") == 1


def test_policy_added_and_removed_later_costs_other_traffic_nothing(pair):
    gateway, sender = pair.beta.gateway, pair.alpha.host
    receiver = gateway.get_inside_host()

    with HostTraffic(create_two_way_flows(sender, pair.beta.host), rate_per_flow=250) as traffic:
        require_esp(gateway, "in", receiver, PRIORITIES[1])
        check_flows(create_forbidden_flows(sender, receiver, sender.addresses)
                    + create_flows(pair.beta.host, pair.non_member))
        gateway.host.run("ip", "xfrm", "policy", "deleteall", "priority", PRIORITIES[1])
        check_flows(create_flows(sender, receiver))

    traffic.assert_delivered()


def test_policy_with_an_optional_template_admits_no_spoofed_packet(pair):
    gateway = pair.beta.gateway
    gateway.signal_watcher(signal.SIGKILL)

    gateway.host.run("ip", "xfrm", "policy", "update", "dst", gateway.downlink.networks[4],
                     *"dir in tmpl proto esp mode transport level use".split())
    gateway.host.run("nft", "flush", "ruleset")

    check_flows(pair.create_flows())


def test_policies_end_readiness_if_they_block_all_forwarding(pair):
    gateway = pair.beta.gateway

    def add_policy(version, action, priority, *selector):
        gateway.host.run("ip", "xfrm", "policy", "add", "dst", {4: "0.0.0.0/0", 6: "::/0"}[version],
                         *selector, "dir", "fwd", "action", action, "priority", priority)

    add_policy(6, "block", 100)
    wait_for_deliveries(pair.alpha.host, pair.beta.host)
    assert gateway.router.is_ready()

    add_policy(4, "block", 100)
    assert count_deliveries(pair.non_member, pair.beta.host) == 0
    wait_until(lambda: "IPsec policy drops every" in gateway.router.fetch_page("/readyz")[1],
               "the policy is named")

    for version in VERSIONS:
        add_policy(version, "allow", 10, "proto", "udp")
    gateway.router.wait_until_ready()
    for version in VERSIONS:
        wait_for_deliveries(pair.alpha.host, pair.beta.host, version)
