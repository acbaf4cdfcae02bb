"""Commands for a provider's addresses do not change who may send from a nested member's prefix."""

import pytest

from support.internet import is_delivered

PREFIX = "10.0.0.0/24"
NESTED_PREFIX = "10.0.0.192/26"
NESTED_ADDRESS = "10.0.0.193"


@pytest.mark.parametrize("has_nested_share", [False, True])
def test_share_of_a_provider_omits_the_nested_member(federation, has_nested_share):
    _, destination, provider_sender, customer_sender = federation.list_nodes("member")
    federation.wait_until_ready(federation.join("customer", "/t0/r0", NESTED_PREFIX))
    if has_nested_share:
        federation.run("share", NESTED_PREFIX, "--with", customer_sender)
    for path, participant in ("/", "t1"), ("/t1", "r0"), ("/t1/r0", provider_sender):
        federation.administer(path, "prefix", "share", participant, PREFIX)
    if has_nested_share:
        federation.run("unshare", NESTED_PREFIX, "--with", customer_sender)

    assert is_delivered(federation, provider_sender.inside, "10.0.0.1", destination)
    spoofed_count = sum(
        is_delivered(federation, provider_sender.inside, NESTED_ADDRESS, destination)
        for _ in range(20))
    assert spoofed_count == 0


@pytest.mark.parametrize("has_exclusion", [False, True])
def test_inclusion_keeps_the_share_of_a_transferred_prefix(federation, has_exclusion):
    provider, destination, sender, _ = federation.list_nodes("member")
    federation.wait_until_ready(federation.join("customer", "/t0/r0"))
    federation.run("share", PREFIX, "--with", sender)
    federation.administer("/t0/r0", "prefix", "transfer", "customer", NESTED_PREFIX)
    assert is_delivered(federation, sender.inside, NESTED_ADDRESS, destination)
    if has_exclusion:
        for action in "exclude", "include":
            federation.administer("/t0/r0", "prefix", action, provider, "10.0.0.16/28")

    assert is_delivered(federation, sender.inside, NESTED_ADDRESS, destination)
