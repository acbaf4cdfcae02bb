"""A `local` route gives a gateway protected addresses, whichever routing table has it."""

import pytest

from carrier.deliveries import connect_neighbor, count_deliveries, wait_for_deliveries
from carrier.network import VERSIONS
from support.hosts import Host


class SpoofedDeliveryError(AssertionError):
    pass


@pytest.mark.parametrize("table", ["local", pytest.param("main", marks=pytest.mark.xfail(
    raises=SpoofedDeliveryError, strict=False, reason="the watcher lists only the table local"))])
def test_unlisted_link_cannot_reach_a_local_route(testbed, pair, table):
    gateway, prefixes = pair.beta.gateway, pair.beta.get_subnets(254)
    spoofer = Host(connect_neighbor(testbed, gateway).host.namespace,
                   pair.alpha.host.addresses.values())
    for prefix in prefixes:
        gateway.host.run("ip", "route", "add", "local", prefix, "dev", "lo", "table", table)
    gateway.run_setup_command(gateway.downlink.name, gateway.uplink.name)
    service = Host(gateway.host.namespace, [prefix[1] for prefix in prefixes])
    wait_for_deliveries(pair.alpha.host, service, count=5)

    spoofed_counts = [count_deliveries(spoofer, service, version) for version in VERSIONS]

    if any(spoofed_counts):
        raise SpoofedDeliveryError(f"{spoofed_counts} of 50 spoofed packets arrived")
