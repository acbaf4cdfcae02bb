"""A gateway's NAT rules must apply to fragmented datagrams as they do to whole ones."""

import pytest

from carrier.deliveries import count_deliveries, wait_for_deliveries
from support.hosts import Host

PUBLIC_ADDRESS = "10.2.9.9"


def add_nat_rule(host, hook, priority, rule):
    host.run("nft", f"add table ip operator; add chain ip operator {hook} "
             f"{{ type nat hook {hook} priority {priority}; }}; add rule ip operator {hook} {rule}")


@pytest.mark.parametrize("size", [100, 3000])
def test_source_nat_translates_fragmented_replies(pair, size):
    client, server = pair.beta.host, pair.non_member
    wait_for_deliveries(client, server, count=5)
    add_nat_rule(pair.beta.gateway.host, "postrouting", "srcnat",
                 f"ip saddr {client.addresses[4]} snat to {PUBLIC_ADDRESS}")

    output = client.run("ping", "-nq", "-c", 20, "-i", 0.05, "-W", 1, "-s", size,
                        server.addresses[4], check=False)

    assert " 20 received" in output


@pytest.mark.parametrize("size", [100, pytest.param(3000, marks=pytest.mark.xfail(
    strict=True, reason="NAT skips the untracked fragments on their way into the router"))])
def test_destination_nat_translates_fragmented_requests(pair, size):
    gateway, server = pair.beta.gateway, pair.beta.host
    wait_for_deliveries(pair.non_member, server, count=5)
    add_nat_rule(gateway.host, "prerouting", "dstnat", f"iifname {gateway.uplink.name} "
                 f"ip daddr {PUBLIC_ADDRESS} dnat to {server.addresses[4]}")

    public_server = Host(server.namespace, [PUBLIC_ADDRESS])
    assert count_deliveries(pair.non_member, public_server, size=size) == 50
