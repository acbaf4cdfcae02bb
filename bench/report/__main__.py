"""Measures every packet figure and rewrites the tables and the plot of docs/performance.md."""

import argparse
import json
from pathlib import Path

from bench.report.document import update_document
from bench.report.measurements import describe_machine, measure_figures, measure_rates


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--data", help="directory with routing tables")
    parser.add_argument("--quick", action="store_true", help="skip the long trials")
    parser.add_argument("--output", type=Path, required=True, help="JSON file for all runs")
    options = parser.parse_args()
    arguments = ["--quick"] * options.quick + (["--data", options.data] if options.data else [])
    rows, figures = [], []
    for _ in range(options.repeats):
        rows += measure_rates(arguments)
        figures.append(measure_figures())
    options.output.write_text(json.dumps({"rates": rows, "figures": figures}, indent=2))
    update_document(describe_machine(), rows, figures)


if __name__ == "__main__":
    main()
