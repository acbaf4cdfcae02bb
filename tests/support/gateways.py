"""A federation in which each router has a network namespace of its own.

    subscriber -- gateway -- transit -- gateway -- subscriber
                             |     |
                       borders     non-member

Every link is a veth pair with a 1,500-byte MTU. Routers reach each other over IPv6, which has the
larger header.
"""

import dataclasses
import ipaddress
import os
from concurrent.futures import ThreadPoolExecutor

from support.hosts import Host, connect_host, create_host
from support.lab import Lab
from support.namespaces import enter_network_namespace
from support.node import Node
from support.program import BINARY, run_zanmere
from support.waiting import wait_until

GATEWAY_PROGRAM = BINARY.with_name("zanmere-gateway")
ROUTER_COUNT = 9


class HostLab(Lab):
    """The share of a lab that runs on `host`."""

    def __init__(self, directory, host):
        super().__init__(directory / host.addresses[6])
        self.host = host

    def run(self, *arguments, **options):
        with enter_network_namespace(self.host.namespace):
            return super().run(*arguments, **options)


@dataclasses.dataclass
class Site:
    lab: Lab
    router: Node
    gateway: Host
    subscriber: Host


class Network:
    """Three member sites and a non-member around a transit network that filters nothing.

    The calling thread is in the transit network until `stack` closes.
    """

    def __init__(self, directory, stack):
        self._stack = stack
        self.transit = self._create_host("transit")
        self.transit.run("sysctl", "net.ipv4.ip_forward=1", "net.ipv6.conf.all.forwarding=1")
        stack.enter_context(enter_network_namespace(self.transit.namespace))
        with ThreadPoolExecutor(ROUTER_COUNT + 1) as executor:
            self.non_member, *hosts = executor.map(self._create_transit_host,
                                                   range(1, ROUTER_COUNT + 2))
            (directory / "hosts").write_text("\n".join(host.addresses[6] for host in hosts))
            run_zanmere("lab", "create", directory, "--shape", "3x1x1", "--borders", 1,
                        "--hosts", directory / "hosts")
            self.labs = [stack.enter_context(HostLab(directory, host)) for host in hosts]
            list(executor.map(Lab.up, self.labs))
            assert all(len(lab.list_nodes("member") + lab.list_nodes("border")) == 1
                       for lab in self.labs)
            self.sites = list(executor.map(self._create_site,
                                           [lab for lab in self.labs if lab.list_nodes("member")]))
        self.wait_until_ready()

    def wait_until_ready(self):
        for lab in self.labs:
            lab.wait_until_ready()

    def count_outer_fragments(self):
        """Returns how many fragments were addressed to the routers' hosts."""
        return sum(lab.host.read_counter("Ip6ReasmReqds") for lab in self.labs)

    def _create_host(self, name, addresses=()):
        return self._stack.enter_context(create_host(f"test-{os.getpid()}-{name}", addresses))

    def _create_transit_host(self, index):
        links = [ipaddress.ip_network(text)
                 for text in (f"192.0.2.{4 * index}/30", f"2001:db8:ffff:{index}::/64")]
        host = self._create_host(f"host{index}", [link[2] for link in links])
        connect_host(host, self.transit, f"link{index}", links)
        return host

    def _create_site(self, lab):
        (member,) = lab.list_nodes("member")
        networks = list(map(ipaddress.ip_network, member.prefixes))
        gateway = Host(lab.host.namespace, [network[1] for network in networks])
        subscriber = self._create_host(member.name, [network[2] for network in networks])
        connect_host(subscriber, gateway, "downlink", networks)
        for network in networks:
            self.transit.run("ip", "route", "add", network,
                             "via", lab.host.addresses[network.version])
        self._stack.callback(gateway.run, GATEWAY_PROGRAM, "--undo")
        set_up_gateway(gateway)

        path = lab.get_config_path(member)
        path.write_text(path.read_text().partition("[member]")[0] + """[member]
            inside_device = "zm-inside"
            upstream_device = "zm-upstream"
            """)
        lab.kill(member)
        lab.start(member)
        return Site(lab, member, gateway, subscriber)


def set_up_gateway(gateway):
    gateway.run(GATEWAY_PROGRAM, "downlink", "uplink", "root")


def wait_until_in_force(gateway):
    wait_until(lambda: "in force" in gateway.run(GATEWAY_PROGRAM, "--status", check=False),
               "the gateway is in force")
