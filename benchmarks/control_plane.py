"""Measures the control plane of a local cluster, and prints one line per measurement.

The cluster in --directory is kept between invocations, and gets any missing small indexes.
"""

import argparse
import concurrent.futures
import functools
import os
import signal
import statistics
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

import flashvec
from benchmarks.node_stats import fetch_node_stats
from benchmarks.run_benchmark import run_cluster, run_flashvec

CALLER_COUNT = 32


def time_calls(function: Callable[[], object], count: int) -> str:
    durations = []
    for _ in range(count):
        start_time = time.monotonic()
        function()
        durations.append(1000 * (time.monotonic() - start_time))
    return f"median {statistics.median(durations):.0f} ms, maximum {max(durations):.0f} ms"


class ControlPlaneBenchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.config = options.directory / "cluster.toml"
        self.admin = flashvec.AdminClient.from_config(self.config)
        self.generator = np.random.default_rng()

    def generate_rows(self, row_count: int) -> Path:
        path: Path = self.options.directory / f"{row_count}.fbin"
        if not path.exists():
            arguments = ("--count", row_count, "--dimension", 64, "--output", path)
            run_flashvec(self.options.binary, "generate", *arguments)
        return path

    def create_indexes(self) -> None:
        path = self.generate_rows(20)
        names = {f"small{number}" for number in range(self.options.indexes)}
        names -= {index.name for index in self.admin.get_status().indexes}
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda name: self.admin.build(name, path, "l2"), names))

    def deny_ids(self, index: str, count: int = 1) -> None:
        self.admin.deny_ids(index, self.generator.integers(2**62, size=count))

    def measure_builds(self) -> None:
        builds = {
            count: functools.partial(
                self.admin.build, f"rows{count}", self.generate_rows(count), "l2"
            )
            for count in (1000, 20_000)
        }
        for count, build in builds.items():
            print(f"publication of {count} rows, alone: {time_calls(build, 3)}")
        large_build = self.admin.start_build("large", self.generate_rows(3_000_000), "l2")
        time.sleep(20)
        for count, build in builds.items():
            print(f"publication of {count} rows, beside 3M rows: {time_calls(build, 3)}")
        self.admin.cancel_build("large", large_build.version)

    def measure_denials(self) -> None:
        print(f"denial: {time_calls(lambda: self.deny_ids('small0'), 20)}")

    def measure_long_denylist(self) -> None:
        self.deny_ids("small1", max(1, 990_000 - self.admin.get_index("small1").denied_id_count))
        print(f"denial after 990,000 ids: {time_calls(lambda: self.deny_ids('small1'), 20)}")
        with concurrent.futures.ThreadPoolExecutor(CALLER_COUNT) as executor:
            start_time = time.monotonic()
            calls = executor.map(self.deny_ids, ["small1"] * 8 * CALLER_COUNT)
            duration = time_calls(lambda: self.deny_ids("small0"), 3)
            rate = len(list(calls)) / (time.monotonic() - start_time)
        print(f"{CALLER_COUNT} callers: {rate:.1f} denials/s; another index: {duration}")

    def measure_leases(self) -> None:
        def read_cpu_seconds() -> float:
            return float(fetch_node_stats(self.options.directory).cpu_seconds)

        def run_queries(label: str, client: flashvec.Client) -> None:
            start_time, cpu_seconds, failure_count = time.monotonic(), read_cpu_seconds(), 0
            while time.monotonic() < start_time + 15:
                try:
                    client.search("small0", np.ones(64), 1, timeout=1)
                except flashvec.FlashvecError:
                    failure_count += 1
                time.sleep(0.05)
            share = (read_cpu_seconds() - cpu_seconds) / (time.monotonic() - start_time)
            print(f"{label}: {share:.1%} of a core on a node, {failure_count} failed queries")

        pid = int((self.options.directory / "controller0/pid").read_text())
        with flashvec.Client.from_config(self.config) as client:
            run_queries("with a controller", client)
            os.kill(pid, signal.SIGSTOP)
            try:
                run_queries("without a controller", client)
            finally:
                os.kill(pid, signal.SIGCONT)


MEASUREMENTS = {
    "builds": ControlPlaneBenchmark.measure_builds,
    "denials": ControlPlaneBenchmark.measure_denials,
    "long-denylist": ControlPlaneBenchmark.measure_long_denylist,
    "leases": ControlPlaneBenchmark.measure_leases,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", nargs="+", choices=MEASUREMENTS)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--binary", default="flashvec")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--indexes", type=int, default=2)
    options = parser.parse_args()
    with run_cluster(
        options.binary, options.directory, "--nodes", options.nodes, "--workers", options.workers,
        "--drives-per-node", 2,
    ):  # fmt: skip
        benchmark = ControlPlaneBenchmark(options)
        benchmark.create_indexes()
        for name in options.measurements:
            MEASUREMENTS[name](benchmark)


if __name__ == "__main__":
    main()
