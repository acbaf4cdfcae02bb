"""A router without a lease grants no exception for node traffic by its outdated state."""

import pytest

from support.packets import build_udp_packet
from support.verdicts import PACKET_COUNT, count_delivered, reload_member_settings

REGION = "/t0/r0"
RIP_PORT = 520
NEW_PREFIX = "10.0.200.0/24"
NEW_ADDRESS = "10.0.200.1"


def build_routing_packets(source, destination):
    return [build_udp_packet(source, destination, bytes([index]), destination_port=RIP_PORT)
            for index in range(PACKET_COUNT)]


@pytest.mark.parametrize("is_cut_off", [False, True], ids=["control", "cut"])
def test_router_that_missed_the_enforcement_drops_spoofed_packets(lab, firewall, is_cut_off):
    lab.up("--shape", "1x1x4")
    member, spoofed_member, previous_owner, _ = lab.list_nodes("member")
    router = lab.add_second_router(member)
    firewall.track(router)
    lab.administer(REGION, "prefix", "relax", member)
    if is_cut_off:
        firewall.isolate(router)
    lab.administer(REGION, "prefix", "enforce", member)
    lab.administer(REGION, "prefix", "transfer", member, previous_owner.prefixes[0])

    packets = build_routing_packets(spoofed_member.get_address(), previous_owner.get_address())
    assert count_delivered(router.outside, router.deliver, packets) == 0


@pytest.mark.parametrize("is_cut_off", [False, True], ids=["control", "cut"])
def test_provider_keeps_its_new_sources_from_a_listed_host(lab, firewall, is_cut_off):
    lab.up("--shape", "1x1x4")
    provider, customer, *_ = lab.list_nodes("member")
    host = customer.get_address()
    reload_member_settings(lab, provider, customer_prefixes=[*customer.prefixes, f"{host}/32"])
    reload_member_settings(lab, customer, interior_prefixes=[*provider.prefixes, NEW_PREFIX])
    firewall.track(provider)
    if is_cut_off:
        firewall.isolate(provider)
    lab.administer(REGION, "prefix", "add", provider, NEW_PREFIX)

    packets = build_routing_packets(NEW_ADDRESS, host)
    # The customer relies on the provider for the sources in `interior_prefixes`.
    assert count_delivered(customer.inside, customer.deliver, packets) == len(packets)
    assert count_delivered(provider.outside, provider.deliver, packets) == 0
