"""A NAT rule of the host works on a gateway, or the gateway names it."""

import pytest

from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.gateways import SETUP_COMMAND
from carrier.network import enable_forwarding
from support.hosts import Host
from support.waiting import wait_until
from tun.test_nat import PRIVATE_ADDRESSES, PRIVATE_PREFIXES, check_icmp
from tun.test_translated_fragments import PUBLIC_ADDRESSES

SOURCE_NAT = f"ip saddr {PRIVATE_PREFIXES[0]} snat ip to {PUBLIC_ADDRESSES[4]}"
DESTINATION_NAT = f"ip daddr {PUBLIC_ADDRESSES[4]} dnat ip to 10.2.0.1"
OUTPUT_REMEDY, INPUT_REMEDY = "match oifname zm-inside", "match iifname zm-inside"
MASQUERADE_REMEDY, INBOUND_REMEDY = "has no address; use snat", "restrict it to inside sources"
CLOSED_PORT = 81


def set_nat_rules(host, prerouting="", postrouting=""):
    host.run("nft", f"""
        add table inet operator; delete table inet operator
        table inet operator {{
          set upstreams {{ type ifname; elements = {{ "uplink", "other" }}; }}
          chain translate {{ {SOURCE_NAT}; }}
          chain prerouting {{ type nat hook prerouting priority dstnat; {prerouting}; }}
          chain postrouting {{ type nat hook postrouting priority srcnat; {postrouting}; }}
        }}""")


def test_conversion_is_refused_until_the_nat_rules_name_the_device(testbed):
    pair = testbed.prepare_pair()
    gateway, client = pair.beta.gateway, pair.beta.host
    service = Host(client.namespace, [PUBLIC_ADDRESSES[4]])
    enable_forwarding(gateway.host)
    client.run("ip", "address", "add", PRIVATE_ADDRESSES[4], "dev", "lo")
    gateway.downlink.add_route(PRIVATE_PREFIXES[0])
    pair.beta.configure_routers(customer_prefixes=PRIVATE_PREFIXES[:1])
    both_links = '{ "uplink", "zm-inside" }'

    def set_links(input_links, output_links):
        set_nat_rules(gateway.host, f"iifname {input_links} {DESTINATION_NAT}",
                      f"oifname {output_links} {SOURCE_NAT}")

    def check_translation(partner):
        wait_for_deliveries(partner, service, count=5)
        assert count_deliveries(partner, service) == 50
        check_icmp(client, 4, PRIVATE_ADDRESSES[4], (partner.addresses[4], CLOSED_PORT))

    for links, remedy in (("uplink", both_links), INPUT_REMEDY), (
            (both_links, "uplink"), OUTPUT_REMEDY):
        set_links(*links)
        with pytest.raises(AssertionError, match=remedy):
            gateway.set_up()
        check_translation(pair.non_member)

    set_links(both_links, both_links)
    pair.enrol()
    for partner in pair.non_member, pair.alpha.host:
        check_translation(partner)

    set_links(both_links, "uplink")
    wait_until(lambda: OUTPUT_REMEDY in gateway.router.fetch_page("/readyz")[1],
               "the rule is named")


def test_status_names_only_the_nat_rules_that_a_gateway_breaks(testbed, pair):
    gateway = pair.beta.gateway
    inside, upstream_address = gateway.downlink.name, gateway.uplink.addresses[4]
    gateway.downlink.add_route(PRIVATE_PREFIXES[0])
    gateway.host.run("sh", "-c", "ip link add containers up type bridge; "
                     "ip address add 172.17.0.1/16 dev containers")
    source_cases = {
        SOURCE_NAT: None,
        f"oif uplink {SOURCE_NAT}": OUTPUT_REMEDY,
        f'oifname "up*" {SOURCE_NAT}': OUTPUT_REMEDY,
        "oifname @upstreams jump translate": OUTPUT_REMEDY,
        'oifname vmap { "uplink" : goto translate }': OUTPUT_REMEDY,
        'oifname vmap { "uplink" : goto translate, "zm-inside" : goto translate }': None,
        "oifname != uplink return; jump translate": OUTPUT_REMEDY,
        'snat ip to oifname map { "uplink" : 10.2.9.9 }': OUTPUT_REMEDY,
        f"oifname uplink counter {SOURCE_NAT}; oifname zm-inside {SOURCE_NAT}": None,
        f"oifname uplink snat ip to 10.2.9.9; oifname zm-inside {SOURCE_NAT}": OUTPUT_REMEDY,
        "oifname uplink masquerade": OUTPUT_REMEDY,
        "oifname uplink masquerade; oifname zm-inside snat ip to 10.2.9.9": None,
        'oifname { "uplink", "zm-inside" } masquerade': MASQUERADE_REMEDY,
        f"ip6 saddr {pair.beta.prefixes[1]} masquerade": MASQUERADE_REMEDY,
        "ip saddr 172.17.0.0/16 oifname != containers masquerade": None,
        "iifname containers oifname uplink masquerade": None,
        "meta mark 0x4000 masquerade": None,
        "meta mark != 0x4000 return; masquerade": None,
        f"ip saddr {upstream_address} oifname uplink snat ip to 10.2.9.9": None,
        f"oifname {inside} snat ip to 10.2.9.9": INBOUND_REMEDY,
        f"oifname != {inside} snat ip to 10.2.9.9": INBOUND_REMEDY,
        f"oifname {inside} {SOURCE_NAT}": OUTPUT_REMEDY,
        f'oifname {{ {inside}, "zm-inside" }} {SOURCE_NAT}': None}
    destination_cases = {
        DESTINATION_NAT: None,
        f"iifname {inside} {DESTINATION_NAT}": None,
        f"iifname != containers {DESTINATION_NAT}": None,
        "iifname uplink tcp dport 80 redirect to :8080": INPUT_REMEDY,
        f"iifname uplink ip daddr {upstream_address} tcp dport 80 dnat ip to 10.2.0.1": None}

    def check_status(expected, **rules_by_hook):
        set_nat_rules(gateway.host, **rules_by_hook)
        wait_until(lambda: expected in gateway.host.run(SETUP_COMMAND, "--status", check=False),
                   f"the status for {rules_by_hook} has '{expected}'")

    for hook, cases in ("postrouting", source_cases), ("prerouting", destination_cases):
        for rules, remedy in cases.items():
            # Only a change of the status shows that the watcher has read the new rules.
            if remedy is None:
                check_status(INPUT_REMEDY, prerouting=f"iifname uplink {DESTINATION_NAT}")
            else:
                check_status("in force")
            check_status(remedy or "in force", **{hook: rules})
