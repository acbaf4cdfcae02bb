"""Faults of a node's data directory."""

import contextlib
import errno
import fcntl
import os
import random
import shutil
import struct
import subprocess

VOLUME_SIZE = 64 << 20
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def list_data_files(node):
    return [path for path in node.data_directory.rglob("*") if path.is_file()]


def back_up_disk(node):
    return {path: path.read_bytes() for path in list_data_files(node)}


def wipe_disk(node):
    for path in list_data_files(node):
        path.unlink()


def restore_disk(node, backup):
    wipe_disk(node)
    for path, content in backup.items():
        path.touch(mode=0o600)
        path.write_bytes(content)


def corrupt_disk(node):
    """Inverts one random byte of every file."""
    for path, content in back_up_disk(node).items():
        if content:
            damaged = bytearray(content)
            damaged[random.randrange(len(damaged))] ^= 0xFF
            path.write_bytes(damaged)


@contextlib.contextmanager
def delay_syncs(nodes, delay_s):
    """Makes every sync of the running `nodes` take `delay_s` longer."""
    calls = "fsync,fdatasync"
    command = ["strace", "--follow-forks", "--output=/dev/null", f"--trace={calls}",
               f"--inject={calls}:delay_enter={delay_s}s",
               *(f"--attach={node.pid}" for node in nodes)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            for _ in nodes:
                line = tracer.stderr.readline()
                assert "attached" in line, line
            yield
        finally:
            tracer.terminate()


@contextlib.contextmanager
def mount_tmpfs(directory, options):
    """Needs a private mount namespace."""
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "none", directory], check=True)
    try:
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def fill_file_system(filler_path):
    try:
        with open("/dev/zero", "rb") as zeros, open(filler_path, "ab", buffering=0) as filler:
            shutil.copyfileobj(zeros, filler, 4096)
    except OSError as error:
        assert error.errno == errno.ENOSPC


class Volume:
    """A small ext4 file system that holds a node's data. Needs a private mount namespace."""

    def __init__(self, node, pool_directory=None):
        """Mounts a copy of the stopped node's data directory over the original.

        With `pool_directory`, the volume is thinly provisioned: the writeback of a new block fails
        while that directory's file system is full.
        """
        self._directory = node.data_directory
        self._image = (pool_directory / node.name if pool_directory
                       else self._directory.with_suffix(".ext4"))
        self._filler = self._directory / "filler"
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-d", self._directory,
                        self._image, f"{VOLUME_SIZE >> 10}k"], check=True, capture_output=True)
        if pool_directory:
            subprocess.run(["fallocate", "-l", str(VOLUME_SIZE), self._image], check=True)
        self._mount()
        if pool_directory:
            subprocess.run(["fstrim", self._directory], check=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        """Unmounts the volume lazily, which a running node keeps using."""
        subprocess.run(["umount", "--lazy", self._directory], check=True)
        self._image.unlink()

    def cut_power(self):
        """Discards every write that the stopped node did not synchronize."""
        descriptor = os.open(self._directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        subprocess.run(["umount", self._directory], check=True)
        self._mount()

    def fill(self):
        fill_file_system(self._filler)

    def free(self):
        self._filler.unlink()

    def _mount(self):
        subprocess.run(["mount", "-o", "loop,commit=600,noinit_itable", self._image,
                        self._directory], check=True)
