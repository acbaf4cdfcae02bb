"""The set-up of a TUN gateway fits the host that it finds, and can be undone."""

import socket
import struct

import pytest

from carrier.host_traffic import check_flows, open_socket
from support.traffic import BackgroundTask
from support.waiting import wait_until

ROUTER_ADVERTISEMENT = 134
ROUTER_LIFETIME_S = 5
ADVERTISEMENT_INTERVAL_S = 0.25
FOREIGN_MARK = 0x00FFC0FF
STATE_COMMANDS = [
    "ip -brief link", "ip -brief address", "ip -4 rule", "ip -6 rule", "ip route show table all",
    "nft list ruleset", "tc qdisc", r"sysctl --all --pattern ^net\.ipv[46]\.(conf|ip_forw|fwmark)"]


class RouterAdvertiser(BackgroundTask):
    """Advertises the host of `interface` as a default router."""

    def __init__(self, interface):
        self._interface = interface

    def _run(self):
        message = struct.pack("!B5xH8x", ROUTER_ADVERTISEMENT, ROUTER_LIFETIME_S)
        with open_socket(self._interface.host, socket.AF_INET6, socket.SOCK_RAW,
                         socket.IPPROTO_ICMPV6) as sender:
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE,
                              self._interface.name.encode())
            sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
            while not self._stop_event.wait(ADVERTISEMENT_INTERVAL_S):
                sender.sendto(message, ("ff02::1", 0))


def test_gateway_works_with_ipv6_disabled(testbed):
    pair = testbed.prepare_pair()
    pair.beta.gateway.host.run("sysctl", "net.ipv6.conf.all.disable_ipv6=1")

    pair.enrol()

    check_flows([flow for flow in pair.create_flows() if flow.target.version == 4])


def test_default_route_from_router_advertisements_stays(testbed):
    pair = testbed.prepare_pair()
    gateway = pair.beta.gateway
    gateway.host.run("ip", "-6", "route", "delete", "default")
    gateway.uplink.peer.wait_for_link_local_address()

    with RouterAdvertiser(gateway.uplink.peer):
        wait_until(lambda: gateway.host.run("ip", "-6", "route", "show", "default", "proto", "ra"),
                   "the gateway has learnt its default route")
        pair.enrol()

        check_flows(pair.create_flows(), duration_s=ROUTER_LIFETIME_S + 1)


def test_mark_bits_of_other_programs_are_kept(testbed):
    pair = testbed.build_pair()
    host = pair.beta.gateway.host
    host.run("nft", f"""
        add table inet other
        add chain inet other first {{ type filter hook prerouting priority raw; }}
        add rule inet other first meta mark set meta mark | {FOREIGN_MARK}
        add chain inet other last {{ type filter hook forward priority 1000; }}
        add rule inet other last meta mark & {FOREIGN_MARK} != {FOREIGN_MARK} counter""")

    check_flows(pair.create_flows())

    assert "counter packets 0 " in host.run("nft", "list chain inet other last")


@pytest.mark.parametrize("forwarding", [0, 1])
def test_undo_restores_the_host(testbed, forwarding):
    gateway = testbed.add_site("alpha", testbed.west).gateway
    gateway.host.run("sysctl", f"net.ipv4.ip_forward={forwarding}",
                     f"net.ipv6.conf.all.forwarding={forwarding}")
    gateway.uplink.wait_for_link_local_address()
    gateway.downlink.wait_for_link_local_address()

    def read_state():
        return {line for command in STATE_COMMANDS
                for line in gateway.host.run(*command.split()).splitlines()}

    expected = read_state()
    gateway.set_up()
    gateway.set_up()
    assert read_state() != expected

    gateway.run_setup_command("--undo")

    assert read_state() == expected
