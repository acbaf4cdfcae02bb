"""The host's NAT rules name its links, and work on a gateway as on any Linux router."""

import ctypes
import errno
import os
import pathlib
import socket
import struct
import time

import pytest

from carrier.deliveries import wait_for_deliveries
from carrier.host_traffic import open_socket
from carrier.network import add_filter, enable_forwarding
from support.hosts import Host
from tun.test_nat import PRIVATE_ADDRESSES, PRIVATE_PREFIXES, check_icmp
from tun.test_translated_fragments import PUBLIC_ADDRESSES

SOURCE_NAT = f"ip saddr {PRIVATE_PREFIXES[0]} snat ip to {PUBLIC_ADDRESSES[4]}"
DESTINATION_NAT = f"ip daddr {PUBLIC_ADDRESSES[4]} dnat ip to 10.2.0.1"
CLOSED_PORT = 81
IPT_SO_SET_REPLACE = 64


def set_nat_rules(host, prerouting="", postrouting=""):
    host.run("nft", f"""
        add table inet operator; delete table inet operator
        table inet operator {{
          chain prerouting {{ type nat hook prerouting priority dstnat; {prerouting}; }}
          chain postrouting {{ type nat hook postrouting priority srcnat; {postrouting}; }}
        }}""")


def add_private_address(site):
    site.host.run("ip", "address", "add", PRIVATE_ADDRESSES[4], "dev", "lo")
    site.gateway.downlink.add_route(PRIVATE_PREFIXES[0])


def check_source_nat(pair):
    for partner in pair.non_member, pair.alpha.host:
        check_icmp(pair.beta.host, 4, PRIVATE_ADDRESSES[4], (partner.addresses[4], CLOSED_PORT))


def test_rules_of_a_forwarding_host_survive_its_conversion(testbed):
    pair = testbed.prepare_pair()
    gateway, service = pair.beta.gateway, Host(pair.beta.host.namespace, [PUBLIC_ADDRESSES[4]])
    enable_forwarding(gateway.host)
    add_private_address(pair.beta)
    set_nat_rules(gateway.host, f"iifname uplink {DESTINATION_NAT}", f"oifname uplink {SOURCE_NAT}")

    pair.enrol()

    for partner in pair.non_member, pair.alpha.host:
        wait_for_deliveries(partner, service)
    check_source_nat(pair)


def test_every_way_to_select_a_link_works(pair):
    gateway = pair.beta.gateway
    add_private_address(pair.beta)
    add_filter(gateway.host, "prerouting", f"ip saddr {PRIVATE_ADDRESSES[4]} meta mark set 7")
    gateway.uplink.set_link("group", 5)
    wait_for_deliveries(pair.beta.host, pair.alpha.host, count=5)
    translation = f"snat ip to {PUBLIC_ADDRESSES[4]}"

    for rule in (f'oifname . ip saddr {{ "uplink" . {PRIVATE_ADDRESSES[4]} }} {translation}',
                 f"meta mark 7 oifname uplink {translation}", f"oifgroup 5 {SOURCE_NAT}",
                 f'oifname "up*" {SOURCE_NAT}', "oifname uplink meta mark 7 masquerade"):
        set_nat_rules(gateway.host, postrouting=rule)
        check_source_nat(pair)


def test_many_nat_rules_leave_the_watcher_idle(pair, tmp_path):
    gateway, path = pair.beta.gateway, tmp_path / "rules.nft"
    rules = "\n".join(f"ip saddr 100.64.{index >> 8}.{index & 255} snat to 10.2.9.9"
                      for index in range(16_000))
    path.write_text("table ip operator { chain postrouting { "
                    f"type nat hook postrouting priority srcnat\n{rules}\n}}; }}\n")
    gateway.host.run("nft", "-f", path)
    gateway.set_up()

    def read_cpu_time_s():
        fields = pathlib.Path(f"/proc/{gateway.find_watchers()[0]}/stat").read_text().split()
        return sum(map(int, fields[13:15])) / os.sysconf("SC_CLK_TCK")

    start_cpu_time_s = read_cpu_time_s()
    time.sleep(5)
    assert read_cpu_time_s() - start_cpu_time_s < 0.5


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


def test_rule_of_iptables_legacy_works(pair):
    gateway = pair.beta.gateway
    add_private_address(pair.beta)
    try:
        set_legacy_masquerade_rule(gateway.host, gateway.uplink.name)
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOPROTOOPT):
            raise
        pytest.skip("the kernel has no legacy NAT table")

    check_source_nat(pair)
