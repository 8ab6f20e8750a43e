"""Measures queries beside a sustained write load, with the compactions that it causes.

Builds the first --row-count rows of a dataset on one node in --directory, which a later run reuses,
and measures the goodput without writes. Each kind of write then runs beside queries at 75% of that.
An upsert replaces a row's vector with a further one of the dataset, so a full turnover takes twice
--row-count rows. An update draws a new price. The node has the first --node-cores CPUs, the load
generators and the controller the next --other-cores, and the workers the rest. Prints JSON lines.
"""

import argparse
import json
import math
import os
import shlex
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.datasets.matrix_file import read_matrix
from benchmarks.node_stats import fetch_node_stats
from benchmarks.run_benchmark import INDEX, K_RANGE, find_split, run_cluster, run_flashvec

KINDS = ("update", "upsert")
LOAD_SHARE = 0.75
PRICE_COUNT = 1000
WORST_SECOND_COUNT = 10
QUERY_FIELDS = (
    "answered_qps", "refused", "late", "latency_mean_ms", "latency_p999_ms", "cpu_ms_per_query",
    "lists_per_query", "meets_service_level",
)  # fmt: skip


def print_result(measurement: str, **fields: object) -> None:
    text = json.dumps({"measurement": measurement, **fields})
    print(
        json.dumps(json.loads(text, parse_float=lambda value: round(float(value), 3))), flush=True
    )


def write_rows(path: Path, ids: np.ndarray, vectors: np.ndarray | None, prices: np.ndarray) -> None:
    columns = {"id": pa.array(ids)}
    if vectors is not None:
        columns["embedding"] = pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])
    columns["price"] = pa.array(prices)
    pq.write_table(
        pa.table(columns), path, row_group_size=50_000, compression="none", use_dictionary=False
    )


class Turnover:
    def __init__(self, options: argparse.Namespace, worker_cpus: list[int]) -> None:
        self.options = options
        self.worker_cpus = worker_cpus
        self.dataset = read_matrix(find_split(options.dataset, "base"))
        self.generator = np.random.default_rng(1)

    def run_command(self, *arguments: object) -> dict[str, Any]:
        config = self.options.directory / "cluster.toml"
        return run_flashvec(self.options.binary, "--config", config, *arguments)

    def run_bench(self, *arguments: object) -> dict[str, Any]:
        queries = find_split(self.options.dataset, "query")
        return self.run_command("bench", INDEX, "--queries", queries, *arguments)

    def write_table(self, name: str, ids: np.ndarray, vectors: np.ndarray | None) -> Path:
        path: Path = self.options.directory / f"{name}.parquet"
        write_rows(path, ids, vectors, self.generator.integers(PRICE_COUNT, size=len(ids)))
        return path

    def build_index(self) -> None:
        row_count = self.options.row_count
        path = self.write_table("base", np.arange(row_count), self.dataset[:row_count])
        build = self.run_command(
            "build", INDEX, "--input", path, "--metric", self.options.metric, "--k-range", K_RANGE,
            "--max-excluded-ids", 1000, "--queries", find_split(self.options.dataset, "learn"),
            "--attribute-columns", "price",
        )  # fmt: skip
        path.unlink()
        print_result("build", **summarize_builds([build]))

    def measure_goodput(self) -> float:
        report = self.run_bench(
            "--find-goodput", "--duration-s", self.options.goodput_duration_s, "--recall-queries", 0
        )
        fields = ("goodput_qps", "saturation_qps", "cpu_ms_per_query", "lists_per_query")
        print_result("no_writes", **{name: report[name] for name in fields})
        return float(report["goodput_qps"])

    def sample_recall(self) -> dict[str, Any]:
        """Scores other requests than those of the load, which would have to keep every write."""
        count = self.options.recall_queries
        # The exact search would delay the load generators. This affects only the calling thread.
        os.sched_setaffinity(0, self.worker_cpus)
        return self.run_bench(
            "--rate", count, "--duration-s", 3, "--warmup-s", 0, "--limit", count, "--zipf", 0,
            "--timeout-ms", 1000, "--threads", 1,
        )  # fmt: skip

    def measure_writes(self, kind: str, rate: float, goodput: float) -> None:
        options = self.options
        duration_s = getattr(options, f"{kind}_duration_s") or options.row_count / rate
        rows = slice(options.first_write, options.first_write + round(rate * duration_s))
        ids = np.resize(np.random.default_rng(2).permutation(options.row_count), rows.stop)[rows]
        vectors = self.dataset[options.row_count :][rows] if kind == "upsert" else None
        path = self.write_table(kind, ids, vectors)
        old_versions = {build["version"] for build in self.run_command("builds")["builds"]}
        memory_bytes, samples = [], []
        with ThreadPoolExecutor(1) as load_pool, ThreadPoolExecutor(1) as sample_pool:
            load = load_pool.submit(
                self.run_bench, "--rate", LOAD_SHARE * goodput, "--duration-s", duration_s,
                "--warmup-s", 0, "--recall-queries", 0, f"--{kind}s", path, "--write-rate", rate,
                "--timeline", options.directory / f"{kind}.csv", "--timeline-interval-ms", 1000,
                *shlex.split(options.bench_arguments),
            )  # fmt: skip
            sample_time = time.monotonic() + options.sample_interval_s
            while not wait([load], timeout=1).done:
                memory_bytes.append(fetch_node_stats(options.directory).write_memory_bytes)
                if time.monotonic() >= sample_time:
                    sample_time += options.sample_interval_s
                    samples.append(sample_pool.submit(self.sample_recall))
        path.unlink()
        report = load.result()
        print_result(kind, **{name: report[name] for name in QUERY_FIELDS}, duration_s=duration_s)
        print_result("timeline", **summarize_timeline(options.directory / f"{kind}.csv"))
        print_result("writes", **report["writes"], peak_memory_mb=max(memory_bytes) >> 20)
        reports = [sample.result() for sample in samples if not sample.exception()]
        fields = ("recall_mean", "written_recall", "lists_per_query")
        series = {name: [each[name] for each in reports] for name in fields}
        print_result("samples", **series, failed_count=len(samples) - len(reports))
        builds = self.run_command("builds")["builds"]
        compactions = [build for build in builds if build["version"] not in old_versions]
        print_result("compactions", **summarize_builds(compactions))


