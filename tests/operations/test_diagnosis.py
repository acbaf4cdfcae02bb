"""`router status`, `explain`, drop samples and the dissector, against what real packets do."""

import itertools
import json
import struct

import pytest

from support import protocol
from support.packets import build_udp_packet
from support.program import REPOSITORY_ROOT, run_zanmere
from support.sockets import bind_receiver, send_datagrams
from support.tools import run_tool
from support.traffic import Traffic
from support.verdicts import assert_passed, build_udp_packets, reload_member_settings
from support.waiting import wait_until

DISSECTOR = REPOSITORY_ROOT / "packaging/wireshark/zanmere.lua"
NON_MEMBER = "203.0.113.1"


def query_router(lab, node, *command):
    return json.loads(run_zanmere(*command, lab.get_config_path(node), "--json").stdout)


def read_drop_samples(lab, node, *fields):
    """Returns the values of tshark's `fields` for each sample, by the sample's comment."""
    capture = lab.directory / "drops.pcapng"
    run_zanmere("router", "drops", lab.get_config_path(node), "--output", capture)
    assert capture.stat().st_mode & 0o077 == 0
    output = run_tool("tshark", "-n", "-X", f"lua_script:{DISSECTOR}", "-r", capture, "-Tfields",
                      *(f"-e{field}" for field in ("frame.comment", *fields)))
    samples = {}
    for comment, *values in (line.split("\t") for line in output.splitlines()):
        samples.setdefault(comment, []).append(values)
    return samples


def test_status_shows_leases_peers_and_their_clocks(lab):
    lab.up("--shape", "1x2x1")
    member, remote = lab.list_nodes("member")
    skewed, dead, _ = lab.list_nodes("border", member.alliance)
    lab.set_clock_offset(skewed, 700)
    lab.kill(dead)

    def are_peers_reported():
        status = query_router(lab, member, "router", "status")
        peers = {peer["name"]: peer for peer in status["peers"]}
        return (peers[dead.name]["live"] is False and peers[skewed.name]["live"]
                and peers[skewed.name]["clock_offset_seconds"] == pytest.approx(0.7, abs=0.2))

    with Traffic([member, remote]):
        wait_until(are_peers_reported, "the status has the dead and the skewed peer")

    [alliance] = query_router(lab, member, "router", "status")["alliances"]
    assert alliance["revision"] == lab.read_registry(member.alliance)["revision"]
    assert alliance["endpoint"] == "{}:{}".format(*member.outside)
    assert 0 < alliance["lease_remaining_seconds"] <= 15
    assert member.name in run_zanmere("router", "status", lab.get_config_path(skewed)).stdout
    result = run_zanmere("router", "status", lab.get_config_path(dead), expected_status=1)
    assert "no answer" in result.stderr


@pytest.mark.asan
def test_explain_predicts_what_happens_to_packets(lab):
    lab.up("--shape", "1x2x1")
    member, remote = lab.list_nodes("member")
    addresses = [member.get_address(), remote.get_address(), NON_MEMBER]
    receivers = {"deliver": member.deliver, "upstream": member.upstream, "tag": remote.deliver}
    ports = {"inside": member.inside, "outside_bare": member.outside}

    for source, destination, arrival in itertools.product(addresses, addresses, ports):
        verdict = query_router(lab, member, "explain", source, destination)["arrivals"][arrival]
        packet = build_udp_packet(source, destination)
        if verdict["action"] == "drop":
            series = f'zanmere_dropped_packets_total{{reason="{verdict["drop_reason"]}"}}'
            count = member.fetch_metrics()[series]
            send_datagrams(ports[arrival], packet)
            wait_until(lambda: member.fetch_metrics()[series] == count + 1, f"{verdict} happens")
        else:
            with bind_receiver(receivers[verdict["action"]]) as receiver:
                send_datagrams(ports[arrival], packet)
                assert receiver.recv(2048) == packet

    border = lab.list_nodes("border", member.alliance)[0]
    explanation = query_router(lab, border, "explain", *addresses[:2])
    assert explanation["source_owner"] == member.name
    assert ({hop["router"] for hop in explanation["arrivals"]["outside_tagged"]["next_hops"]}
            == {node.name for node in lab.list_nodes("border", remote.alliance)})
    result = run_zanmere("explain", NON_MEMBER, "2001:db8::1", lab.get_config_path(member),
                         expected_status=1)
    assert "different IP versions" in result.stderr


