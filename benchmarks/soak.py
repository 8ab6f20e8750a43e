"""Looks for resource leaks: runs builds, rollbacks and denylist changes under load.

Starts a local cluster in --directory. Each cycle builds and publishes a version with new ids, rolls
it back, publishes it again, and denies and allows ids. One JSON line per cycle has the resource
usage, which must stop growing once the caches are full and the index has had 100 builds. The last
line has the median and the maximum of each resource in each quarter of the run.
"""

import argparse
import itertools
import json
import os
import subprocess
import time
import tomllib
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.datasets.matrix_file import write_matrix

INDEX = "soak"
BENCH_SECONDS = 30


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
            "anonymous_kib": int(status["RssAnon"].split()[0]),
            "threads": int(status["Threads"]),
            "descriptors": len(list((process / "fd").iterdir())),
        }

    def measure_etcd(self) -> dict[str, int]:
        endpoint = tomllib.loads(self.config_path.read_text())["etcd"]["endpoints"][0]
        command = ["etcdctl", "--endpoints", endpoint, "--write-out", "json"]
        status = json.loads(subprocess.check_output([*command, "endpoint", "status"]))[0]["Status"]
        keys = json.loads(
            subprocess.check_output([*command, "get", "--prefix", "/", "--keys-only"])
        )
        return {"keys": keys["count"], "bytes_in_use": status["dbSizeInUse"]}

    def measure_usage(self) -> dict[str, int]:
        names = sorted(path.parent.name for path in self.directory.glob("*/pid"))
        groups = {name: self.measure_process(name) for name in names} | {
            "etcd": self.measure_etcd()
        }
        drive_files = self.directory.glob("node*/drive*")
        return {
            **{f"{name}.{key}": value for name in groups for key, value in groups[name].items()},
            # Unlike Path.rglob, os.walk skips a directory that the controller has just deleted.
            "store_entries": sum(
                1 + len(files) for _, _, files in os.walk(self.directory / "store")
            ),
            # The drive files are sparse, so an extent that is never reused shows as growth.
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
        "--partition-vectors", 5000,
    )["version"]  # fmt: skip
    cluster.run("deny", INDEX, "--ids", directory / "denied.u64bin")
    if cycle > 0:
        cluster.run("rollback", INDEX)
        cluster.run("publish", INDEX, version)
        cluster.run("release", INDEX)
    cluster.run("allow", INDEX, "--ids", directory / "denied.u64bin")


def summarize_quarters(samples: list[dict[str, int]]) -> dict[str, dict[str, list[int]]]:
    summary = {}
    for key in samples[0]:
        quarters = np.array_split([sample[key] for sample in samples], min(4, len(samples)))
        summary[key] = {
            "median": [int(np.median(quarter)) for quarter in quarters],
            "max": [int(quarter.max()) for quarter in quarters],
        }
    return summary


def run_soak(cluster: SoakCluster, options: argparse.Namespace) -> list[dict[str, int]]:
    """Returns the resource usage after each cycle."""
    queries_path = cluster.directory / "queries.fbin"
    cluster.run("generate", "--output", cluster.directory / "base.fbin", "--count", options.vectors)
    cluster.run("generate", "--output", queries_path, "--kind", "queries", "--count", 5000)
    run_cycle(cluster, 0, options.vectors)
    start_time = time.monotonic()
    samples: list[dict[str, int]] = []
    # Successive bench processes open new connections, and alternate between the front ends.
    front_ends = itertools.cycle(["native", "grpc"])
    while time.monotonic() - start_time < options.duration_s:
        # Uniform queries fill the nodes' bounded sample of distinct queries early.
        bench_command = cluster.make_command(
            "bench", INDEX, "--queries", queries_path, "--rate", options.rate, "-k", "100:300",
            "--duration-s", BENCH_SECONDS, "--timeout-ms", 5000, "--recall-queries", 0,
            "--front-end", next(front_ends), "--zipf", 0,
        )  # fmt: skip
        with subprocess.Popen(bench_command, stdout=subprocess.PIPE) as bench:
            while bench.poll() is None:
                cycle = len(samples) + 1
                run_cycle(cluster, cycle, options.vectors)
                progress = {"cycle": cycle, "elapsed_s": round(time.monotonic() - start_time)}
                samples.append(cluster.measure_usage())
                print(json.dumps(progress | samples[-1]), flush=True)
            report = json.loads(bench.communicate()[0])
        print(json.dumps({key: report[key] for key in ("answered", "refused_by_code")}), flush=True)
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="for the cluster's files")
    parser.add_argument("--duration-s", type=float, default=3600)
    parser.add_argument("--vectors", type=int, default=50_000)
    parser.add_argument("--rate", type=float, default=100, help="queries/s")
    parser.add_argument(
        "--list-cache-mb", type=int, default=4, help="small, so that it fills early"
    )
    parser.add_argument("--binary", default="flashvec")
    options = parser.parse_args()
    cluster = SoakCluster(options.binary, options.directory.resolve())
    cluster.run(
        "cluster", "up", "--directory", cluster.directory, "--nodes", 3, "--workers", 2,
        "--list-cache-mb", options.list_cache_mb,
    )  # fmt: skip
    try:
        print(json.dumps(summarize_quarters(run_soak(cluster, options))))
    finally:
        cluster.run("cluster", "down", "--directory", cluster.directory)


if __name__ == "__main__":
    main()
