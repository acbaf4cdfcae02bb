"""The test vector of docs/protocol.md follows from the text of that page."""

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from support import protocol
from support.control import encode_public_key
from support.program import REPOSITORY_ROOT


def test_documented_results_match_the_independent_implementation():
    keys = [X25519PrivateKey.from_private_bytes(bytes([0, value]) + bytes(30)) for value in (1, 2)]
    seeds = [protocol.Seed(value + 1, 0, encode_public_key(key), bytes([value]) + bytes(15))
             for value, key in enumerate(keys, start=1)]
    header = protocol.Header(protocol.DATA, queue=0, selectors=0, flags=0, sender=2,
                             timestamp_ns=1_800_000_005 * 10**9, stream=0x0100030405060708,
                             sequence=0)
    payload = (protocol.build_stamp(header.timestamp_ns, lane=0, counter=1)
               + bytes.fromhex("4500001400000000001100000a0101010a010201"))

    pair_seed = protocol.derive_pair_seed(keys[0], b"\x01" + bytes(15), *seeds)
    epoch_key = protocol.derive_epoch_key(pair_seed, header.sender, header.timestamp_ns)
    datagram = protocol.seal_datagram(pair_seed, header, payload)

    nonce = 0x0102030405060708
    data_key = protocol.derive_data_key(pair_seed, header.sender, header.timestamp_ns, nonce)
    keyed_datagram = protocol.seal_datagram(pair_seed, header._replace(flags=protocol.DATA_KEY),
                                            payload, nonce)

    page = (REPOSITORY_ROOT / "docs/protocol.md").read_text()
    assert f"| Pair seed | `{pair_seed.hex()}` |" in page
    assert f"| Epoch key | `{epoch_key.hex()}` |" in page
    assert f"| Data key | `{data_key.hex()}` |" in page
    assert f"| Tag with flags 4 | `{keyed_datagram[protocol.TAG].hex()}` |" in page
    assert f"| Tag | `{datagram[protocol.TAG].hex()}` |" in page
