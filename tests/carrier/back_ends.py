"""Gateways and borders on the packet back ends other than TUN devices."""

import contextlib
import itertools
import selectors

from carrier.gateways import OUTSIDE_PORT, Gateway
from carrier.host_traffic import FAMILIES
from carrier.network import VERSIONS, enable_forwarding, parse_networks
from carrier.testbed import CarrierTestbed
from support.dpdk import add_tap_device, prepare_veth_end
from support.hosts import create_host
from support.namespaces import create_tun_device, enter_network_namespace
from support.node import format_endpoint
from support.sockets import MAX_DATAGRAM_SIZE, bind_receiver
from support.traffic import BackgroundTask

INSIDE_PORT, DELIVER_PORT, UPSTREAM_PORT = range(OUTSIDE_PORT + 10, OUTSIDE_PORT + 13)


def add_host_device(host, addresses, networks, next_hops):
    """Gives a DPDK router's kernel its addresses and default routes, and returns its TAP."""
    device = add_tap_device(host, "zm-host")
    for version, address in addresses.items():
        host.run("ip", "address", "add", f"{address}/{networks[version].prefixlen}",
                 "dev", "zm-host")
        host.run("ip", "route", "replace", "default", "via", next_hops[version], "dev", "zm-host")
    return device


def make_dpdk_table(link):
    return {"use_huge_pages": False, "link": [link]}


class DpdkGateway(Gateway):
    """A bump in the wire of the uplink. `host` is the carrier's edge router, which is unchanged.

    The router runs on a host of its own, whose kernel reaches the registry through a TAP device.
    """

    def __init__(self, router, uplink, downlink, upstream, outer_version):
        super().__init__(router, uplink, downlink, upstream, outer_version)
        self._stack = contextlib.ExitStack()
        router.host = self._stack.enter_context(create_host(f"{self.host.namespace}-wire"))
        self._cut_uplink()
        addresses = {version: str(network[3]) for version, network in uplink.networks.items()}
        router.host.addresses = addresses
        self.set_outside_address(addresses[outer_version])
        self.link = {
            "outside_device": prepare_veth_end(router.host, "outside"),
            "inside_device": prepare_veth_end(router.host, "inside"),
            "host_device": add_host_device(router.host, addresses, uplink.networks,
                                           uplink.peer.addresses),
            "outside_next_hop": uplink.peer.addresses[outer_version],
            "inside_next_hop": uplink.addresses[outer_version],
            "prefixes": list(uplink.networks.values())}
        router.settings["dpdk"] = make_dpdk_table(self.link)

    def set_up(self):
        self.router.host.run("nft", "delete table netdev cable")
        self.link["is_interior"] = self.has_interior_uplink
        enable_forwarding(self.host)

    def tear_down(self):
        self._stack.close()

    def _cut_uplink(self):
        uplink, wire = self.uplink, self.router.host
        uplink.set_link("netns", wire.namespace, "name", "outside")
        self.host.run("ip", "link", "add", uplink.name, "type", "veth", "peer", "inside",
                      "netns", wire.namespace)
        uplink.set_link("up")
        for version, address in uplink.addresses.items():
            self.host.run("ip", "address", "add", f"{address}/{uplink.networks[version].prefixlen}",
                          "dev", uplink.name)
        uplink.add_default_routes()
        for end in uplink, uplink.peer:
            disable_transmit_offload(end)
        # Until `set_up`, the new host acts as the cable that it replaces.
        for name, opposite in itertools.permutations(("inside", "outside")):
            wire.run("nft", f"add table netdev cable; add chain netdev cable {name} {{ type filter "
                     f"hook ingress device {name} priority 0; fwd to {opposite}; }}")


def disable_transmit_offload(interface):
    """A veth pair would otherwise pass frames without their checksums, as no wire does."""
    interface.host.run("ethtool", "--offload", interface.name, "tx", "off")


class DpdkTestbed(CarrierTestbed):
    """Every gateway and every alliance's first border use DPDK. Other borders use sockets."""

    def __init__(self, directory, outer_version):
        super().__init__(directory, DpdkGateway, outer_version)

    def add_customer(self, name, provider, uplink_networks=None):
        site = super().add_customer(name, provider, uplink_networks)
        for gateway in provider.gateways:
            gateway.link["inside_routes"] = [site.gateway.router.settings["outside"]]
            gateway.router.settings["member"]["customer_prefixes"] += parse_networks(
                *site.gateway.router.host.addresses.values())
        return site

    def configure_border(self, border, uplink):
        if not border.name.endswith("-0"):
            return
        border.host.run("ip", "address", "flush", "dev", uplink.name)
        disable_transmit_offload(uplink.peer)
        border.settings["dpdk"] = make_dpdk_table({
            "outside_device": prepare_veth_end(border.host, uplink.name),
            "host_device": add_host_device(border.host, uplink.addresses, uplink.networks,
                                           uplink.peer.addresses),
            "outside_next_hop": uplink.peer.addresses[self.outer_version],
            "prefixes": list(uplink.networks.values())})


class PacketRelay(BackgroundTask):
    """Connects TUN devices to the UDP endpoints of a router."""

    def __init__(self):
        self._selector = selectors.DefaultSelector()

    def add_device(self, host, name, version, local_endpoint, router_endpoint):
        with enter_network_namespace(host.namespace):
            device = create_tun_device(name)
            udp = bind_receiver(local_endpoint, FAMILIES[version])
        host.run("ip", "link", "set", name, "txqueuelen", 10_000, "up")
        self._selector.register(device, selectors.EVENT_READ,
                                lambda: udp.sendto(device.read(MAX_DATAGRAM_SIZE), router_endpoint))
        self._selector.register(udp, selectors.EVENT_READ,
                                lambda: device.write(udp.recv(MAX_DATAGRAM_SIZE)))

    def _run(self):
        while not self._stop_event.is_set():
            for key, _ in self._selector.select(timeout=0.05):
                key.data()
        for key in self._selector.get_map().values():
            key.fileobj.close()


class SocketGateway(Gateway):
    """A router on UDP sockets alone, to which the test relays the host's transit packets."""

    def __init__(self, router, uplink, downlink, upstream, outer_version):
        super().__init__(router, uplink, downlink, upstream, outer_version)
        self._version, self._stack = outer_version, contextlib.ExitStack()

    def set_up(self):
        address, relay = self.uplink.addresses[self._version], PacketRelay()
        for link, port, router_port in ((self.downlink, DELIVER_PORT, INSIDE_PORT),
                                        (self.uplink, UPSTREAM_PORT, OUTSIDE_PORT)):
            relay.add_device(self.host, f"relay{port}", self._version, (address, port),
                             (address, router_port))
            for version in VERSIONS:
                self.host.run("ip", f"-{version}", "rule", "add", "iif", link.name, "table", port)
                self.host.run("ip", f"-{version}", "route", "add", "default", "dev", f"relay{port}",
                              "table", port)
        enable_forwarding(self.host)
        self._stack.enter_context(relay)
        self.router.settings["member"] |= {
            key: format_endpoint(address, port) for key, port in
            (("inside", INSIDE_PORT), ("deliver", DELIVER_PORT), ("upstream", UPSTREAM_PORT))}

    def tear_down(self):
        self._stack.close()
