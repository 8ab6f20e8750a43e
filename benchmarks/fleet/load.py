"""Simultaneous runs of `flashvec bench` on the load generators, and their merged report."""

import argparse
import csv
import json
import math
import statistics
import time
from collections import Counter
from pathlib import Path
from typing import Any

from . import dataset, store
from .host import Host

TIMEOUT_MS = 20
WARMUP_S = 2


def agree_on_start_time(host: Host, run_name: str, lead_time_s: float) -> int:
    """Waits for all generators, whose clocks must be synchronized."""
    key = f"runs/{run_name}/{host.name}.start"
    if store.has_object(host, key):
        raise SystemExit(f"error: the run name {run_name} has been used")
    store.write_object(host, key, str(math.ceil(time.time() + lead_time_s)).encode())
    keys = (f"runs/{run_name}/{name}.start" for name in host.generators)
    return max(int(store.read_object(host, key)) for key in keys)


def send_load(host: Host, options: argparse.Namespace) -> None:
    """On the generators: send a share of the rate, and upload the measurements."""
    query_path = dataset.generate_unseen_queries(host)
    ground_truth_path = dataset.download_ground_truth(host, options.vectors)
    run_path = host.directory / "latest.run"
    start_time = agree_on_start_time(host, options.name, options.lead_time_s)
    host.run_flashvec(
        "bench", host.index, "--queries", query_path, "--groundtruth", ground_truth_path,
        "--rate", options.rate / len(host.generators), "--duration-s", options.duration_s,
        "--warmup-s", WARMUP_S, "--start-time", start_time, "--seed", start_time, "--threads", 1,
        "--generator-index", host.generators.index(host.name), "--save-run", run_path,
        *(["--control"] if options.control else []), *options.arguments,
    )  # fmt: skip
    store.write_object(host, f"runs/{options.name}/{host.name}.run", run_path.read_bytes())


def send_writes(host: Host, options: argparse.Namespace) -> None:
    """On the controller: upsert new rows at a rate, and print their latency."""
    path = host.directory / "upserts.fbin"
    row_count = math.ceil(options.rate * options.duration_s)
    dataset.generate_rows(host, path, "items", options.vectors, row_count)
    report = host.run_flashvec(
        "bench", host.index, "--queries", dataset.generate_unseen_queries(host), "--rate", 10,
        "--recall-queries", 0, "--duration-s", options.duration_s, "--upserts", path,
        "--write-rate", options.rate, "--first-upsert-id", options.vectors, "--threads", 1,
    )  # fmt: skip
    print(report, end="")


def summarize_request_log(path: Path) -> dict[str, Any]:
    miss_counts: Counter[int] = Counter()
    list_counts = []
    with open(path) as request_log:
        for request in csv.DictReader(request_log):
            is_answered = request["status"] == "OK"
            is_miss = not is_answered or float(request["latency_ms"]) > TIMEOUT_MS
            miss_counts[int(request["offset_us"]) // 1_000_000] += is_miss
            if is_answered:
                list_counts.append(int(request["lists"]))
    return {
        "misses_by_second": [miss_counts[second] for second in range(max(miss_counts) + 1)],
        "lists_p99": statistics.quantiles(list_counts, n=100)[-1],
    }


def print_report(host: Host, options: argparse.Namespace) -> None:
    """On the controller, after `load`: print the report over all generators."""
    run_directory = host.directory / "runs" / options.name
    run_directory.mkdir(parents=True, exist_ok=True)
    run_paths = [run_directory / f"{name}.run" for name in host.generators]
    for path in run_paths:
        path.write_bytes(store.read_object(host, f"runs/{options.name}/{path.name}"))
    log_path = run_directory / "requests.csv"
    report = json.loads(host.run_flashvec("bench-merge", *run_paths, "--request-log", log_path))
    request_count = report["answered"] + report["refused"]
    report["miss_share"] = (report["late"] + report["refused"]) / request_count
    print(json.dumps(report | summarize_request_log(log_path)))
