"""Hosts, links and routes. No namespace has a route out of the testbed."""

import dataclasses
import ipaddress
import itertools
import os

from support.hosts import Host, create_host
from support.waiting import wait_until

VERSIONS = (4, 6)
BACKUP_ROUTE_METRIC = 2000


@dataclasses.dataclass
class Interface:
    """One end of a veth pair. `addresses` and `networks` are keyed by IP version."""

    host: Host
    name: str
    networks: dict
    addresses: dict
    peer: "Interface" = dataclasses.field(default=None, repr=False, compare=False)

    def set_link(self, *attributes):
        self.host.run("ip", "link", "set", "dev", self.name, *attributes)

    def add_route(self, prefix, *attributes):
        """Routes `prefix` to the other end."""
        self.host.run("ip", "route", "replace", prefix, "via", self.peer.addresses[prefix.version],
                      *attributes)

    def add_default_routes(self, *attributes):
        for prefix in parse_networks("0.0.0.0/0", "::/0"):
            self.add_route(prefix, *attributes)

    def wait_for_link_local_address(self):
        wait_until(lambda: "fe80::" in self.host.run("ip", "address", "show", self.name),
                   f"{self} has a link-local address")

    def set_mtu(self, mtu):
        """Sets the MTU of both ends."""
        self.set_link("mtu", mtu)
        self.peer.set_link("mtu", mtu)


def parse_networks(*texts):
    return list(map(ipaddress.ip_network, texts))


def enable_forwarding(host):
    host.run("sysctl", "net.ipv4.ip_forward=1", "net.ipv6.conf.all.forwarding=1")


def add_filter(host, hook, *rules):
    """Appends nftables `rules` to `hook`, in a table that `remove_filters` deletes."""
    host.run("nft", f"add table inet testbed; add chain inet testbed {hook} "
             f"{{ type filter hook {hook} priority filter; }};"
             + "".join(f"add rule inet testbed {hook} {rule};" for rule in rules))


def remove_filters(host):
    host.run("nft", "delete table inet testbed")


@dataclasses.dataclass
class TransitRouter:
    """A router that filters nothing. `core` leads to the other one."""

    host: Host
    core: Interface

    def announce_prefix(self, prefix):
        """Makes the rest of the testbed route `prefix` to this router."""
        self.core.peer.add_route(prefix, "metric", BACKUP_ROUTE_METRIC)


class Network:
    """The transit routers `west` and `east`. Every namespace exists until `stack` closes."""

    def __init__(self, stack):
        self._stack = stack
        self._link_indices = itertools.count()
        west, east = (self.create_host(name) for name in ("transit-west", "transit-east"))
        core = self.connect(east, "core", west)
        self.west, self.east = TransitRouter(west, core.peer), TransitRouter(east, core)
        enable_forwarding(west)
        enable_forwarding(east)

    def create_host(self, name, addresses=()):
        return self._stack.enter_context(create_host(f"carrier-{os.getpid()}-{name}", addresses))

    def connect(self, host, name, router, networks=None):
        """Joins two hosts, and returns the new interface `name` of `host`.

        In each of `networks`, which default to unprotected ones, `router` gets address 1 and
        `host` address 2. As on a wire, each frame holds one packet of at most 1,500 bytes.
        """
        index = next(self._link_indices)
        networks = networks or parse_networks(f"198.18.{index}.0/24", f"2001:db8:ffff:{index}::/64")
        networks = {network.version: network for network in networks}
        far, near = (Interface(owner, link, networks,
                               {key: str(value[offset]) for key, value in networks.items()})
                     for owner, link, offset in ((router, f"link{index}", 1), (host, name, 2)))
        near.peer, far.peer = far, near
        host.run("ip", "link", "add", name, "type", "veth", "peer", far.name,
                 "netns", router.namespace)
        for end in near, far:
            end.set_link("gso_max_segs", 1, "up")
        for end in near, far:
            for version, address in end.addresses.items():
                end.host.run("ip", "address", "add", f"{address}/{networks[version].prefixlen}",
                             "dev", end.name)
        return near

    def connect_host(self, host, name, upstream, networks=None):
        """Connects `host` to a transit router or a provider's site, which routes the link."""
        interface = self.connect(host, name, upstream.host, networks)
        for network in interface.networks.values():
            upstream.announce_prefix(network)
        return interface

    def add_host(self, name, upstream, networks=None):
        """Returns the interface `uplink` of a new host, which has its default routes."""
        interface = self.connect_host(self.create_host(name), "uplink", upstream, networks)
        interface.host.addresses = interface.addresses
        interface.add_default_routes()
        return interface
