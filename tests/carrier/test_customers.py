"""A member that is another member's customer."""

import itertools

import pytest

from carrier.alliances import list_public_files
from carrier.back_ends import DpdkGateway
from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.host_traffic import (check_flows, check_tcp, create_forbidden_flows,
                                  create_two_way_flows)
from carrier.network import enable_forwarding, parse_networks
from carrier.test_gateway_addresses import OWN_LINK_NETWORKS
from support.hosts import Host
from support.known_issues import PacketLossError, check_no_loss, mark_known_issue
from support.program import BINARY

RIP_PORT = 520


@pytest.mark.parametrize("partner_name, is_link_in_provider_prefix", [
    ("non-member", False), ("provider", False), ("non-member", True)])
def test_customer_of_a_member_exchanges_traffic(testbed, partner_name, is_link_in_provider_prefix):
    pair = testbed.prepare_pair()
    provider = pair.beta
    customer = testbed.add_customer("customer", provider,
                                    provider.get_subnets(9) if is_link_in_provider_prefix else None)
    pair.alliance.enrol(pair.alpha, provider)
    pair.alliance.enrol(customer)
    partners = {"non-member": pair.non_member, "provider": provider.host}

    flows = create_two_way_flows(customer.host, partners[partner_name])
    flows += create_two_way_flows(customer.host, pair.alpha.host)
    for insider, victim, receiver in itertools.permutations([pair.alpha, provider, customer]):
        for sender in pair.non_member, insider.host:
            flows += create_forbidden_flows(sender, receiver.host, victim.host.addresses)
    check_flows(flows, rate_per_flow=20)
    check_tcp(customer.host, partners[partner_name])


def test_provider_reaches_the_gateway_of_its_customer(testbed):
    provider = testbed.add_site("provider", testbed.west)
    customer = testbed.add_customer("customer", provider)
    non_member = testbed.add_host("non-member", testbed.west)
    testbed.create_alliance("federation", testbed.west).enrol(provider, customer)
    host = customer.gateway.get_inside_host()

    check_flows(create_two_way_flows(provider.host, host) + create_two_way_flows(non_member, host)
                + create_forbidden_flows(non_member, host, provider.host.addresses)
                + create_forbidden_flows(provider.host, host, customer.host.addresses),
                rate_per_flow=20)
    check_tcp(provider.host, host)


@pytest.mark.parametrize("gateway_class", [DpdkGateway])
def test_provider_reaches_the_host_device_of_its_customer(testbed):
    provider = testbed.add_site("provider", testbed.east)
    customer = testbed.add_customer("customer", provider, OWN_LINK_NETWORKS)
    non_member, host = testbed.add_host("non-member", testbed.west), customer.gateway.router.host
    alliance = testbed.create_alliance("federation", testbed.west)
    alliance.enrol(provider)
    alliance.enrol(customer)

    check_flows(create_two_way_flows(provider.host, host)
                + create_forbidden_flows(non_member, host, provider.host.addresses)
                + create_forbidden_flows(provider.host, host, customer.host.addresses),
                rate_per_flow=20)


def add_first_site_with_own_uplink_addresses(testbed, name):
    """The tagged datagrams of its router thus have an enforced source."""
    return testbed.add_site(name, testbed.west,
                            uplink_networks=parse_networks("10.1.9.0/24", "2001:db8:1:9::/64"))


@pytest.mark.parametrize("is_in_other_alliance", [False, True])
def test_customers_router_has_an_address_of_a_third_member(testbed, is_in_other_alliance):
    customer_alliance, provider_alliance = (
        testbed.build_hierarchy() if is_in_other_alliance
        else [testbed.create_alliance("federation", testbed.west)] * 2)
    sender = add_first_site_with_own_uplink_addresses(testbed, "sender")
    owner, provider = (testbed.add_site(name, testbed.east) for name in ("owner", "provider"))
    subnets = owner.get_subnets(9)
    customer = testbed.add_customer("customer", provider, subnets)
    if not is_in_other_alliance:
        provider.configure_routers(customer_prefixes=customer.prefixes + subnets)
    provider_alliance.enrol(owner, provider)
    customer_alliance.enrol(sender, customer)

    check_flows(create_two_way_flows(sender.host, customer.host))


