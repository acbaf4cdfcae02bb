"""Builds carriers' networks and alliances around the transit routers."""

import contextlib
import itertools
from typing import NamedTuple

from carrier.alliances import Alliance
from carrier.gateways import OUTSIDE_PORT
from carrier.host_traffic import create_forbidden_flows, create_two_way_flows
from carrier.network import Network, parse_networks
from carrier.nodes import NodeProcess
from carrier.sites import Site
from support.hosts import Host
from support.node import format_endpoint

REPLICA_COUNT = 3
FIRST_REPLICA_PORT = 7000
WITNESS_PORT = 7201
# A node's metrics port is this much above its first port.
METRICS_PORT_OFFSET = 2000


class Pair(NamedTuple):
    """One alliance with the members alpha in the west and beta in the east."""

    alliance: Alliance
    alpha: Site
    beta: Site
    non_member: Host

    def enrol(self):
        self.alliance.enrol(self.alpha, self.beta)

    def create_genuine_flows(self):
        return (create_two_way_flows(self.alpha.host, self.beta.host)
                + create_two_way_flows(self.non_member, self.beta.host))

    def create_spoofed_flows(self):
        """Returns flows with alpha's address: to beta, to its gateway's inside, and out of beta."""
        outsider, insider = self.non_member, self.beta.host
        return [flow for hosts in ((outsider, insider), (insider, outsider),
                                   (outsider, self.beta.gateway.get_inside_host()))
                for flow in create_forbidden_flows(*hosts, self.alpha.host.addresses)]

    def create_flows(self):
        return self.create_genuine_flows() + self.create_spoofed_flows()


class CarrierTestbed(contextlib.ExitStack):
    """Nodes reach each other over IP version `outer_version`. Everything ends with the context."""

    def __init__(self, directory, gateway_class, outer_version):
        super().__init__()
        self.outer_version = outer_version
        self._directory, self._gateway_class = directory, gateway_class
        self._site_count = 0
        self._replica_ports = itertools.count(FIRST_REPLICA_PORT)
        self.network = Network(self)
        self.west, self.east = self.network.west, self.network.east

    def add_host(self, name, upstream, networks=None):
        """Returns a host without a gateway, such as a non-member."""
        return self.network.add_host(name, upstream, networks).host

    def add_site(self, name, *upstreams, uplink_networks=None):
        """Returns a site with one gateway to each transit router or provider in `upstreams`.

        The gateways forward nothing until they are set up.
        """
        self._site_count += 1
        site = Site(self.network, name, self._site_count)
        for index, upstream in enumerate(upstreams, start=1):
            uplink = self.network.add_host(f"{name}-{index}", upstream, uplink_networks)
            downlink = self.network.connect(site.host, f"gateway{index}", uplink.host,
                                            site.get_subnets(index)).peer
            after_router_exit = self.enter_context(contextlib.ExitStack())
            router = self._create_node(f"{name}-{index}", uplink.host, "router", OUTSIDE_PORT)
            gateway = self._gateway_class(router, uplink, downlink, upstream, self.outer_version)
            after_router_exit.callback(gateway.tear_down)
            site.gateways.append(gateway)
        site.route_through(*site.gateways)
        return site

    def add_customer(self, name, provider, uplink_networks=None):
        """Returns a site whose only upstream is the interior router of `provider`."""
        site = self.add_site(name, provider, uplink_networks=uplink_networks)
        provider.configure_routers(customer_prefixes=site.prefixes + parse_networks(
            *site.gateway.uplink.addresses.values()))
        site.configure_routers(interior_prefixes=provider.prefixes)
        site.gateway.has_interior_uplink = True
        return site

    def create_alliance(self, name, upstream, replica_hosts=None):
        """Returns a root alliance. By default its replicas share a new host behind `upstream`."""
        hosts = replica_hosts or [self.add_host(f"{name}-registry", upstream)] * REPLICA_COUNT
        replicas = []
        for host, port in zip(hosts, self._replica_ports):
            replica = self._create_node(f"{name}-replica-{port}", host, "replica", port)
            replica.settings["control"] = self._get_endpoint(host, port)
            replica.export_identity("--control", replica.settings["control"])
            replicas.append(replica)
        return Alliance(self._directory / name, replicas, upstream.host)

    def create_border(self, name, host, outside_port=OUTSIDE_PORT):
        border = self._create_node(name, host, "router", outside_port)
        outside, control = (self._get_endpoint(host, port) for port in (outside_port, WITNESS_PORT))
        border.settings |= {"outside": outside, "border": {"control": control}}
        border.export_identity("--name", name, "--outside", outside, "--control", control)
        return border

    def add_child_alliance(self, name, parent, upstream, border_count=1):
        alliance = self.create_alliance(name, upstream)
        borders = []
        for border_name in (f"{name}-border-{index}" for index in range(border_count)):
            uplink = self.network.add_host(border_name, upstream)
            borders.append(self.create_border(border_name, uplink.host))
            self.configure_border(borders[-1], uplink)
        alliance.attach(parent, borders)
        return alliance

    def build_pair(self, **router_settings):
        pair = self.prepare_pair(**router_settings)
        pair.enrol()
        return pair

    def prepare_pair(self, **router_settings):
        """Returns a `Pair` whose members are not enrolled yet."""
        alpha, beta = self.add_site("alpha", self.west), self.add_site("beta", self.east)
        for site in alpha, beta:
            site.gateway.router.settings |= router_settings
        return Pair(self.create_alliance("federation", self.west), alpha, beta,
                    self.add_host("non-member", self.west))

    def build_hierarchy(self, border_count=1):
        """Returns a western and an eastern region, under different top-level alliances."""
        root = self.create_alliance("federation", self.west)
        regions = []
        for name, transit in ("west", self.west), ("east", self.east):
            top = self.add_child_alliance(name, root, transit, border_count)
            regions.append(self.add_child_alliance(f"{name}-region", top, transit, border_count))
        for region in regions:
            for border in region.borders + region.parent.borders:
                border.wait_until_ready()
        return regions

    def configure_border(self, border, uplink):
        """A subclass may give `border` another packet back end."""

    def get_node_class(self, name):
        """A subclass may run the node `name` in another way."""
        return NodeProcess

    def _get_endpoint(self, host, port):
        return format_endpoint(host.addresses[self.outer_version], port)

    def _create_node(self, name, host, role, port):
        return self.enter_context(self.get_node_class(name)(
            self._directory / name, host, role, port + METRICS_PORT_OFFSET))
