"""Exit 0 of `prefix add` means that the gateway's own address receives no spoofed packet."""

import signal
import time

import pytest

from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.network import parse_networks
from support.hosts import Host

pytestmark = pytest.mark.long
(PREFIX,) = parse_networks("10.77.0.0/24")


@pytest.mark.parametrize("case", ["control", "immediate", "paused_watcher"])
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
        assert count_deliveries(spoofer, service) == 0
    finally:
        gateway.signal_watcher(signal.SIGCONT)
