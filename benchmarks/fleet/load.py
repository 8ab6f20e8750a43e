"""Simultaneous runs of `flashvec bench` on the load generators, and their merged report."""

import argparse
import json
import math
import statistics
import time
from collections import Counter
from pathlib import Path
from typing import Any

from benchmarks.request_log import read_requests
from benchmarks.time_breakdown import count_miss_causes, summarize_phases

from . import dataset, store
from .host import Host

TIMEOUT_MS = 20
WARMUP_S = 2
GENERATOR_FIELDS = (
    "answered", "late", "refused_by_code", "miss_share", "latency_mean_ms", "latency_p99_ms",
    "send_delay_p999_ms",
)  # fmt: skip


def get_run_path(host: Host, run_name: str, generator: str) -> Path:
    path = host.directory / "runs" / run_name / f"{generator}.run"
    path.parent.mkdir(parents=True, exist_ok=True)
    return path


def agree_on_start_time(host: Host, run_name: str, lead_time_s: float) -> int:
    """Returns the proposal of the first generator. The clocks must be synchronized."""
    start_time = math.ceil(time.time() + lead_time_s)
    key = f"runs/{run_name}/start"
    store.write_object_if_absent(host, key, str(start_time).encode())
    start_time = int(store.read_object(host, key))
    if start_time < time.time():
        raise SystemExit(f"error: the run {run_name} has already started; choose another --name")
    return start_time


def send_load(host: Host, options: argparse.Namespace) -> None:
    """On the generators: send a share of the rate, and print, keep and upload the measurements."""
    query_path = dataset.generate_unseen_queries(host)
    ground_truth_path = dataset.download_ground_truth(host, options.vectors)
    run_path = get_run_path(host, options.name, host.name)
    start_time = agree_on_start_time(host, options.name, options.lead_time_s)
    host.run_flashvec(
        "bench", host.index, "--queries", query_path, "--groundtruth", ground_truth_path,
        "--rate", options.rate / len(host.generators), "--duration-s", options.duration_s,
        "--warmup-s", WARMUP_S, "--start-time", start_time, "--seed", start_time, "--threads", 1,
        "--generator-index", host.generators.index(host.name), "--save-run", run_path,
        *(["--control"] if options.control else []), *options.arguments,
    )  # fmt: skip
    print(json.dumps(summarize_generator(host, run_path)), flush=True)
    store.write_object(host, f"runs/{options.name}/{run_path.name}", run_path.read_bytes())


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
    with open(path) as request_log:
        requests = read_requests(request_log, start_time=0)
    misses = [request for request in requests if request.latency_ms > TIMEOUT_MS]
    miss_counts = Counter(int(miss.send_time) for miss in misses)
    duration_s = int(max(request.send_time for request in requests)) + 1
    list_counts = [request.list_count for request in requests if request.status == "OK"]
    return {
        "misses_by_second": [miss_counts[second] for second in range(duration_s)],
        "miss_causes": count_miss_causes(misses),
        "lists_p99": statistics.quantiles(list_counts, n=100)[-1],
        "phases_ms": summarize_phases(requests),
    }


def merge_runs(host: Host, run_paths: list[Path], *arguments: object) -> dict[str, Any]:
    report: dict[str, Any] = json.loads(host.run_flashvec("bench-merge", *run_paths, *arguments))
    request_count = report["answered"] + report["refused"]
    return report | {"miss_share": (report["late"] + report["refused"]) / request_count}


def summarize_generator(host: Host, run_path: Path) -> dict[str, Any]:
    report = merge_runs(host, [run_path])
    return {field: report[field] for field in GENERATOR_FIELDS}


def print_report(host: Host, options: argparse.Namespace) -> None:
    """On the controller, after `load`: print the report over the generators that have finished."""
    deadline = time.monotonic() + options.wait_s
    run_paths = {}
    for name in host.generators:
        path = get_run_path(host, options.name, name)
        if not path.exists():
            contents = store.find_object(host, f"runs/{options.name}/{path.name}", deadline)
            if contents is None:
                continue
            path.write_bytes(contents)
        run_paths[name] = path
    if not run_paths:
        raise SystemExit(f"error: no generator has uploaded the run {options.name}")
    log_path = path.with_name("requests.csv")
    report = merge_runs(host, list(run_paths.values()), "--request-log", log_path)
    report["start_time"] = int(store.find_object(host, f"runs/{options.name}/start", deadline) or 0)
    report["missing_generators"] = [name for name in host.generators if name not in run_paths]
    report["generators"] = {
        name: summarize_generator(host, path) for name, path in run_paths.items()
    }
    print(json.dumps(report | summarize_request_log(log_path)))
