"""What a DPDK member router does to the frames and the links between two Linux routers."""

import time

import pytest

from carrier.back_ends import DpdkGateway
from carrier.frames import add_ether_type, check_frames
from carrier.host_traffic import HostTraffic, check_flows, create_flows
from carrier.network import VERSIONS
from carrier.testbed import CarrierTestbed
from support.dpdk import add_tap_device
from support.packets import build_udp_packet
from support.waiting import wait_until

FLOW_MOVE_DEADLINE_S = 2


@pytest.fixture
def outer_version():
    return 4


@pytest.fixture
def testbed(require_namespaces, tmp_path, outer_version):
    with CarrierTestbed(tmp_path, DpdkGateway, outer_version) as instance:
        yield instance


@pytest.mark.asan
def test_frames_pass_unchanged_unless_they_hide_a_spoofed_packet(testbed):
    _, alpha, beta, non_member = testbed.build_pair()
    uplink = beta.gateway.uplink
    victim, own, other = (host.addresses[4] for host in (alpha.host, beta.host, non_member))
    vlan_tags = [bytes.fromhex(text) for text in ("", "8100a064", "81000064 81000065")]
    unsupported_headers = [bytes.fromhex(text) for text in (
        "8847 00000140", "8864 1100 0001 001e 0021", "0024 aaaa03 000000 0800",
        "81000064 81000000 81000000 0800")]
    link_frames = [bytes.fromhex(text).ljust(48, b"\0")
                   for text in ("88cc", "8809", "002efefe0383")]

    for entry, source, destination in (uplink, own, other), (uplink.peer, other, own):
        genuine, spoofed = (build_udp_packet(address, destination) for address in (source, victim))
        dropped = [tags + add_ether_type(spoofed) for tags in vlan_tags]
        dropped += [header + spoofed for header in unsupported_headers]
        expected = [tags + add_ether_type(genuine) + bytes(padding_size)
                    for tags in vlan_tags for padding_size in (0, 18)]
        check_frames(entry, expected + link_frames, dropped)

    metrics = beta.gateway.router.fetch_metrics()
    assert (metrics['zanmere_dropped_packets_total{reason="unsupported_frame"}']
            == 2 * len(unsupported_headers))


def test_nothing_passes_while_the_router_is_dead_and_a_new_one_resumes(testbed):
    pair = testbed.build_pair()
    router, flows = pair.beta.gateway.router, pair.create_flows()

    router.kill()
    check_flows([flow._replace(receiver=None) for flow in pair.create_spoofed_flows()
                 + create_flows(pair.non_member, pair.beta.host)]
                + create_flows(pair.non_member, pair.alpha.host))
    router.start()
    router.wait_until_ready()

    check_flows(flows)


@pytest.mark.parametrize("outer_version, address", [(4, "10.2.255.1"), (6, "2001:db8:2:ff::1")])
def test_router_needs_no_address_on_the_link(testbed, address):
    pair = testbed.prepare_pair()
    pair.beta.gateway.set_outside_address(address)

    pair.enrol()

    check_flows(pair.create_flows())


@pytest.mark.parametrize("outer_version", VERSIONS)
def test_router_follows_a_next_hop_to_a_new_mac_address(testbed):
    pair = testbed.build_pair()
    uplink = pair.beta.gateway.uplink

    uplink.set_link("address", "02:00:00:00:0b:01")
    uplink.peer.set_link("address", "02:00:00:00:0b:02")

    check_flows(create_flows(pair.alpha.host, pair.beta.host))


@pytest.mark.parametrize("fault, expected_reason", [(["down"], "is down"),
                                                    (["arp", "off"], "does not respond")])
def test_flows_leave_a_router_that_has_lost_its_inside(testbed, fault, expected_reason):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, testbed.west)
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    gateway = beta.gateways[1]

    def count_forwarded_packets():
        return gateway.router.fetch_metrics()["zanmere_forwarded_packets_total"]

    with HostTraffic(create_flows(alpha.host, beta.host, count=16), rate_per_flow=20) as traffic:
        wait_until(lambda: count_forwarded_packets() > 100, "the second router carries flows")
        gateway.uplink.set_link(*fault)
        time.sleep(FLOW_MOVE_DEADLINE_S)
        deadline, forwarded_count = time.time(), count_forwarded_packets()
        time.sleep(2)

    traffic.assert_delivered(start_time=deadline)
    assert count_forwarded_packets() == forwarded_count
    assert expected_reason in gateway.router.fetch_page("/readyz")[1]


def test_loss_of_one_link_switches_the_opposite_one_off_and_on(testbed):
    pair = testbed.prepare_pair()
    router = pair.beta.gateway.router
    # Unlike the driver of the first link, that of TAP devices can switch a link.
    router.settings["dpdk"]["link"].append({"outside_routes": []} | {
        key: value for side in ("inside", "outside") for key, value in (
            (f"{side}_device", add_tap_device(router.host, f"{side}2")),
            (f"{side}_next_hop", "02:00:00:00:0a:01"))})
    pair.enrol()

    def is_outside_up():
        return ",UP" in router.host.run("ip", "link", "show", "outside2")

    assert is_outside_up()
    router.host.run("ip", "link", "set", "inside2", "down")
    wait_until(lambda: not is_outside_up(), "the outside link is down")
    router.host.run("ip", "link", "set", "inside2", "up")
    wait_until(is_outside_up, "the outside link is up")
