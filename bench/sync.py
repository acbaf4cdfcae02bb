"""Times `prefix sync` at every level against StayRTR, for the largest networks of an RPKI export.

The members have no routers, so their prefixes stay announced. The result is checked like that of
bench/imports.py, without code of the product.
"""

import argparse
import collections
import contextlib
import datetime
import itertools
import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.imports import AddressSet, count_violations
from scripts.lab_client import PROGRAM, Lab, open_temporary_lab, wait_until

STAYRTR = Path(__file__).resolve().parents[1] / "build/tools/usr/bin/stayrtr"
CACHE_ENDPOINT = "127.0.0.1:3324"
# The sync counts as finished once no process has saved a change for this long.
QUIET_S = 15
CHANGE_COUNT = 3
# By alliance path and participant
Participants = dict[str, dict[str, list[int]]]


def start_process(stack: contextlib.ExitStack, log_path: Path, *command: object) -> None:
    with log_path.open("w") as log:
        process = stack.enter_context(subprocess.Popen(list(map(str, command)), stderr=log))
    stack.callback(process.terminate)


def add_members(lab: Lab, regions: list[str], asns: list[int]) -> Participants:
    participants: Participants = collections.defaultdict(lambda: collections.defaultdict(list))
    additions = []
    for index, asn in enumerate(asns):
        names = [*Path(regions[index % len(regions)]).parts[1:], f"as{asn}"]
        additions.append(("/" + "/".join(names[:-1]), "member", "add", names[-1]))
        for depth, name in enumerate(names):
            participants["/" + "/".join(names[:depth])][name].append(asn)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lab.run, itertools.repeat("admin"), *zip(*additions)))
    return participants


def find_last_change_time(log_paths: list[Path]) -> float:
    return max((datetime.datetime.fromisoformat(text).timestamp() for path in log_paths
                for text in re.findall(r"(?m)^(\S+) info: revision ", path.read_text())), default=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("export", type=Path, help="the JSON output of a validator")
    parser.add_argument("--networks", type=int, default=3000)
    parser.add_argument("--regions", nargs="+", default=["/"],
                        help="alliance paths, such as /t0/r0, among which the networks are divided")
    arguments = parser.parse_args()
    rows = [{key: row[key] for key in ("asn", "prefix", "maxLength")}
            for row in json.loads(arguments.export.read_text())["roas"]]
    origins: dict[str, set[int]] = collections.defaultdict(set)
    for row in rows:
        if asn := int(str(row["asn"]).removeprefix("AS")):
            origins[row["prefix"]].add(asn)
    prefix_counts = collections.Counter(asn for asns in origins.values() for asn in asns)
    asns = [asn for asn, _ in prefix_counts.most_common(arguments.networks)]

    with open_temporary_lab() as lab, contextlib.ExitStack() as stack:
        members_path = lab.directory.with_suffix(".csv")
        members_path.write_text("alliance,member,prefix\n" + "".join(
            f"{region},observer{index},10.{index}.0.0/16\n"
            for index, region in enumerate(arguments.regions)))
        lab.run("up", "--members", members_path, "--borders", 1)
        members_path.unlink()
        participants = add_members(lab, arguments.regions, asns)
        cache_path, cache_log = lab.directory / "vrps.json", lab.directory / "stayrtr.log"
        cache_path.write_text(json.dumps({"roas": rows}))
        start_process(stack, cache_log, STAYRTR, "-bind", CACHE_ENDPOINT, "-cache", cache_path,
                      "-metrics.addr", "", "-checktime=false", "-refresh", 2)
        wait_until(lambda: "Server started" in cache_log.read_text(), "StayRTR has started")

        start_time = time.time()
        log_paths = []
        for index, (alliance, asns_by_name) in enumerate(participants.items()):
            path = lab.directory / f"sync{index}.toml"
            path.write_text(f'rtr = "{CACHE_ENDPOINT}"\n' + "".join(
                f'[[participant]]\nname = "{name}"\nasns = {own_asns}\n'
                for name, own_asns in asns_by_name.items()))
            log_paths.append(path.with_suffix(".log"))
            start_process(stack, log_paths[-1], PROGRAM, "lab", "admin", lab.directory, alliance,
                          "prefix", "sync", path)
        wait_until(lambda: all(": register " in path.read_text() for path in log_paths),
                   "each process has registered prefixes", timeout_s=600)
        while time.time() < find_last_change_time(log_paths) + QUIET_S:
            time.sleep(2)
        print(f"first sync: {find_last_change_time(log_paths) - start_time:.1f} s", flush=True)
        members = [member for region in arguments.regions
                   for member in lab.administer(region, "member", "list", "--verbose")["members"]]
        protected = lab.administer("/", "member", "list", "--verbose")["protected"]
        log_text = "".join(path.read_text() for path in log_paths)
        print(*re.findall(r".* is refused: .*", log_text)[:10], sep="\n")

        for index in range(CHANGE_COUNT):
            prefix = f"2001:db8:{index + 1}::/48"
            rows.append({"asn": asns[index], "prefix": prefix, "maxLength": 48})
            update_count = cache_log.read_text().count("new serial")
            cache_path.with_suffix(".draft").write_text(json.dumps({"roas": rows}))
            cache_path.with_suffix(".draft").replace(cache_path)
            wait_until(lambda: cache_log.read_text().count("new serial") > update_count,
                       "StayRTR has the new ROA")
            line = f"as{asns[index]}: register {prefix}"
            duration_s = wait_until(lambda: any(line in path.read_text() for path in log_paths),
                                    line)
            print(f"later change: {duration_s:.1f} s", flush=True)

    for field in ("prefixes", "exclusions", "native"):
        print(f"{sum(len(member[field]) for member in members):8} {field}")
    listed = {int(member["name"][2:]): dict.fromkeys(member["exclusions"] + member["native"], "")
              for member in members if member["name"].startswith("as")}
    owned = {int(member["name"][2:]): AddressSet(member["owned"] + member["pending"])
             for member in members if member["name"].startswith("as")}
    if count_violations(origins, owned, listed, AddressSet(protected)) > 0:
        raise SystemExit(1)


if __name__ == "__main__":
    main()
