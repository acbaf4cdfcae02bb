"""IPFIX from a gateway, whose kernel drops most of a flood by itself."""

import socket

from carrier.deliveries import count_deliveries
from carrier.host_traffic import FAMILIES, open_socket
from carrier.network import VERSIONS
from support.flow_collector import FlowCollector
from support.packets import build_udp_packet
from support.waiting import wait_until

BURST_PACKET_COUNT = 250
OUTSIDE = 2
BYTES_METRIC = 'zanmere_dropped_bytes_total{reason="missing_tag"}'


def test_each_drop_of_the_kernel_and_of_the_router_is_exported_once(pair, tmp_path):
    gateway = pair.beta.gateway
    launcher = ["ip", "netns", "exec", gateway.host.namespace]
    sent_count = sent_size = 0

    with FlowCollector(tmp_path / "flows", launcher=launcher) as collector:
        gateway.router.settings["ipfix"] = {"collector": collector.endpoint, "sampling_interval": 1}
        gateway.router.reload_config()
        assert count_deliveries(pair.alpha.host, pair.beta.host, 4, 5) == 5
        initial_metrics = gateway.router.fetch_metrics()

        def send_burst(version):
            nonlocal sent_count, sent_size
            destination = pair.beta.host.addresses[version]
            packet = build_udp_packet(pair.alpha.host.addresses[version], destination, bytes(100),
                                      source_port=123)
            with open_socket(pair.non_member, FAMILIES[version], socket.SOCK_RAW,
                             socket.IPPROTO_RAW) as sender:
                for _ in range(BURST_PACKET_COUNT):
                    sender.sendto(packet, (str(destination), 0))
            sent_count += BURST_PACKET_COUNT
            sent_size += BURST_PACKET_COUNT * len(packet)

        def has_exported_kernel_drops():
            # One CPU must exceed the 1,000 drops per second that it gives to the router.
            for version in [*VERSIONS] * 6:
                send_burst(version)
            collector.wait_for_flows("port 123", sent_count)
            return all(collector.read_flows(f"port 123 and ipv{version} and not in if {OUTSIDE}")
                       for version in VERSIONS)

        wait_until(has_exported_kernel_drops, "the kernel's own drops are exported")

    flows = collector.read_flows("port 123")
    assert (len(flows), sum(flow["in_bytes"] for flow in flows)) == (sent_count, sent_size)
    assert gateway.router.fetch_metrics()[BYTES_METRIC] == initial_metrics[BYTES_METRIC] + sent_size
    assert collector.read_interface_names("port 123") == {
        (name, "drop:missing_tag") for name in ("outside", f"link:{gateway.uplink.name}")}
    assert ("peer:alpha", "inside") in collector.read_interface_names()
