"""A member whose traffic BGP sessions with BFD lead through the first of its two gateways."""

import contextlib

from carrier.back_ends import DpdkGateway
from carrier.host_traffic import HostTraffic, create_forbidden_flows, create_two_way_flows
from carrier.network import add_filter, remove_filters
from carrier.routing_daemons import (DEFAULT_PREFIXES, HIGH_PRIORITY, MEMBER_AS, UPSTREAM_AS, Bird,
                                     adapt_example, format_neighbor_config)
from support.waiting import wait_until

# One for each IP version.
SESSIONS_PER_LINK = 2


class RoutedSite:
    """The member beta. Its upstream and its interior router run BIRD once sessions are started."""

    def __init__(self, testbed, directory):
        self._testbed, self._directory = testbed, directory
        self._alpha = testbed.add_site("alpha", testbed.west)
        self._non_member = testbed.add_host("non-member", testbed.west)
        self.site = testbed.add_site("beta", testbed.east, testbed.east)
        self.primary, self.backup = self.site.gateways
        self.alliance = testbed.create_alliance("federation", testbed.west)
        self._neighbors = []
        for gateway in self.site.gateways:
            gateway.router.launcher = HIGH_PRIORITY
        for prefix in self.site.prefixes:
            testbed.east.host.run("ip", "route", "delete", prefix)
            self.site.host.run("ip", "route", "delete", DEFAULT_PREFIXES[prefix.version])

    def start_gateway_sessions(self, daemon_class):
        """Runs the packaged example on each TUN gateway, or behind each DPDK router."""
        self._start_neighbors(MEMBER_AS, lambda gateway: (gateway.uplink, gateway.downlink))
        for gateway in self.site.gateways:
            config = adapt_example(daemon_class.example_name, self.site, gateway)
            if isinstance(gateway, DpdkGateway):
                self._set_routing_peers(gateway, gateway.uplink)
            else:
                config = config[:config.index("Routes of last resort")] + "\n"
            for prefix in [*self.site.prefixes, *DEFAULT_PREFIXES.values()]:
                gateway.host.run("ip", "route", "delete", prefix)
            # FRR reads these addresses when a session starts.
            for interface in gateway.uplink, gateway.downlink:
                interface.wait_for_link_local_address()
            self._start_daemon(daemon_class, gateway.host, config)

    def start_transit_sessions(self):
        """Connects the interior router to the upstream through gateways with static routes."""
        self._start_neighbors(UPSTREAM_AS,
                              lambda gateway: (gateway.downlink.peer, gateway.uplink.peer))
        for gateway in self.site.gateways:
            self._set_routing_peers(gateway, gateway.downlink.peer)
            for near, far in (gateway.uplink, gateway.downlink), (gateway.downlink, gateway.uplink):
                for network in far.networks.values():
                    near.peer.add_route(network)

    def enrol(self):
        self.alliance.enrol(self._alpha, self.site)
        expected = len(self.site.gateways) * SESSIONS_PER_LINK
        for neighbor in self._neighbors:
            wait_until(lambda: neighbor.count_negotiated_sessions() == expected,
                       "both ends have confirmed each BFD session")
            # A session can outlast the routers' start. TCP then resends its routes seconds late.
            wait_until(lambda: neighbor.count_sessions_with_routes() == expected,
                       "each session has delivered its routes")
        self.wait_for_routing()

    def wait_for_routing(self, gateway_count=2):
        """Waits until both neighbours have sessions through exactly `gateway_count` gateways."""
        expected = gateway_count * SESSIONS_PER_LINK
        upstream, interior = self._neighbors
        wait_until(lambda: upstream.count_sessions() == expected, f"{expected} sessions are up")
        wait_until(lambda: interior.count_sessions() >= expected, "the interior sessions are up")

    def create_traffic(self):
        """Returns 2,000 genuine packets/s, tagged and native, in both directions."""
        host = self.site.host
        return HostTraffic(
            create_two_way_flows(self._alpha.host, host, count=4)
            + create_two_way_flows(self._non_member, host)
            + create_forbidden_flows(self._non_member, host, self._alpha.host.addresses))

    def select_tagged_inbound_flows(self, flows):
        return [flow for flow in flows if flow.target.sender is self._alpha.host]

    @contextlib.contextmanager
    def end_leases(self, *gateways):
        """Cuts the control connections of `gateways`, and waits until they have no lease."""
        add_filter(self._testbed.west.host, "forward", *(
            f"ip saddr {gateway.router.host.addresses[4]} ip protocol tcp drop"
            for gateway in gateways))
        wait_until(lambda: not any(gateway.router.is_ready() for gateway in gateways),
                   "the leases have ended")
        yield
        remove_filters(self._testbed.west.host)

    def _set_routing_peers(self, gateway, inner_interface):
        gateway.router.settings["member"]["routing_peers"] = [
            *inner_interface.addresses.values(), *gateway.uplink.peer.addresses.values()]

    def _start_neighbors(self, interior_remote_as, get_remote_interfaces):
        upstream_pairs, interior_pairs = zip(*(
            zip((gateway.uplink.peer, gateway.downlink.peer), get_remote_interfaces(gateway))
            for gateway in self.site.gateways))
        self._neighbors = [
            self._start_daemon(Bird, self._testbed.east.host, format_neighbor_config(
                UPSTREAM_AS, MEMBER_AS, DEFAULT_PREFIXES.values(), upstream_pairs)),
            self._start_daemon(Bird, self.site.host, format_neighbor_config(
                MEMBER_AS, interior_remote_as, self.site.prefixes, interior_pairs))]

    def _start_daemon(self, daemon_class, host, config):
        daemon = self._testbed.enter_context(daemon_class(host, self._directory, config))
        daemon.start()
        return daemon
