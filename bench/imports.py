"""Lets the largest networks of an RPKI export import it in turn, and checks the result.

The check uses no code of the product. Every address of a network's ROA must be the network's, or
be listed by its import with a reason. No address may be protected if its longest ROA also names
another AS.
"""

import argparse
import bisect
import collections
import ipaddress
import json
import re
import statistics
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

from scripts.lab_client import PROGRAM, Lab, open_temporary_lab

# The first and last address of a prefix. IPv4 addresses are negative, so that both families sort.
Interval = tuple[int, int]
NOTE_PATTERN = re.compile(r"(?:excluding|registering|protecting) (\S+), because (.*)")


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


def run_import(lab: Lab, alliance: str, name: str, export: Path, asn: int) -> dict[str, str]:
    """Returns the cause of each prefix that the import has listed as unprotected."""
    command = [PROGRAM, "lab", "admin", lab.directory, alliance, "prefix", "import", name, export,
               "--asn", asn, "--allow-stale", "--timeout", 300]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if result.returncode != 0:
        raise SystemExit(f"{command}: status={result.returncode}: {result.stderr[-2000:]}")
    return dict(NOTE_PATTERN.findall(result.stderr))


def count_violations(origins: dict[str, set[int]], owned: dict[int, AddressSet],
                     listed: dict[int, dict[str, str]], protected: AddressSet) -> int:
    counts: collections.Counter[str] = collections.Counter()
    listed_sets = {asn: AddressSet(causes) for asn, causes in listed.items()}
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("export", type=Path, help="the JSON output of a validator")
    parser.add_argument("--networks", type=int, default=3000)
    parser.add_argument("--regions", nargs="+", default=["/"],
                        help="alliance paths, such as /t0/r0, among which the networks are divided")
    arguments = parser.parse_args()
    origins: dict[str, set[int]] = collections.defaultdict(set)
    for row in json.loads(arguments.export.read_text())["roas"]:
        if asn := int(str(row["asn"]).removeprefix("AS")):
            origins[row["prefix"]].add(asn)
    prefix_counts = collections.Counter(asn for asns in origins.values() for asn in asns)
    durations_s: list[float] = []
    listed: dict[int, dict[str, str]] = {}

    with open_temporary_lab() as lab:
        members_path = lab.directory.with_suffix(".csv")
        members_path.write_text("alliance,member,prefix\n" + "".join(
            f"{region},observer{index},10.{index}.0.0/16\n"
            for index, region in enumerate(arguments.regions)))
        lab.run("up", "--members", members_path, "--borders", 1)
        members_path.unlink()
        for index, (asn, _) in enumerate(prefix_counts.most_common(arguments.networks)):
            region = arguments.regions[index % len(arguments.regions)]
            lab.administer(region, "member", "add", f"as{asn}")
            names = [*Path(region).parts[1:], f"as{asn}"]
            for depth, name in enumerate(names):
                start_time = time.monotonic()
                listed[asn] = run_import(lab, "/" + "/".join(names[:depth]), name,
                                         arguments.export, asn)
                durations_s.append(time.monotonic() - start_time)
            if index % 100 == 0:
                print(f"network {index + 1}: {durations_s[-1]:.2f} s", flush=True)
        members = [member for region in arguments.regions
                   for member in lab.administer(region, "member", "list", "--verbose")["members"]]
        protected = lab.administer("/", "member", "list", "--verbose")["protected"]

    print(f"{len(durations_s)} imports: total {sum(durations_s):.0f} s, "
          f"median {statistics.median(durations_s):.2f} s, worst {max(durations_s):.2f} s")
    for field in ("prefixes", "exclusions", "native"):
        print(f"{sum(len(member[field]) for member in members):8} {field}")
    owned = {int(member["name"][2:]): AddressSet(member["owned"])
             for member in members if member["name"].startswith("as")}
    if count_violations(origins, owned, listed, AddressSet(protected)) > 0:
        raise SystemExit(1)


if __name__ == "__main__":
    main()
