"""A revocation that has ended must not affect a later departure of the router's member."""

import time

import pytest
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from support.flows import create_bare_flow
from support.node import format_endpoint
from support.program import run_zanmere
from support.traffic import Traffic

REVOCATION_DURATION_S = 2
OBSERVATION_DURATION_S = 15


@pytest.mark.long
@pytest.mark.parametrize("is_revoked, is_replica_killed", [
    pytest.param(False, True, id="control"), (True, False), (True, True)])
def test_readded_router_passes_native_traffic_after_leave(
        lab, tmp_path, is_revoked, is_replica_killed):
    lab.up("--shape", "1x1x3")
    member = lab.get_node("t0-r0-m0")
    if is_revoked:
        public_file = tmp_path / "router.toml"
        run_zanmere("identity", "export", "router",
                    lab.get_config_path(member).with_name("identity"), public_file,
                    "--name", member, "--outside", format_endpoint(*member.outside))
        lab.administer(member.alliance, "router", "revoke", member)
        time.sleep(REVOCATION_DURATION_S)
    if is_replica_killed:
        # `ReplicaEvidence` searches the replicas' statements in the order of their keys.
        lab.kill(min(lab.list_nodes("replica", member.alliance), key=lambda replica: (
            lab.read_key(replica).public_key().public_bytes(Encoding.Raw, PublicFormat.Raw))))
    if is_revoked:
        lab.administer(member.alliance, "router", "add", member, public_file)
        lab.wait_until_ready(member)
    flow = create_bare_flow(member.outside, "192.0.2.1", member.get_address(), member.name)
    with Traffic([member], [flow]) as traffic:
        lab.administer(member.alliance, "member", "leave", member, "--timeout", 90)
        time.sleep(OBSERVATION_DURATION_S)
    traffic.report.assert_delivered()
