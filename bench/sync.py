"""Times `prefix sync` at every level against StayRTR, for the largest networks of an RPKI export.

The members have no routers, so their prefixes stay announced.
"""

import collections
import contextlib
import datetime
import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.rpki_lab import Workload
from scripts.lab_client import PROGRAM, Lab, wait_until

STAYRTR = Path(__file__).resolve().parents[1] / "build/tools/usr/bin/stayrtr"
CACHE_ENDPOINT = "127.0.0.1:3324"
# The sync counts as finished once no process has saved a change for this long.
QUIET_S = 15
CHANGE_COUNT = 5


def start_process(stack: contextlib.ExitStack, log_path: Path, *command: object) -> None:
    with log_path.open("w") as log:
        process = stack.enter_context(subprocess.Popen(list(map(str, command)), stderr=log))
    stack.callback(process.terminate)


def add_members(lab: Lab, workload: Workload) -> None:
    def add_member(delegations: list[tuple[str, str]]) -> None:
        region, member = delegations[-1]
        lab.administer(region, "member", "add", member)

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(add_member, workload.delegations.values()))


def start_syncs(stack: contextlib.ExitStack, lab: Lab, workload: Workload) -> list[Path]:
    """Starts one process for each alliance, and returns the paths of their logs."""
    alliances: dict[str, dict[str, list[int]]] = collections.defaultdict(dict)
    for asn, delegations in workload.delegations.items():
        for alliance, name in delegations:
            alliances[alliance].setdefault(name, []).append(asn)
    log_paths = []
    for index, (alliance, participants) in enumerate(alliances.items()):
        path = lab.directory / f"sync{index}.toml"
        path.write_text(f'rtr = "{CACHE_ENDPOINT}"\n' + "".join(
            f'[[participant]]\nname = "{name}"\nasns = {asns}\n'
            for name, asns in participants.items()))
        log_paths.append(path.with_suffix(".log"))
        start_process(stack, log_paths[-1], PROGRAM, "lab", "admin", lab.directory, alliance,
                      "prefix", "sync", path)
    return log_paths


def find_last_change_time(log_paths: list[Path]) -> float:
    return max((datetime.datetime.fromisoformat(text).timestamp() for path in log_paths
                for text in re.findall(r"(?m)^(\S+) info: revision ", path.read_text())), default=0)


def check_members(lab: Lab, workload: Workload) -> None:
    members = workload.fetch_members(lab)
    listed = {asn: member["exclusions"] + member["native"] for asn, member in members.items()}
    # A parent delegates a prefix whose ASes are all below one child. If they are different members,
    # none of them registers it. It then stays announced, and its traffic stays native.
    protected = [prefix for member in members.values() for prefix in member["owned"]]
    protected += [row["prefix"] for row in lab.administer("/", "prefix", "list")["prefixes"]
                  if row["stage"] not in (None, "announced")]
    workload.check_members(members, listed, protected)


def main() -> None:
    workload = Workload(__doc__)
    rows = list(workload.rows)

    with workload.open_lab() as lab, contextlib.ExitStack() as stack:
        add_members(lab, workload)
        cache_path, cache_log = lab.directory / "vrps.json", lab.directory / "stayrtr.log"
        cache_path.write_text(json.dumps({"roas": rows}))
        start_process(stack, cache_log, STAYRTR, "-bind", CACHE_ENDPOINT, "-cache", cache_path,
                      "-metrics.addr", "", "-checktime=false", "-refresh", 2)
        wait_until(lambda: "Server started" in cache_log.read_text(), "StayRTR has started")

        start_time = time.time()
        log_paths = start_syncs(stack, lab, workload)
        wait_until(lambda: all(": register " in path.read_text() for path in log_paths),
                   "each process has registered prefixes", timeout_s=600)
        while time.time() < find_last_change_time(log_paths) + QUIET_S:
            time.sleep(2)
        print(f"first sync: {find_last_change_time(log_paths) - start_time:.1f} s", flush=True)
        log_text = "".join(path.read_text() for path in log_paths)
        print(*re.findall(r".* is refused: .*", log_text)[:10], sep="\n")
        check_members(lab, workload)

        for index, asn in enumerate(list(workload.delegations)[:CHANGE_COUNT]):
            prefix = f"2001:db8:{index + 1}::/48"
            rows.append({"asn": asn, "prefix": prefix, "maxLength": 48})
            update_count = cache_log.read_text().count("new serial")
            cache_path.with_suffix(".draft").write_text(json.dumps({"roas": rows}))
            cache_path.with_suffix(".draft").replace(cache_path)
            wait_until(lambda: cache_log.read_text().count("new serial") > update_count,
                       "StayRTR has the new ROA")
            line = f"as{asn}: register {prefix}"
            duration_s = wait_until(lambda: any(line in path.read_text() for path in log_paths),
                                    line)
            print(f"later change: {duration_s:.1f} s", flush=True)


if __name__ == "__main__":
    main()
