"""IPFIX as nfdump and tshark read it, the byte counters, and the log of a flood."""

import re
import socket
import struct
import time

import pytest

from support.flow_collector import COLLECTOR_PORT, FlowCollector
from support.node import format_endpoint
from support.packets import build_ip_packet, build_udp_packet
from support.program import run_zanmere
from support.sockets import bind_receiver, send_datagrams
from support.tools import run_tool
from support.waiting import wait_until

PACKET_COUNT = 20
EXPORTED_METRIC = "zanmere_ipfix_exported_samples_total"
SPOOFED_BYTES_METRIC = 'zanmere_dropped_bytes_total{reason="missing_tag"}'
FORWARDED_BYTES_METRIC = "zanmere_forwarded_bytes_total"
IS_DROPPED = "flowdir ingress"


def set_export(lab, router, collector=None, sampling_interval=1):
    path = lab.get_config_path(router)
    table = f'[ipfix]\ncollector = "{collector}"\nsampling_interval = {sampling_interval}\n'
    path.write_text(path.read_text().partition("[ipfix]")[0] + (table if collector else ""))
    run_zanmere("config", "reload", path, router.pid)


def wait_for_metric(router, name, expected):
    wait_until(lambda: router.fetch_metrics()[name] == expected, f"{router}: {name}={expected}")


def count_resends(routers):
    return sum(router.fetch_metrics()["zanmere_resent_packets_total"] for router in routers)


@pytest.mark.parametrize("options", [
    pytest.param([], marks=[pytest.mark.asan, pytest.mark.tsan], id="sockets"),
    pytest.param(["--dpdk"], id="dpdk")])
def test_nfdump_shows_each_hop_and_each_drop(require_namespaces, lab, tmp_path, options):
    lab.up("--shape", "2x1x1", "--borders", 1, *options)
    sender, receiver = lab.list_nodes("member")
    routers = [sender, receiver, *lab.list_nodes("border")]
    syn = struct.pack("!HHIIBBHHH", 1024, 80, 1, 0, 5 << 4, 2, 1000, 0, 0)
    genuine = [build_udp_packet(sender.get_address(4), receiver.get_address(4), bytes(100), 53, 7),
               build_ip_packet(sender.get_address(6), receiver.get_address(6), socket.IPPROTO_TCP,
                               syn)]
    spoofed = build_udp_packet(receiver.get_address(4), "192.0.2.1", bytes(200), 123, 8)

    with FlowCollector(tmp_path / "flows") as collector, bind_receiver(receiver.deliver) as sink:
        for router in routers:
            set_export(lab, router, collector.endpoint)
        send_datagrams(sender.inside, *[*genuine, spoofed] * PACKET_COUNT)
        assert {sink.recv(2000) for _ in range(2 * PACKET_COUNT)} == set(genuine)
        drops = collector.wait_for_flows(f"{IS_DROPPED} and port 123", PACKET_COUNT)
        datagrams = collector.wait_for_flows("proto udp and port 53", len(routers) * PACKET_COUNT)
        segments = collector.wait_for_flows("proto tcp", len(routers) * PACKET_COUNT)

    assert len(drops) == PACKET_COUNT
    # After a stall, a border forwards and samples both a packet and its resent copy.
    for flows in datagrams, segments:
        assert len(flows) <= len(routers) * (PACKET_COUNT + count_resends(routers))
    assert {(flow["src4_addr"], flow["dst4_addr"], flow["src_port"], flow["dst_port"],
             flow["in_packets"], flow["in_bytes"]) for flow in datagrams} == {
        (str(sender.get_address(4)), str(receiver.get_address(4)), 53, 7, 1, len(genuine[0]))}
    assert {(flow["dst6_addr"], flow["tcp_flags"]) for flow in segments} == {
        (str(receiver.get_address(6)), "......S.")}
    assert collector.read_interface_names("port 123") == {("inside", "drop:source_not_owned")}
    expected_size = PACKET_COUNT * sum(map(len, genuine))
    for router in routers:
        wait_until(lambda: router.fetch_metrics()[FORWARDED_BYTES_METRIC] >= expected_size,
                   f"{router} has counted {expected_size} bytes")
        assert router.fetch_metrics()[FORWARDED_BYTES_METRIC] <= (
            expected_size + count_resends(routers) * max(map(len, genuine)))


