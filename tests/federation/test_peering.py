"""Two members of different top-level alliances exchange their packets without a border."""

import ipaddress
import json
import time

import pytest

from support import peering
from support.firewall import format_set
from support.flows import create_bare_flow, create_flows, create_spoofed_flows
from support.link_faults import drop_datagrams
from support.program import run_zanmere
from support.promises import PERIOD_S
from support.traffic import Traffic
from support.waiting import wait_until

PREFIX = ipaddress.ip_network("198.51.100.0/24")
NESTED_PREFIX = ipaddress.ip_network("198.51.100.64/26")


def read_peers(lab, member):
    return peering.read_peers(lab.get_config_path(member))


def wait_for_cause(lab, expected_cause, *members):
    peering.wait_for_cause(expected_cause, *map(lab.get_config_path, members))


def match_direct_datagrams(receivers):
    """The top bit of the sender's identifier marks a direct peer."""
    return f"udp dport {format_set(router.outside[1] for router in receivers)} @th,96,1 1"


def count_border_packets(lab):
    return sum(border.forwarded_count for border in lab.list_nodes("border"))


def measure_border_ratio(lab, members, flows, duration_s=1):
    """Returns the part of the packets of `flows` that passes the four borders."""
    first_count = count_border_packets(lab)
    with Traffic(members, flows) as traffic:
        time.sleep(duration_s)
    traffic.report.assert_delivered()
    return (count_border_packets(lab) - first_count) / 4 / traffic.report.count_sent()


def wait_for_direct_traffic(lab, members, flows):
    """A stall of a busy host causes timeouts, and those packets take the hierarchy."""
    wait_until(lambda: measure_border_ratio(lab, members, flows) == 0, "no packet passes a border")


def test_peering_lasts_through_a_cut_and_ends_with_unpeer(lab, require_namespaces):
    lab.up("--shape", "2x1x2", "--borders", 2, "--workers", 2, "--skew-ms", 500)
    first, neighbour, second, _ = lab.list_nodes("member")
    members = [first, second, lab.add_second_router(second)]
    lab.wait_until_ready()
    flows = create_flows([(first, second), (second, first)] * 4)
    assert read_peers(lab, first) == []
    lab.run("peer", first, first, expected_status=1)
    lab.run("peer", first, "nobody", expected_status=1)

    lab.peer(first, second)
    wait_for_cause(lab, None, *members)
    (peer,) = read_peers(lab, first)
    assert (peer["name"], peer["path"]) == (second.name, "direct")
    explanation = json.loads(run_zanmere("explain", first.get_address(), second.get_address(),
                                         lab.get_config_path(first), "--json").stdout)
    assert second.name in [hop["router"] for hop in explanation["arrivals"]["inside"]["next_hops"]]
    wait_for_direct_traffic(lab, members, flows)

    forward, backward = map(match_direct_datagrams, (members[1:], members[:1]))
    with Traffic(members, flows + create_spoofed_flows(first, second)) as traffic:
        for matches in [forward], [backward], [forward, backward]:
            with drop_datagrams(*matches):
                wait_for_cause(lab, "unreachable", first, second)
                traffic.wait_for_delivery()
            wait_for_cause(lab, None, first, second)
        lab.administer(first.alliance, "seed", "rotate", first)
        lab.run("unpeer", second, first)
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()
    assert read_peers(lab, first) == read_peers(lab, second) == []
    assert measure_border_ratio(lab, members, flows) > 0.9

    lab.run("peer", first, neighbour)
    assert read_peers(lab, first)[0]["cause"] == "same_region"


def test_addresses_of_a_peer_move_without_loss_and_its_removal_ends_its_traffic(lab):
    lab.up("--shape", "2x1x2", "--borders", 1)
    owner = lab.join("owner", "/t0/r0", PREFIX)
    near, _, remote, far, _ = members = lab.list_nodes("member")
    lab.wait_until_ready()
    lab.run("peer", owner, remote)

    # Neither a nested prefix nor a share attracts another member's packets.
    lab.administer(near.alliance, "prefix", "add", near, NESTED_PREFIX, "--force")
    lab.run("share", near.prefixes[0], "--with", owner)
    wait_for_cause(lab, None, owner, remote)
    flows = [
        create_bare_flow(remote.inside, remote.get_address(), NESTED_PREFIX[1], near.name),
        create_bare_flow(remote.inside, remote.get_address(), near.get_address(), near.name),
        create_bare_flow(owner.inside, near.get_address(), remote.get_address(), remote.name)]
    assert measure_border_ratio(lab, members, flows) > 0.9
    lab.administer(near.alliance, "prefix", "transfer", owner, NESTED_PREFIX)

    flow = create_bare_flow(remote.inside, remote.get_address(), PREFIX[1], owner.name)
    wait_for_direct_traffic(lab, members, [flow])
    with Traffic(members, [flow._replace(other_receivers=(far.name,))]) as traffic:
        lab.run("transfer", PREFIX, "--to", far)
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()

    lab.run("unpeer", owner, remote)
    lab.run("peer", near, remote)
    with Traffic(members, create_flows([(near, remote)])) as traffic:
        # The member's router keeps its lease, which its own registry renews.
        lab.administer("/t0", "member", "remove", "r0")
        removal_time = time.time()
        wait_for_cause(lab, "no_offer", remote)
        expiry_time = time.time()
        time.sleep(1)
    last_delivery_time = traffic.report.get_last_delivery_time(traffic.flows)
    assert last_delivery_time < min(expiry_time + 0.5, removal_time + 2 * PERIOD_S)


@pytest.mark.long
def test_traffic_stays_direct_without_any_registry(lab):
    lab.up("--shape", "2x1x2")
    first, _, second, _ = members = lab.list_nodes("member")
    lab.run("peer", first, second)
    lab.kill(*lab.list_nodes("replica"))
    flows = create_flows([(first, second), (second, first)])
    assert measure_border_ratio(lab, members, flows, duration_s=60) < 0.01
