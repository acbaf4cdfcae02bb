"""IPsec and VRFs on a TUN gateway. They need a kernel that has both, such as Debian's."""

import pytest

from carrier.gateways import TunGateway
from carrier.host_traffic import (UDP_PORT, check_flows, create_flows, create_forbidden_flows,
                                  create_two_way_flows)
from carrier.network import VERSIONS
from carrier.testbed import CarrierTestbed
from support.hosts import Host

REMOTE_ADDRESSES = "203.0.113.9", "2001:db8:eeee::9"
ENCRYPTION = "aead", "rfc4106(gcm(aes))", "0x" + "11" * 20, 128
RATE_PER_FLOW = 10


@pytest.fixture
def pair(tmp_path):
    with CarrierTestbed(tmp_path, TunGateway, outer_version=4) as testbed:
        yield testbed.build_pair()


def add_tunnel_end(host, peer, inner_host, peer_inner_host, *options):
    """Adds the states and policies of the traffic to `inner_host` and to `peer_inner_host`."""
    for version in VERSIONS:
        for source, destination, receiver, directions in (
                (peer, host, inner_host, ["in", "fwd"]), (host, peer, peer_inner_host, ["out"])):
            template = ("src", source.addresses[version], "dst", destination.addresses[version],
                        "proto", "esp")
            host.run("ip", "xfrm", "state", "add", *template, "spi", 1000, "mode", "tunnel",
                     *ENCRYPTION, *options)
            for direction in directions:
                host.run("ip", "xfrm", "policy", "add", "dst", receiver.addresses[version],
                         "dir", direction, *options, "tmpl", *template, "mode", "tunnel")


def add_tunnel(pair, endpoint, *gateway_options):
    """Connects beta's host through `endpoint` to a host behind the non-member, and returns that."""
    remote = Host(pair.non_member.namespace, REMOTE_ADDRESSES)
    for address in REMOTE_ADDRESSES:
        remote.run("ip", "address", "add", address, "dev", "lo")
    add_tunnel_end(pair.non_member, endpoint, remote, pair.beta.host)
    add_tunnel_end(endpoint, pair.non_member, pair.beta.host, remote, *gateway_options)
    return remote


def test_policy_tunnel_takes_no_packet_past_the_router(pair):
    endpoint = pair.beta.gateway.get_inside_host()
    remote, router = add_tunnel(pair, endpoint), pair.beta.gateway.router

    check_flows(create_forbidden_flows(remote, pair.beta.host, pair.alpha.host.addresses)
                + create_flows(pair.alpha.host, endpoint),
                duration_s=5, rate_per_flow=RATE_PER_FLOW)

    # The gateway has decrypted the spoofed packets.
    assert router.fetch_metrics()['zanmere_dropped_packets_total{reason="missing_tag"}'] > 0


def test_xfrm_interface_is_validated_like_any_upstream_link_after_reboot(pair):
    gateway = pair.beta.gateway
    gateway.host.run("ip", "link", "add", "tunnel0", "up", "type", "xfrm", "if_id", 1)
    remote = add_tunnel(pair, gateway.host, "if_id", 1)
    for address in REMOTE_ADDRESSES:
        gateway.host.run("ip", "route", "add", address, "dev", "tunnel0")

    gateway.run_setup_command(gateway.downlink.name, "tunnel0")

    check_flows(create_two_way_flows(remote, pair.beta.host)
                + create_forbidden_flows(remote, pair.beta.host, pair.alpha.host.addresses),
                duration_s=5, rate_per_flow=RATE_PER_FLOW)


def test_transport_mode_reaches_the_gateway(pair):
    """The kernel passes the decrypted packet through the prerouting hook again."""
    sender, host = pair.non_member, pair.beta.gateway.host
    for version in VERSIONS:
        template = ("src", sender.addresses[version], "dst", host.addresses[version],
                    "proto", "esp")
        for end, direction in (sender, "out"), (host, "in"):
            end.run("ip", "xfrm", "state", "add", *template, "spi", 1000, *ENCRYPTION)
            end.run("ip", "xfrm", "policy", "add", *template[:4], "proto", "udp", "dport", UDP_PORT,
                    "dir", direction, "tmpl", *template)

    check_flows(create_flows(sender, host), duration_s=5, rate_per_flow=RATE_PER_FLOW)


def test_management_link_in_a_vrf_reaches_its_addresses(pair):
    """A VRF also passes a packet through the prerouting hook twice."""
    gateway, neighbor = pair.beta.gateway, pair.non_member
    gateway.host.run("ip", "link", "add", "management", "up", "type", "vrf", "table", 10)
    gateway.host.run("ip", "link", "add", "console", "up", "master", "management", "type", "veth",
                     "peer", "console", "netns", neighbor.namespace)
    neighbor.run("ip", "link", "set", "console", "up")
    for host, suffix in (gateway.host, 1), (neighbor, 2):
        for address in f"192.168.9.{suffix}/24", f"fd00:9::{suffix}/64":
            host.run("ip", "address", "add", address, "dev", "console")
    gateway.set_up()

    for address in "192.168.9.1", "fd00:9::1":
        neighbor.ping(address)
