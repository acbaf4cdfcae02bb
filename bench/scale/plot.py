"""Plots the results of `make bench-scale` for federations of several sizes."""

import argparse
import json
from pathlib import Path

from matplotlib import rcParams
from matplotlib.figure import Figure

# A title, and the table, row and column of the figure.
PANELS = [("Peers of a member router", "idle", "member", "peers"),
          ("Routers that a join reaches", "change", "join", "routers"),
          ("Control messages per join", "change", "join", "messages"),
          ("State of a member router (KiB)", "idle", "member", "state_kib"),
          ("Memory of a member router (MiB)", "idle", "member", "pss_mib"),
          ("Ranges in the protected set", "lab", "total", "protected_ranges")]
LAYOUTS = ("hierarchy", "flat")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for layout in LAYOUTS:
        parser.add_argument(f"--{layout}", type=Path, nargs="+", required=True, metavar="JSON",
                            help="result files, smallest federation first")
    parser.add_argument("--output", type=Path, required=True, help="SVG file to write")
    arguments = parser.parse_args()

    rcParams.update({"svg.fonttype": "none", "font.size": 9})
    figure = Figure(figsize=(10, 5.5), layout="constrained")
    for axes, (title, table, row, column) in zip(figure.subplots(2, 3).flat, PANELS):
        for layout in LAYOUTS:
            results = [json.loads(path.read_text()) for path in getattr(arguments, layout)]
            axes.plot([result["lab"]["total"]["members"] for result in results],
                      [result[table][row][column] for result in results], "o-", label=layout)
        axes.set(title=title, xlabel="Members", xscale="log", ylim=(0, 1.1 * axes.get_ylim()[1]))
        axes.set_xticks([300, 3_000, 30_000], ["300", "3,000", "30,000"])
        axes.grid(alpha=0.3)
    figure.axes[0].legend()
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
