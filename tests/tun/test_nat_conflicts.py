"""A NAT rule of the host works on a gateway, or the gateway names it."""

import ctypes
import errno
import ipaddress
import itertools
import os
import pathlib
import re
import socket
import struct
import sys
import time

import pytest

from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.gateways import SETUP_COMMAND
from carrier.host_traffic import open_socket
from carrier.network import enable_forwarding
from support.hosts import Host
from support.known_issues import HostSetupError, mark_known_issue
from support.waiting import wait_until
from tun.test_nat import PRIVATE_ADDRESSES, PRIVATE_PREFIXES, check_icmp
from tun.test_translated_fragments import PUBLIC_ADDRESSES

SOURCE_NAT = f"ip saddr {PRIVATE_PREFIXES[0]} snat ip to {PUBLIC_ADDRESSES[4]}"
DESTINATION_NAT = f"ip daddr {PUBLIC_ADDRESSES[4]} dnat ip to 10.2.0.1"
OUTPUT_REMEDY, INPUT_REMEDY = "match oifname zm-inside", "match iifname zm-inside"
MASQUERADE_REMEDY, INBOUND_REMEDY = "has no address; use snat", "restrict it to inside sources"
CLOSED_PORT = 81
IPT_SO_SET_REPLACE = 64
RULE_UPDATE_PROGRAM = """
import ctypes, itertools, time
library = ctypes.CDLL("libnftables.so.1")
library.nft_ctx_new.restype = ctypes.c_void_p
for command in itertools.cycle([b"add rule ip operator first tcp dport 9 dnat to 10.2.0.1",
                                b"flush chain ip operator first"]):
    context = ctypes.c_void_p(library.nft_ctx_new(0))
    library.nft_run_cmd_from_buffer(context, command)
    library.nft_ctx_free(context)
    time.sleep(0.01)
"""
SET_UPDATE_PROGRAM = """
import ctypes, itertools, time
library = ctypes.CDLL("libnftables.so.1")
library.nft_ctx_new.restype = ctypes.c_void_p
context = ctypes.c_void_p(library.nft_ctx_new(0))
for index in itertools.count(1):
    time.sleep(0.002)
    library.nft_run_cmd_from_buffer(context, b"add element ip blocklist sources { %d }" % index)
"""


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
        f'oifname {{ "up*", "other" }} {SOURCE_NAT}': OUTPUT_REMEDY,
        f'oifname {{ "uplink", "other*" }} {SOURCE_NAT}': OUTPUT_REMEDY,
        f'oifname {{ "up*", "zm-inside" }} {SOURCE_NAT}': None,
        f'oifname {{ "uplink", "zm-i*" }} {SOURCE_NAT}': None,
        f'oifname {{ "uplin", "other*" }} {SOURCE_NAT}': None,
        f'oifname != {{ "zm-*", "other" }} {SOURCE_NAT}': OUTPUT_REMEDY,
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
        # No link has this prefix, as when a VPN has stopped.
        "ip saddr 172.19.0.0/16 oifname != vpn masquerade": None,
        "ip saddr { 172.17.0.0/16, 172.19.0.0/16 } oifname != containers masquerade": None,
        f"ip saddr {{ 172.17.0.0/16, {PRIVATE_PREFIXES[0]} }} masquerade": MASQUERADE_REMEDY,
        "ip saddr 172.17.0.2-172.17.0.9 masquerade": None,
        "ip saddr 192.168.7.2-192.168.7.9 masquerade": MASQUERADE_REMEDY,
        "ip saddr 172.16.0.0/12 oifname uplink masquerade": None,
        "ip saddr 10.0.0.0/7 oifname uplink masquerade": OUTPUT_REMEDY,
        "ip saddr != 172.17.0.0/16 return; masquerade": None,
        "ip daddr 172.17.0.2 masquerade": None,
        "ip daddr 172.17.0.0/16 masquerade": None,
        "ip daddr != 172.17.0.0/16 oifname uplink masquerade": OUTPUT_REMEDY,
        "fib saddr type local oifname uplink udp dport 123 snat ip to 10.2.1.1": None,
        "meta skuid 1234 oifname uplink snat ip to 10.2.1.1": None,
        "iifname containers oifname uplink masquerade": None,
        "meta mark 0x4000 masquerade": None,
        "ct state new oifname uplink snat ip to 10.2.9.9": OUTPUT_REMEDY,
        "ct state new oifname uplink snat ip to 10.2.9.9; oifname zm-inside snat ip to 10.2.9.9":
            None,
        "ip saddr 192.168.7.9 oifname uplink tcp dport 25 snat ip to 10.2.9.9; "
        f"oifname zm-inside {SOURCE_NAT}": None,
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
        f"iifname uplink ip daddr {upstream_address} tcp dport 80 dnat ip to 10.2.0.1": None,
        f"iifname uplink ct mark 0 {DESTINATION_NAT}": INPUT_REMEDY}
    for link_match, device_match, remedy in (
            ("tcp dport 80", "meta l4proto { tcp, udp }", None),
            ("tcp dport 80", "tcp dport 81", INPUT_REMEDY),
            ("tcp dport 80", "udp dport 80", INPUT_REMEDY),
            ("tcp dport { 80, 443 }", "tcp dport 1-1023", None),
            ("tcp dport 80-90", "tcp dport { 22, 70-89 }", INPUT_REMEDY),
            ("ip daddr 10.2.9.0/25 meta mark 1", "meta mark 1 ip daddr 10.2.0.0/16", None),
            ("ip daddr 10.2.9.0/25", "meta mark 1 ip daddr 10.2.0.0/16", INPUT_REMEDY),
            ("ip daddr 10.2.9.0/24", "ip daddr { 10.2.0.0/20, 10.3.0.1 }", None),
            ("ip daddr 10.2.9.0/24", "ip daddr 10.2.9.0/25", INPUT_REMEDY)):
        destination_cases[f"iifname uplink {link_match} dnat ip to 10.2.0.1; "
                          f"iifname zm-inside {device_match} dnat ip to 10.2.0.1"] = remedy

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

    check_status(OUTPUT_REMEDY, postrouting="oifname uplink masquerade")
    gateway.host.run("nft", "add table inet operator { flags dormant; }")
    wait_until(lambda: gateway.router.fetch_page("/readyz")[0] == 200,
               "the dormant table is ignored")


