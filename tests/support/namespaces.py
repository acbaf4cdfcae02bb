"""Private namespaces, so that parallel tests share no port, firewall rule or mount."""

import ctypes
import subprocess

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000


def enter_private_namespaces():
    """Gives this thread and its future children their own mounts and a loopback-only network.

    Returns False, and changes nothing, without the privilege to do so.
    """
    if ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        return False
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return True
