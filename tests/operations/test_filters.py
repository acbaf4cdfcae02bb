"""`zanmere filter` on a lab of three levels. tests/simulation/paths has the other faults."""

import ipaddress

import pytest

from support.flows import TRAILER, Flow, create_flow
from support.hosts import Host
from support.packets import build_udp_packet
from support.signals import list_filters, run_filter, wait_for_trace
from support.traffic import Recorder, Sender
from support.verdicts import fetch_drop_count
from support.waiting import wait_until

DNS_PORT = 53


def create_dns_flow(sender, destination):
    template = build_udp_packet(sender.get_address(destination.version), destination,
                                bytes(TRAILER.size), DNS_PORT)[:-TRAILER.size]
    return Flow(f"{sender}>{destination}", sender.inside, template, None)


def wait_for_drops(router):
    count = fetch_drop_count(router, "filtered")
    wait_until(lambda: fetch_drop_count(router, "filtered") > count + 10, f"{router} filters")


def check_refusals(lab, victim, nested, border):
    own_prefix = victim.prefixes[0]
    for router, arguments, message in [
            (victim, ["--destination", nested.prefixes[0]], "does not own"),
            (victim, ["--destination", "0.0.0.0/0"], "does not own"),
            (nested, ["--destination", own_prefix], "does not own"),
            (border, ["--destination", own_prefix], "a border"),
            (victim, ["--destination", own_prefix, "--source", "::/0"], "address family"),
            (victim, ["--destination", own_prefix, "--protocol", 1, "--source-port", 1], "a port")]:
        result = run_filter(lab, router, "add", *arguments, "--for", 60, expected_status=1)
        assert message in result.stderr
    for arguments, status in (["--for", 0], 1), (["--for", 604801], 1), (["--for", "1m"], 2), (
            ["--for", 1, "--protocol", 256], 2), ([], 2):
        run_filter(lab, victim, "add", "--destination", own_prefix, *arguments,
                   expected_status=status)
    assert list_filters(lab, victim)["filters"] == []


@pytest.mark.asan
@pytest.mark.tsan
def test_a_filter_moves_to_the_sender_outlasts_a_restart_and_spares_a_nested_member(lab):
    lab.up("--shape", "2x1x1", "--borders", 2, "--workers", 2)
    victim, attacker = lab.list_nodes("member")
    network = ipaddress.ip_network(victim.prefixes[0])
    nested = lab.join("nested", victim.alliance, list(network.subnets(2))[1])
    sibling = lab.add_second_router(victim)
    lab.wait_until_ready()
    check_refusals(lab, victim, nested, lab.list_nodes("border")[0])

    flood = [create_dns_flow(attacker, victim.get_address(version)) for version in (4, 6)]
    spared = [create_dns_flow(attacker, nested.get_address()), create_flow(attacker, victim)]
    for prefix in victim.prefixes:
        run_filter(lab, victim, "add", "--destination", prefix, "--protocol", 17,
                   "--source-port", DNS_PORT, "--for", 600)
    wait_until(lambda: len(list_filters(lab, sibling)["filters"]) == 2, "the sibling has both")
    with Recorder([victim, sibling, nested]) as recorder, Sender(flood + spared, 400) as sender:
        def wait_for_deliveries(flows):
            sequence = sender.log.sequence_count
            wait_until(lambda: all(recorder.has_delivered(flow, sequence) for flow in flows),
                       f"{flows} are delivered")

        wait_until(lambda: list_filters(lab, attacker)["peer_rule_count"] == 2, "both rules arrive")
        wait_for_drops(attacker)
        wait_for_deliveries(spared)
        wait_until(lambda: attacker.fetch_metrics()['zanmere_filters{origin="peer"}'] == 2,
                   "the metric counts both rules")
        assert victim.fetch_metrics()['zanmere_filters{origin="own"}'] == 2
        first_range = f"{network[0]}/{network.prefixlen + 2}"
        wait_until(lambda: first_range in run_filter(lab, attacker, "list").stdout,
                   "the rule ends before the nested prefix")
        wait_until(lambda: any(row["dropped_upstream"] > 0 for router in (victim, sibling)
                               for row in list_filters(lab, router)["filters"]),
                   "the sender's drops are reported")

        # Only the file can bring the filters back.
        lab.kill(victim, sibling)
        wait_until(lambda: list_filters(lab, attacker)["peer_rule_count"] == 0, "the rules expire")
        lab.start(victim)
        wait_for_drops(attacker)
        wait_for_deliveries(spared)
        assert not any(map(recorder.has_delivered, flood))

        # A router cannot tell a dead sibling from one that is cut off and still has the filters.
        for prefix in victim.prefixes:
            result = run_filter(lab, victim, "remove", "--destination", prefix, expected_status=3)
            assert f"{sibling} has not confirmed" in result.stderr
        wait_for_deliveries(flood)

        # The sibling's file still has the filters, and must not bring them back.
        lab.start(sibling)
        lab.wait_until_ready()
        wait_until(lambda: list_filters(lab, sibling)["filters"] == [], "the sibling has none")
        assert list_filters(lab, victim)["filters"] == []

        wait_until(lambda: not list_filters(lab, victim)["unconfirmed_routers"],
                   "the sibling confirms the removals")
        run_filter(lab, victim, "add", "--destination", network, "--for", 600)
        for expected in "removed 1", "unchanged":
            assert expected in run_filter(lab, victim, "remove", "--destination", network).stdout