def summarize_timeline(path: Path) -> dict[str, Any]:
    seconds = np.genfromtxt(path, delimiter=",", names=True)
    missed_counts = (seconds["answered"] + seconds["refused"] - seconds["on_time"]).astype(int)
    worst_seconds = sorted(np.argsort(-missed_counts)[:WORST_SECOND_COUNT].tolist())
    latencies = seconds["latency_mean_ms"]
    return {
        "latency_mean_ms": [
            round(latencies[start : start + 20].mean(), 1) for start in range(0, len(seconds), 20)
        ],
        "seconds_with_misses": int((missed_counts > 0).sum()),
        "misses_by_second": {
            second: int(missed_counts[second]) for second in worst_seconds if missed_counts[second]
        },
    }


def summarize_builds(builds: list[dict[str, Any]]) -> dict[str, list[Any]]:
    builds = sorted(builds, key=lambda build: int(build["version"]))
    return {
        "seconds": [round(build["elapsed_seconds"]) for build in builds],
        "cpu_seconds": [
            round(sum(stage["cpu_seconds"] for stage in build["stages"])) for build in builds
        ],
        "last_stage_seconds_and_cpu": [
            f"{stage['name']} {stage['elapsed_seconds']:.0f} {stage['cpu_seconds']:.0f}"
            for build in [build for build in builds if build["progress"] == 1][-1:]
            for stage in build["stages"]
            if stage["elapsed_seconds"] >= 1
        ],
        "messages": [
            text for build in builds for text in (*build["warnings"], build["error"]) if text
        ],
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path, help="a directory with base, query and learn files")
    parser.add_argument("--directory", type=Path, required=True, help="of the cluster")
    parser.add_argument("--binary", default="flashvec")
    parser.add_argument("--metric", default="ip")
    parser.add_argument("--row-count", type=int, default=10_000_000)
    parser.add_argument("--node-cores", type=int, default=16)
    parser.add_argument("--other-cores", type=int, default=3)
    parser.add_argument("--kinds", nargs="*", choices=KINDS, default=KINDS)
    parser.add_argument("--first-write", type=int, default=0, help="continues an earlier run")
    for kind, rate in (("upsert", 10_000), ("update", 50_000)):
        parser.add_argument(f"--{kind}-rate", type=float, default=rate, help="rows per second")
        parser.add_argument(f"--{kind}-duration-s", type=float, help="default: a full turnover")
    parser.add_argument("--goodput", type=float, default=0, help="queries/s; 0 measures it")
    parser.add_argument("--goodput-duration-s", type=float, default=60, help="of its last trial")
    parser.add_argument("--recall-queries", type=int, default=200, help="of each sample")
    parser.add_argument("--sample-interval-s", type=float, default=60)
    parser.add_argument("--cluster-arguments", default="", help="appended to `cluster up`")
    parser.add_argument("--bench-arguments", default="", help="of the load, such as a --filter")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    cpus = sorted(os.sched_getaffinity(0))
    node_cpus, other_cpus, worker_cpus = (
        part.tolist()
        for part in np.split(np.array(cpus), np.cumsum([options.node_cores, options.other_cores]))
    )
    if not worker_cpus:
        raise SystemExit(f"error: --node-cores and --other-cores leave none of {len(cpus)} CPUs")
    turnover = Turnover(options, worker_cpus)
    if not options.directory.exists():
        # The first build has all CPUs.
        thread_count = math.ceil(len(cpus) / len(worker_cpus))
        with run_cluster(
            options.binary, options.directory, "--nodes", 1, "--threads-per-node", len(node_cpus),
            "--node-cpus", ",".join(map(str, node_cpus)), "--drive-profile", "unlimited",
            "--workers", len(worker_cpus), "--threads-per-worker", thread_count,
            "--worker-cpus", ",".join(map(str, cpus)), *shlex.split(options.cluster_arguments),
        ):  # fmt: skip
            turnover.build_index()
    # The controller and the load generators inherit it.
    os.sched_setaffinity(0, other_cpus)
    with run_cluster(
        options.binary, options.directory, "--threads-per-worker", 1,
        "--worker-cpus", ",".join(map(str, worker_cpus)),
    ):  # fmt: skip
        goodput = options.goodput or turnover.measure_goodput()
        for kind in options.kinds:
            turnover.measure_writes(kind, getattr(options, f"{kind}_rate"), goodput)


if __name__ == "__main__":
    main()
