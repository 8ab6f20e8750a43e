"""Compares one node of many threads with as many one-thread nodes, each of which has all lists.

Builds the dataset for both, measures their saturation rates alternately with unlimited drives, and
prints one line per run. The load generator uses the CPUs beyond --threads.
"""

import argparse
import os
import tempfile
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

from benchmarks.run_benchmark import (
    INDEX,
    build_index,
    find_split,
    parse_dataset_arguments,
    run_cluster,
    run_flashvec,
)

CLOSED_LOOP_QUERIES_PER_THREAD = 16


def measure_saturation(options: argparse.Namespace, config: Path, connection_count: int) -> str:
    report = run_flashvec(
        options.binary, "--config", config, "bench", INDEX, "--saturate", "--zipf", 0,
        "--queries", find_split(options.dataset, "query"), "--recall-queries", 20,
        "--concurrency", CLOSED_LOOP_QUERIES_PER_THREAD * options.threads,
        "--threads", connection_count, "--duration-s", options.duration_s,
    )  # fmt: skip
    return (
        f"{report['answered_qps']:.0f}/s cpu {report['cpu_ms_per_query']:.3f}"
        f" cores {sum(node['cpu_cores'] for node in report['nodes']):.1f}"
        f" recall {report['recall_mean']:.3f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path, help="directory with base, learn and query files")
    parser.add_argument("--metric")
    parser.add_argument("--threads", type=int, default=28)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--duration-s", type=float, default=5, help="of each run")
    parser.add_argument("--binary", default="flashvec")
    parser.set_defaults(build_arguments="--max-excluded-ids 1000 --shards 1")
    options = parse_dataset_arguments(parser)
    generator_cpus = os.sched_getaffinity(0).difference(range(options.threads))
    if not generator_cpus:
        parser.error(f"--threads {options.threads} leaves no CPU for the load generator")

    def start_cluster(directory: Path, node_count: int) -> AbstractContextManager[dict[str, Any]]:
        return run_cluster(
            options.binary, directory / str(node_count), "--drive-profile", "unlimited",
            "--nodes", node_count, "--replicas", node_count,
            "--threads-per-node", options.threads // node_count,
            "--node-cpus", f"0-{options.threads - 1}",
        )  # fmt: skip

    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        start_cluster(Path(directory), 1) as one_node,
        start_cluster(Path(directory), options.threads) as many_nodes,
    ):
        configs = {"threads": Path(one_node["config"]), "nodes": Path(many_nodes["config"])}
        for config in configs.values():
            build_index(options, config)
        os.sched_setaffinity(0, generator_cpus)
        for _ in range(options.runs):
            for label, config in configs.items():
                result = measure_saturation(options, config, len(generator_cpus))
                print(f"{options.threads} {label}: {result}", flush=True)


if __name__ == "__main__":
    main()
