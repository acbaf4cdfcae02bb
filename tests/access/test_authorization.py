"""What each kind of credential can read and change. An administrator's request is the control."""

import contextlib
import json
import uuid

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from support.control import (CHANGE_REFUSED, Change, ControlConnection, Message, encode_prefix,
                             encode_public_key, sign_request)
from support.waiting import wait_until

pytestmark = pytest.mark.asan

REGION = "/t0/r0"
UNUSED_ENDPOINT = [bytes([127, 0, 0, 1]), 9]


def query_leader(lab, alliance, key, request, reply_type):
    """Returns the reply's fields, or None if the leader denies access."""
    while True:
        with ControlConnection(lab.wait_for_leader(alliance).find_control_endpoint(), key) as link:
            link.send(*request)
            message_type, fields = link.receive_reply(reply_type, Message.REDIRECT)
        if message_type != Message.REDIRECT:
            return fields


def is_change_saved(lab, alliance, key, change_type, *fields):
    request = Message.CHANGE_REQUEST, *sign_request(
        key or Ed25519PrivateKey.generate(), lab.read_alliance_id(alliance), uuid.uuid4().hex,
        [[change_type, fields]])
    reply = query_leader(lab, alliance, key, request, Message.CHANGE_REPLY)
    return reply is not None and reply[0] != CHANGE_REFUSED


def list_servers(lab, alliance):
    return lab.list_nodes("replica", alliance) + lab.list_nodes("border", alliance)


def test_member_changes_only_itself(lab):
    lab.up("--shape", "1x1x2")
    member, victim = lab.list_nodes("member")
    witness = lab.list_nodes("border", REGION)[0]
    key = lab.read_key(member)
    signing_keys = [encode_public_key(Ed25519PrivateKey.generate()) for _ in range(3)]
    exchange_keys = [encode_public_key(X25519PrivateKey.generate()) for _ in range(2)]
    changes = [
        (Change.ROTATE_SEED, victim.name),
        (Change.ROTATE_SEED, None),
        (Change.UPDATE_PREFIXES, member.name, 0, [encode_prefix(victim.get_address())]),
        (Change.UPDATE_PREFIXES, victim.name, 1, [encode_prefix(victim.prefixes[1])]),
        (Change.ADD_ROUTER, victim.name,
         ["second", signing_keys[0], exchange_keys[0], UNUSED_ENDPOINT, None]),
        (Change.UPDATE_ROUTER, "second", exchange_keys[1]),
        (Change.REVOKE_ROUTER, "second"),
        (Change.REMOVE_PARTICIPANT, victim.name),
        (Change.UPDATE_ROUTER, witness.name, None, None, None, True),
        (Change.DECLARE_WITNESS, witness.name, True),
        (Change.ADD_ADMINISTRATOR, ["attacker", signing_keys[1], None]),
        (Change.REPLACE_REPLICA, 0, [signing_keys[2], UNUSED_ENDPOINT]),
    ]

    assert is_change_saved(lab, REGION, key, Change.ROTATE_SEED, member.name)
    for change in changes:
        assert not is_change_saved(lab, REGION, key, *change)
        assert is_change_saved(lab, REGION, lab.read_administrator_key(), *change)


def test_border_changes_only_itself_in_both_alliances(lab):
    lab.up("--shape", "1x1x1")
    border, sibling, _ = lab.list_nodes("border", REGION)
    key = lab.read_key(border)
    exchange_key = encode_public_key(X25519PrivateKey.generate())

    for alliance, participant in ((REGION, "@edge"), ("/t0", "r0")):
        assert not is_change_saved(lab, alliance, key, Change.ROTATE_SEED, participant)
        for fields in ([None, None, None, True], [exchange_key], [None, UNUSED_ENDPOINT],
                       [None, None, UNUSED_ENDPOINT]):
            for router in (sibling, border):
                change = Change.UPDATE_ROUTER, router.name, *fields
                assert is_change_saved(lab, alliance, key, *change) == (router == border), change