def load_many_nat_rules(pair, tmp_path):
    """Returns when the watcher has checked them."""
    gateway, prefix = pair.beta.gateway, ipaddress.ip_network("100.64.0.0/10")
    gateway.downlink.add_route(prefix)
    rules = "\n".join(f"ip saddr {prefix[index + 1]} snat to 10.2.9.{index // 64 + 1}"
                      for index in range(16_000))
    path = tmp_path / "rules.nft"
    # The last rule is a conflict, so that the status shows the end of the first check.
    path.write_text(f"""table ip operator {{ chain postrouting {{
        type nat hook postrouting priority srcnat
        {rules}
        oifname {gateway.downlink.name} ip daddr {pair.beta.prefixes[0]} snat to 10.2.9.9
        }}; }}\n""")
    gateway.host.run("nft", "-f", path)
    wait_until(lambda: INBOUND_REMEDY in gateway.router.fetch_page("/readyz")[1],
               "the last rule is named")


def test_nat_check_ends_while_another_program_updates_a_set(pair, tmp_path):
    gateway = pair.beta.gateway
    gateway.host.run("nft", "table ip blocklist { set sources { type ipv4_addr; }; }")

    with gateway.host.start(sys.executable, "-c", SET_UPDATE_PROGRAM):
        load_many_nat_rules(pair, tmp_path)

    status = pathlib.Path(f"/proc/{gateway.find_watchers()[0]}/status").read_text()
    assert int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) < 200 * 1024


def read_watcher_cpu_time_s(gateway):
    fields = pathlib.Path(f"/proc/{gateway.find_watchers()[0]}/stat").read_text().split()
    return sum(map(int, fields[13:15])) / os.sysconf("SC_CLK_TCK")


def test_changes_of_other_nat_rules_cause_no_conflict(pair, tmp_path):
    gateway, path = pair.beta.gateway, tmp_path / "rules.nft"
    rules = "\n".join(f'iifname "{link}" tcp dport {10_000 + index} dnat to 10.2.0.1'
                      for index in range(3000) for link in ("uplink", "zm-inside"))
    # The last rule is a filler, because a listing cannot show that it has skipped that one.
    path.write_text(f"""table ip operator {{ chain first {{ }}
        chain prerouting {{ type nat hook prerouting priority dstnat
        {rules}
        counter
        }}; }}\n""")
    gateway.host.run("nft", "-f", path)

    with gateway.host.start(sys.executable, "-c", RULE_UPDATE_PROGRAM):
        for _ in range(100):
            assert "NAT rule" not in gateway.router.fetch_page("/readyz")[1]
            time.sleep(0.1)


