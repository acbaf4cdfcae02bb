"""An unprotected loopback address of a gateway must be reachable from its upstream router."""

import pytest

from carrier.network import parse_networks
from support.waiting import wait_until


@pytest.mark.parametrize("address", [pytest.param("192.0.2.7", id="control"), "169.254.7.1"])
def test_upstream_router_reaches_an_unprotected_loopback_address(pair, address):
    gateway = pair.beta.gateway
    (prefix,) = parse_networks(address)
    gateway.host.run("ip", "address", "add", prefix, "dev", "lo")
    gateway.uplink.peer.add_route(prefix)

    wait_until(lambda: " 1 received" in gateway.uplink.peer.host.ping(address, check=False),
               "the gateway answers")
