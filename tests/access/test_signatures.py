"""What running replicas do with requests and certificates that lack the right signatures."""

import tomllib

import msgpack
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from support.administration import Alliance
from support.control import (CHANGE_REFUSED, Change, ControlConnection, Message, encode_public_key,
                             sign_request)
from support.program import run_zanmere
from support.waiting import wait_until

REGION = "/t0/r0"
CERTIFICATE_FORMAT_VERSION = b"\x02"


@pytest.fixture
def region(lab):
    lab.up("--shape", "1x1x1")
    return Alliance(lab, REGION)


@pytest.mark.asan
def test_audit_verifies_the_requests_of_administrators_and_routers(region):
    (member,) = region.list_nodes("member")
    region.run("seed", "rotate", member)
    run_zanmere("router", "rotate-key", region.lab.get_config_path(member))

    entries = region.read_json("registry", "audit", "--verify")["entries"]

    assert [(entry["actor"], entry["signature"]) for entry in entries] == [
        ("@operator", "unsigned"), ("lab", "valid"), (member.name, "valid")]
    assert entries[-1]["actor_key"] == encode_public_key(region.lab.read_key(member)).hex()


@pytest.mark.asan
def test_request_for_another_alliance_or_with_a_wrong_signature_is_refused(region):
    lab = region.lab
    key, changes = lab.read_administrator_key(), [[Change.ROTATE_SEED, [None]]]
    genuine = sign_request(key, lab.read_alliance_id(REGION), "key", changes)
    foreign = sign_request(key, lab.read_alliance_id("/"), "key", changes)

    for request in foreign, (genuine[0], foreign[1]), genuine:
        with ControlConnection(lab.wait_for_leader(REGION).find_control_endpoint(), key) as link:
            link.send(Message.CHANGE_REQUEST, *request)
            _, (status, *_) = link.receive_reply(Message.CHANGE_REPLY)
        assert (status == CHANGE_REFUSED) == (request != genuine)


def test_hello_replaces_a_replica_only_with_two_signatures(region):
    lab = region.lab
    victim, *others = region.list_nodes("replica")
    keys = list(map(lab.read_key, others))
    alliance_id = bytes.fromhex(tomllib.loads(region.get_descriptor_file().read_text())["id"])
    replicas = [[encode_public_key(key), [bytes([127, 0, 0, 1]), port]]
                for port, key in enumerate([Ed25519PrivateKey.generate(), *keys], start=1)]
    fields = [alliance_id, [1, 99], bytes(32), 1, bytes(32), replicas, None]
    statement = CERTIFICATE_FORMAT_VERSION + msgpack.packb(["zanmere state", [*fields, []]])
    signatures = [[encode_public_key(key), key.sign(statement)] for key in keys]
    lab.kill(others[0])

    def send_hello(signature_count):
        with ControlConnection(victim.find_control_endpoint(), keys[0]) as link:
            link.send(Message.REPLICA_HELLO, alliance_id, 1,
                      [[], [*fields, signatures[:signature_count]]])
            assert link.receive_reply(Message.REPLICA_HELLO)[0] == Message.REPLICA_HELLO

    send_hello(signature_count=1)
    region.run("seed", "rotate", "--all")
    send_hello(signature_count=2)
    wait_until(lambda: "replaced" in victim.fetch_page("/readyz")[1], f"{victim} is replaced")


def test_help_of_seed_rotation_names_the_commands_for_stolen_keys():
    text = run_zanmere("seed", "rotate", "--help").stdout
    assert "router rotate-key" in text and "router revoke" in text and "Exit status" in text
