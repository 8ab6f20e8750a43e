"""Measures what loading and switching a version costs the queries of a running cluster.

For each given version, runs `flashvec bench` and publishes the version halfway through. Prints one
JSON line that compares the requests during the publication with those of an equally long period
just before it. A version must be unloaded to be loaded again, so cycle through at least three.
"""

import argparse
import csv
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

# The period after the switch that counts as part of the publication.
SETTLING_SECONDS = 1.0


def summarize_requests(
    rows: list[dict[str, str]], start_s: float, end_s: float
) -> dict[str, float]:
    rows = [row for row in rows if start_s <= int(row["offset_us"]) / 1e6 < end_s]
    latencies = [float(row["latency_ms"]) for row in rows if row["status"] == "OK"]
    return {
        "answered": len(latencies),
        "refused": len(rows) - len(latencies),
        "latency_mean_ms": round(float(np.mean(latencies)), 3),
        "latency_p99_ms": round(float(np.quantile(latencies, 0.99)), 3),
        "latency_p999_ms": round(float(np.quantile(latencies, 0.999)), 3),
    }


def measure_publication(options: argparse.Namespace, version: int) -> dict[str, object]:
    with tempfile.NamedTemporaryFile("r", suffix=".csv") as request_log:
        bench_command = [
            options.binary, "bench", options.index, "--queries", options.queries,
            "--rate", options.rate, "--duration-s", 2 * options.max_load_s,
            "--timeout-ms", options.timeout_ms, "--recall-queries", 0,
            "--request-log", request_log.name,
        ]  # fmt: skip
        with subprocess.Popen(list(map(str, bench_command)), stdout=sys.stderr) as bench:
            time.sleep(options.max_load_s)
            start_time = time.monotonic()
            publish_command = [options.binary, "publish", options.index, str(version)]
            subprocess.run(publish_command, stdout=subprocess.DEVNULL, check=True)
            load_s = time.monotonic() - start_time
        if bench.returncode != 0:
            sys.exit("error: bench failed")
        rows = list(csv.DictReader(request_log))

    offsets_us = [int(row["offset_us"]) for row in rows if int(row["version"]) == version]
    if not offsets_us:
        sys.exit(f"error: loading took {load_s:.0f} s; raise --max-load-s")
    start_s = min(offsets_us) / 1e6 - load_s
    period_s = load_s + SETTLING_SECONDS
    return {
        "version": version,
        "load_seconds": round(load_s, 2),
        "before": summarize_requests(rows, start_s - period_s, start_s),
        "during": summarize_requests(rows, start_s, start_s + period_s),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index", help="of the cluster that FLASHVEC_CONFIG names")
    parser.add_argument(
        "versions", type=int, nargs="+", help="stored versions, to publish in order"
    )
    parser.add_argument("--queries", type=Path, required=True)
    parser.add_argument("--rate", type=float, required=True, help="queries/s; 70%% of the goodput")
    parser.add_argument("--max-load-s", type=float, default=60, help="the longest expected load")
    parser.add_argument("--timeout-ms", type=float, default=20)
    parser.add_argument("--binary", default="flashvec")
    options = parser.parse_args()
    for version in options.versions:
        print(json.dumps(measure_publication(options, version)), flush=True)


if __name__ == "__main__":
    main()
