"""Runs a day's cycle of writes, a build and faults on a local cluster, beside constant queries.

Builds the first --row-count rows of a dataset in --directory. Upserts then replace each row with a
further one of the dataset, and as many updates change prices, as fast as they are accepted. At
fixed shares of that turnover, a build from an export starts, a node is drained, another is killed,
and all workers are killed. Queries arrive at half of the goodput without writes. The nodes have the
first CPUs, the load and the controller the next --other-cores, and the workers the rest.

Prints JSON lines, and exits with 1 if an event failed or a row differs from its last write.
"""

import argparse
import math
import os
import re
import shlex
import signal
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.csv

import flashvec
from benchmarks.datasets.matrix_file import read_matrix
from benchmarks.node_stats import fetch_node_stats
from benchmarks.run_benchmark import INDEX, K_RANGE, find_split, run_cluster, run_flashvec
from benchmarks.write_turnover import PRICE_COUNT, print_result, summarize_builds, write_rows

LOAD_SHARE = 0.5
DEADLINE_MS = 20
SEGMENT_SECONDS = 30
# Each `bench` starts this long before its segment, so that the segments have no gaps.
SEGMENT_SETUP_SECONDS = 10
KILL_RECOVERY_SECONDS = 5
RETRY_DELAY_SECONDS = 0.5
MAX_CALL_ROWS = 10_000
SEGMENT_FIELDS = ("latency_mean_ms", "cpu_ms_per_query", "lists_per_query", "send_delay_p999_ms")
DRAINED_NODE, KILLED_NODE = "node0", "node1"


def normalize_error(message: str) -> str:
    return re.sub(r"[\d.]+", "N", message)[:120]


