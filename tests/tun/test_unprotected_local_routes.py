"""The unprotected addresses of a `local` route bypass the router, whichever table has it."""

import pytest

from carrier.deliveries import count_deliveries, wait_for_deliveries
from carrier.network import parse_networks
from support.hosts import Host
from tun.test_local_route_tables import add_local_routes
from tun.test_nat import PUBLIC_PORT, SERVICE_PORT, add_rule, check_exchange

pytestmark = pytest.mark.long
(PREFIX,) = parse_networks("10.77.0.0/24")
TABLES = ["local", "main"]


def add_routed_prefix(pair, table):
    gateway = pair.beta.gateway
    add_local_routes(gateway, [PREFIX], table)
    gateway.uplink.peer.add_route(PREFIX)
    gateway.upstream.announce_prefix(PREFIX)
    service = gateway.downlink.addresses[4]
    add_rule(gateway, 4, "prerouting",
             f"ip daddr {PREFIX[2]} udp dport {PUBLIC_PORT} dnat to {service}:{SERVICE_PORT}")
    wait_for_deliveries(pair.non_member, Host(gateway.host.namespace, [service]))


@pytest.mark.parametrize("table", TABLES)
def test_service_behind_nat_answers(pair, table):
    gateway = pair.beta.gateway
    add_routed_prefix(pair, table)

    for client in pair.non_member, pair.alpha.host:
        check_exchange(client, 4, (str(PREFIX[2]), PUBLIC_PORT), gateway.host,
                       gateway.downlink.addresses[4])


@pytest.mark.parametrize("table", TABLES)
def test_address_is_reachable_without_nat(pair, table):
    add_routed_prefix(pair, table)

    service = Host(pair.beta.gateway.host.namespace, [PREFIX[1]])
    assert count_deliveries(pair.non_member, service) == 50
