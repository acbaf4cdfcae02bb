"""Exit status 1 means that nothing has changed."""

import os
import subprocess

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from support.administration import Alliance, create_identity
from support.control import ControlConnection, Message
from support.program import BINARY, SANITIZER_ENVIRONMENT

REGION = "/t0/r0"
# Points of order 1, 4 and 8, and a non-canonical encoding of the first.
SMALL_ORDER_KEYS = ("01" + "00" * 31, "00" * 32,
                    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
                    "ee" + "ff" * 30 + "7f")


@pytest.fixture
def alliance(create_lab):
    lab = create_lab()
    lab.up("--shape", "1x1x2", "--borders", 1)
    return Alliance(lab, REGION)


def test_administrator_revokes_its_own_key(alliance, tmp_path):
    for name in "first", "second", "third":
        alliance.run("admin", "add", name, create_identity(tmp_path / name, "admin"))

        alliance.run("admin", "revoke", name, "--identity", tmp_path / name)

        alliance.assert_refused("access denied", "member", "add", "new",
                                "--identity", tmp_path / name)


def test_unknown_key_is_denied_even_after_a_large_request(alliance):
    endpoint = alliance.lab.wait_for_leader(REGION).find_control_endpoint()
    for _ in range(10):
        with ControlConnection(endpoint, Ed25519PrivateKey.generate()) as link:
            link.send(Message.CHANGE_REQUEST, bytes(8 << 10))

            assert [kind for kind, _ in link.receive_messages()] == [Message.ACCESS_DENIED]


def test_unwritable_output_does_not_report_a_saved_change_as_refused(alliance):
    command = [BINARY, "lab", "admin", alliance.lab.directory, REGION, "member", "remove", "old"]
    reader, writer = os.pipe()
    os.close(reader)
    with open("/dev/full", "w") as device, open(writer, "w") as pipe:
        for wrapper, stdout, stderr, expected_status in (
                ([], subprocess.DEVNULL, device, 0),
                ([], pipe, pipe, 3),
                (["stdbuf", "-oL"], device, subprocess.DEVNULL, 3)):
            alliance.run("member", "add", "old")

            status = subprocess.call([*wrapper, *command], stdout=stdout, stderr=stderr,
                                     env=os.environ | SANITIZER_ENVIRONMENT)

            assert status == expected_status
            assert "old" not in alliance.read_members()


def test_key_of_small_order_is_refused(alliance, tmp_path):
    public_file = create_identity(tmp_path / "weak", "admin")
    header = public_file.read_text().partition("signing_key")[0]
    for key in SMALL_ORDER_KEYS:
        public_file.write_text(f'{header}signing_key = "{key}"\n')

        result = alliance.run("admin", "add", "weak", public_file, expected_status=None)

        assert result.returncode != 0 and "small order" in result.stderr
