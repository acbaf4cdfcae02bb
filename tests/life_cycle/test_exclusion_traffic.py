"""`prefix exclude` loses no packet to or from the addresses that it excludes."""

import pytest

from commands.test_recovery_evidence import start_lab
from support.flows import create_bare_flow
from support.internet import create_live_traffic
from support.waiting import DEFAULT_TIMEOUT_S

EXCLUDED_PREFIX = "10.1.0.128/25"
ADDRESS = "10.1.0.200"


@pytest.mark.parametrize("paused_alliance", ["/", "/south"], ids=["parent", "sibling"])
def test_exclusion_loses_no_packet_while_a_registry_is_down(lab, tmp_path, paused_alliance):
    region = start_lab(lab, tmp_path, a="/north", b="/north", c="/south")
    owner, *peers = members = [lab.get_node(name) for name in "abc"]
    flows = [create_bare_flow(owner.outside, "192.0.2.1", ADDRESS, "a")]
    for peer in peers:
        flows += [create_bare_flow(owner.inside, ADDRESS, peer.get_address(), peer.name),
                  create_bare_flow(peer.inside, peer.get_address(), ADDRESS, "a")]
    command = ("prefix", "exclude", "a", EXCLUDED_PREFIX, "--idempotency-key", "exclusion")
    replicas = lab.list_nodes("replica", paused_alliance)[:2]

    with create_live_traffic(members, flows) as traffic:
        lab.pause(*replicas)
        region.run(*command, "--timeout", 5, expected_status=3)
        lab.resume(*replicas)
        region.run(*command, "--timeout", DEFAULT_TIMEOUT_S)
        traffic.wait_for_delivery()
        region.run("prefix", "include", "a", EXCLUDED_PREFIX)

    traffic.report.assert_delivered()
