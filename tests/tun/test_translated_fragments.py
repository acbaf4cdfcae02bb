"""A gateway's NAT rules must apply to fragmented datagrams as they do to whole ones."""

import pytest

from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.host_traffic import HostTraffic, create_flows
from carrier.network import VERSIONS, add_filter
from support.hosts import Host
from support.waiting import wait_until

PUBLIC_ADDRESSES = {4: "10.2.9.9", 6: "2001:db8:2:9::9"}
FAMILY_NAMES = {4: "ip", 6: "ip6"}


def add_nat_rule(host, hook, priority, rule, family="ip"):
    chain = f"{family} operator {hook}"
    host.run("nft", f"add table {family} operator; add chain {chain} "
             f"{{ type nat hook {hook} priority {priority}; }}; add rule {chain} {rule}")


@pytest.mark.parametrize("size", [100, 3000])
def test_source_nat_translates_fragmented_replies(pair, size):
    client, server = pair.beta.host, pair.non_member
    wait_for_deliveries(client, server, count=5)
    add_nat_rule(pair.beta.gateway.host, "postrouting", "srcnat",
                 f"ip saddr {client.addresses[4]} snat to {PUBLIC_ADDRESSES[4]}")

    output = client.run("ping", "-nq", "-c", 20, "-i", 0.05, "-W", 1, "-s", size,
                        server.addresses[4], check=False)

    assert " 20 received" in output


@pytest.mark.parametrize("version", VERSIONS)
def test_destination_nat_translates_fragmented_requests(pair, version):
    gateway, inner, outer = pair.beta.gateway, pair.beta.host, pair.non_member
    wait_for_deliveries(outer, inner, version, count=5)
    family = FAMILY_NAMES[version]

    for link, client, address, server in (
            (gateway.uplink, outer, PUBLIC_ADDRESSES[version], inner),
            (gateway.uplink, outer, gateway.downlink.addresses[version], inner),
            (gateway.downlink, inner, pair.alpha.host.addresses[version], outer)):
        add_nat_rule(gateway.host, "prerouting", "dstnat",
                     f"iifname {link.name} {family} daddr {address} "
                     f"dnat to {server.addresses[version]}", family)
        for size in 100, 3000:
            assert count_deliveries(client, Host(server.namespace, [address] * 2), version,
                                    size=size) == 50, (address, size)


def test_replacement_of_the_tables_loses_no_fragment(pair):
    gateway = pair.beta.gateway
    add_filter(gateway.host, "forward", "ct state invalid drop")

    with HostTraffic(create_flows(pair.non_member, pair.beta.host, size=3000), 500) as traffic:
        for _ in range(20):
            gateway.host.run("nft", "add chain ip zanmere foreign")
            wait_until(lambda: "foreign" not in gateway.host.run("nft", "list chains ip"),
                       "the watcher has replaced the tables")

    traffic.assert_delivered()
