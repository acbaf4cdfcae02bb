"""Silently drops some of a router's tagged datagrams. Its control connections stay up."""

import contextlib
import uuid

from support.firewall import run_nft
from support.tools import run_tool

INCOMING, OUTGOING = ("incoming",), ("outgoing",)
# The directions that each fault affects, and the nftables match of the datagrams that it drops.
LINK_FAULTS = {
    "drop_incoming": (INCOMING, ""),
    "drop_outgoing": (OUTGOING, ""),
    "drop_to_some_peers": (OUTGOING, "jhash ip daddr . udp dport mod 2 == 0"),
    "drop_some_source_ports": (INCOMING + OUTGOING, "jhash udp sport . udp dport mod 8 == 0"),
    "lose_1_percent": (INCOMING + OUTGOING, "numgen random mod 100 == 0"),
    "lose_10_percent": (INCOMING + OUTGOING, "numgen random mod 10 == 0"),
    "limit_rate": (INCOMING, "limit rate over 128 kbytes/second"),
    "narrow_path": (INCOMING, "ip length > 1400"),
}
# These cost no packet even on the link of a member's only router.
RECOVERABLE_LINK_FAULTS = ("drop_some_source_ports", "lose_1_percent")
IS_TAGGED = "meta l4proto udp @th,64,4 != 4 @th,64,4 != 6"
# A drop in the output hook would fail the sender's system call, so a datagram is sent to this port.
DISCARD_PORT = 9
MAX_GSO_SEGMENT_COUNT = 65535


@contextlib.contextmanager
def apply_rule(hook, rule):
    table = f"inet fault_{uuid.uuid4().hex}"
    run_nft(f"table {table} {{ chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}; }}")
    yield
    run_nft(f"delete table {table}")


def close_discard_port():
    """Every host of the lab needs this context, or it would answer dropped datagrams with ICMP."""
    return apply_rule("input", f"udp dport {DISCARD_PORT} drop")


@contextlib.contextmanager
def segment_loopback_batches():
    """Makes the input hook see each datagram of a segmented send, and so its real size."""
    run_tool("ip", "link", "set", "lo", "gso_max_segs", "1")
    yield
    run_tool("ip", "link", "set", "lo", "gso_max_segs", str(MAX_GSO_SEGMENT_COUNT))


@contextlib.contextmanager
def inject_link_fault(kind, router, group_id):
    """`group_id` is the Unix group that only `router` has."""
    directions, match = LINK_FAULTS[kind]
    address, port = router.outside
    rules = {
        "incoming": ("input", f"ip daddr {address} udp dport {port} {IS_TAGGED} {match} drop"),
        "outgoing": ("output",
                     f"meta skgid {group_id} {IS_TAGGED} {match} udp dport set {DISCARD_PORT}")}
    with contextlib.ExitStack() as stack:
        if kind == "narrow_path":
            stack.enter_context(segment_loopback_batches())
        for direction in directions:
            stack.enter_context(apply_rule(*rules[direction]))
        yield
