"""A member that is another member's customer."""

import itertools

import pytest

from carrier.host_traffic import (check_flows, check_tcp, create_forbidden_flows,
                                  create_two_way_flows)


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
