"""Runs docs/first-member.md with BIRD, in a network with two upstreams and an exchange.

    subscriber -- gateway ---- west ---- east -- gateway -- as64501
                    | |                   |         |
                    | +-------------------+         |
                    +---------- exchange -----------+

The two members belong to different top-level alliances. `tests/installation` runs the same commands
under systemd.
"""

import contextlib
import ipaddress
import json
import shlex
import time

from carrier.gateways import SETUP_COMMAND, undo_setup
from carrier.host_traffic import (HostTraffic, check_flows, check_tcp, create_forbidden_flows,
                                  create_two_way_flows)
from carrier.network import add_filter, parse_networks, remove_filters
from carrier.routing_daemons import EXAMPLES_DIRECTORY, Bird
from support.guide import read_commands
from support.peering import wait_for_cause
from support.program import BINARY, run_zanmere
from support.waiting import wait_until

PREFIX = ipaddress.ip_network("198.51.100.0/24")
PEER_OUTSIDE_ADDRESS = "10.1.0.254"
# The link of the gateway, its address, and the neighbour's address and AS.
LINKS = (("eth0", "192.0.2.10/30", "192.0.2.9/30", 64496),
         ("eth2", "192.0.2.14/30", "192.0.2.13/30", 64497),
         ("ix0", "203.0.113.10/24", "203.0.113.11/24", 64501))
# The links fail with their carrier. BFD is slow, so that a stall of the host withdraws no route.
NEIGHBOR_CONFIG = """
    router id {own_address};
    log stderr all;
    protocol device {{}}
    protocol bfd {{ interface "*" {{ interval 2 s; multiplier 3; }}; }}
    protocol kernel {{ ipv4 {{ export where source = RTS_BGP; }}; }}
    protocol static {{ ipv4; route {prefix} unreachable; }}
    protocol bgp {{
      local as {own_as}; neighbor {address} as 64500;
      bfd on; error wait time 1, 1; connect delay time 1; connect retry time 1; keepalive time 1;
      ipv4 {{ import all; export where source = RTS_STATIC; }};
    }}"""


class GuideHost(contextlib.ExitStack):
    """The gateway of the guide. Its /etc and /var are in `directory`."""

    def __init__(self, network, directory):
        super().__init__()
        self.host, self.directory = network.create_host("as64500-gateway"), directory
        self.config_path = directory / "etc/zanmere/member/config.toml"
        (directory / "etc/zanmere").mkdir(parents=True)
        self._router = None

    def connect(self, name, address, neighbor, neighbor_address):
        self.host.run("ip", "link", "add", name, "type", "veth", "peer", "as64500",
                      "netns", neighbor.namespace)
        for host, link, link_address in ((self.host, name, address),
                                         (neighbor, "as64500", neighbor_address)):
            host.run("ip", "link", "set", link, "gso_max_segs", 1, "up")
            host.run("ip", "address", "add", link_address, "dev", link)

    def run_step(self, number):
        """Root stands for the package's user, and the test for systemd."""
        commands = read_commands("first-member", f"{number}. ").replace(
            "/usr/share/doc/zanmere/examples", str(EXAMPLES_DIRECTORY))
        for path in "/etc/", "/var/":
            commands = commands.replace(path, f"{self.directory}{path}")
        pid = self._router and self._router.pid
        return self.host.run("bash", "-euc", f"""
            cd {shlex.quote(str(self.directory))}
            zanmere() {{ {BINARY} "$@"; }}
            zanmere-gateway() {{ {SETUP_COMMAND} "$@" ${{2:+root}}; }}
            chown() {{ :; }}
            systemctl() {{ [ "$1" != reload ] || zanmere config reload {self.config_path} {pid}; }}
            {commands}""")

    def start_router(self):
        self.callback(undo_setup, self.host)
        self._router = self.enter_context(self.host.start(
            "sh", "-c", 'exec "$@" 2> "$0"', self.directory / "router.log", BINARY, "router", "run",
            self.config_path))
        wait_until(self.read_status, "the router runs")

    def read_status(self):
        result = run_zanmere("router", "status", self.config_path, "--json", expected_status=None)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def count_bytes(self):
        """Returns the bytes of both directions, by link."""
        links = json.loads(self.host.run("ip", "-json", "-stats", "link"))
        return {link["ifname"]: link["stats64"]["rx"]["bytes"] + link["stats64"]["tx"]["bytes"]
                for link in links}

    def find_link(self, address):
        return self.host.run("ip", "route", "get", address, check=False).partition(" dev ")[2][:4]


def connect_neighbors(testbed, gateway, peer, directory):
    configs = [(gateway.host, (EXAMPLES_DIRECTORY / "bird-multihomed.conf").read_text().replace(
        "log syslog", "log stderr"))]
    for (name, address, neighbor_address, neighbor_as), neighbor, prefix in zip(
            LINKS, (testbed.west, testbed.east, peer.gateway),
            ("0.0.0.0/0", "0.0.0.0/0", peer.prefixes[0])):
        gateway.connect(name, address, neighbor.host, neighbor_address)
        configs.append((neighbor.host, NEIGHBOR_CONFIG.format(
            own_address=neighbor_address.split("/")[0], own_as=neighbor_as, prefix=prefix,
            address=address.split("/")[0])))
        if neighbor is not peer.gateway:
            neighbor.announce_prefix(PREFIX)
            neighbor.announce_prefix(ipaddress.ip_interface(address).network)
    for host, config in configs:
        testbed.enter_context(Bird(host, directory, config)).start()
    wait_until(lambda: gateway.host.run("ip", "route").count("proto bird") == 3,
               "the gateway has a default route, the peer's route and its discard route")


