"""The network of one carrier."""

from carrier.network import enable_forwarding, parse_networks


class Site:
    """A network with the prefixes 10.N.0.0/16 and 2001:db8:N::/48.

    `host` is both its subscriber and its interior router, and has a link to each of `gateways`.
    """

    def __init__(self, network, name, number):
        self.name, self._number = name, number
        self.prefixes = parse_networks(f"10.{number}.0.0/16", f"2001:db8:{number}::/48")
        self.host = network.create_host(name, [prefix[1] for prefix in self.prefixes])
        self.gateways = []
        enable_forwarding(self.host)
        self.host.run("sysctl", *(f"net.{family}.{setting}=1" for family in ("ipv4", "ipv6")
                                  for setting in ("conf.default.ignore_routes_with_linkdown",
                                                  "fib_multipath_hash_policy")))
        for prefix in self.prefixes:
            self.host.run("ip", "address", "add", prefix[1], "dev", "lo")
            self.host.run("ip", "route", "add", "blackhole", prefix)

    def __repr__(self):
        return self.name

    @property
    def gateway(self):
        return self.gateways[0]

    def get_subnets(self, index):
        """Returns a subnet of each prefix. The gateways' inside links use indices from 1 up."""
        return parse_networks(f"10.{self._number}.{index}.0/24",
                              f"2001:db8:{self._number}:{index}::/64")

    def announce_prefix(self, prefix, gateways=None):
        """Makes the rest of the testbed route `prefix` to `host`, by default on every path."""
        for gateway in gateways or self.gateways:
            gateway.downlink.add_route(prefix)
            gateway.uplink.peer.add_route(prefix)
            gateway.upstream.announce_prefix(prefix)

    def route_through(self, *gateways):
        """Announces the prefixes through `gateways`, and spreads outgoing flows over them."""
        for prefix in self.prefixes:
            self.announce_prefix(prefix, gateways)
            next_hops = [word for gateway in gateways
                         for word in ("nexthop", "via", gateway.downlink.addresses[prefix.version])]
            self.host.run("ip", f"-{prefix.version}", "route", "replace", "default",
                          "src", prefix[1], *next_hops)

    def configure_routers(self, **member_settings):
        for gateway in self.gateways:
            gateway.router.settings["member"] |= member_settings

    def start_routers(self, alliance):
        for gateway in self.gateways:
            gateway.router.settings["alliance_file"] = alliance.descriptor_path
            gateway.set_up()
            gateway.router.start()

    def wait_until_ready(self):
        for gateway in self.gateways:
            gateway.router.wait_until_ready()
