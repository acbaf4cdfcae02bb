"""A raw client of the control protocol, for requests that the command line never makes."""

import datetime
import enum
import ipaddress
import socket
import ssl
import tempfile
import time

import msgpack
from cryptography import x509
from cryptography.hazmat.primitives import serialization

from support.waiting import DEFAULT_TIMEOUT_S

FORMAT_VERSION = b"\x02"
STATEMENT_FORMAT_VERSION = b"\x01"
LENGTH_SIZE = 4
PROTOCOL_VERSION = 5
RELEASE = [[0, 5, 0], PROTOCOL_VERSION]

Message = enum.IntEnum("Message", """
    WATCH STATE_UPDATE CONFIRMATION ACKNOWLEDGEMENT LEASE_REQUEST LEASE_REPLY REVOCATION
    CHILD_REPORT REPLICA_HELLO CONSENSUS REDIRECT ACCESS_DENIED CHANGE_REQUEST CHANGE_REPLY
    LEDGER_REQUEST LEDGER_REPLY ROUTER_REPORT REACHABILITY_REQUEST REACHABILITY_REPLY ENDORSEMENT
    STANDBY ATTESTATION_REQUEST ATTESTATION WITNESS_QUERY WITNESS_REPORT USAGE_REQUEST USAGE_REPLY
    SELECT_SERVICE VERSION_REFUSAL STATE_OFFER STATE_REQUEST POSITION_QUERY POSITION_REPORT
    """, start=0)

Change = enum.IntEnum("Change", """
    ADD_PARTICIPANT REMOVE_PARTICIPANT UPDATE_PREFIXES RELEASE_PREFIX ROTATE_SEED ADD_ROUTER
    REVOKE_ROUTER UPDATE_ROUTER DECLARE_WITNESS ADD_ADMINISTRATOR REVOKE_ADMINISTRATOR
    REPLACE_REPLICA ATTACH_PARENT DETACH_PARENT""", start=0)

CHANGE_REFUSED = 0


def encode_prefix(text):
    network = ipaddress.ip_network(text)
    return bytes([network.prefixlen]) + network.network_address.packed


def encode_public_key(private_key):
    return private_key.public_key().public_bytes(serialization.Encoding.Raw,
                                                 serialization.PublicFormat.Raw)


def sign_request(signing_key, alliance_id, idempotency_key, changes):
    """Returns the fields of a CHANGE_REQUEST."""
    statement = STATEMENT_FORMAT_VERSION + msgpack.packb(
        ["zanmere request", alliance_id, time.time_ns(), [idempotency_key, changes]])
    return statement, [encode_public_key(signing_key), signing_key.sign(statement)]


def sign_report(signing_key, parent_id, version, replica_keys):
    """Returns the fields of a CHILD_REPORT in which the grant of `version` is settled."""
    no_addresses = [[], []]
    report = [version, version, replica_keys, no_addresses, no_addresses, [no_addresses] * 2, []]
    statement = STATEMENT_FORMAT_VERSION + msgpack.packb(["zanmere report", parent_id, report])
    return report, signing_key.sign(statement), [], PROTOCOL_VERSION


def encode_frame(message_type, *fields):
    message = FORMAT_VERSION + msgpack.packb([message_type, fields])
    return len(message).to_bytes(LENGTH_SIZE, "big") + message


def create_tls_context(signing_key):
    """Returns a context that authenticates with `signing_key`, or not at all if that is None."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if signing_key:
        name, now = x509.Name.from_rfc4514_string("CN=test"), datetime.datetime.now()
        certificate = x509.CertificateBuilder(name, name, signing_key.public_key(), 1, now, now)
        pem = serialization.Encoding.PEM
        with tempfile.NamedTemporaryFile(buffering=0) as file:
            file.write(certificate.sign(signing_key, None).public_bytes(pem))
            file.write(signing_key.private_bytes(pem, serialization.PrivateFormat.PKCS8,
                                                 serialization.NoEncryption()))
            context.load_cert_chain(file.name)
    return context


class ControlConnection:
    def __init__(self, endpoint, signing_key):
        self.socket = create_tls_context(signing_key).wrap_socket(
            socket.create_connection(endpoint, DEFAULT_TIMEOUT_S))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._reader = self.socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._reader.close()
        self.socket.close()

    def send(self, message_type, *fields):
        return self.send_bytes(encode_frame(message_type, *fields))

    def send_bytes(self, data):
        """Returns False if the server has closed the connection."""
        try:
            self.socket.sendall(data)
            return True
        except (ConnectionError, ssl.SSLError):
            return False

    def send_watch(self, alliance_id):
        return self.send(Message.WATCH, alliance_id, [0, 0], bytes(32), False, RELEASE)

    def receive_messages(self):
        """Yields (type, fields) until the server closes the connection."""
        try:
            while size := int.from_bytes(self._reader.read(LENGTH_SIZE), "big"):
                if len(message := self._reader.read(size)) < size:
                    return
                message_type, fields = msgpack.unpackb(message.removeprefix(FORMAT_VERSION))
                yield Message(message_type), fields
        except (ConnectionError, ssl.SSLError):
            return

    def receive_reply(self, *expected_types):
        """Returns the next message of those types, or (None, None) after a denial or a close."""
        for message_type, fields in self.receive_messages():
            if message_type in expected_types:
                return message_type, fields
            if message_type in (Message.ACCESS_DENIED, Message.REVOCATION):
                break
        return None, None