def check_exchange_ratio(gateway, flows, is_expected):
    """Checks the exchange's part of all bytes that the three outer links carry during `flows`.

    The resends after a stall of the host take an upstream, and can be over 1% of 2 s of traffic.
    The count then continues, with those bytes in it.
    """
    def has_expected_ratio():
        time.sleep(2)
        after = gateway.count_bytes()
        counts = {name: after[name] - before[name] for name, *_ in LINKS}
        print(counts)
        return is_expected(counts["ix0"] / sum(counts.values()))

    with HostTraffic(flows, rate_per_flow=400) as traffic:
        before = gateway.count_bytes()
        wait_until(has_expected_ratio, "the exchange has its expected part of the bytes")
    traffic.assert_delivered()


def test_guide_keeps_peering_traffic_on_the_exchange_and_survives_each_link(testbed, tmp_path):
    west_region, east_region = testbed.build_hierarchy()
    peer = testbed.add_site("as64501", testbed.east)
    non_member = testbed.add_host("non-member", testbed.east)
    gateway = testbed.enter_context(GuideHost(testbed.network, tmp_path / "as64500"))
    subscriber = testbed.network.create_host("subscriber", ["198.51.100.2"])
    testbed.network.connect(subscriber, "uplink", gateway.host, parse_networks("198.51.100.0/25"))
    (link,) = (name for name in gateway.count_bytes() if name.startswith("link"))
    gateway.host.run("sh", "-ec", f"ip link set {link} down; ip link set {link} name eth1 up")
    subscriber.run("ip", "route", "add", "default", "via", "198.51.100.1")
    connect_neighbors(testbed, gateway, peer, tmp_path)
    peer.host.addresses.pop(6)
    non_member.addresses.pop(6)
    peer.gateway.host.run("ip", "address", "add", PEER_OUTSIDE_ADDRESS, "dev", "lo")
    peer.gateway.set_outside_address(PEER_OUTSIDE_ADDRESS)
    east_region.enrol(peer)
    peer.gateway.run_setup_command(peer.gateway.downlink.name, "uplink,as64500", "root")

    (gateway.directory / "north.toml").write_bytes(west_region.descriptor_path.read_bytes())
    gateway.run_step(1)
    gateway.run_step(2)
    gateway.start_router()
    assert "status: in force" in gateway.run_step(3)
    public_path = gateway.directory / "as64500.toml"
    for alliance, participant in west_region.list_delegations():
        alliance.administer("prefix", "add", participant, PREFIX, "--trial")
    west_region.administer("member", "add", "as64500", "--prefix", PREFIX, "--router", public_path,
                           "--trial")
    wait_until(lambda: gateway.read_status().get("ready"), "the router is ready")
    assert "stage: trial" in gateway.run_step(4)
    gateway.run_step(5)
    west_region.administer("prefix", "enforce", "as64500")
    flows = create_two_way_flows(subscriber, peer.host, size=1300, count=4)
    check_exchange_ratio(gateway, flows, lambda ratio: ratio < 0.01)

    (gateway.directory / "as64501.toml").write_bytes(peer.gateway.router.public_path.read_bytes())
    gateway.run_step(6)
    peer.configure_routers(
        peer=[{"name": "as64500", "address": PREFIX[1], "routers": [public_path]}])
    peer.gateway.router.reload_config()
    config_paths = gateway.config_path, peer.gateway.router.config_path
    wait_for_cause(None, *config_paths)
    check_exchange_ratio(gateway, flows, lambda ratio: ratio > 0.99)
    check_tcp(subscriber, peer.host, versions=[4])
    check_flows(create_two_way_flows(subscriber, non_member)
                + create_forbidden_flows(non_member, subscriber, peer.host.addresses)
                + create_forbidden_flows(peer.gateway.host, subscriber, {4: str(PREFIX[200])}))

    with HostTraffic(flows) as traffic:
        # BGP stays up, and the exchange loses the tagged datagrams of one direction.
        add_filter(gateway.host, "input", "iifname ix0 udp dport 7400 drop")
        wait_for_cause("unreachable", *config_paths)
        traffic.wait_for_delivery()
        remove_filters(gateway.host)
        wait_for_cause(None, *config_paths)
        # The direct datagrams follow BGP to an upstream, and then to the other one.
        for neighbor, remaining_links in (peer.gateway, ["eth0", "eth2"]), (testbed.west, ["eth2"]):
            neighbor.host.run("ip", "link", "set", "as64500", "down")
            wait_until(lambda: gateway.find_link(PEER_OUTSIDE_ADDRESS) in remaining_links,
                       "BGP has moved the traffic")
            traffic.wait_for_delivery()
            wait_for_cause(None, *config_paths)
    traffic.assert_delivered()