@pytest.mark.parametrize("is_approved", [True, pytest.param(False, marks=mark_known_issue(
    "the endpoint may be the provider's host", PacketLossError))])
def test_customer_has_set_its_endpoint_before_its_provider_joins(testbed, is_approved):
    alliance = testbed.create_alliance("federation", testbed.west)
    sender = add_first_site_with_own_uplink_addresses(testbed, "sender")
    provider = testbed.add_site("provider", testbed.east)
    subnets = provider.get_subnets(9)
    customer = testbed.add_customer("customer", provider, subnets)
    provider.configure_routers(customer_prefixes=customer.prefixes + subnets)
    enable_forwarding(provider.gateway.host)
    router = customer.gateway.router
    router.export_identity("--name", router.name, "--outside", f"{subnets[0][2]}:7999")
    alliance.enrol(sender)
    customer.start_routers(alliance)
    alliance.add_member(customer)
    update = "router", "update", router, "--outside", router.settings["outside"]
    testbed.west.host.run(BINARY, *update, "--descriptor", alliance.descriptor_path,
                          "--identity", router.settings["identity_directory"])
    wait_for_deliveries(sender.host, customer.host)
    if is_approved:
        alliance.administer(*update)

    alliance.enrol(provider)

    check_no_loss(count_deliveries(sender.host, customer.host))


def test_share_with_a_provider_keeps_the_owners_traffic_with_its_customer(testbed):
    west_region, east_region = testbed.build_hierarchy()
    owner = add_first_site_with_own_uplink_addresses(testbed, "owner")
    provider = testbed.add_site("provider", testbed.east)
    customer = testbed.add_customer("customer", provider,
                                    parse_networks("10.3.9.0/24", "2001:db8:3:9::/64"))
    east_region.enrol(provider)
    west_region.enrol(owner, customer)

    for alliance, participant in [*east_region.list_delegations(), (east_region, provider)]:
        alliance.administer("prefix", "share", participant, owner.prefixes[0])

    check_flows(create_two_way_flows(owner.host, customer.host))


def test_old_gateway_of_a_moved_provider_passes_no_spoofed_packet_to_the_customer(testbed):
    old_region, new_region = testbed.build_hierarchy()
    non_member = testbed.add_host("non-member", testbed.west)
    provider = testbed.add_site("provider", testbed.west, testbed.west)
    old_gateway, new_gateway = provider.gateways
    customer = testbed.add_customer("customer", provider)
    provider.gateways = [old_gateway]
    provider.route_through(old_gateway)
    for prefix in old_gateway.router.settings["member"]["customer_prefixes"]:
        provider.announce_prefix(prefix)
    old_region.enrol(provider)
    old_region.enrol(customer)
    provider.gateways = [new_gateway]
    provider.start_routers(new_region)
    new_region.administer("member", "add", provider,
                          *list_public_files("--router", [new_gateway.router]))
    for alliance, participant in new_region.list_delegations():
        alliance.administer("prefix", "transfer", participant, *provider.prefixes)
    new_region.administer("prefix", "transfer", provider, *provider.prefixes, "--prepare")
    provider.wait_until_ready()
    # The customer's prefix keeps its route through the old gateway.
    provider.route_through(new_gateway)

    new_region.administer("prefix", "transfer", provider, *provider.prefixes)

    assert count_deliveries(non_member, customer.host, port=RIP_PORT) > 0
    spoofer = Host(non_member.namespace, [provider.prefixes[0][77]])
    assert count_deliveries(spoofer, customer.host, port=RIP_PORT) == 0
