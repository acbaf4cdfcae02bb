"""The tag protocol, implemented from docs/protocol.md alone."""

import hmac
import struct
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

DATA, ACKNOWLEDGEMENT, PROBE, FRAGMENT = range(0x20, 0x24)
STAMP_SIZE = 8
RESENT, DIVERTED = 1 << 62, 1 << 61
RESEND_COUNT_MASK = 7 << 55
PERIOD_NS = 10_000_000_000
FOR_EDGE, DATA_KEY = 1, 4
NONCE_RECORD = struct.Struct("!BHQ")
HEADER = struct.Struct("!BBBBIQQI")
TAG_SIZE = 12
AUTHENTICATED_HEADER, NONCE = slice(0, 16), slice(16, 28)
TAG, PAYLOAD = slice(28, 40), slice(40, None)


class Header(NamedTuple):
    version_and_type: int
    queue: int
    selectors: int
    flags: int
    sender: int
    timestamp_ns: int
    stream: int
    sequence: int

    @property
    def is_for_edge(self):
        return self.flags & FOR_EDGE != 0


class Seed(NamedTuple):
    router_id: int
    selector: int
    exchange_key: bytes
    salt: bytes


def select_sending_seed(router):
    """`router` is an entry of `member list --json --verbose`."""
    seeds = router["seeds"]
    seed = next((seed for seed in seeds if seed["phase"] == "active"), seeds[0])
    return Seed(router["id"], seed["selector"], bytes.fromhex(seed["exchange_key"]),
                bytes.fromhex(seed["salt"]))


def derive_pair_seed(private_key, alliance_id, own_seed, peer_seed):
    low, high = sorted([own_seed, peer_seed])
    info = (b"zanmere pair seed 1" + struct.pack("!II", low.router_id, high.router_id)
            + low.salt + high.salt)
    secret = private_key.exchange(X25519PublicKey.from_public_bytes(peer_seed.exchange_key))
    return HKDF(SHA256(), 32, alliance_id, info).derive(secret)


def derive_epoch_key(pair_seed, sender_id, timestamp_ns):
    message = b"zanmere epoch key 1" + struct.pack("!IQ", sender_id, timestamp_ns // PERIOD_NS)
    return hmac.digest(pair_seed, message, "sha256")[:16]


def derive_data_key(pair_seed, sender_id, timestamp_ns, receiver_nonce):
    fields = struct.pack("!IQQ", sender_id, timestamp_ns // PERIOD_NS, receiver_nonce)
    return hmac.digest(pair_seed, b"zanmere data key 1" + fields, "sha256")[:16]


def build_nonce_record(receiver_nonce):
    return NONCE_RECORD.pack(2, 8, receiver_nonce)


def build_stamp(timestamp_ns, lane, counter, flags=0):
    slot = (timestamp_ns >> 24) % 2**14
    return struct.pack("!Q", 1 << 63 | flags | slot << 40 | lane << 32 | counter)


def parse_header(datagram):
    return Header(*HEADER.unpack_from(datagram))


def compute_tag(pair_seed, datagram, receiver_nonce=None):
    """Returns the tag that belongs in `datagram`, whatever its tag field holds."""
    header = parse_header(datagram)
    inputs = pair_seed, header.sender, header.timestamp_ns
    cipher = AESGCM(derive_data_key(*inputs, receiver_nonce) if header.flags & DATA_KEY
                    else derive_epoch_key(*inputs))
    data = datagram[AUTHENTICATED_HEADER] + datagram[PAYLOAD]
    return cipher.encrypt(datagram[NONCE], b"", data)[:TAG_SIZE]


def replace_tag(datagram, tag):
    return datagram[:TAG.start] + tag + datagram[PAYLOAD]


def seal_datagram(pair_seed, header, payload, receiver_nonce=None):
    datagram = HEADER.pack(*header) + bytes(TAG_SIZE) + payload
    return replace_tag(datagram, compute_tag(pair_seed, datagram, receiver_nonce))
