"""Turns measurements into the tables and the plot of docs/performance.md."""

import re
from collections import defaultdict
from pathlib import Path
from statistics import median

import matplotlib
from matplotlib.figure import Figure

from bench.report.measurements import Figures, Row

DOCUMENT = Path(__file__).parents[2] / "docs/performance.md"
GENERATED_SECTION = re.compile(r"(?s)(?<=<!-- generated -->\n).*(?=<!-- end -->)")

# The runs of each (workload, workers, role).
Series = dict[tuple[str, int, str], list[Row]]


def group_rows(rows: list[Row]) -> Series:
    series: Series = defaultdict(list)
    for row in rows:
        series[row["variant"] or row["workload"], row["workers"], row["role"]].append(row)
    return series


def compute_median(runs: list[Row], key: str) -> float:
    return float(median(run[key] for run in runs))


def format_table(lines: list[list[str]]) -> str:
    lines.insert(1, ["---"] * len(lines[0]))
    return "".join(f"| {' | '.join(line)} |\n" for line in lines)


def format_rate(runs: list[Row], device: str) -> str:
    rates = [run[f"{device}_pps"] / 1e6 for run in runs]
    flaws = sorted({run[f"{device}_validity"] for run in runs} - {"valid"})
    return " ".join([f"{median(rates):.2f} ({min(rates):.2f})", *(f"*{flaw}*" for flaw in flaws)])


def format_rates(series: Series) -> str:
    lines = [["Workload", "Workers", "Role", "Tagged Mpps", "Untagged Mpps", "Ratio", "Added ns",
              "Cores", "p99 ms", "Trial s", "Runs"]]
    for (name, worker_count, role), runs in series.items():
        tagged, untagged = compute_median(runs, "tagged_pps"), compute_median(runs, "untagged_pps")
        core_count = compute_median(runs, "cpu_cores")
        lines.append([
            name, str(worker_count), role, format_rate(runs, "tagged"),
            format_rate(runs, "untagged"), f"{tagged / untagged:.2f}",
            f"{max(worker_count, round(core_count)) * (1e9 / tagged - 1e9 / untagged):.0f}",
            f"{core_count:.2f}",
            f"{compute_median(runs, 'p99_us') / 1000:.1f}",
            f"{min(run['trial_seconds'] for run in runs):.2g}", str(len(runs))])
    return format_table(lines)


def format_figures(runs: list[Figures]) -> str:
    lines = [["Figure", "Median", "Lowest", "Highest"]]
    for name in runs[0]:
        values = [run[name] for run in runs]
        summary = median(values), min(values), max(values)
        lines.append([name, *(f"{value:.3g}" for value in summary)])
    return format_table(lines)


def plot_rates(series: Series) -> None:
    figure = Figure(figsize=(8, 6), layout="constrained")
    axes = figure.subplots()
    for offset, device, color in ((-0.2, "tagged", "tab:blue"), (0.2, "untagged", "silver")):
        rates = [compute_median(runs, f"{device}_pps") / 1e6 for runs in series.values()]
        positions = [index + offset for index in range(len(rates))]
        bars = axes.barh(positions, rates, 0.4, label=device, color=color)
        axes.bar_label(bars, fmt="%.2f", padding=2, fontsize=7)
    labels = [f"{name} × {worker_count}, {role}" for name, worker_count, role in series]
    axes.set_yticks(range(len(labels)), labels)
    axes.set(xlabel="Mpps, median", ylabel="workload × workers, role", ylim=(len(labels), -1))
    axes.legend()
    with matplotlib.rc_context({"svg.fonttype": "none"}):
        figure.savefig(DOCUMENT.with_suffix(".svg"), metadata={"Date": None})


def update_document(machine: str, rows: list[Row], figures: list[Figures]) -> None:
    workloads = group_rows([row for row in rows if not row["variant"]])
    plot_rates(workloads)
    section = "\n".join([
        f"Machine: {machine}. Rates are the median of the runs, with the worst in parentheses.\n",
        format_rates(workloads),
        "![Tagged and untagged rates](performance.svg)\n",
        "Variants of `imix`:\n",
        format_rates(group_rows([row for row in rows if row["variant"]])),
        format_figures(figures)])
    DOCUMENT.write_text(GENERATED_SECTION.sub(lambda _: section, DOCUMENT.read_text()))
