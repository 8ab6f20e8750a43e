"""Measures one node on an otherwise idle machine, and prints one line per measurement.

The cluster in --directory is kept between invocations, so two commits with a directory each can be
measured alternately. `build` must come first. The script uses only the command line of flashvec.
Releases before 0.3.0 need --build-arguments "".
"""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from benchmarks.run_benchmark import K_RANGE, METRICS, find_split, run_cluster, run_flashvec

FIRST_NODE_CPU = 8
THREAD_COUNT = 16
COST_RATES = {
    "sift": {1000: 450, 3000: 280},
    "text": {1000: 1000, 3000: 700},
    "rec": {1000: 450, 3000: 280},
    "tower": {1000: 100, 3000: 60},
    "preset": {1000: 700, 3000: 450},
}
COST_ARGUMENTS = ("--limit", 2000, "--zipf", 0, "--timeout-ms", 500)


class NodeBenchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.config = options.directory / "cluster.toml"
        self.drive_directory = options.directory.resolve() / "drives"
        self.cpus = os.sched_getaffinity(0)

    @contextlib.contextmanager
    def start_cluster(self, *arguments: object, thread_count: int = 1) -> Iterator[None]:
        binary, directory = self.options.binary, self.options.directory
        node_cpus = range(FIRST_NODE_CPU, FIRST_NODE_CPU + thread_count)
        # The load generator and the other processes inherit this affinity.
        os.sched_setaffinity(0, self.cpus.difference(node_cpus))
        with run_cluster(
            binary, directory, "--nodes", 1, "--threads-per-node", thread_count,
            "--node-cpus", f"{node_cpus[0]}-{node_cpus[-1]}", *arguments,
            list_cache_mb=self.options.list_cache_mb,
        ):  # fmt: skip
            yield

    def start_node(
        self, drive_profile: str = "reference", thread_count: int = 1
    ) -> contextlib.AbstractContextManager[None]:
        return self.start_cluster(
            "--drive-profile", drive_profile, "--only", "etcd0", "controller0", "node0",
            thread_count=thread_count,
        )  # fmt: skip

    @contextlib.contextmanager
    def use_memory_backed_drives(self) -> Iterator[None]:
        """Points the node to a copy of its drives in /dev/shm."""
        node_config = self.options.directory / "node0" / "config.toml"
        disk_config = node_config.read_text()
        if str(self.drive_directory) not in disk_config:
            sys.exit(f"error: the drives in {node_config} are not in {self.drive_directory}")
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            subprocess.run(["cp", "-r", self.drive_directory / "node0", directory], check=True)
            node_config.write_text(disk_config.replace(str(self.drive_directory), directory))
            try:
                yield
            finally:
                node_config.write_text(disk_config)

    def run_bench(self, label: str, dataset: str, *arguments: object) -> None:
        directory = self.options.data_directory / dataset
        ground_truth = directory / "groundtruth.bin"
        recall_arguments = (
            ("--groundtruth", ground_truth) if ground_truth.exists() else ("--recall-queries", 500)
        )
        report = run_flashvec(
            self.options.binary, "--config", self.config, "bench", dataset,
            "--queries", find_split(directory, "query"), *recall_arguments,
            "--duration-s", self.options.duration_s, *arguments,
        )  # fmt: skip
        refused_share = report["refused"] / (report["answered"] + report["refused"])
        if "--find-goodput" in arguments:
            label += (
                f" goodput {report['goodput_qps']:.0f} saturation {report['saturation_qps']:.0f}"
            )
        print(
            f"{dataset} {label}: {report['answered_qps']:.0f}/s refused {refused_share:.3%}"
            f" mean {report['latency_mean_ms']:.1f} p99.9 {report['latency_p999_ms']:.1f}"
            f" cpu {report['cpu_ms_per_query']:.3f} MB {report['bytes_read_per_query'] / 1e6:.2f}"
            f" reads {report['reads_per_query']:.0f} recall {report['recall_mean']:.3f}"
            f" cores {report['nodes'][0]['cpu_cores']:.2f}"
            f" drives {report['drive_utilization_mean']:.2f}",
            flush=True,
        )

    def measure_saturation(self, label: str, *arguments: object) -> None:
        for dataset in self.options.datasets:
            self.run_bench(label, dataset, "--saturate", "--zipf", 0, *arguments)

    def build_indexes(self) -> None:
        with self.start_cluster(
            "--workers", len(self.cpus), "--drive-directory", self.drive_directory
        ):
            for dataset in self.options.datasets:
                directory = self.options.data_directory / dataset
                run_flashvec(
                    self.options.binary, "--config", self.config, "build", dataset,
                    "--metric", METRICS[dataset], "--input", find_split(directory, "base"),
                    "--queries", find_split(directory, "learn"), "--k-range", K_RANGE,
                    *self.options.build_arguments.split(),
                )  # fmt: skip

    def measure_cost(self) -> None:
        with self.start_node():
            for dataset in self.options.datasets:
                for k, rate in COST_RATES[dataset].items():
                    self.run_bench(f"k={k}", dataset, "-k", k, "--rate", rate, *COST_ARGUMENTS)
            self.measure_saturation("saturation")

    def measure_rates(self) -> None:
        with self.start_node():
            for dataset_rate in self.options.rates:
                dataset, rate = dataset_rate.split(":")
                self.run_bench(
                    rate, dataset, "--rate", rate, "--timeout-ms", self.options.timeout_ms
                )

    def measure_goodput(self) -> None:
        with self.start_node():
            for dataset in self.options.datasets:
                self.run_bench("reference", dataset, "--find-goodput")

    def measure_memory_goodput(self) -> None:
        with self.use_memory_backed_drives(), self.start_node("unlimited", THREAD_COUNT):
            for dataset in self.options.datasets:
                self.run_bench(f"{THREAD_COUNT} threads", dataset, "--find-goodput")

    def measure_threads(self) -> None:
        with self.use_memory_backed_drives():
            with self.start_node("unlimited", THREAD_COUNT):
                self.measure_saturation(f"{THREAD_COUNT} threads")
            with self.start_node("unlimited"):
                self.measure_saturation("1 thread")
                self.measure_saturation("gRPC", "--front-end", "grpc")
            os.environ["FLASHVEC_SIMD_TARGET"] = "AVX2"
            with self.start_node("unlimited"):
                self.measure_saturation("AVX2")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "step",
        choices=("build", "cost", "rates", "goodput", "memory-goodput", "threads"),
        help=f"the last two use unlimited drives in /dev/shm and up to {THREAD_COUNT} threads;"
        " the others use reference drives on the disk and one thread",
    )
    parser.add_argument("--data-directory", type=Path, required=True, help="parent of --datasets")
    parser.add_argument("--directory", type=Path, required=True, help="of the cluster, on a disk")
    parser.add_argument("--build-arguments", default="--max-excluded-ids 1000")
    parser.add_argument("--binary", default="flashvec")
    parser.add_argument("--datasets", nargs="+", choices=METRICS, default=list(METRICS))
    parser.add_argument("--list-cache-mb", type=int, default=0, help="64 is a node's default")
    parser.add_argument("--duration-s", type=float, default=5, help="of each measurement")
    parser.add_argument("--rates", nargs="+", default=["sift:200", "text:700"], metavar="NAME:RATE")
    parser.add_argument("--timeout-ms", type=float, default=20, help="of the queries of `rates`")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    benchmark = NodeBenchmark(options)
    steps = {
        "build": benchmark.build_indexes,
        "cost": benchmark.measure_cost,
        "rates": benchmark.measure_rates,
        "goodput": benchmark.measure_goodput,
        "memory-goodput": benchmark.measure_memory_goodput,
        "threads": benchmark.measure_threads,
    }
    try:
        steps[options.step]()
    except subprocess.CalledProcessError:
        sys.exit("error: the last command failed")


if __name__ == "__main__":
    main()
