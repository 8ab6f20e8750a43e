"""Looks for resource leaks: runs builds, rollbacks and denylist changes under load.

Starts a local cluster in --directory. Each cycle builds and publishes a version with new ids, rolls
it back, publishes it again, and denies and allows ids. A round is one minute of queries, with
cycles until shortly before its end. The nodes have then unloaded the replaced versions, so all
rounds end in the same state. One JSON line per round has the resource usage in that state, which
must stop growing once the caches are full and the index has had 100 builds. The last line has the
median of each resource in each quarter of the run, and its growth per cycle in the second half.
"""

import argparse
import collections
import json
import math
import os
import re
import statistics
import subprocess
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.datasets.matrix_file import write_matrix

INDEX = "soak"
# A node keeps a replaced version for 5 s, and a routing table for 10 s after its last request.
SETTLE_SECONDS = 12
SCRAPED_METRICS = ("heap_allocated_bytes", "drive_allocated_bytes", "drive_allocated_extents")


class SoakCluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.config_path = directory / "cluster.toml"

    def make_command(self, *arguments: object) -> list[str]:
        config = ["--config", self.config_path] if self.config_path.exists() else []
        return list(map(str, [self.binary, "--json", *config, *arguments]))

    def run(self, *arguments: object) -> Any:
        process = subprocess.run(self.make_command(*arguments), capture_output=True, text=True)
        if process.returncode != 0:
            raise RuntimeError(f"{arguments} failed: {process.stderr}")
        return json.loads(process.stdout or "{}")

    def measure_process(self, name: str) -> dict[str, int]:
        process = Path("/proc", (self.directory / name / "pid").read_text().strip())
        status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
        return {
            "anonymous_bytes": 1024 * int(status["RssAnon"].split()[0]),
            "threads": int(status["Threads"]),
            "descriptors": len(list((process / "fd").iterdir())),
        }

    def scrape_metrics(self, name: str) -> dict[str, int]:
        """Returns the number of series, and the sum of each of SCRAPED_METRICS that `name` has."""
        (section,) = tomllib.loads((self.directory / name / "config.toml").read_text()).values()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{section['http_address']}/metrics") as response:
            series = re.findall(r"^flashvec_(\w+).* (\S+)$", response.read().decode(), re.MULTILINE)
        totals = collections.Counter(metric_series=len(series))
        for metric, value in series:
            if metric in SCRAPED_METRICS:
                totals[metric] += round(float(value))
        return dict(totals)

    def measure_etcd(self) -> dict[str, int]:
        endpoint = tomllib.loads(self.config_path.read_text())["etcd"]["endpoints"][0]
        command = ["etcdctl", "--endpoints", endpoint, "--write-out", "json"]
        status = json.loads(subprocess.check_output([*command, "endpoint", "status"]))[0]["Status"]
        keys = json.loads(
            subprocess.check_output([*command, "get", "--prefix", "/", "--keys-only"])
        )
        return {"keys": keys["count"], "bytes_in_use": status["dbSizeInUse"]}

    def measure_usage(self) -> dict[str, int]:
        groups = {"etcd": self.measure_etcd()}
        for name in sorted(path.parent.name for path in self.directory.glob("*/pid")):
            groups[name] = self.measure_process(name)
            if name.startswith(("node", "controller")):
                groups[name] |= self.scrape_metrics(name)
        drive_files = self.directory.glob("node*/drive*")
        return {
            **{f"{name}.{key}": value for name in groups for key, value in groups[name].items()},
            # Unlike Path.rglob, os.walk skips a directory that the controller has just deleted.
            "store_entries": sum(
                1 + len(files) for _, _, files in os.walk(self.directory / "store")
            ),
            # The drive files are sparse, so this is the high-water mark of the allocated extents.
            "drive_bytes_touched": sum(512 * path.stat().st_blocks for path in drive_files),
        }