class WriteCycle:
    def __init__(self, options: argparse.Namespace, worker_cpus: list[int]) -> None:
        self.options = options
        self.worker_cpus = worker_cpus
        self.config_path = options.directory / "cluster.toml"
        self.dataset = read_matrix(find_split(options.dataset, "base"))
        self.generator = np.random.default_rng(1)
        # The state of each id after the acknowledged writes.
        self.dataset_rows = np.arange(options.row_count)
        self.prices = self.generator.integers(PRICE_COUNT, size=options.row_count)
        self.upserted_count = 0
        self.write_refusals: Counter[str] = Counter()
        self.start_time = 0
        self.kill_time = math.inf
        self.has_ended = threading.Event()

    def print_event(self, name: str, **fields: object) -> None:
        print_result(name, second=round(time.time() - self.start_time), **fields)

    def run_command(self, *arguments: object) -> dict[str, Any]:
        return run_flashvec(self.options.binary, "--config", self.config_path, *arguments)

    def run_bench(self, *arguments: object) -> dict[str, Any]:
        queries = find_split(self.options.dataset, "query")
        return self.run_command("bench", INDEX, "--queries", queries, *arguments)

    def build_index(self, dataset_rows: np.ndarray, prices: np.ndarray, *arguments: object) -> None:
        os.sched_setaffinity(0, self.worker_cpus)
        path = self.options.directory / "export.parquet"
        write_rows(path, np.arange(len(prices)), self.dataset[dataset_rows], prices)
        build = self.run_command(
            "build", INDEX, "--input", path, "--metric", self.options.metric, "--k-range", K_RANGE,
            "--max-excluded-ids", 1000, "--queries", find_split(self.options.dataset, "learn"),
            "--attribute-columns", "price", *shlex.split(self.options.build_arguments), *arguments,
        )  # fmt: skip
        path.unlink()
        print_result("build", state=build["state"], **summarize_builds([build]))

    def measure_goodput(self) -> float:
        report = self.run_bench(
            "--find-goodput", "--duration-s", self.options.goodput_duration_s, "--recall-queries", 0
        )
        fields = ("goodput_qps", "saturation_qps", "cpu_ms_per_query", "lists_per_query")
        print_result("no_writes", **{name: report[name] for name in fields})
        return float(report["goodput_qps"])

    def list_pids(self, pattern: str) -> dict[str, int]:
        paths = self.options.directory.glob(f"{pattern}/pid")
        return {path.parent.name: int(path.read_text()) for path in paths}

    def kill_and_restart(self, pattern: str, downtime_s: float) -> None:
        pids = self.list_pids(pattern)
        for pid in pids.values():
            os.kill(pid, signal.SIGKILL)
        time.sleep(downtime_s)
        self.print_event("restart", processes=pattern)
        run_flashvec(
            self.options.binary, "cluster", "up", "--directory", self.options.directory,
            "--timeout-s", 0, "--only", *pids,
        )  # fmt: skip

    def kill_node(self) -> None:
        self.kill_time = time.time()
        self.kill_and_restart(KILLED_NODE, self.options.node_downtime_s)

    def run_event(self, name: str, action: Callable[[], object]) -> None:
        self.print_event("event_start", event=name)
        action()
        self.print_event("event_end", event=name)

    def repeat_write(self, write: Callable[..., int], *arguments: object) -> None:
        request_id = f"{self.upserted_count}-{write.__name__}-{self.start_time}"
        while True:
            try:
                write(INDEX, *arguments, request_id=request_id)
                return
            except flashvec.FlashvecError as error:
                if not error.is_retryable and error.code != "RESOURCE_EXHAUSTED":
                    raise
                self.write_refusals[normalize_error(str(error))] += 1
                time.sleep(RETRY_DELAY_SECONDS)

    def write_turnover(
        self, client: flashvec.Client, pool: ThreadPoolExecutor
    ) -> list[Future[None]]:
        """Returns the events, which may still run."""
        options = self.options

        def start_export() -> Callable[[], None]:
            arguments = ("--as-of-revision", client.get_revision(INDEX))
            dataset_rows, prices = self.dataset_rows.copy(), self.prices.copy()
            return lambda: self.build_index(dataset_rows, prices, *arguments)

        schedule: list[tuple[float, str, Callable[[], Callable[[], object]]]] = [
            (0.2, "build", start_export),
            (0.4, "drain", lambda: lambda: self.run_command("drain", DRAINED_NODE)),
            (0.6, "kill", lambda: self.kill_node),
            (
                0.8,
                "no_workers",
                lambda: lambda: self.kill_and_restart("worker*", options.worker_downtime_s),
            ),
        ]
        events = []
        upsert_order, update_order = (
            self.generator.permutation(options.row_count) for _ in range(2)
        )
        for start in range(0, options.row_count, options.call_rows):
            if schedule and start >= schedule[0][0] * options.row_count:
                _, name, prepare_action = schedule.pop(0)
                events.append(pool.submit(self.run_event, name, prepare_action()))
            ids = upsert_order[start : start + options.call_rows]
            rows = options.row_count + start + np.arange(len(ids))
            prices = self.generator.integers(PRICE_COUNT, size=len(ids))
            self.repeat_write(client.upsert, ids, self.dataset[rows], {"price": prices})
            self.dataset_rows[ids], self.prices[ids] = rows, prices
            ids = update_order[start : start + options.call_rows]
            self.repeat_write(client.update, ids, {"price": prices})
            self.prices[ids] = prices
            self.upserted_count += len(ids)
        seconds = time.time() - self.start_time
        self.print_event(
            "writes", upserts_per_s=options.row_count / seconds, refusals=self.write_refusals
        )
        return events

    def send_segment(self, number: int, rate: float) -> Counter[str]:
        start_time = self.start_time + number * SEGMENT_SECONDS
        path = self.options.directory / f"requests-{number}.csv"
        report = self.run_bench(
            "--rate", rate, "--duration-s", SEGMENT_SECONDS, "--warmup-s", 0, "--seed", number,
            "--start-time", start_time, "--recall-queries", 0, "--request-log", path,
        )  # fmt: skip
        os.sched_setaffinity(0, self.worker_cpus)
        log = pyarrow.csv.read_csv(path)  # type: ignore[attr-defined]
        path.unlink()
        send_times = start_time + log["offset_us"].to_numpy() / 1e6
        is_refused = log["status"].to_numpy() != "OK"
        is_missed = is_refused | (log["latency_ms"].to_numpy() > DEADLINE_MS)
        is_counted = (send_times < self.kill_time) | (
            send_times > self.kill_time + KILL_RECOVERY_SECONDS
        )
        errors = Counter(map(normalize_error, log["error"].filter(is_refused).to_pylist()))
        missed_seconds = Counter((send_times[is_missed] - self.start_time).astype(int).tolist())
        print_result(
            "queries", second=number * SEGMENT_SECONDS, upserted=self.upserted_count,
            missed=int(is_missed.sum()), worst_seconds=dict(missed_seconds.most_common(3)),
            **{name: report[name] for name in SEGMENT_FIELDS}, errors=dict(errors.most_common(2)),
        )  # fmt: skip
        return Counter(
            sent=int(is_counted.sum()),
            missed=int((is_missed & is_counted).sum()),
            missed_after_kill=int((is_missed & ~is_counted).sum()),
            stale=sum(count for error, count in errors.items() if "behind the writes" in error),
        )

    def send_queries(self, rate: float) -> None:
        segments: list[Future[Counter[str]]] = []
        while True:
            start_time = self.start_time + len(segments) * SEGMENT_SECONDS
            if self.has_ended.wait(start_time - SEGMENT_SETUP_SECONDS - time.time()):
                break
            # A new thread inherits the CPUs of this one.
            pool = ThreadPoolExecutor(1)
            segments.append(pool.submit(self.send_segment, len(segments), rate))
            pool.shutdown(wait=False)
        counts = sum((segment.result() for segment in segments), Counter[str]())
        self.print_event(
            "all_queries", missed_share_percent=100 * counts["missed"] / counts["sent"], **counts
        )

    def sample_recall(self) -> None:
        os.sched_setaffinity(0, self.worker_cpus)
        count = self.options.recall_queries
        while not self.has_ended.wait(self.options.sample_interval_s):
            report = self.run_bench(
                "--rate", count / 3, "--duration-s", 3, "--warmup-s", 0, "--zipf", 0,
                "--timeout-ms", 1000, "--threads", 1, "--seed", int(time.time()),
            )  # fmt: skip
            self.print_event(
                "recall", **{name: report[name] for name in ("recall_mean", "written_recall")}
            )

    def monitor_memory(self) -> None:
        peaks_mb: dict[str, int] = {}
        while not self.has_ended.wait(1):
            for name, pid in self.list_pids("*").items():
                try:
                    status = Path(f"/proc/{pid}/status").read_text()
                except OSError:  # The process was killed.
                    continue
                if match := re.search(r"VmRSS:\s*(\d+)", status):
                    role = name.rstrip("0123456789")
                    peaks_mb[role] = max(peaks_mb.get(role, 0), int(match[1]) >> 10)
            write_memory_mb = (
                fetch_node_stats(self.options.directory, "node2").write_memory_bytes >> 20
            )
            peaks_mb["writes_of_node2"] = max(peaks_mb.get("writes_of_node2", 0), write_memory_mb)
        self.print_event("peak_memory_mb", **peaks_mb)

    def count_wrong_rows(self, client: flashvec.Client) -> int:
        checked_ids = self.generator.permutation(self.options.row_count)[
            : self.options.checked_rows
        ]
        wrong_count = 0
        for ids in np.array_split(checked_ids, math.ceil(len(checked_ids) / MAX_CALL_ROWS)):
            rows = client.get(INDEX, ids)
            expected = self.dataset[self.dataset_rows[ids]]
            errors = np.linalg.norm(rows.vectors - expected, axis=1)
            is_right = rows.found & (errors <= 0.01 * np.linalg.norm(expected, axis=1))
            wrong_count += int((~(is_right & (rows.attributes["price"] == self.prices[ids]))).sum())
        self.print_event("rows", checked=len(checked_ids), wrong=wrong_count)
        return wrong_count

    def run_cycle(self, goodput: float) -> int:
        """Returns the number of wrong rows."""
        self.start_time = math.ceil(time.time()) + SEGMENT_SETUP_SECONDS
        with flashvec.Client.from_config(self.config_path) as client:
            with ThreadPoolExecutor(8) as pool:
                tasks = [
                    pool.submit(self.send_queries, LOAD_SHARE * goodput),
                    pool.submit(self.sample_recall),
                    pool.submit(self.monitor_memory),
                ]
                try:
                    time.sleep(self.start_time - time.time())
                    for event in self.write_turnover(client, pool):
                        event.result()
                finally:
                    self.has_ended.set()
            print_result("builds", **summarize_builds(self.run_command("builds")["builds"]))
            wrong_count = self.count_wrong_rows(client)
        for task in tasks:
            task.result()
        return wrong_count


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path, help="a directory with base, query and learn files")
    parser.add_argument("--directory", type=Path, required=True, help="of the new cluster")
    parser.add_argument("--binary", default="flashvec")
    parser.add_argument("--metric", default="ip")
    parser.add_argument("--row-count", type=int, default=10_000_000)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--threads-per-node", type=int, default=2)
    parser.add_argument("--other-cores", type=int, default=3)
    parser.add_argument("--call-rows", type=int, default=2000, help="of each write")
    parser.add_argument("--node-downtime-s", type=float, default=60)
    parser.add_argument("--worker-downtime-s", type=float, default=120)
    parser.add_argument("--goodput", type=float, default=0, help="queries/s; 0 measures it")
    parser.add_argument("--goodput-duration-s", type=float, default=20, help="of its last trial")
    parser.add_argument("--recall-queries", type=int, default=200, help="of each sample")
    parser.add_argument("--sample-interval-s", type=float, default=120)
    parser.add_argument("--checked-rows", type=int, default=1_000_000, help="read back at the end")
    parser.add_argument("--cluster-arguments", default="", help="appended to `cluster up`")
    parser.add_argument("--build-arguments", default="", help="appended to `build`")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    cpus = sorted(os.sched_getaffinity(0))
    node_core_count = options.nodes * options.threads_per_node
    node_cpus = cpus[:node_core_count]
    other_cpus = cpus[node_core_count:][: options.other_cores]
    worker_cpus = cpus[node_core_count + options.other_cores :]
    if not worker_cpus:
        sys.exit(f"error: the nodes and --other-cores leave none of {len(cpus)} CPUs")
    cycle = WriteCycle(options, worker_cpus)
    # The controller and the load generators inherit it.
    os.sched_setaffinity(0, other_cpus)
    with run_cluster(
        options.binary, options.directory, "--nodes", options.nodes,
        "--threads-per-node", options.threads_per_node,
        "--node-cpus", ",".join(map(str, node_cpus)),
        "--drive-profile", "unlimited", "--workers", len(worker_cpus),
        "--worker-cpus", ",".join(map(str, worker_cpus)), *shlex.split(options.cluster_arguments),
    ):  # fmt: skip
        cycle.build_index(cycle.dataset_rows, cycle.prices)
        os.sched_setaffinity(0, other_cpus)
        sys.exit(cycle.run_cycle(options.goodput or cycle.measure_goodput()) > 0)


if __name__ == "__main__":
    main()
