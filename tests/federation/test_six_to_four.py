"""Other members' prefixes and rights neither unprotect a 6to4 site nor cut it off."""

import pytest

from support.verdicts import build_udp_packets, count_delivered

REGION = "/t0/r0"
IPV4_PREFIX = "198.51.100.0/24"
SITE_PREFIX = "2002:c633:6401::/48"
SITE_ADDRESS = "2002:c633:6401::1"


@pytest.mark.parametrize("other_prefix", ["2002:1::/48", "2002::/48"], ids=["control", "first"])
def test_unrelated_prefix_keeps_a_site_enforced(lab, other_prefix):
    lab.up("--shape", "1x2x1", "--borders", 1)
    spoofed_member = lab.list_nodes("member", REGION)[0]
    site = lab.join("site", REGION, IPV4_PREFIX, SITE_PREFIX)
    lab.join("other", "/t0/r1", other_prefix)
    lab.wait_until_ready()

    packets = build_udp_packets(spoofed_member.get_address(6), SITE_ADDRESS)
    assert count_delivered(site.outside, site.deliver, packets) == 0


@pytest.mark.parametrize("exclusion", ["2002:a00::/24", "2002::/24"], ids=["control", "first"])
def test_exclusion_of_a_relay_keeps_the_traffic_of_sites(lab, exclusion):
    lab.up("--shape", "1x1x2", "--borders", 1)
    receiver = lab.list_nodes("member")[0]
    site = lab.join("site", REGION, IPV4_PREFIX)
    relay = lab.join("relay", REGION, "2002::/16")
    lab.wait_until_ready()
    lab.administer(REGION, "prefix", "exclude", relay, exclusion)

    packets = build_udp_packets(SITE_ADDRESS, receiver.get_address(6))
    assert count_delivered(site.inside, receiver.deliver, packets) == len(packets)


@pytest.mark.parametrize("shared_prefix", ["198.51.100.128/25", IPV4_PREFIX, SITE_PREFIX],
                         ids=["control", "ipv4", "site"])
def test_share_keeps_the_owners_6to4_traffic(lab, shared_prefix):
    lab.up("--shape", "1x1x2", "--borders", 1)
    receiver, second_sender = lab.list_nodes("member")
    site = lab.join("site", REGION, IPV4_PREFIX, SITE_PREFIX)
    lab.wait_until_ready()
    lab.administer(REGION, "prefix", "share", second_sender, shared_prefix)

    packets = build_udp_packets(SITE_ADDRESS, receiver.get_address(6))
    assert count_delivered(site.inside, receiver.deliver, packets) == len(packets)
