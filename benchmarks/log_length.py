"""Measures restarts, a publication and an audit at several lengths of the retained write log.

At each length, builds from an export merge the whole log, and --uncompacted-calls follow. Each call
upserts 10 rows and is one object of the log. Prints a JSON line for each operation, with its time
and the cost of the process that does the work, from that process's start.
"""

import argparse
import os
import re
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import flashvec
from benchmarks.node_stats import fetch_node_stats
from benchmarks.run_benchmark import INDEX, run_cluster, run_flashvec
from benchmarks.write_turnover import print_result, write_rows

DIMENSION = 32
CALL_ROWS = 10
AUDITED_QUERY_COUNT = 500
POLL_INTERVAL_SECONDS = 0.05
TIMEOUT_SECONDS = 600


def read_process_cost(pid: int) -> dict[str, float]:
    def read_field(file_name: str, name: str) -> int:
        text = Path(f"/proc/{pid}/{file_name}").read_text()
        return int(re.findall(rf"{name}:\s*(\d+)", text)[0])

    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return {
        "cpu_s": sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"),
        "read_mb": read_field("io", "rchar") / 1e6,
        "peak_resident_mb": read_field("status", "VmHWM") >> 10,
    }


class LogLengthBenchmark:
    def __init__(self, options: argparse.Namespace, client: flashvec.Client) -> None:
        self.options = options
        self.client = client
        self.generator = np.random.default_rng(1)
        self.vectors = self.draw_vectors(options.row_count)
        self.call_count = 0

    def draw_vectors(self, count: int) -> np.ndarray:
        return self.generator.standard_normal((count, DIMENSION), np.float32)

    def run_command(self, *arguments: object) -> dict[str, Any]:
        config = self.options.directory / "cluster.toml"
        return run_flashvec(self.options.binary, "--config", config, *arguments)

    def build_export(self, *arguments: object) -> int:
        path = self.options.directory / "export.parquet"
        ids = np.arange(len(self.vectors))
        write_rows(path, ids, self.vectors, ids)
        if self.call_count > 0:
            arguments += ("--as-of-revision", self.client.get_revision(INDEX))
        build = self.run_command(
            "build", INDEX, "--input", path, "--metric", "l2", "--k-range", "10:100", *arguments
        )
        return int(build["version"])

    def send_upserts(self, call_count: int) -> None:
        for _ in range(call_count):
            ids = self.generator.choice(len(self.vectors), CALL_ROWS, replace=False)
            self.vectors[ids] = self.draw_vectors(CALL_ROWS)
            self.client.upsert(INDEX, ids, self.vectors[ids], timeout=TIMEOUT_SECONDS)
            self.call_count += 1

    def get_pid(self, process_name: str) -> int:
        return int((self.options.directory / process_name / "pid").read_text())

    def restart_process(self, process_name: str) -> None:
        """Returns once the process is ready."""
        pid = self.get_pid(process_name)
        os.kill(pid, signal.SIGTERM)
        while self.get_pid(process_name) == pid:
            time.sleep(POLL_INTERVAL_SECONDS)
            self.run_command("cluster", "up", "--directory", self.options.directory)

    def measure_operation(self, name: str, process_name: str, run: Callable[[], object]) -> None:
        """Restarts the process first, so that its counters cover nothing earlier."""
        start_time = time.monotonic()
        self.restart_process(process_name)
        run()
        seconds = time.monotonic() - start_time
        cost = read_process_cost(self.get_pid(process_name))
        print_result(name, log_calls=self.call_count, seconds=seconds, **cost)

    def send_queries(self, count: int) -> None:
        self.client.search_batch(INDEX, self.draw_vectors(count), k=10, timeout=TIMEOUT_SECONDS)

    def wait_for_audit(self) -> None:
        self.send_queries(AUDITED_QUERY_COUNT)
        while not any(
            audit.query_count for audit in fetch_node_stats(self.options.directory).recall_audits
        ):
            time.sleep(POLL_INTERVAL_SECONDS)

    def measure_length(self, call_count: int) -> None:
        self.send_upserts(call_count - self.options.uncompacted_calls - self.call_count)
        # The version that the publication makes the standby also has the whole log.
        self.build_export()
        version = self.build_export("--no-publish")
        self.send_upserts(self.options.uncompacted_calls)
        self.measure_operation(
            "publish", "controller0", lambda: self.run_command("publish", INDEX, version)
        )
        self.measure_operation("node_restart", "node0", lambda: None)
        self.measure_operation("leader_restart", "controller0", lambda: self.send_upserts(1))
        self.measure_operation("audit", "worker0", self.wait_for_audit)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="of the new cluster")
    parser.add_argument("--binary", default="flashvec")
    parser.add_argument("--row-count", type=int, default=100_000)
    parser.add_argument("--log-calls", type=int, nargs="+", default=[20_000, 200_000])
    parser.add_argument("--uncompacted-calls", type=int, default=2000)
    options = parser.parse_args()
    with (
        run_cluster(
            options.binary, options.directory, "--nodes", 1, "--workers", 1,
            "--threads-per-worker", len(os.sched_getaffinity(0)), "--drive-profile", "unlimited",
            "--set", "controller.auto_compaction=false",
        ) as cluster,
        flashvec.Client.from_config(cluster["config"]) as client,
    ):  # fmt: skip
        benchmark = LogLengthBenchmark(options, client)
        benchmark.build_export()
        for call_count in options.log_calls:
            benchmark.measure_length(call_count)


if __name__ == "__main__":
    main()
