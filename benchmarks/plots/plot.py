#!/usr/bin/env python3
"""Draw SVG plots from the JSON that `proofjoin bench --json` and `proofjoin bench merge --json` print, or from the CSV of intervals.py.

Requires matplotlib. Equal inputs give byte-identical output under one matplotlib version.
"""

import argparse
import csv
import json
import math
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, StrMethodFormatter

SUMMARY_VERSION = 1
READ_COLOR, WRITE_COLOR, NEUTRAL_COLOR = "#0072b2", "#d55e00", "#555555"
NUMBER_FORMAT = "{x:,.10g}"


def load_summary(path):
    """Return the summary in the file at path. Raise ArgumentTypeError if it is not one."""
    try:
        summary = json.loads(Path(path).read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise argparse.ArgumentTypeError(f"{path}: {error}") from error
    version = summary.get("version") if isinstance(summary, dict) else None
    if version != SUMMARY_VERSION:
        raise argparse.ArgumentTypeError(f"{path}: version is {version}, expected {SUMMARY_VERSION}")
    return summary


def parse_event(text):
    """Return (second, label) from text of the form SECOND:LABEL."""
    second, _, label = text.partition(":")
    return float(second), label


def describe_workload(summary):
    return f"{summary['name']}, scale {summary['scale']:g}, {summary['offered_write_rate']:,.0f} writes/s"


def style_axes(axes, label, scale="linear"):
    axes.set_yscale(scale)
    axes.set_ylabel(label)
    axes.yaxis.set_major_formatter(StrMethodFormatter(NUMBER_FORMAT))
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.set_axisbelow(True)
    axes.grid(color="#e3e3e3", linewidth=0.6)
    axes.spines[["top", "right"]].set_visible(False)


def draw_throughput(arguments):
    """Plot verified feeds per second against replica count, with one color for each workload, scale and write rate."""
    figure = Figure(figsize=(7.5, 4.5), layout="constrained")
    axes = figure.subplots()
    series = {}
    for summary in sorted(arguments.summaries, key=lambda summary: summary["replica_count"]):
        series.setdefault(describe_workload(summary), []).append(summary)
    for label, summaries in series.items():
        points = [(summary["replica_count"], summary["feeds_per_second"]) for summary in summaries]
        (line,) = axes.plot(*zip(*points), marker="o", linestyle="none", label=label)
        for point, summary in zip(points, summaries):
            if not summary["meets_target"]:
                axes.plot(*point, marker="o", color=line.get_color(), markerfacecolor="white")
            text = f"{point[1]:,.0f}\np99 {summary['read_p99_ms']:.1f} ms"
            axes.annotate(text, point, xytext=(0, 7), textcoords="offset points", ha="center", fontsize=8)
    replica_counts = sorted({summary["replica_count"] for summary in arguments.summaries})
    axes.set_xscale("log")
    axes.set_xticks(replica_counts, [f"{count:,}" for count in replica_counts])
    axes.minorticks_off()
    axes.set_xlabel("replicas (a hollow marker missed p99 ≤ 50 ms with ≤ 0.1% failures)")
    axes.margins(x=0.1, y=0.25)
    axes.set_ylim(bottom=0)
    style_axes(axes, "verified feeds/s")
    axes.legend(frameon=False, fontsize=8, loc="upper right")
    figure.suptitle(arguments.title or "Throughput by replica count")
    return figure


def draw_timeline(arguments):
    """Plot throughput, latency, root age and failures for each second of one run."""
    summary = arguments.summary
    timeline = summary["timeline"]
    figure = Figure(figsize=(9, 8), layout="constrained")
    panels = figure.subplots(4, sharex=True, height_ratios=[3, 3, 2, 2])
    throughput, latency, root_age, failures = panels

    def plot_key(axes, key, label, color, count_key=None, **style):
        """Plot one timeline key. A second whose count_key is 0 has no value and leaves a gap."""
        values = [row[key] if count_key is None or row[count_key] else math.nan for row in timeline]
        axes.stairs(values, range(len(timeline) + 1), baseline=None, label=label, color=color, linewidth=1.3, **style)

    plot_key(throughput, "feeds", "verified feeds", READ_COLOR)
    plot_key(throughput, "writes", "acknowledged writes", WRITE_COLOR)
    plot_key(latency, "read_p50_ms", "read p50", READ_COLOR, "feeds", linestyle=":")
    plot_key(latency, "read_p99_ms", "read p99", READ_COLOR, "feeds")
    plot_key(latency, "write_p99_ms", "write p99", WRITE_COLOR, "writes")
    plot_key(root_age, "root_age_p99_ms", "p99", NEUTRAL_COLOR, "feeds")
    plot_key(failures, "read_failures", "reads", READ_COLOR)
    plot_key(failures, "write_failures", "writes", WRITE_COLOR)
    style_axes(throughput, "calls/s")
    style_axes(latency, "latency (ms)", "log")
    style_axes(root_age, "root age (ms)")
    style_axes(failures, "failed calls/s")
    for axes in (throughput, root_age, failures):
        top = 1.1 * max(1, axes.get_ylim()[1])
        axes.set_ylim(-0.03 * top, top)
    for axes in panels:
        axes.legend(frameon=False, fontsize=8, loc="upper left", bbox_to_anchor=(1, 1))
        for second, _ in arguments.event:
            axes.axvline(second, color=NEUTRAL_COLOR, linestyle="--", linewidth=0.8)
    for second, label in arguments.event:
        throughput.text(second, 1.02, label, transform=throughput.get_xaxis_transform(), ha="center", fontsize=8)
    failures.set_xlim(0, len(timeline))
    failures.set_xlabel("seconds since the start of the measurement")
    figure.suptitle(arguments.title or f"{summary['replica_count']:,} replicas, {describe_workload(summary)}")
    return figure


def draw_intervals(arguments: argparse.Namespace) -> Figure:
    """Plot the rates, latency, disk and memory of one replica for each interval of a long run."""
    with arguments.intervals.open(newline="", encoding="utf-8-sig") as file:
        rows = [{key: float(value) for key, value in row.items()} for row in csv.DictReader(file)]
    for row in rows:
        row["state_bytes_per_document"] = row["state_mb"] / row["million_documents"]
    minutes = [row["second"] / 60 for row in rows]
    panels = {
        "calls/s": {"writes_per_second": "writes", "feeds_per_second": "feeds"},
        "median p99 (ms)": {"write_p99_ms": "writes", "read_p99_ms": "feeds"},
        "disk (MB)": {"state_mb": "state", "log_mb": "log"},
        "state on disk (B a document)": {"state_bytes_per_document": None},
        "memory (MiB)": {"resident_mib": "resident", "index_mib": "index with deltas"},
        "disk use for each write": {"kb_written_per_write": "KB written", "reads_per_write": "reads, feeds included"},
        "CPU µs a write, feeds included": {"cpu_us_per_write": None},
        "million documents": {"million_documents": None},
    }
    figure = Figure(figsize=(9, 9), layout="constrained")
    grid = figure.subplots(4, 2, sharex=True)
    for axes, (axis_label, labels) in zip(grid.flat, panels.items()):
        for (key, label), color in zip(labels.items(), (WRITE_COLOR, READ_COLOR)):
            axes.plot(minutes, [row[key] for row in rows], label=label, color=color, linewidth=1.3)
        is_latency = "write_p99_ms" in labels
        style_axes(axes, axis_label, "log" if is_latency else "linear")
        axes.set_ylim(1 if is_latency else 0, 1.15 * axes.get_ylim()[1])
        if len(labels) > 1:
            axes.legend(frameon=False, fontsize=8)
    for axes in grid[-1]:
        axes.set_xlabel("minutes")
    figure.suptitle(arguments.title or arguments.intervals.stem)
    return figure


def main():
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--output", required=True, help="file to write; its extension selects the format")
    common.add_argument("--title", help="replaces the default title")
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    throughput = commands.add_parser("throughput", parents=[common], help=draw_throughput.__doc__)
    throughput.add_argument("summaries", nargs="+", type=load_summary)
    throughput.set_defaults(draw=draw_throughput)
    timeline = commands.add_parser("timeline", parents=[common], help=draw_timeline.__doc__)
    timeline.add_argument("summary", type=load_summary)
    timeline.add_argument("--event", action="append", default=[], type=parse_event, metavar="SECOND:LABEL")
    timeline.set_defaults(draw=draw_timeline)
    intervals = commands.add_parser("intervals", parents=[common], help=draw_intervals.__doc__)
    intervals.add_argument("intervals", type=Path)
    intervals.set_defaults(draw=draw_intervals)
    arguments = parser.parse_args()

    matplotlib.rcParams.update({"font.size": 9, "svg.fonttype": "none", "svg.hashsalt": "proofjoin", "text.parse_math": False})
    arguments.draw(arguments).savefig(arguments.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
