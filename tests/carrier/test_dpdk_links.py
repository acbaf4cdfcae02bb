"""Numberings, next hops, queues and MTUs of the links of a DPDK member router."""

import os
import signal
import time

import pytest

from carrier.back_ends import DpdkGateway, disable_transmit_offload
from carrier.deliveries import wait_for_deliveries
from carrier.host_traffic import TcpConnection, check_flows, create_two_way_flows, open_sender
from carrier.network import VERSIONS, parse_networks
from support.dpdk import prepare_veth_end
from support.hosts import Host
from support.waiting import wait_until

BGP_PORT = 179


@pytest.fixture
def gateway_class():
    return DpdkGateway


def wait_for_log(router, text):
    wait_until(lambda: text in router.config_path.with_name("node.log").read_text(),
               f"the router has logged {text!r}")


def test_bgp_crosses_a_link_in_the_members_own_prefix(testbed):
    site = testbed.add_site("alpha", testbed.east, uplink_networks=parse_networks(
        "10.1.255.0/29", "2001:db8:1:ffff::/64"))
    edge, upstream = (Host(end.host.namespace, end.addresses.values())
                      for end in (site.gateway.uplink, site.gateway.uplink.peer))
    site.configure_routers(routing_peers=[*edge.addresses.values(), *upstream.addresses.values()])

    testbed.create_alliance("federation", testbed.west).enrol(site)

    for version in VERSIONS:
        for ends in (edge, upstream), (upstream, edge):
            with TcpConnection(*ends, version, BGP_PORT):
                pass
        wait_for_deliveries(edge, upstream, version, count=5)


@pytest.mark.parametrize("side", ["inside", "outside"])
def test_link_with_other_routes_replaces_a_silent_next_hop(testbed, side):
    pair = testbed.prepare_pair()
    gateway, networks = pair.beta.gateway, parse_networks("198.19.0.0/29")
    wire = gateway.router.host
    upstream, edge = (testbed.network.connect(wire, name, host, networks).peer for name, host in
                      (("outside2", gateway.upstream.host), ("inside2", gateway.host)))
    for interface in upstream.peer, edge.peer, edge:
        interface.host.run("ip", "address", "flush", "dev", interface.name)
    edge.host.run("ip", "address", "add", "198.19.0.2/29", "dev", edge.name)
    for interface in upstream, edge:
        disable_transmit_offload(interface)
    gateway.link["inside_routes"] = ["10.2.200.1/32"]
    gateway.router.settings["dpdk"]["link"].append({
        "outside_device": prepare_veth_end(wire, "outside2"), "outside_next_hop": "198.19.0.1",
        "inside_device": prepare_veth_end(wire, "inside2"), "inside_next_hop": "198.19.0.2",
        "prefixes": networks, "outside_routes": [pair.alpha.gateway.uplink.networks[4]]})
    pair.enrol()
    flows = create_two_way_flows(pair.alpha.host, pair.beta.host)[::2]
    check_flows(flows)

    failed = upstream if side == "outside" else gateway.uplink
    failed.host.run("nft", "add table netdev fault; add chain netdev fault ingress "
                    f"{{ type filter hook ingress device {failed.name} priority 0; policy drop; }}")
    if side == "inside":
        gateway.host.run("ip", "route", "replace", "default", "via", "198.19.0.1")
    time.sleep(3)

    check_flows(flows)


def test_af_xdp_reads_every_receive_queue(testbed):
    pair = testbed.prepare_pair()
    gateway = pair.beta.gateway
    for host, name in (gateway.router.host, "inside"), (gateway.host, gateway.uplink.name):
        host.run("ethtool", "--set-channels", name, "rx", 3, "tx", 3)
    flows = create_two_way_flows(pair.beta.host, pair.alpha.host, count=8)
    pair.enrol()
    check_flows(flows, rate_per_flow=20)

    gateway.router.kill(signal.SIGTERM)
    gateway.router.start()

    for site in pair.beta, pair.alpha:
        site.wait_until_ready()
    check_flows(flows, rate_per_flow=20)


@pytest.mark.skipif(os.cpu_count() < 8, reason="a veth link has at most one queue per CPU")
def test_af_xdp_starts_with_small_rings_and_many_queues(testbed):
    pair = testbed.prepare_pair()
    router = pair.beta.gateway.router
    router.settings["dpdk"].update(descriptor_count=256, backlog_size=4096)
    for name in "inside", "outside":
        router.host.run("ethtool", "--set-channels", name, "rx", 8, "tx", 8)
    pair.enrol()

    wait_for_deliveries(pair.alpha.host, pair.beta.host, count=5)


def test_af_xdp_counts_the_frames_that_find_its_ring_full(testbed):
    pair, ring_size, frame_count = testbed.prepare_pair(), 256, 2000
    router, sender = pair.beta.gateway.router, pair.beta.host
    router.settings["dpdk"]["descriptor_count"] = ring_size
    pair.enrol()
    wait_for_deliveries(sender, pair.non_member, count=5)

    router.send_signal(signal.SIGSTOP)
    os.waitpid(router.get_pid(), os.WUNTRACED)
    with open_sender(sender, 4, sender.addresses[4]) as sending_socket:
        for _ in range(frame_count):
            sending_socket.sendto(b"burst", (pair.non_member.addresses[4], 9))
            time.sleep(0.0001)
    router.send_signal(signal.SIGCONT)

    def read_drop_count():
        metrics = router.fetch_page("/metrics")[1]
        return float(metrics.split("\nzanmere_socket_dropped_datagrams_total ")[1].split()[0])

    wait_until(lambda: read_drop_count() >= frame_count - ring_size, "the drops are counted",
               timeout_s=20)


@pytest.mark.skipif(os.cpu_count() < 9, reason="a veth link has at most one queue per CPU")
def test_af_xdp_interface_with_too_many_queues_is_refused(testbed):
    site = testbed.add_site("alpha", testbed.east)
    router = site.gateway.router
    router.host.run("ethtool", "--set-channels", "inside", "rx", 9)

    site.start_routers(testbed.create_alliance("federation", testbed.west))

    wait_for_log(router, "the interface inside has 9 receive queues")
    router.kill()


def test_af_xdp_interface_that_would_open_the_host_is_refused(testbed):
    sites = {sysctl: testbed.add_site(name, testbed.east)
             for name, sysctl in (("alpha", "net.ipv4.conf.outside.rp_filter=0"),
                                  ("beta", "net.ipv6.conf.outside.disable_ipv6=0"))}
    alliance = testbed.create_alliance("federation", testbed.west)

    for sysctl, site in sites.items():
        router = site.gateway.router
        router.host.run("sysctl", sysctl)
        site.start_routers(alliance)

        wait_for_log(router, "would reach host_device through the interface outside")
        router.kill()


@pytest.mark.parametrize("mtu", [2000, 3000])
def test_af_xdp_passes_frames_up_to_the_mtu(testbed, mtu):
    site = testbed.add_site("alpha", testbed.east)
    gateway, client = site.gateway, testbed.network.add_host("client", testbed.east)
    for interface in client, gateway.uplink, gateway.downlink:
        interface.set_mtu(mtu)
    for name in "inside", "outside":
        gateway.router.host.run("ip", "link", "set", name, "mtu", mtu)
    gateway.link["mtu"] = gateway.router.settings["path_mtu"] = mtu

    testbed.create_alliance("federation", testbed.west).enrol(site)

    check_flows(create_two_way_flows(site.host, client.host, size=mtu))
