"""NAT on a customer's gateway also applies to its provider's packets on the interior link."""

from carrier.deliveries import wait_for_deliveries
from carrier.network import VERSIONS
from tun.test_nat import PRIVATE_ADDRESSES, PRIVATE_PREFIXES, PUBLIC_PORT, check_icmp
from tun.test_translated_fragments import FAMILY_NAMES, PUBLIC_ADDRESSES, add_nat_rule


def test_icmp_of_the_provider_passes_a_customers_nat(testbed):
    provider = testbed.add_site("alpha", testbed.west)
    customer = testbed.add_customer("beta", provider)
    customer.configure_routers(customer_prefixes=PRIVATE_PREFIXES)
    testbed.create_alliance("federation", testbed.west).enrol(provider, customer)
    host = customer.gateway.host
    for prefix in PRIVATE_PREFIXES:
        customer.host.run("ip", "address", "add", PRIVATE_ADDRESSES[prefix.version], "dev", "lo")
        customer.gateway.downlink.add_route(prefix)

    for version in VERSIONS:
        family, address = FAMILY_NAMES[version], PUBLIC_ADDRESSES[version]
        wait_for_deliveries(provider.host, customer.host, version, count=5)
        add_nat_rule(host, "prerouting", "dstnat",
                     f"{family} daddr {address} dnat to {PRIVATE_ADDRESSES[version]}", family)

        check_icmp(provider.host, version, provider.host.addresses[version], (address, PUBLIC_PORT))
