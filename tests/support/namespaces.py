"""Private namespaces, so that parallel tests share no port, firewall rule or mount."""

import contextlib
import ctypes
import fcntl
import struct
import subprocess

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001


def enter_private_namespaces():
    """Gives this thread and its future children their own mounts and a loopback-only network.

    Returns False, and changes nothing, without the privilege to do so.
    """
    if ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        return False
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return True


@contextlib.contextmanager
def enter_network_namespace(name):
    """Moves this thread into a namespace of `ip netns` until the context ends."""
    with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{name}") as target:
        assert ctypes.CDLL(None).setns(target.fileno(), CLONE_NEWNET) == 0
        try:
            yield
        finally:
            assert ctypes.CDLL(None).setns(original.fileno(), CLONE_NEWNET) == 0


def create_tun_device(name):
    """Returns the unbuffered file of a new TUN device in this thread's network namespace."""
    device = open("/dev/net/tun", "r+b", buffering=0)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_WITHOUT_HEADER))
    return device
