"""The hosts on which member routers run. A packet back end is a subclass of `Gateway`."""

import abc
import contextlib
import os
import signal
from pathlib import Path

from support import gateways
from support.hosts import Host
from support.node import format_endpoint
from support.tools import run_tool

SETUP_COMMAND = os.environ.get("ZANMERE_GATEWAY_COMMAND", gateways.GATEWAY_PROGRAM)
OUTSIDE_PORT = 7100
DEVICE_SETTINGS = {"inside_device": "zm-inside", "upstream_device": "zm-upstream"}


class Gateway(abc.ABC):
    """A host between a site and its upstream. Its kernel has the addresses and the routes.

    `uplink` and `downlink` are its first `Interface` on each side, and `router` its `NodeProcess`.
    """

    def __init__(self, router, uplink, downlink, upstream, outer_version):
        self.host = uplink.host
        self.router, self.uplink, self.downlink, self.upstream = router, uplink, downlink, upstream
        # Whether `uplink` leads to the interior of a provider that is a member too.
        self.has_interior_uplink = False
        router.settings |= {"member": {}}
        self.set_outside_address(uplink.addresses[outer_version])

    def set_outside_address(self, address):
        self.router.settings["outside"] = endpoint = format_endpoint(address, OUTSIDE_PORT)
        self.router.export_identity("--name", self.router.name, "--outside", endpoint)

    def get_inside_host(self):
        """Returns this host under the protected addresses of its inside link."""
        return Host(self.host.namespace, self.downlink.addresses.values())

    @abc.abstractmethod
    def set_up(self):
        """Prepares the host, and completes `router.settings`. The router starts afterwards."""

    @abc.abstractmethod
    def tear_down(self):
        """Ends whatever `set_up` has left running, if it has run. The router has ended."""


class TunGateway(Gateway):
    def set_up(self):
        self.run_setup_command(self.downlink.name, self.uplink.name, "root",
                               *["--interior", self.uplink.name] * self.has_interior_uplink)
        self.router.settings["member"] |= DEVICE_SETTINGS

    def tear_down(self):
        undo_setup(self.host)

    def run_setup_command(self, *arguments):
        return self.host.run(SETUP_COMMAND, *arguments)

    def find_watchers(self):
        return find_watchers(self.host)

    def signal_watcher(self, signal_number):
        signal_watcher(self.host, signal_number)


def find_watchers(host):
    """Returns the ID of each process that the set-up command has left on `host`."""
    pids = []
    for pid in run_tool("ip", "netns", "pids", host.namespace).split():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if b"\0--watch" in Path("/proc", pid, "cmdline").read_bytes():
                pids.append(int(pid))
    return pids


def signal_watcher(host, signal_number):
    for pid in find_watchers(host):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def undo_setup(host):
    host.run(SETUP_COMMAND, "--undo", check=False)
    signal_watcher(host, signal.SIGKILL)
