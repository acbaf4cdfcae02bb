"""Command line of the history checker: `PYTHONPATH=tests python3 -m history --help`."""

import argparse
import json
import pickle
import sys
from pathlib import Path

from history.events import History
from history.recording import Workload, record_history
from history.verdict import check_history
from support.lab import Lab
from support.report import MAX_EXAMPLE_COUNT


def run_record(arguments):
    workload = Workload(arguments.seed, arguments.duration, arguments.rate, arguments.start_at)
    history = record_history(Lab(arguments.lab), workload, has_clients=not arguments.no_clients)
    arguments.output.write_bytes(pickle.dumps(history))
    return 0


def run_check(arguments):
    history = History()
    for path in arguments.records:
        history.merge(pickle.loads(path.read_bytes()))
    violations, summary = check_history(history, arguments.failover_allowance)
    print(json.dumps(summary, indent=2, sort_keys=True))
    for promise, descriptions in violations.items():
        print(f"{promise}: {len(descriptions)} violations", *descriptions[:MAX_EXAMPLE_COUNT],
              sep="\n  ")
    return 1 if any(violations.values()) else 0


def parse_arguments():
    parser = argparse.ArgumentParser(prog="history")
    commands = parser.add_subparsers(required=True)

    record = commands.add_parser("record", help="record this host's part of a new, running lab")
    record.set_defaults(run=run_record)
    record.add_argument("lab", type=Path, help="lab directory")
    record.add_argument("output", type=Path, help="file for the record")
    record.add_argument("--duration", type=float, default=1800, help="seconds (default: 1800)")
    record.add_argument("--rate", type=int, default=30_000, help="packets per second and member")
    record.add_argument("--seed", type=int, default=1, help="selects the faults")
    record.add_argument("--start-at", type=float, help="Unix time, the same on every host")
    record.add_argument("--no-clients", action="store_true", help="set on every host but one")

    check = commands.add_parser("check", help="check the records of all hosts")
    check.set_defaults(run=run_check)
    check.add_argument("records", type=Path, nargs="+")
    check.add_argument("--failover-allowance", type=float, default=0.0,
                       help="extra seconds of traffic that a border failure may cost (default: 0)")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.run(parsed_arguments))
