"""Measures the control plane of a local cluster, and prints one line per measurement.

The cluster in --directory is kept between invocations, and gets any missing small indexes.
"""

import argparse
import concurrent.futures
import functools
import os
import shlex
import signal
import statistics
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np

import flashvec
from benchmarks.run_benchmark import run_cluster, run_flashvec

CALLER_COUNT = 32
# Several times the recent ids that the leader merges into one object.
DENIAL_COUNT = 600
PUBLICATIONS_PER_MINUTE = 30
REPORTED_FIELDS = (
    "answered",
    "refused",
    "answered_qps",
    "late",
    "latency_mean_ms",
    "latency_p999_ms",
)
LEASE_LOSS_MESSAGE = "this node may have missed a catalog change"


def time_call(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return 1000 * (time.monotonic() - start_time)


def format_durations(durations: Sequence[float]) -> str:
    median, percentile = statistics.median(durations), np.percentile(durations, 99)
    return f"median {median:.0f} ms, p99 {percentile:.0f} ms, maximum {max(durations):.0f} ms"


def time_calls(function: Callable[[], object], count: int) -> str:
    return format_durations([time_call(function) for _ in range(count)])


def read_cpu_seconds(process_directory: Path) -> float:
    pid = int((process_directory / "pid").read_text())
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class ControlPlaneBenchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.config = options.directory / "cluster.toml"
        self.admin = flashvec.AdminClient.from_config(self.config)
        self.generator = np.random.default_rng()
        self.node_directories = [options.directory / f"node{n}" for n in range(options.nodes)]

    def read_cpu_times(self) -> np.ndarray:
        """Returns the CPU seconds of the controller, and then those of each node."""
        directories = [self.options.directory / "controller0", *self.node_directories]
        return np.array([read_cpu_seconds(directory) for directory in directories])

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

    def run_bench(self, index: str, *arguments: object) -> dict[str, Any]:
        report = run_flashvec(
            self.options.binary, "--config", self.config, "bench", index,
            "--queries", self.generate_rows(20_000), "--recall-queries", 0, *arguments,
        )  # fmt: skip
        return {name: report[name] for name in REPORTED_FIELDS}

    def build_served_index(self, index: str, row_count: int) -> None:
        if all(info.name != index for info in self.admin.get_status().indexes):
            self.admin.build(index, self.generate_rows(row_count), "l2", k_range=(1000, 3000))

    def measure_overload(self) -> None:
        self.build_served_index("served", self.options.served_rows)
        self.build_served_index("bystander", 20_000)
        capacity = self.run_bench("served", "--saturate", "--duration-s", 3)["answered_qps"]
        arguments = ("--rate", capacity / 10, "--duration-s", 10)
        print("bystander alone:", self.run_bench("bystander", *arguments))
        with concurrent.futures.ThreadPoolExecutor() as executor:
            overload = executor.submit(
                self.run_bench, "served", "--rate", 3 * capacity, "--duration-s", 12
            )
            print("bystander beside an overload:", self.run_bench("bystander", *arguments))
            print(f"three times {capacity:.0f} queries/s:", overload.result())

    def measure_publications(self) -> None:
        def publish_version(number: int) -> float:
            return time_call(lambda: self.admin.build(f"minute{number % 10}", path, "l2"))

        path, large_path = self.generate_rows(1000), self.generate_rows(3_000_000)
        self.build_served_index("served", self.options.served_rows)
        print(f"publication alone: {format_durations([publish_version(n) for n in range(10)])}")
        large_build = self.admin.start_build("large", large_path, "l2")
        time.sleep(10)
        with concurrent.futures.ThreadPoolExecutor(PUBLICATIONS_PER_MINUTE + 1) as executor:
            arguments = ("--rate", self.options.rate, "--duration-s", 60)
            queries = executor.submit(self.run_bench, "served", *arguments)
            publications = []
            for number in range(PUBLICATIONS_PER_MINUTE):
                publications.append(executor.submit(publish_version, number))
                time.sleep(60 / PUBLICATIONS_PER_MINUTE)
            print("queries beside the builds:", queries.result())
            durations = format_durations([publication.result() for publication in publications])
        print(f"{PUBLICATIONS_PER_MINUTE} publications a minute beside 3M rows: {durations}")
        # This fails if the large build has finished too early.
        self.admin.cancel_build("large", large_build.version)

    def time_denials(self, index: str) -> str:
        cpu_times = self.read_cpu_times()
        durations = time_calls(lambda: self.deny_ids(index), self.options.denials)
        cpu_ms = 1000 * (self.read_cpu_times() - cpu_times) / self.options.denials
        return (
            f"{durations}; CPU: {cpu_ms[0]:.1f} ms on the controller, "
            f"{cpu_ms[1:].mean():.1f} ms on a node"
        )

    def measure_denials(self) -> None:
        print(f"denial: {self.time_denials('small0')}")

    def measure_long_denylist(self) -> None:
        self.deny_ids("small1", max(1, 990_000 - self.admin.get_index("small1").denied_id_count))
        print(f"denial after 990,000 ids: {self.time_denials('small1')}")
        with concurrent.futures.ThreadPoolExecutor(CALLER_COUNT) as executor:
            start_time = time.monotonic()
            calls = executor.map(self.deny_ids, ["small1"] * 8 * CALLER_COUNT)
            duration = time_calls(lambda: self.deny_ids("small0"), 3)
            rate = len(list(calls)) / (time.monotonic() - start_time)
        print(f"{CALLER_COUNT} callers: {rate:.1f} denials/s; another index: {duration}")

    def measure_leases(self) -> None:
        def count_lease_losses() -> int:
            logs = [(directory / "log").read_text() for directory in self.node_directories]
            return sum(log.count(LEASE_LOSS_MESSAGE) for log in logs)

        def run_queries(label: str, client: flashvec.Client) -> None:
            loss_count, failure_count = count_lease_losses(), 0
            start_time, cpu_times = time.monotonic(), self.read_cpu_times()
            while time.monotonic() < start_time + 15:
                try:
                    client.search("small0", np.ones(64), 1, timeout=1)
                except flashvec.FlashvecError:
                    failure_count += 1
                time.sleep(0.05)
            shares = (self.read_cpu_times() - cpu_times)[1:] / (time.monotonic() - start_time)
            print(
                f"{label}: {shares.mean():.1%} of a core on a node, at most {shares.max():.1%}; "
                f"{failure_count} failed queries, {count_lease_losses() - loss_count} lost leases"
            )

        pid = int((self.options.directory / "controller0/pid").read_text())
        with flashvec.Client.from_config(self.config) as client:
            run_queries("with a controller", client)
            os.kill(pid, signal.SIGSTOP)
            try:
                run_queries("without a controller", client)
            finally:
                os.kill(pid, signal.SIGCONT)
            run_queries("after its return", client)


MEASUREMENTS = {
    "builds": ControlPlaneBenchmark.measure_builds,
    "denials": ControlPlaneBenchmark.measure_denials,
    "long-denylist": ControlPlaneBenchmark.measure_long_denylist,
    "leases": ControlPlaneBenchmark.measure_leases,
    "overload": ControlPlaneBenchmark.measure_overload,
    "publications": ControlPlaneBenchmark.measure_publications,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", nargs="+", choices=MEASUREMENTS)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--binary", default="flashvec")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--indexes", type=int, default=2)
    parser.add_argument("--served-rows", type=int, default=200_000)
    parser.add_argument("--denials", type=int, default=DENIAL_COUNT)
    parser.add_argument("--rate", type=float, default=500, help="queries/s beside publications")
    parser.add_argument("--cluster-arguments", default="", help="appended to `cluster up`")
    options = parser.parse_args()
    with run_cluster(
        options.binary, options.directory, "--nodes", options.nodes, "--workers", options.workers,
        "--drives-per-node", 2, *shlex.split(options.cluster_arguments),
    ):  # fmt: skip
        benchmark = ControlPlaneBenchmark(options)
        benchmark.create_indexes()
        for name in options.measurements:
            MEASUREMENTS[name](benchmark)


if __name__ == "__main__":
    main()
