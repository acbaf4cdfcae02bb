"""Forwarding agrees with a linear longest-match reference, also on real routing tables."""

import csv
import ipaddress
import random
import subprocess
import sys

import pytest

from support.flows import Flow, build_template
from support.report import Report, SendLog
from support.sockets import send_datagrams
from support.traffic import Recorder
from support.waiting import wait_until

SAMPLE_SIZE = 60

NESTED_MEMBERS = """alliance,member,prefix
/t0/r0,outer,10.0.0.0/8
/t0/r0,outer,2001:db8::/32
/t0/r0,same-region,10.1.0.0/16
/t0/r1,other-region,10.2.0.0/16
/t1/r0,other-top,10.3.0.0/16
/t1/r0,other-top,2001:db8::/48
/t0/r0,outer,10.3.3.0/24
/t0/r1,other-region,10.3.3.255/32
/t0/r0,same-region,2001:db8::8/127
"""


class Reference:
    """The owners of a members file, computed without any index."""

    def __init__(self, path):
        with open(path) as file:
            self._owners = {ipaddress.ip_network(row["prefix"]): row["member"]
                            for row in csv.DictReader(file)}
        self._networks = sorted(self._owners, key=ipaddress.get_mixed_type_key)
        self._bounds = [(int(network[0]), int(network[-1]), network) for network in self._networks]

    def list_owners(self, address):
        """Returns the members whose prefixes match `address`, longest match first."""
        value = int(address)
        matches = [network for first, last, network in self._bounds
                   if first <= value <= last and network.version == address.version]
        matches.sort(key=lambda network: -network.prefixlen)
        return [self._owners[network] for network in matches]

    def sample_addresses(self, generator):
        """Returns both sides of both ends of random prefixes, and of some under another member."""
        nested, covering = [], []
        for network in self._networks:
            covering = [outer for outer in covering if network[0] in outer]
            if covering and self._owners[covering[-1]] != self._owners[network]:
                nested.append(network)
            covering.append(network)
        return [address for population in (nested, self._networks)
                for network in generator.sample(population, min(SAMPLE_SIZE, len(population)))
                for address in (network[0] - 1, network[0], network[-1], network[-1] + 1)]


def create_probe_flows(reference, members):
    """Tests each sampled address as a destination, as a source, and from a covering member."""
    generator = random.Random(1)
    owners = {address: names for address in reference.sample_addresses(generator)
              if (names := reference.list_owners(address))}
    for address, (owner, *covering_owners) in owners.items():
        partners = [other for other, names in owners.items()
                    if other.version == address.version and names[0] != owner]
        # A member that alone has addresses of this IP version sends to itself.
        partner = generator.choice(partners or [address])
        partner_owner = owners[partner][0]
        for name in set(covering_owners) - {owner}:
            yield Flow(f"{address} from covering {name}", members[name].inside,
                       build_template(address, partner), None)
        yield Flow(f"{address} from {owner}", members[owner].inside,
                   build_template(address, partner), partner_owner)
        yield Flow(f"{address} to {owner}", members[partner_owner].inside,
                   build_template(partner, address), owner)


def assert_ownership_matches_reference(lab, path):
    lab.up("--members", path)
    members = {member.name: member for member in lab.list_nodes("member")}
    log = SendLog(list(create_probe_flows(Reference(path), members)))
    log.record_round(0, 1)

    with Recorder(members.values()) as recorder:
        for flow in log.flows:
            send_datagrams(flow.target, flow.build_packet(0))
            if flow.receiver:
                wait_until(lambda: recorder.has_delivered(flow), f"{flow} is delivered",
                           interval_s=0.002)

    Report([log], recorder.deliveries).assert_delivered()


@pytest.mark.asan
def test_prefixes_nested_across_alliances(lab, tmp_path):
    path = tmp_path / "members.csv"
    path.write_text(NESTED_MEMBERS)

    assert_ownership_matches_reference(lab, path)


@pytest.mark.parametrize("selection", [[], ["--largest"]], ids=["random", "largest"])
@pytest.mark.parametrize("table", ["bgp-table-2015.csv.xz", "as-prefixes-2026.csv.xz"])
def test_real_routing_table(lab, tmp_path, routing_data_directory, table, selection):
    path = tmp_path / "members.csv"
    path.write_bytes(subprocess.check_output([
        sys.executable, routing_data_directory / "make-members.py", "--shape", "3x4x10",
        "--table", routing_data_directory / table, *selection]))

    assert_ownership_matches_reference(lab, path)