def test_outsider_reads_and_changes_nothing(lab):
    lab.up("--shape", "1x2x1")
    member, remote_member = lab.list_nodes("member")
    cases = [(REGION, None), (REGION, Ed25519PrivateKey.generate()),
             (REGION, lab.read_key(remote_member)), ("/t0", lab.read_key(member)),
             ("/", lab.read_key(lab.list_nodes("replica", REGION)[0]))]
    read_ledger = (Message.LEDGER_REQUEST, False), Message.LEDGER_REPLY

    def can_watch(server, alliance, key):
        with ControlConnection(server.find_control_endpoint(), key) as link:
            link.send_watch(lab.read_alliance_id(alliance))
            return link.receive_reply(Message.STATE_UPDATE)[0] == Message.STATE_UPDATE

    assert query_leader(lab, REGION, lab.read_administrator_key(), *read_ledger)
    for server in [lab.wait_for_leader(REGION), *lab.list_nodes("border", REGION)]:
        assert can_watch(server, REGION, lab.read_key(member))
    for alliance, key in cases:
        assert not query_leader(lab, alliance, key, *read_ledger)
        assert not is_change_saved(lab, alliance, key, Change.ROTATE_SEED, None)
        assert not any(can_watch(server, alliance, key) for server in list_servers(lab, alliance))


@pytest.mark.parametrize("message", [
    (Message.REPLICA_HELLO,), (Message.CONSENSUS, b"\x01"), (Message.CONFIRMATION, 99),
    (Message.REVOCATION, [9, 99]), (Message.CHILD_REPORT, [[1, 99], [1, 99]]),
], ids=lambda message: message[0].name)
def test_member_that_impersonates_a_replica_is_disconnected(lab, message):
    lab.up("--shape", "1x1x1")
    key = lab.read_key(lab.list_nodes("member")[0])

    for server in list_servers(lab, REGION):
        with ControlConnection(server.find_control_endpoint(), key) as link:
            link.send_watch(lab.read_alliance_id(REGION))
            link.send(*message)
            link.send(Message.LEASE_REQUEST, 1)
            assert link.receive_reply(Message.LEASE_REPLY) == (None, None), server
        assert server.is_ready()


def test_member_that_impersonates_a_witness_confirms_no_removal(lab):
    lab.up("--shape", "1x1x4")
    removed, *members = lab.list_nodes("member")
    witnesses = lab.list_nodes("border", REGION)
    lab.pause(*witnesses)
    lab.administer(REGION, "member", "remove", removed, "--timeout", 5, expected_status=3)
    listing = lab.read_registry(REGION, "--verbose")

    for member in members:
        endpoint = lab.wait_for_leader(REGION).find_control_endpoint()
        with ControlConnection(endpoint, lab.read_key(member)) as link:
            link.send_watch(lab.read_alliance_id(REGION))
            link.send(Message.ACKNOWLEDGEMENT, [listing["incarnation"], listing["revision"]], 0)
            link.send(Message.LEASE_REQUEST, 1)
            assert link.receive_reply(Message.LEASE_REPLY)[0] == Message.LEASE_REPLY
            assert lab.read_members(REGION)[removed.name]["state"] == "removing"

    lab.resume(*witnesses)
    wait_until(lambda: removed.name not in lab.read_members(REGION), "the removal is confirmed")


def test_removal_ends_open_sessions_without_a_newer_state(lab):
    lab.up("--shape", "1x1x2")
    removed = lab.list_nodes("member")[0]
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(
            ControlConnection(server.find_control_endpoint(), lab.read_key(removed)))
            for server in list_servers(lab, REGION)]
        for link in links:
            link.send_watch(lab.read_alliance_id(REGION))
            link.send(Message.LEASE_REQUEST, 1)
            assert link.receive_reply(Message.LEASE_REPLY)[0] == Message.LEASE_REPLY

        removal = json.loads(lab.administer(REGION, "member", "remove", removed, "--json").stdout)

        # Requests continue, so no idle timeout can be what ends a session.
        wait_until(lambda: not any([link.send(Message.LEASE_REQUEST, 2) for link in links]),
                   "every server has closed its session", interval_s=0.5)
        for link in links:
            for message_type, fields in link.receive_messages():
                if message_type == Message.STATE_UPDATE:
                    (_, (_, revision), *_), *_ = fields
                    assert revision < removal["revision"]
