"""Measures one dataset on a new local cluster, and prints one JSON object.

Builds an index with --k-range 1000:3000 and `--build-arguments`, and measures the cost per
query at three values of k, the saturation rate and the goodput, with the list cache off. It uses
only the command line of flashvec, so one copy of this script can measure any commit.
"""

import argparse
import contextlib
import json
import shlex
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

INDEX = "benchmark"
K_VALUES = (1000, 2000, 3000)
K_RANGE = f"{K_VALUES[0]}:{K_VALUES[-1]}"
METRICS = {"sift": "l2", "text": "cosine", "rec": "ip", "tower": "ip", "preset": "ip"}
# CPU time per query includes idle polling at a low rate, and omits wake-ups at saturation.
COST_SHARE_OF_SATURATION = 0.5
COST_TIMEOUT_MS = 1000
REPORTED_FIELDS = (
    "answered", "refused", "answered_qps", "goodput_qps", "latency_mean_ms", "latency_p999_ms",
    "recall_mean", "recall_p01", "recall_query_count", "bytes_read_per_query", "reads_per_query",
    "cpu_ms_per_query", "nodes_per_query", "drive_utilization_mean",
)  # fmt: skip


def run_flashvec(binary: str, *arguments: object) -> dict[str, Any]:
    command = [binary, "--json", *map(str, arguments)]
    print("+", shlex.join(command), file=sys.stderr)
    process = subprocess.run(command, stdout=subprocess.PIPE, check=True)
    result: dict[str, Any] = json.loads(process.stdout)
    return result


@contextlib.contextmanager
def run_cluster(
    binary: str, directory: Path, *arguments: object, list_cache_mb: int = 0
) -> Iterator[dict[str, Any]]:
    """Starts a local cluster, and stops it even if its start fails."""
    try:
        yield run_flashvec(
            binary, "cluster", "up", "--directory", directory, "--list-cache-mb", list_cache_mb,
            *arguments,
        )  # fmt: skip
    finally:
        if (directory / "cluster.toml").exists():
            run_flashvec(binary, "cluster", "down", "--directory", directory)


def parse_dataset_arguments(parser: argparse.ArgumentParser) -> argparse.Namespace:
    """Parses the command line. `metric` defaults to that of the name of `dataset`."""
    options = parser.parse_args()
    options.metric = options.metric or METRICS.get(options.dataset.resolve().name)
    if options.metric is None:
        parser.error(f"--metric is required for {options.dataset}")
    return options


def find_split(dataset_directory: Path, name: str) -> Path:
    paths = list(dataset_directory.glob(f"{name}.*bin"))
    if len(paths) != 1:
        sys.exit(f"error: expected one {name}.*bin in {dataset_directory}, found {len(paths)}")
    return paths[0]


def build_index(options: argparse.Namespace, config: Path) -> dict[str, Any]:
    build = run_flashvec(
        options.binary, "--config", config, "build", INDEX, "--metric", options.metric,
        "--input", find_split(options.dataset, "base"),
        "--queries", find_split(options.dataset, "learn"),
        "--k-range", K_RANGE, *shlex.split(options.build_arguments),
    )  # fmt: skip
    return {
        "vector_count": build["vector_count"],
        "dimension": build["summary"]["dimension"],
        "list_bytes": build["summary"]["list_bytes"],
        "elapsed_seconds": build["elapsed_seconds"],
        "cpu_us_per_vector": 1e6 * build["cpu_seconds"] / build["vector_count"],
    }


def measure_queries(options: argparse.Namespace, config: Path) -> dict[str, Any]:
    ground_truth = options.dataset / "groundtruth.bin"
    common_arguments = [
        *("--config", config, "bench", INDEX, "--queries", find_split(options.dataset, "query")),
        *(("--groundtruth", ground_truth) if ground_truth.exists() else ()),
    ]

    def run_bench(k: object, duration_s: float, *arguments: object) -> dict[str, Any]:
        report = run_flashvec(
            options.binary, *common_arguments, "-k", k, "--duration-s", duration_s, *arguments
        )
        return {field: report[field] for field in REPORTED_FIELDS}

    saturation = run_bench(K_RANGE, options.duration_s, "--saturate")
    rate = COST_SHARE_OF_SATURATION * saturation["answered_qps"]
    cost_arguments = ("--rate", rate, "--timeout-ms", COST_TIMEOUT_MS)
    results = {
        "cost_by_k": {k: run_bench(k, options.duration_s, *cost_arguments) for k in K_VALUES},
        "saturation": saturation,
    }
    if options.goodput_duration_s > 0:
        results["goodput"] = run_bench(K_RANGE, options.goodput_duration_s, "--find-goodput")
    return results


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path, help="a directory with base, query and learn files")
    parser.add_argument("--metric", help="default: l2 for a directory named sift, cosine for text")
    parser.add_argument("--binary", default="flashvec")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--work-directory", type=Path, help="parent of the temporary cluster")
    parser.add_argument("--duration-s", type=float, default=15, help="of each cost run")
    parser.add_argument("--goodput-duration-s", type=float, default=60, help="0 skips the search")
    parser.add_argument("--cluster-arguments", default="", help="appended to `cluster up`")
    parser.add_argument(
        "--build-arguments", default="--max-excluded-ids 1000", help="appended to `build`"
    )
    return parse_dataset_arguments(parser)


def main() -> None:
    options = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="flashvec-", dir=options.work_directory) as directory:
        try:
            with run_cluster(
                options.binary, Path(directory), "--nodes", options.nodes,
                *shlex.split(options.cluster_arguments),
            ) as cluster:  # fmt: skip
                build = build_index(options, cluster["config"])
                queries = measure_queries(options, cluster["config"])
        except subprocess.CalledProcessError:
            sys.exit("error: the last command failed")
    header = {"dataset": options.dataset.resolve().name, "nodes": options.nodes, "build": build}
    print(json.dumps(header | queries, indent=2))


if __name__ == "__main__":
    main()
