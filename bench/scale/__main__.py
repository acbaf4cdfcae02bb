"""Measures one federation. Options that are not listed here are passed to `zanmere lab up`."""

import argparse
import json
import sys
from pathlib import Path

from tabulate import tabulate  # type: ignore[import]

from bench.scale.blocks import measure_blocks
from bench.scale.churn import measure_churn
from bench.scale.cost import measure_cost, measure_running_lab
from bench.scale.seeds import measure_seeds
from bench.scale.updates import measure_updates
from scripts.lab_client import CommandError, Lab, open_temporary_lab


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--churn", type=int, metavar="SECONDS",
                      help="check the promises under load, changes and failures")
    mode.add_argument("--updates", type=int, metavar="COUNT",
                      help="measure the CPU time and memory of this many one-prefix changes")
    mode.add_argument("--seeds", type=int, metavar="COUNT",
                      help="measure the CPU time and packet delay of this many seed changes")
    mode.add_argument("--blocks", type=int, metavar="SECONDS",
                      help="add 10 new blocks per second under load")
    mode.add_argument("--running", type=Path, metavar="DIR",
                      help="measure, and add members to, a lab that is up, as on several hosts")
    parser.add_argument("--rate", type=int, default=20_000, metavar="PPS",
                        help="genuine packets per second; --churn adds as many spoofed ones")
    parser.add_argument("--node-cpus", metavar="LIST",
                        help="run the nodes on these CPUs, such as 0-23, apart from the load")
    parser.add_argument("--output", type=Path, required=True, help="JSON file to write")
    arguments, up_options = parser.parse_known_args()

    with open_temporary_lab() as lab:
        lab.node_cpus = arguments.node_cpus
        if arguments.running:
            tables = measure_running_lab(Lab(arguments.running))
        elif arguments.churn:
            tables = measure_churn(lab, up_options, arguments.churn, arguments.rate)
        elif arguments.updates:
            lab.run("up", *up_options)
            tables = measure_updates(lab, arguments.updates)
        elif arguments.seeds:
            lab.run("up", *up_options)
            tables = measure_seeds(lab, arguments.seeds, arguments.rate)
        elif arguments.blocks:
            tables = measure_blocks(lab, up_options, arguments.blocks, arguments.rate)
        else:
            tables = measure_cost(lab, up_options)
    arguments.output.write_text(json.dumps(tables, indent=2) + "\n")
    for title, table in tables.items():
        rows = [{title: name} | figures for name, figures in table.items()]
        print(tabulate(rows, headers="keys", floatfmt=".6g"), end="\n\n")
    if "promises" in tables and not tables["promises"]["total"]["kept"]:
        sys.exit("A promise was broken.")


if __name__ == "__main__":
    try:
        main()
    except CommandError as error:
        sys.exit(str(error))