def test_peer_names_statuses_reloads_and_the_log_of_a_flood(require_namespaces, lab, tmp_path):
    lab.up("--shape", "1x1x2", "--borders", 1)
    sender, receiver = lab.list_nodes("member")
    packet = build_udp_packet(sender.get_address(), receiver.get_address(), bytes(100))
    log_path = lab.get_config_path(receiver).with_name("node.log")

    with bind_receiver(("127.0.0.1", 0)) as listener:
        set_export(lab, receiver, format_endpoint(*listener.getsockname()))
        send_datagrams(sender.inside, packet)
        messages = [listener.recv(2000), listener.recv(2000)]
        send_datagrams(receiver.outside, packet)
        wait_for_metric(receiver, EXPORTED_METRIC, 2)
        while b"drop:missing_tag" not in messages[-1]:
            messages.append(listener.recv(2000))
    assert decode_forwarding_statuses(messages, tmp_path) == ["1 0", "2 12"]

    flood_count = 0
    with FlowCollector(tmp_path / "flows") as collector:
        set_export(lab, receiver, collector.endpoint)
        send_datagrams(sender.inside, packet)
        collector.wait_for_flows("any", 1)
        assert collector.read_interface_names() == {(f"peer:{sender}", "inside")}

        set_export(lab, receiver, collector.endpoint, sampling_interval=100)
        while flood_count < 20_000 or not receiver.fetch_metrics()["zanmere_flood_active"]:
            send_datagrams(receiver.outside, *[packet] * 500)
            flood_count += 500
            wait_for_metric(receiver, SPOOFED_BYTES_METRIC, (1 + flood_count) * len(packet))
        set_export(lab, receiver)
        sample_count = receiver.fetch_metrics()[EXPORTED_METRIC]
        drops = collector.wait_for_flows(IS_DROPPED, sample_count - 3)
        send_datagrams(receiver.outside, *[packet] * 500)

    assert sum(flow["in_packets"] for flow in drops) == pytest.approx(flood_count, rel=0.2)
    wait_until(lambda: "flood ended" in log_path.read_text(), "the end of the flood is logged")
    assert re.findall(r"flood (\w+): .* reason=(\w+)", log_path.read_text()) == [
        ("started", "missing_tag"), ("ended", "missing_tag")]
    metrics = receiver.fetch_metrics()
    assert [metrics[name] for name in (
        EXPORTED_METRIC, "zanmere_ipfix_lost_samples_total", "zanmere_flood_active",
        "zanmere_floods_total")] == [sample_count, 0, 0, 1]


def decode_forwarding_statuses(messages, directory):
    """Returns tshark's status and reason code of each flow record."""
    packets = [build_udp_packet("192.0.2.1", "192.0.2.2", message, destination_port=COLLECTOR_PORT)
               for message in messages]
    raw_ip_header = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
    path = directory / "ipfix.pcap"
    path.write_bytes(raw_ip_header + b"".join(
        struct.pack("<IIII", int(time.time()), 0, len(packet), len(packet)) + packet
        for packet in packets))
    text = run_tool("tshark", "-r", path, "-Y", "cflow.forwarding_status || _ws.expert", "-T",
                    "fields", "-e", "cflow.forwarding_status", "-e",
                    "cflow.forwarding_status_forward_code", "-e",
                    "cflow.forwarding_status_drop_code", "-e", "_ws.expert")
    return [" ".join(line.split()) for line in text.splitlines()]
