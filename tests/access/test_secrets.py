"""No private key or pair seed leaves the identity directories."""

import base64
import stat

from cryptography.hazmat.primitives import serialization

from support.peer import Peer
from support.program import run_zanmere
from support.traffic import Traffic

REGION = "/t0/r0"


def list_encodings(secret):
    """The three Base64 forms cover every alignment of `secret` within longer data."""
    return [secret, secret.hex().encode(), secret.hex().upper().encode(),
            *(base64.b64encode(secret[offset:offset + 30]) for offset in range(3))]


def read_raw_key(path):
    return serialization.load_pem_private_key(path.read_bytes(), None).private_bytes(
        serialization.Encoding.Raw, serialization.PrivateFormat.Raw, serialization.NoEncryption())


def test_no_output_or_shared_file_holds_a_secret(lab):
    lab.up("--shape", "1x1x2", umask=0)
    members = [*lab.list_nodes("member"), lab.join("joiner", REGION)]
    with Traffic(members):
        lab.administer(REGION, "registry", "backup", lab.directory / "backup", umask=0)
    key_paths = list(lab.directory.rglob("*.pem"))
    secrets = list(map(read_raw_key, key_paths))
    secrets += Peer(lab, members[0]).pair_seeds.values()

    outputs = {path: path.read_bytes() for path in lab.directory.rglob("*")
               if path.is_file() and path not in key_paths}
    for node in lab.list_nodes():
        for page in "/metrics", "/readyz", "/status":
            outputs[f"{node}{page}"] = node.fetch_page(page)[1].encode()
    for command in ["member", "list", "--verbose"], ["registry", "status"], ["registry", "audit"]:
        outputs[" ".join(command)] = lab.administer(REGION, *command, "--json").stdout.encode()
    outputs["router status"] = run_zanmere(
        "router", "status", "--json", lab.get_config_path(members[0])).stdout.encode()
    outputs["lab status"] = lab.run("status", "--json").stdout.encode()

    assert len(key_paths) >= len(lab.list_nodes())
    assert all(stat.S_IMODE(path.stat().st_mode) == 0o600 for path in key_paths)
    patterns = [pattern for secret in secrets for pattern in list_encodings(secret)]
    assert [name for name, output in outputs.items() if any(map(output.count, patterns))] == []
