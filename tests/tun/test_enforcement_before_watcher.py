"""Exit 0 of `prefix add` means that the gateway's own address receives no spoofed packet."""

import signal
import time

import pytest

from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.network import parse_networks
from support.hosts import Host
from support.known_issues import SpoofedDeliveryError, check_no_spoofing, mark_known_issue

pytestmark = pytest.mark.long
CAUSE = "no change waits for the watcher"
(PREFIX,) = parse_networks("10.77.0.0/24")


@pytest.mark.parametrize("case", [
    "control",
    pytest.param("immediate",
                 marks=mark_known_issue(CAUSE, SpoofedDeliveryError, is_deterministic=False)),
    pytest.param("paused_watcher", marks=mark_known_issue(CAUSE, SpoofedDeliveryError))])
def test_enforced_loopback_address_is_guarded_when_the_command_returns(pair, case):
    gateway = pair.beta.gateway
    service = Host(gateway.host.namespace, [PREFIX[1]])
    spoofer = Host(pair.non_member.namespace, pair.alpha.host.addresses.values())
    gateway.host.run("ip", "address", "add", PREFIX[1], "dev", "lo")
    gateway.uplink.peer.add_route(PREFIX)
    gateway.upstream.announce_prefix(PREFIX)
    wait_for_deliveries(pair.non_member, service)
    if case == "paused_watcher":
        gateway.signal_watcher(signal.SIGSTOP)

    try:
        pair.alliance.administer("prefix", "add", pair.beta.name, PREFIX)
        time.sleep({"control": 1, "immediate": 0, "paused_watcher": 20}[case])
        check_no_spoofing(count_deliveries(spoofer, service))
    finally:
        gateway.signal_watcher(signal.SIGCONT)
