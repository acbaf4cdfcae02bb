"""Further senders and transfers, across alliances."""

import ipaddress

import pytest

from support.administration import Alliance
from support.flows import create_bare_flow
from support.internet import accepts_untagged, is_delivered
from support.traffic import Traffic

PREFIX = "198.51.100.0/24"
ADDRESS = "198.51.100.1"


def list_senders(lab, source, receiver):
    """Returns the other members whose packets from `source` reach `receiver`."""
    return [member.name for member in lab.list_nodes("member")
            if member != receiver and is_delivered(lab, member.inside, source, receiver)]


@pytest.mark.asan
def test_only_the_members_with_a_share_send(federation):
    owner, neighbour, first, remote = federation.list_nodes("member")
    second = federation.join("second", first.alliance)
    federation.wait_until_ready(second)
    shared, other = ipaddress.ip_network(owner.prefixes[0]).subnets()
    for sender in (first, second):
        federation.run("share", shared, "--with", sender)
    for receiver in (neighbour, remote):
        assert list_senders(federation, shared[1], receiver) == [owner.name, first.name, "second"]
    assert list_senders(federation, other[1], remote) == [owner.name]
    assert is_delivered(federation, first.inside, shared[2], owner)
    assert not accepts_untagged(federation, shared[1], remote)

    federation.run("unshare", shared, "--with", first)
    assert list_senders(federation, shared[1], neighbour) == [owner.name, "second"]
    federation.run("unshare", shared, "--with", second)
    assert list_senders(federation, shared[1], remote) == [owner.name]
    assert "shared" not in federation.administer("/", "prefix", "list").stdout
    for prefix, sender in ((PREFIX, first), (shared, owner), (shared, "absent")):
        federation.run("share", prefix, "--with", sender, expected_status=1)


def test_share_does_not_pass_to_the_next_owner(federation):
    owner, _, sender, remote = federation.list_nodes("member")
    federation.run("share", owner.prefixes[0], "--with", sender)
    federation.administer(owner.alliance, "member", "remove", owner)
    federation.administer(owner.alliance, "member", "add", "next", "--prefix", owner.prefixes[0])
    assert not is_delivered(federation, sender.inside, owner.get_address(), remote)


@pytest.mark.parametrize("is_portable", [pytest.param(True, marks=pytest.mark.asan), False])
def test_transfer_loses_nothing_and_stays_protected(federation, is_portable):
    owner = federation.join("owner", "/t0/r0", *[PREFIX] * is_portable)
    prefix = ipaddress.ip_network(owner.prefixes[0])
    nested = federation.join("nested", "/t0/r0", list(prefix.subnets())[1])
    federation.wait_until_ready()
    members = federation.list_nodes("member")
    local, neighbour, far, remote, *_ = members
    receivers = (local, neighbour, far, owner)
    flows = [create_bare_flow(sender.inside, sender.get_address(), prefix[1], owner.name)
             ._replace(other_receivers=tuple(map(str, receivers))) for sender in members[:4]]
    flows += [create_bare_flow(remote.inside, remote.get_address(), nested.get_address(), "nested"),
              create_bare_flow(nested.inside, nested.get_address(), far.get_address(), far.name)]
    flows += [create_bare_flow(target, prefix[1], far.get_address(), None)
              for target in (far.outside, remote.inside, nested.inside)]
    with Traffic(members, flows) as traffic:
        for receiver in receivers:
            federation.run("transfer", prefix, "--to", receiver)
            assert [member for member in federation.list_nodes("member")
                    if str(prefix) in member.prefixes] == [receiver]
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()
    deliveries = traffic.report.deliveries[flows[3].template]
    assert {delivery.receiver for delivery in deliveries} == set(map(str, receivers))
    assert list_senders(federation, prefix[1], remote) == [owner.name]


def test_transfer_waits_until_it_cuts_off_no_third_member(federation):
    owner = federation.join("owner", "/t0/r0", PREFIX)
    nested = federation.join("nested", "/t0/r0", "198.51.100.128/25")
    sender, _, receiver, remote, *_ = federation.list_nodes("member")
    federation.run("share", "198.51.100.0/25", "--with", sender)
    for _ in ("nested member", "further sender"):
        result = federation.administer("/", "prefix", "transfer", "t1", PREFIX, "--timeout", "3",
                                       expected_status=3)
        assert "cut off" in result.stderr
        federation.administer("/", "prefix", "add", "t0", *nested.prefixes)
    federation.run("transfer", *owner.prefixes, "--to", receiver)
    assert list_senders(federation, ADDRESS, remote) == [sender.name, receiver.name]
    assert list_senders(federation, nested.get_address(), remote) == ["nested"]


def test_prepared_transfer_lets_both_send_and_keeps_exclusions(federation):
    owner = federation.join("owner", "/t0/r0", PREFIX)
    federation.administer("/t0/r0", "prefix", "exclude", owner, "198.51.100.128/25")
    _, neighbour, receiver, remote, _ = federation.list_nodes("member")
    region = Alliance(federation, "/t1/r0")
    region.assert_refused("in the parent first", "prefix", "transfer", receiver, PREFIX)
    federation.administer("/", "prefix", "transfer", "t1", PREFIX)
    federation.administer("/t1", "prefix", "transfer", "r0", PREFIX)
    region.run("prefix", "transfer", receiver, PREFIX, "--prepare")
    federation.wait_until_ready()
    assert list_senders(federation, ADDRESS, neighbour) == [receiver.name, "owner"]
    for member in (owner, receiver):
        assert is_delivered(federation, member.outside, "203.0.113.1", member, ADDRESS)
    assert is_delivered(federation, remote.inside, remote.get_address(), owner)

    region.run("prefix", "transfer", receiver, PREFIX)
    assert list_senders(federation, ADDRESS, neighbour) == [receiver.name]
    assert accepts_untagged(federation, "198.51.100.129", remote)


def test_unshare_for_a_member_with_the_name_of_its_region(lab):
    lab.up("--shape", "1x2x1", "--borders", 1)
    owner, receiver = lab.list_nodes("member")
    sender = lab.join("r0", owner.alliance)
    lab.administer("/t0", "prefix", "share", "r0", owner.prefixes[0])
    lab.run("share", owner.prefixes[0], "--with", sender)
    lab.wait_until_ready(sender)
    lab.run("unshare", owner.prefixes[0], "--with", sender)
    assert list_senders(lab, owner.get_address(), receiver) == [owner.name]
