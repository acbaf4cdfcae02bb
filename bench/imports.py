"""Lets the largest networks of an RPKI export import it in turn, and checks the result."""

import re
import statistics
import subprocess
import time
from pathlib import Path

from bench.rpki_lab import Workload
from scripts.lab_client import PROGRAM, Lab

NOTE_PATTERN = re.compile(r"(?:excluding|registering|protecting) (\S+), because ")


def run_import(lab: Lab, alliance: str, name: str, export: Path, asn: int) -> list[str]:
    """Returns the prefixes that the import has listed as unprotected."""
    command = [PROGRAM, "lab", "admin", lab.directory, alliance, "prefix", "import", name, export,
               "--asn", asn, "--allow-stale", "--timeout", 300]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if result.returncode != 0:
        raise SystemExit(f"{command}: status={result.returncode}: {result.stderr[-2000:]}")
    return NOTE_PATTERN.findall(result.stderr)


def main() -> None:
    workload = Workload(__doc__)
    durations_s: list[float] = []
    listed: dict[int, list[str]] = {}

    with workload.open_lab() as lab:
        for index, (asn, delegations) in enumerate(workload.delegations.items()):
            region, member = delegations[-1]
            lab.administer(region, "member", "add", member)
            for alliance, name in delegations:
                start_time = time.monotonic()
                listed[asn] = run_import(lab, alliance, name, workload.export_path, asn)
                durations_s.append(time.monotonic() - start_time)
            if index % 100 == 0:
                print(f"network {index + 1}: {durations_s[-1]:.2f} s", flush=True)
        print(f"{len(durations_s)} imports: total {sum(durations_s):.0f} s, "
              f"median {statistics.median(durations_s):.2f} s, worst {max(durations_s):.2f} s")
        workload.check_members(workload.fetch_members(lab), listed,
                               lab.administer("/", "member", "list", "--verbose")["protected"])


if __name__ == "__main__":
    main()
