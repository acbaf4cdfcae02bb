"""Unmodified programs between the namespaces of `lab up --tun`, across six routers."""

import json
import random
import subprocess
import time

import pytest

from support.hosts import DNS_ANSWER, Host
from support.lab import Lab

LINK_MTU = 1500
LOOPBACK_MTU = 65536
DEVICE_MTU = 1404
ROTATION_PERIOD_S = 10
IPERF_PORT = 5201

for_each_version = pytest.mark.parametrize("version", [4, 6])


def set_loopback_mtu(mtu):
    subprocess.run(["ip", "link", "set", "lo", "mtu", str(mtu)], check=True)


def count_fragments_between_routers():
    output = subprocess.check_output(["nstat", "-asz", "--json", "IpFragCreates"])
    return json.loads(output)["kernel"]["IpFragCreates"]


@pytest.fixture(scope="module")
def lab(is_isolated, tmp_path_factory):
    if not is_isolated:
        pytest.skip("creating TUN devices needs root")
    set_loopback_mtu(LINK_MTU)
    try:
        with Lab(tmp_path_factory.mktemp("tun") / "lab") as lab:
            lab.up("--shape", "2x1x1", "--skew-ms", 500, "--workers", 2, "--tun")
            yield lab
    finally:
        set_loopback_mtu(LOOPBACK_MTU)


@pytest.fixture
def hosts(lab):
    """A client and a server under different top-level alliances."""
    return [Host(member.namespace, member.host_addresses) for member in lab.list_nodes("member")]


@pytest.fixture
def served_file(hosts, tmp_path):
    path = tmp_path / "served"
    path.write_bytes(random.randbytes(24_000_000))
    with hosts[1].start_http_server(tmp_path):
        yield path


@for_each_version
@pytest.mark.parametrize("payload_size", [56, 1472, 20_000])
def test_ping_is_answered_also_in_fragments(hosts, version, payload_size):
    client, server = hosts
    assert " 1 received" in client.ping(server.addresses[version], "-s", payload_size)


@for_each_version
def test_oversized_packet_is_refused_with_the_mtu(hosts, version):
    client, server = hosts
    output = client.ping(server.addresses[version], "-M", "do", "-s", 1450, check=False)
    assert "too long" in output and str(DEVICE_MTU) in output


@for_each_version
def test_traceroute_reaches_destination(hosts, version):
    client, server = hosts
    assert client.trace_route(server.addresses[version]) == [server.addresses[version]]


@for_each_version
def test_dig_is_answered(hosts, version):
    client, server = hosts
    with server.start_dns_server():
        assert client.query_dns(server.addresses[version]) == DNS_ANSWER


@pytest.mark.asan
@for_each_version
def test_curl_downloads_intact_file(hosts, version, served_file, tmp_path):
    client, server = hosts
    client.run(*server.make_download_command(version, served_file, tmp_path / "copy"))
    assert (tmp_path / "copy").read_bytes() == served_file.read_bytes()


@for_each_version
def test_iperf3_runs_without_fragments_or_checksum_errors(hosts, version):
    client, server = hosts
    fragment_count = count_fragments_between_routers()
    with server.start_server(IPERF_PORT, "iperf3", "--server"):
        output = client.run("iperf3", "--client", server.addresses[version], "--parallel", 4,
                            "--bidir", "--time", 2, "--json")
    totals = json.loads(output)["end"]
    assert totals["sum_received"]["bytes"] > 0 < totals["sum_received_bidir_reverse"]["bytes"]
    assert [host.read_counter("TcpInCsumErrors") for host in hosts] == [0, 0]
    assert count_fragments_between_routers() == fragment_count


def test_transfer_survives_rotations_and_border_kill(lab, hosts, served_file, tmp_path):
    client, server = hosts
    region = lab.list_nodes("member")[1].alliance
    initial_counts = {node.name: node.forwarded_count for node in lab.list_nodes("border", region)}
    with client.start(*server.make_download_command(4, served_file, tmp_path / "copy"),
                      "--limit-rate", "1M") as curl:
        time.sleep(ROTATION_PERIOD_S / 2)
        busiest_border = max(lab.list_nodes("border", region),
                             key=lambda node: node.forwarded_count - initial_counts[node.name])
        lab.kill(busiest_border)
        assert curl.poll() is None, "the transfer ended before the border did"
        assert curl.wait() == 0
    assert (tmp_path / "copy").read_bytes() == served_file.read_bytes()


def test_restarted_router_serves_the_same_namespace(lab, hosts):
    client, server = hosts
    router = lab.list_nodes("member")[1]
    with server.start_dns_server():
        lab.kill(router)
        assert " 0 received" in client.ping(server.addresses[4], check=False)
        lab.start(router)
        lab.wait_until_ready()
        assert client.query_dns(server.addresses[4]) == DNS_ANSWER
