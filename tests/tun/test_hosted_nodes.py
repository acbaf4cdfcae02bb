"""Nodes on an unprotected address of a gateway do not depend on the lease of its router."""

import os
import shutil
import socket

import pytest

from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.network import VERSIONS
from support.namespaces import enter_network_namespace
from support.waiting import wait_until
from tun.test_host_addresses import add_loopback_addresses

ADDRESSES = "203.0.113.1", "2001:db8:eeee::1"
BORDER_PORT = 7150
OTHER_USER_ID = 54321


def end_lease(gateway, sender, host):
    """Kills the router of `gateway`, and waits until an ordinary port of `host` is closed."""
    wait_for_deliveries(sender, host, count=5)
    gateway.router.kill()
    wait_until(lambda: count_deliveries(sender, host, count=5) == 0, "the lease has ended")


@pytest.mark.parametrize("version", VERSIONS)
def test_replica_of_the_parent_alliance_outlasts_the_lease(testbed, version):
    testbed.outer_version = version
    beta = testbed.add_site("beta", testbed.east)
    host = add_loopback_addresses(beta.gateway, *ADDRESSES)
    other_host = testbed.add_host("replica", testbed.west)
    root = testbed.create_alliance("federation", testbed.west, [host, other_host, other_host])
    testbed.add_child_alliance("region", root, testbed.west).enrol(beta)

    end_lease(beta.gateway, other_host, host)

    root.replicas[0].kill()
    root.replicas[0].start()
    root.replicas[0].wait_until_ready()
    # The replica on `host` has started during the outage, and is now part of every majority.
    root.replicas[2].kill()
    assert "region" in root.administer("member", "list").stdout
    assert count_deliveries(other_host, host, version) == 0


@pytest.mark.parametrize("event", ["none", "empty_disk", "boot"])
def test_border_outlasts_the_lease(testbed, event):
    alpha = testbed.add_site("alpha", testbed.west)
    beta, gamma = (testbed.add_site(name, testbed.east) for name in ("beta", "gamma"))
    non_member = testbed.add_host("non-member", testbed.west)
    host = add_loopback_addresses(gamma.gateway, *ADDRESSES)
    root = testbed.create_alliance("federation", testbed.west)
    region = testbed.create_alliance("region", testbed.east)
    border = testbed.create_border("border", host, BORDER_PORT)
    region.attach(root, [border])
    root.enrol(alpha)
    region.enrol(beta, gamma)
    wait_for_deliveries(alpha.host, beta.host)

    end_lease(gamma.gateway, non_member, host)
    if event == "empty_disk":
        region.administer("member", "remove", gamma.name)
        shutil.rmtree(gamma.gateway.router.data_directory)
        gamma.gateway.router.start()
        gamma.gateway.router.wait_until_started()
    elif event == "boot":
        gamma.gateway.run_setup_command("--undo")
        gamma.gateway.set_up()

    assert count_deliveries(alpha.host, beta.host) == 50
    assert count_deliveries(beta.host, alpha.host) == 50
    border.kill()
    wait_until(lambda: count_deliveries(non_member, host, count=5, port=BORDER_PORT) == 0,
               "the port of the border is closed")


def announce_udp_endpoint(host, user_id, port):
    with enter_network_namespace(host.namespace):
        announcement = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    os.fchown(announcement.fileno(), user_id, -1)
    announcement.bind(f"\0zanmere-node/udp/{ADDRESSES[0]}:{port}")
    return announcement


def test_announcement_of_another_user_opens_no_port(testbed):
    beta = testbed.add_site("beta", testbed.east)
    non_member = testbed.add_host("non-member", testbed.west)
    host = add_loopback_addresses(beta.gateway, *ADDRESSES)
    testbed.create_alliance("federation", testbed.west).enrol(beta)

    with (announce_udp_endpoint(host, OTHER_USER_ID, BORDER_PORT),
          announce_udp_endpoint(host, 0, BORDER_PORT + 1)):
        end_lease(beta.gateway, non_member, host)

        assert count_deliveries(non_member, host, count=5, port=BORDER_PORT + 1) == 5
        assert count_deliveries(non_member, host, count=5, port=BORDER_PORT) == 0