def run_cycle(cluster: SoakCluster, cycle: int, row_count: int) -> None:
    directory = cluster.directory
    ids = cycle * row_count + np.arange(row_count, dtype=np.uint64)[:, None]
    write_matrix(directory / "ids.u64bin", ids)
    write_matrix(directory / "denied.u64bin", ids[::100])
    version = cluster.run(
        "build", INDEX, "--input", directory / "base.fbin", "--ids", directory / "ids.u64bin",
        "--queries", directory / "queries.fbin", "--metric", "l2", "--k-range", "100:300",
        "--max-excluded-ids", 0,
        "--partition-vectors", 5000,
    )["version"]  # fmt: skip
    cluster.run("deny", INDEX, "--ids", directory / "denied.u64bin")
    if cycle > 0:
        cluster.run("rollback", INDEX)
        cluster.run("publish", INDEX, version)
        cluster.run("release", INDEX)
    cluster.run("allow", INDEX, "--ids", directory / "denied.u64bin")


def summarize_samples(samples: list[dict[str, int]]) -> dict[str, dict[str, object]]:
    summary: dict[str, dict[str, object]] = {}
    second_half = samples[len(samples) // 2 :]
    cycle_counts = [sample["cycle_count"] for sample in second_half]
    for key in samples[0]:
        quarters = np.array_split([sample[key] for sample in samples], 4)
        slope, _ = statistics.linear_regression(
            cycle_counts, [sample[key] for sample in second_half]
        )
        summary[key] = {
            "medians": [int(np.median(quarter)) for quarter in quarters],
            "growth_per_cycle": round(slope, 3),
        }
    return summary


def run_soak(cluster: SoakCluster, options: argparse.Namespace) -> list[dict[str, int]]:
    """Returns the resource usage after each round."""
    queries_path = cluster.directory / "load.fbin"
    cluster.run("generate", "--output", cluster.directory / "base.fbin", "--count", options.vectors)
    for path, count in {cluster.directory / "queries.fbin": 5000, queries_path: 100_000}.items():
        cluster.run("generate", "--output", path, "--kind", "queries", "--count", count)
    run_cycle(cluster, 0, options.vectors)
    cycle_count = 1
    samples = []
    settle_seconds = min(SETTLE_SECONDS, options.round_s / 2)
    for round_index in range(math.ceil(options.duration_s / options.round_s)):
        # Each round opens new connections. New, uniformly drawn queries fill the nodes' sample of
        # 6,000 distinct queries within minutes.
        bench_command = cluster.make_command(
            "bench", INDEX, "--queries", queries_path, "--rate", options.rate, "-k", "100:300",
            "--duration-s", options.round_s, "--timeout-ms", 5000, "--recall-queries", 0,
            "--front-end", ("native", "grpc")[round_index % 2], "--zipf", 0, "--seed", round_index,
        )  # fmt: skip
        with subprocess.Popen(bench_command, stdout=subprocess.PIPE) as bench:
            end_time = time.monotonic() + options.round_s - settle_seconds
            while True:
                run_cycle(cluster, cycle_count, options.vectors)
                cycle_count += 1
                if time.monotonic() >= end_time:
                    break
            time.sleep(settle_seconds)
            report = json.loads(bench.communicate()[0])
        samples.append({"cycle_count": cycle_count} | cluster.measure_usage())
        outcome = {key: report[key] for key in ("answered", "refused_by_code")}
        print(json.dumps(outcome | samples[-1]), flush=True)
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="for the cluster's files")
    parser.add_argument("--duration-s", type=int, default=3600)
    parser.add_argument(
        "--round-s", type=int, default=60, help="below 24, rounds end before versions are unloaded"
    )
    parser.add_argument("--vectors", type=int, default=50_000)
    parser.add_argument("--rate", type=float, default=100, help="queries/s")
    parser.add_argument(
        "--list-cache-mb", type=int, default=4, help="small, so that it fills early"
    )
    parser.add_argument("--binary", default="flashvec")
    options = parser.parse_args()
    if options.duration_s < 4 * options.round_s:
        parser.error(
            f"--duration-s must be at least {4 * options.round_s}, got {options.duration_s}"
        )
    cluster = SoakCluster(options.binary, options.directory.resolve())
    cluster.run(
        "cluster", "up", "--directory", cluster.directory, "--nodes", 3, "--workers", 2,
        "--list-cache-mb", options.list_cache_mb,
    )  # fmt: skip
    try:
        print(json.dumps(summarize_samples(run_soak(cluster, options))))
    finally:
        cluster.run("cluster", "down", "--directory", cluster.directory)


if __name__ == "__main__":
    main()
