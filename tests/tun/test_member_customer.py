"""A customer that is a member, with a link directly to its provider's gateway."""

import pytest

from carrier.host_traffic import check_flows, create_forbidden_flows, create_two_way_flows
from carrier.network import parse_networks

pytestmark = pytest.mark.long


class ProviderGateway:
    """Takes the place of a transit router in `CarrierTestbed.add_site`."""

    def __init__(self, gateway):
        self.host, self._gateway = gateway.host, gateway

    def announce_prefix(self, prefix):
        self._gateway.uplink.peer.add_route(prefix)
        self._gateway.upstream.announce_prefix(prefix)


def test_customer_reaches_the_provider_and_its_gateway_under_a_strict_reverse_path_filter(testbed):
    provider = testbed.add_site("provider", testbed.east)
    gateway = provider.gateway
    customer = testbed.add_site("customer", ProviderGateway(gateway))
    link, non_member = customer.gateway.uplink, testbed.add_host("non-member", testbed.west)
    gateway.host.run("sysctl", "net.ipv4.conf.all.rp_filter=1")
    provider.configure_routers(
        customer_prefixes=customer.prefixes + parse_networks(*link.addresses.values()))
    alliance = testbed.create_alliance("federation", testbed.west)
    alliance.enrol(provider)
    gateway.run_setup_command("--customer", link.peer.name)

    alliance.enrol(customer)

    check_flows([flow for partner in (provider.host, gateway.get_inside_host(), non_member)
                 for flow in create_two_way_flows(customer.host, partner)]
                + create_forbidden_flows(non_member, customer.host, provider.host.addresses)
                + create_forbidden_flows(non_member, provider.host, customer.host.addresses),
                rate_per_flow=20)
