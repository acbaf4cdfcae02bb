"""Containers, shapers and captures on a gateway cost its genuine traffic nothing."""

import socket

import pytest

from carrier.capture import ETH_P_ALL
from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.host_traffic import check_flows, open_socket
from carrier.network import add_filter
from support.waiting import wait_until
from tun.programs import has_program
from tun.test_link_roles import connect_network

pytestmark = pytest.mark.long


def test_link_that_moves_into_a_container_drops_no_packet_there(testbed, pair):
    """The programs of a link move with it."""
    gateway, subnet = pair.beta.gateway, pair.beta.get_subnets(50)[0]
    container = testbed.network.create_host("container", [subnet[2]])
    gateway.host.run("ip", "link", "add", "container", "up", "type", "veth", "peer", "eth0")
    wait_until(lambda: has_program(gateway.host, "eth0", "egress"), "the link has its programs")

    gateway.host.run("ip", "link", "set", "eth0", "netns", container.namespace)

    gateway.host.run("ip", "address", "add", f"{subnet[1]}/24", "dev", "container")
    container.run("sh", "-ec", f"ip link set eth0 up; ip address add {subnet[2]}/24 dev eth0; "
                  f"ip route add default via {subnet[1]}")
    gateway.run_setup_command("container", gateway.uplink.name)
    for partner in pair.alpha.host, pair.non_member:
        wait_for_deliveries(partner, container, count=5)
        wait_for_deliveries(container, partner, count=5)


def test_output_passes_a_shaper_on_an_ifb_device(pair):
    gateway = pair.beta.gateway
    gateway.host.run("ip", "link", "add", "shaper", "up", "type", "ifb")
    # The command returns once the gateway knows the new device.
    gateway.set_up()

    for link in gateway.uplink, gateway.downlink:
        gateway.host.run("tc", "qdisc", "replace", "dev", link.name, "clsact")
        gateway.host.run(*f"tc filter add dev {link.name} egress u32 match u32 0 0 "
                         "action mirred egress redirect dev shaper".split())

    check_flows(pair.create_flows(), rate_per_flow=20)


def test_customers_fragments_pass_connection_tracking_during_a_capture(testbed, pair):
    """The kernel then copies a reassembled packet into new fragments, which have no input link."""
    gateway = pair.beta.gateway
    customer, link = connect_network(testbed, gateway)
    gateway.run_setup_command("--customer", link)
    add_filter(gateway.host, "forward", "ct state invalid counter")

    for ends in (customer, pair.non_member), (pair.non_member, customer):
        wait_for_deliveries(*ends, version=6, count=1)

        # A capture keeps packets only until its buffer is full.
        with open_socket(gateway.host, socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL)):
            assert count_deliveries(*ends, version=6, count=5, size=3000) == 5