def test_many_nat_rules_leave_the_watcher_idle(pair, tmp_path):
    load_many_nat_rules(pair, tmp_path)

    def is_watcher_idle():
        start_cpu_time_s = read_watcher_cpu_time_s(pair.beta.gateway)
        time.sleep(5)
        return read_watcher_cpu_time_s(pair.beta.gateway) - start_cpu_time_s < 0.5

    # One more check follows if a transaction has overlapped the first.
    intervals = (is_watcher_idle() for _ in range(5))
    assert any(first and second for first, second in itertools.pairwise(intervals))


def test_change_of_many_nat_rules_shortens_the_pause_between_checks(pair, tmp_path):
    gateway = pair.beta.gateway
    start_cpu_time_s = read_watcher_cpu_time_s(gateway)
    load_many_nat_rules(pair, tmp_path)
    check_cpu_time_s = read_watcher_cpu_time_s(gateway) - start_cpu_time_s

    gateway.host.run("nft", "flush", "table", "ip", "operator")
    start_time = time.monotonic()
    gateway.router.wait_until_ready()

    # The pause is 3 times the CPU time of a check after a change, and otherwise 25 times.
    print(check_cpu_time_s, time.monotonic() - start_time)
    assert time.monotonic() - start_time < 12 * check_cpu_time_s + 2


def check_conversion_refused(gateway):
    try:
        gateway.set_up()
    except AssertionError as error:
        assert re.search(OUTPUT_REMEDY, str(error))
    else:
        raise HostSetupError("the set-up has accepted the NAT rule")


@mark_known_issue("the match is not examined", HostSetupError)
def test_conversion_is_refused_for_a_link_in_a_concatenation(testbed):
    gateway = testbed.add_site("alpha", testbed.west).gateway
    enable_forwarding(gateway.host)
    set_nat_rules(gateway.host, postrouting='oifname . ip saddr { "uplink" . 10.1.0.1 } '
                                            "snat ip to 10.1.9.9")

    check_conversion_refused(gateway)


@mark_known_issue("the rule may be harmless", HostSetupError)
def test_conversion_is_refused_for_source_nat_by_mark(testbed):
    gateway = testbed.add_site("alpha", testbed.west).gateway
    enable_forwarding(gateway.host)
    set_nat_rules(gateway.host, postrouting="meta mark 0 oifname uplink snat ip to 10.1.9.9")

    check_conversion_refused(gateway)


def test_conversion_accepts_a_broader_rule_for_the_device(testbed):
    gateway = testbed.add_site("alpha", testbed.west).gateway
    enable_forwarding(gateway.host)
    set_nat_rules(gateway.host, prerouting="iifname uplink tcp dport 80 dnat ip to 10.1.0.1; "
                                           "iifname zm-inside ip protocol tcp dnat ip to 10.1.0.1")

    gateway.set_up()

    assert "NAT rule" not in gateway.host.run(SETUP_COMMAND, "--status", check=False)


def set_legacy_masquerade_rule(host, output_link):
    """Does what `iptables-legacy -t nat -A POSTROUTING -o output_link -j MASQUERADE` does."""
    def pack_entry(target_name, data, link=b""):
        selector = struct.pack("32x16s16x16s4x", link, b"\xff" * len(link))
        target = struct.pack("H29sx", 32 + len(data), target_name) + data
        return selector + struct.pack("4xHH20x", 112, 112 + len(target)) + target

    policy = pack_entry(b"", struct.pack("i4x", -2))
    rule = pack_entry(b"MASQUERADE", struct.pack("I20x", 1), output_link.encode() + b"\0")
    entries = policy * 3 + rule + policy + pack_entry(b"ERROR", b"ERROR".ljust(32, b"\0"))
    offsets = [index * len(policy) for index in (0, 1, 0, 2, 3)]
    old_entry_count = 5
    counters = ctypes.create_string_buffer(16 * old_entry_count)
    header = struct.pack("32s14IP", b"nat", 0b11011, 6, len(entries), *offsets, *offsets[:4],
                         offsets[4] + len(rule), old_entry_count, ctypes.addressof(counters))
    with open_socket(host, socket.AF_INET, socket.SOCK_DGRAM) as control_socket:
        control_socket.setsockopt(socket.SOL_IP, IPT_SO_SET_REPLACE, header + entries)


def test_status_names_a_rule_of_iptables_legacy(pair):
    gateway = pair.beta.gateway
    try:
        set_legacy_masquerade_rule(gateway.host, gateway.uplink.name)
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOPROTOOPT):
            raise
        pytest.skip("the kernel has no legacy NAT table")

    wait_until(lambda: "number 1 in chain POSTROUTING of iptables-legacy applies to packets for "
               "uplink" in gateway.router.fetch_page("/readyz")[1], "the rule is named")
