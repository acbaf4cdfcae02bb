"""A lab for the largest networks of an RPKI export, and a check of the addresses that they get.

The check uses no code of the product. Every address of a network's ROA must be the network's, or
be listed as unprotected. No address may be protected if its longest ROA also names another AS.
"""

import argparse
import bisect
import collections
import contextlib
import ipaddress
import json
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from scripts.lab_client import Lab, open_temporary_lab

# The first and last address of a prefix. IPv4 addresses are negative, so that both families sort.
Interval = tuple[int, int]


def parse_interval(prefix: str) -> Interval:
    network = ipaddress.ip_network(prefix)
    first = int(network.network_address) - (2**32 if network.version == 4 else 0)
    return first, first + network.num_addresses - 1


class AddressSet:
    def __init__(self, prefixes: Iterable[str]) -> None:
        self._intervals: list[Interval] = []
        for first, last in sorted(map(parse_interval, prefixes)):
            if self._intervals and first <= self._intervals[-1][1] + 1:
                first, previous_last = self._intervals.pop()
                last = max(last, previous_last)
            self._intervals.append((first, last))

    def contains(self, first: int, last: int) -> bool:
        index = bisect.bisect_right(self._intervals, first, key=lambda interval: interval[0])
        return index > 0 and self._intervals[index - 1][1] >= last


def list_longest_matches(prefixes: Iterable[str]) -> dict[str, list[Interval]]:
    """Returns the addresses whose longest match each prefix is."""
    matches: dict[str, list[Interval]] = {}
    covering: list[tuple[int, str]] = []
    for first, negated_last, prefix in sorted(
            (first, -last, prefix) for prefix in prefixes
            for first, last in [parse_interval(prefix)]):
        last = -negated_last
        while covering and covering[-1][0] < first:
            covering.pop()
        if covering:
            parts = matches[covering[-1][1]]
            part_first, part_last = parts.pop()
            parts += [part for part in ((part_first, first - 1), (last + 1, part_last))
                      if part[0] <= part[1]]
        matches[prefix] = [(first, last)]
        covering.append((last, prefix))
    return matches


def count_violations(origins: dict[str, set[int]], owned: dict[int, AddressSet],
                     listed: dict[int, list[str]], protected: AddressSet) -> int:
    counts: collections.Counter[str] = collections.Counter()
    listed_sets = {asn: AddressSet(prefixes) for asn, prefixes in listed.items()}
    for prefix, parts in list_longest_matches(origins).items():
        asns = origins[prefix]
        member = next(iter(asns)) if len(asns) == 1 and asns <= owned.keys() else None
        if member is not None and all(owned[member].contains(*part) for part in parts):
            counts["members' prefixes that are protected"] += 1
        elif any(protected.contains(address, address) for part in parts for address in part):
            counts["VIOLATION: protected although another AS may use it"] += 1
        elif not all(listed_sets[asn].contains(*part) for asn in asns & owned.keys()
                     for part in parts):
            counts["VIOLATION: unprotected and not listed"] += 1
        elif asns & owned.keys():
            counts["members' prefixes that are unprotected and listed"] += 1
    for label, count in sorted(counts.items()):
        print(f"{count:8} {label}")
    return sum(count for label, count in counts.items() if label.startswith("VIOLATION"))


class Workload:
    """The export and the networks that the command line selects. AS 1 is the member `as1`."""

    def __init__(self, description: str | None) -> None:
        parser = argparse.ArgumentParser(description=description)
        parser.add_argument("export", type=Path, help="the JSON output of a validator")
        parser.add_argument("--networks", type=int, default=3000)
        parser.add_argument("--regions", nargs="+", default=["/"], help="alliance paths, such as "
                            "/t0/r0, among which the networks are divided")
        arguments = parser.parse_args()
        self.export_path: Path = arguments.export
        self.regions: list[str] = arguments.regions
        self.rows = [{key: row[key] for key in ("asn", "prefix", "maxLength")}
                     for row in json.loads(self.export_path.read_text())["roas"]]
        self._origins: dict[str, set[int]] = collections.defaultdict(set)
        for row in self.rows:
            if asn := int(str(row["asn"]).removeprefix("AS")):
                self._origins[row["prefix"]].add(asn)
        prefix_counts = collections.Counter(asn for asns in self._origins.values() for asn in asns)
        # For each AS, the alliance paths from the root down, with the participant that leads to it.
        self.delegations: dict[int, list[tuple[str, str]]] = {}
        for index, (asn, _) in enumerate(prefix_counts.most_common(arguments.networks)):
            names = [*Path(self.regions[index % len(self.regions)]).parts[1:], f"as{asn}"]
            self.delegations[asn] = [("/" + "/".join(names[:depth]), name)
                                     for depth, name in enumerate(names)]

    @contextlib.contextmanager
    def open_lab(self) -> Iterator[Lab]:
        """Yields a running lab with all regions, and none of the networks."""
        with open_temporary_lab() as lab:
            members_path = lab.directory.with_suffix(".csv")
            members_path.write_text("alliance,member,prefix\n" + "".join(
                f"{region},observer{index},10.{index}.0.0/16\n"
                for index, region in enumerate(self.regions)))
            lab.run("up", "--members", members_path, "--borders", 1)
            members_path.unlink()
            yield lab

    def fetch_members(self, lab: Lab) -> dict[int, Any]:
        """Returns each network's element of `member list --verbose`."""
        return {int(member["name"][2:]): member for region in self.regions
                for member in lab.administer(region, "member", "list", "--verbose")["members"]
                if member["name"].startswith("as")}

    def check_members(self, members: dict[int, Any], listed: dict[int, list[str]],
                      protected: list[str]) -> None:
        """Exits 1 after a violation. `listed` has the prefixes that may be unprotected."""
        for field in ("prefixes", "exclusions", "native"):
            print(f"{sum(len(member[field]) for member in members.values()):8} {field}")
        owned = {asn: AddressSet(member["owned"]) for asn, member in members.items()}
        if count_violations(self._origins, owned, listed, AddressSet(protected)) > 0:
            raise SystemExit(1)