@pytest.mark.asan
def test_tshark_decodes_rate_limited_drop_samples(lab):
    lab.up("--shape", "1x1x2", "--borders", 1)
    member, victim = lab.list_nodes("member")
    ipv4_packet = build_udp_packet(victim.get_address(), member.get_address())
    ipv6_packet = build_udp_packet(victim.get_address(6), member.get_address(6))
    header = struct.pack("!BBBBIQQI12s", protocol.DATA, 5, 0x21, 0, 77, 1, 2, 99, b"tag")
    stamp = protocol.build_stamp(0, lane=5, counter=7)
    flood_count = 200

    send_datagrams(member.outside, header + stamp + ipv6_packet + bytes(3),
                   *[ipv4_packet] * flood_count, b"text")
    wait_until(lambda: lab.get_node(member).drop_counts["malformed"], "the last datagram arrives")

    samples = read_drop_samples(lab, member, "ip.src", "ipv6.src", "zanmere.sender",
                                "zanmere.sender_seed", "zanmere.sequence", "zanmere.stamp.counter",
                                "zanmere.padding")
    assert samples["expired_timestamp from outside"] == [
        ["0.0.0.0", str(victim.get_address(6)), "77", "2", "99", "7", "000000"]]
    assert samples["missing_tag from outside"][0][0] == str(victim.get_address())
    assert len(samples["missing_tag from outside"]) <= 16
    assert len(samples["malformed from outside"]) == 1


def test_tshark_decodes_the_datagrams_of_running_routers(require_namespaces, lab):
    lab.up("--shape", "1x2x1")
    member, remote = lab.list_nodes("member")

    def capture_fields(first_byte, *fields):
        output = run_tool("tshark", "-n", "-X", f"lua_script:{DISSECTOR}", "-ilo", "-c10",
                          "-f", f"udp dst port {member.outside[1]} and udp[8] = {first_byte}",
                          "-Tfields", *(f"-e{field}" for field in fields))
        return [line.split("\t") for line in output.splitlines()]

    with Traffic([member, remote]):
        acknowledgements = capture_fields(protocol.ACKNOWLEDGEMENT, "zanmere.acknowledgement.ready",
                                          "zanmere.acknowledgement.workers", "zanmere.nonce")
        datagrams = capture_fields(protocol.DATA, "frame.protocols", "zanmere.data_key")

    # A ready router sends 1 plus its utilization in percent.
    assert all(1 <= int(ready) <= 101 for ready, _, _ in acknowledgements)
    assert [worker_count for _, worker_count, _ in acknowledgements] == ["1"] * 10
    assert datagrams and all(":zanmere:ip" in protocols for protocols, _ in datagrams)
    assert {has_data_key for _, has_data_key in datagrams} == {"1"}
    assert {int(nonce, 16) for _, _, nonce in acknowledgements} <= {
        border.read_nonce() for border in lab.list_nodes("border", member.alliance)}


@pytest.mark.parametrize("version, destination", [(4, "203.0.113.1"), (6, "2001:db8:200::1")])
def test_explanation_matches_the_delivery_to_a_customer(lab, version, destination):
    lab.up("--shape", "1x1x2", "--borders", 1)
    member, other_member = lab.list_nodes("member")
    reload_member_settings(lab, member, customer_prefixes=["203.0.113.0/24", "2001:db8:200::/48"])
    source = other_member.get_address(version)

    assert_passed(member.outside, member.deliver, build_udp_packets(source, destination))

    result = run_zanmere("explain", "--json", source, destination, lab.get_config_path(member))
    assert json.loads(result.stdout)["arrivals"]["outside_bare"]["action"] == "deliver"
