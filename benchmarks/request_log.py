"""Runs `flashvec bench` in the background and summarizes periods of its request log."""

import argparse
import csv
import json
import math
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any


@dataclass(frozen=True)
class Request:
    # The scheduled send time, in Unix seconds.
    send_time: float
    status: str
    # Infinite for a refusal.
    latency_ms: float
    list_count: int
    query_index: int
    k: int
    attempt_count: int
    # The generator's `send_delay`, and each SearchPhase. This and `error` are empty if the log
    # lacks their columns.
    phase_times_ms: dict[str, float]
    error: str


@dataclass
class BenchRun:
    # In Unix seconds. The load starts some tens of milliseconds later, once `bench` has collected
    # the nodes' statistics, so every send time is a lower bound.
    start_time: float
    # These two are set when `bench` has exited.
    requests: list[Request] = field(default_factory=list)
    report: dict[str, Any] = field(default_factory=dict)

    def select_requests(self, start_time: float, end_time: float) -> list[Request]:
        return [request for request in self.requests if start_time <= request.send_time < end_time]


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("index", help="of the cluster that FLASHVEC_CONFIG names")
    parser.add_argument("--queries", type=Path, required=True)
    parser.add_argument("--goodput", type=float, required=True, help="queries/s")
    parser.add_argument("--load-share", type=float, default=0.7, help="of the goodput")
    parser.add_argument("--timeout-ms", type=float, default=20)
    parser.add_argument("--threads", type=int, default=0, help="of the load generator")
    parser.add_argument("--binary", default="flashvec")
    return parser


def read_requests(request_log: Iterable[str], start_time: float) -> list[Request]:
    return [
        Request(
            start_time + int(row["offset_us"]) / 1e6,
            row["status"],
            float(row["latency_ms"]) if row["status"] == "OK" else math.inf,
            int(row["lists"]),
            int(row["query_index"]),
            int(row["k"]),
            int(row["attempts"]),
            {
                name.removesuffix("_us"): int(value) / 1e3
                for name, value in row.items()
                if name.endswith("_us") and name != "offset_us"
            },
            row.get("error", ""),
        )
        for row in csv.DictReader(request_log)
    ]


@contextmanager
def run_bench(options: argparse.Namespace, arguments: Sequence[object]) -> Iterator[BenchRun]:
    """Enters once the load has started, and exits once it has ended."""
    with tempfile.NamedTemporaryFile("r", suffix=".csv") as request_log:
        command = [
            options.binary, "--json", "bench", options.index, "--queries", options.queries,
            "--threads", options.threads, "--request-log", request_log.name, *arguments,
        ]  # fmt: skip
        if "--saturate" not in arguments:
            command += ["--timeout-ms", options.timeout_ms]
        with subprocess.Popen(
            list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        ) as bench:
            assert bench.stderr is not None
            for line in bench.stderr:
                if line.startswith("Sending load"):
                    break
                sys.stderr.write(line)
            else:
                sys.exit("error: bench failed to start")
            run = BenchRun(time.time())
            yield run
            output, errors = bench.communicate()
        if bench.returncode != 0:
            sys.exit(errors)
        run.report = json.loads(output)
        run.requests = read_requests(request_log, run.start_time)


def run_steady_load(
    options: argparse.Namespace, duration_s: float
) -> AbstractContextManager[BenchRun]:
    rate = options.load_share * options.goodput
    seed = random.randrange(2**31)
    return run_bench(
        options, ["--rate", rate, "--duration-s", duration_s, "--seed", seed, "--recall-queries", 0]
    )


def summarize_requests(requests: Sequence[Request], timeout_ms: float) -> dict[str, Any]:
    """A miss is a refusal or a late answer. A quantile that falls among the refusals is None."""
    latencies = sorted(request.latency_ms for request in requests)
    answers = [request for request in requests if request.status == "OK"]

    def get_quantile(share: float) -> float | None:
        latency = latencies[math.ceil(share * len(latencies)) - 1]
        return latency if math.isfinite(latency) else None

    return {
        "requests": len(requests),
        "missed": sum(latency > timeout_ms for latency in latencies),
        "refused": Counter(request.status for request in requests if request.status != "OK"),
        "lists_per_answer": round(statistics.fmean(answer.list_count for answer in answers), 1),
        "latency_mean_ms": round(statistics.fmean(answer.latency_ms for answer in answers), 3),
        "latency_p99_ms": get_quantile(0.99),
        "latency_p999_ms": get_quantile(0.999),
    }


def summarize_periods(periods: dict[str, list[Request]], timeout_ms: float) -> dict[str, Any]:
    return {name: summarize_requests(requests, timeout_ms) for name, requests in periods.items()}
