"""Times the administration commands in the root alliance of a running lab.

The root holds the federation's whole address space, so its commands are the slowest.
"""

import argparse
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

BINARY = Path(__file__).resolve().parents[1] / "build/bin/zanmere"
REPEAT_COUNT = 5
EXPORT_ROW_COUNT = 76_803
# Each round leaves the participants as it found them.
COMMANDS = [
    "registry status", "registry audit", "registry backup backup", "alliance export alliance.toml",
    "admin list", "router list", "prefix list", "prefix list --json", "member list",
    "member list --json", "member list --json --verbose", "member apply members.csv --dry-run",
    "admin add probe admin.toml", "admin revoke probe",
    "member add probe --prefix 240.0.0.0/8", "prefix add probe 240.1.0.0/16",
    "prefix import probe export.csv --asn 1", "prefix exclude probe 240.2.0.0/16",
    "prefix include probe 240.2.0.0/16", "prefix remove probe 240.1.0.0/16",
    "router add probe router.toml", "router update probe --outside 127.0.0.1:7101",
    "seed rotate probe", "router revoke probe", "member remove probe", "prefix release 240.0.0.0/8",
]


def run_command(directory: Path, *arguments: str) -> float:
    """Returns the command's duration in milliseconds."""
    start_time = time.monotonic()
    result = subprocess.run([BINARY, *arguments], cwd=directory, stdout=subprocess.DEVNULL,
                            stderr=subprocess.PIPE, text=True)
    if result.returncode != 0:
        raise SystemExit(f"{' '.join(arguments)}: {result.stderr}")
    return 1000 * (time.monotonic() - start_time)


def write_inputs(directory: Path) -> None:
    for command in ("create identity", "export admin identity admin.toml",
                    "export router identity router.toml --name probe --outside 127.0.0.1:7100"):
        run_command(directory, "identity", *command.split())
    (directory / "members.csv").write_text("alliance,member,prefix\n/,probe,240.0.0.0/8\n")
    rows = (f"AS{index // 1000},240.{128 + (index >> 12)}.{index >> 4 & 255}.{index % 16 * 16}/28\n"
            for index in range(EXPORT_ROW_COUNT))
    (directory / "export.csv").write_text("ASN,IP Prefix\n" + "".join(rows))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab_directory", type=Path)
    prefix = ["lab", "admin", str(parser.parse_args().lab_directory.resolve()), "/"]
    with tempfile.TemporaryDirectory() as name:
        write_inputs(Path(name))
        rounds = [[run_command(Path(name), *prefix, *command.split()) for command in COMMANDS]
                  for _ in range(REPEAT_COUNT)]
    print(f"{'COMMAND':48}{'MEDIAN_MS':>10}{'WORST_MS':>10}")
    for command, durations in zip(COMMANDS, zip(*rounds)):
        print(f"{command:48}{statistics.median(durations):10.0f}{max(durations):10.0f}")


if __name__ == "__main__":
    main()