def test_a_filter_and_a_trace_on_gateways(require_namespaces, lab):
    lab.up("--shape", "2x1x1", "--borders", 1, "--tun")
    victim, attacker = lab.list_nodes("member")
    source, destination = attacker.host_addresses[0], victim.host_addresses[0]
    host = Host(attacker.namespace, attacker.host_addresses)
    wait_for_trace(lab, attacker, source, destination, ("delivered", None, 6))

    run_filter(lab, victim, "add", "--destination", f"{destination}/32", "--protocol", 1,
               "--for", 600)

    def is_filtered_at_source():
        output = host.run("ping", "-c", "10", "-i", "0.02", "-W", "0.1", destination, check=False)
        assert " 0 received" in output
        return fetch_drop_count(attacker, "filtered") > 0

    wait_until(is_filtered_at_source, "the sender's gateway filters")
    host.ping(victim.host_addresses[1])
    run_filter(lab, victim, "remove", "--destination", f"{destination}/32")
    wait_until(lambda: " 1 received" in host.ping(destination, check=False),
               "the removal has reached every hop")


def test_a_filter_and_a_trace_on_dpdk(lab):
    lab.up("--shape", "2x1x1", "--borders", 1, "--dpdk")
    victim, attacker = lab.list_nodes("member")
    addresses = attacker.get_address(), victim.get_address()
    wait_for_trace(lab, attacker, *addresses, ("delivered", None, 6))

    run_filter(lab, victim, "add", "--destination", victim.prefixes[0], "--source-port", DNS_PORT,
               "--for", 600)
    flood, spared = create_dns_flow(attacker, victim.get_address()), create_flow(attacker, victim)
    with Recorder([victim]) as recorder, Sender([flood, spared], 400):
        wait_for_drops(attacker)
        wait_until(lambda: recorder.has_delivered(spared), "the other flow is delivered")
        wait_for_trace(lab, attacker, *addresses, ("dropped", "filtered", 1),
                       "--source-port", DNS_PORT)
    assert not recorder.has_delivered(flood)


@pytest.mark.long
def test_a_filter_follows_the_ownership_across_top_level_alliances(lab):
    lab.up("--shape", "3x1x1", "--borders", 2)
    owner, other, attacker = lab.list_nodes("member")
    network = ipaddress.ip_network(owner.prefixes[0])
    kept, nested, shared, _ = network.subnets(2)
    lab.run("share", shared, "--with", other)
    run_filter(lab, other, "add", "--destination", shared, "--for", 600, expected_status=1)
    run_filter(lab, owner, "add", "--destination", network, "--for", 600)
    flows = {prefix: create_dns_flow(attacker, prefix[1]) for prefix in (kept, nested, shared)}

    with Recorder([owner, other]) as recorder, Sender(list(flows.values()), 300) as sender:
        def assert_no_loss(flow):
            """Requires that the sender's router held a rule for `flow` until the last command."""
            first_sequence = sender.log.sequence_count
            wait_until(lambda: recorder.has_delivered(flow, first_sequence + 400), "4 s of packets")
            delivered = {sequence for delivery in recorder.deliveries[flow.template]
                         for sequence in range(delivery.start_sequence, delivery.end_sequence)}
            assert delivered >= set(range(first_sequence, first_sequence + 300))

        wait_for_drops(attacker)
        member = lab.join("nested", other.alliance, nested)
        recorder.add_member(member)
        lab.wait_until_ready(member)
        assert_no_loss(flows[nested])
        assert not recorder.has_delivered(flows[kept]) and not recorder.has_delivered(flows[shared])

        lab.run("unshare", shared, "--with", other)
        lab.run("transfer", network, "--to", other)
        assert_no_loss(flows[kept])
        run_filter(lab, owner, "add", "--destination", network, "--for", 600, expected_status=1)
        assert list_filters(lab, attacker)["peer_rule_count"] == 0
