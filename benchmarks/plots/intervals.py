#!/usr/bin/env python3
"""Print a CSV row for each interval of a run of benchmarks/disk.sh, from its JSON summary and its counters.jsonl.

The document count is interpolated by the executed writes. A latency is the median of the p99 of the interval's seconds.
"""

import argparse
import csv
import json
import statistics
import sys
from collections.abc import Iterator
from datetime import datetime
from itertools import pairwise
from pathlib import Path


def compute_rows(summary: dict, samples: list[dict]) -> Iterator[dict[str, float]]:
    """Yield the intervals between samples that lie within the measurement and have writes."""
    start = datetime.fromisoformat(summary["start"]).timestamp()
    documents_per_write = (summary["documents_after"] - summary["documents_before"]) / samples[-1]["writes"]
    for previous, current in pairwise(samples):
        first_second, end_second = round(previous["time"] - start), round(current["time"] - start)
        delta = {key: current[key] - previous[key] for key in current}
        if first_second < 0 or end_second > len(summary["timeline"]) or delta["writes"] == 0:
            continue
        seconds = summary["timeline"][first_second:end_second]
        yield {
            "second": end_second,
            "million_documents": round((summary["documents_before"] + documents_per_write * current["writes"]) / 1e6, 2),
            "writes_per_second": round(delta["writes"] / delta["time"]),
            "feeds_per_second": round(statistics.mean(second["feeds"] for second in seconds)),
            "read_p99_ms": round(statistics.median(second["read_p99_ms"] for second in seconds), 1),
            "write_p99_ms": round(statistics.median(second["write_p99_ms"] for second in seconds)),
            "reads_per_write": round(delta["reads"] / delta["writes"], 2),
            "kb_written_per_write": round(delta["written_bytes"] / delta["writes"] / 1e3, 2),
            "cpu_us_per_write": round(delta["cpu_seconds"] / delta["writes"] * 1e6),
            "state_mb": round(current["disk_bytes"] / 1e6),
            "log_mb": round(current["log_bytes"] / 1e6),
            "resident_mib": round(current["resident_bytes"] / 2**20),
            "index_mib": round(current["index_bytes"] / 2**20),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("summary", type=Path)
    parser.add_argument("counters", type=Path)
    arguments = parser.parse_args()
    samples = [json.loads(line) for line in arguments.counters.read_text().splitlines()]
    rows = list(compute_rows(json.loads(arguments.summary.read_text()), samples))
    if not rows:
        parser.error(f"{arguments.counters} has no interval with writes within the measurement of {arguments.summary}")
    writer = csv.DictWriter(sys.stdout, list(rows[0]), lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)


if __name__ == "__main__":
    main()
