"""Measures the service level of a local cluster under faults, overload and hot spots.

Builds one dataset with --k-range 1000:3000, measures the saturation rate and the goodput, and runs
each scenario at a share of them. Prints one JSON line for each measurement. Every node needs a core
of its own, so the default of 20 nodes needs an idle machine with about 28.
"""

import argparse
import json
import math
import os
import random
import shlex
import signal
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from functools import cached_property
from pathlib import Path
from typing import Any

from benchmarks.node_faults import pause_processes, stall_processes
from benchmarks.overload import draw_second, find_recovery_seconds
from benchmarks.request_log import BenchRun, Request, run_bench, summarize_requests
from benchmarks.run_benchmark import INDEX, K_RANGE, find_split, run_flashvec
from benchmarks.time_breakdown import count_miss_causes, measure_cpu_shares, summarize_phases

TIMEOUT_MS = 20
OTHER_INDEX = "other"
ZONE_COUNT = 3
# The load runs this long before a fault, a hot spot or an overload.
LEAD_SECONDS = 1
# The time that a cluster has to adapt to a lost zone or a sudden hot spot.
ADAPTATION_SECONDS = 0.25
HOT_PERIOD_SECONDS = 3
# With the default of 8, the busiest nodes collect the queries and the others are partly idle.
CLOSED_LOOP_QUERIES_PER_NODE = 64
# Missed requests are repeated one at a time, with a timeout that still is interactive.
MAX_REPEATED_MISS_COUNT = 100
REPETITION_INTERVAL_US = 25_000
REPETITION_TIMEOUT_MS = 250


def select_fields(report: dict[str, Any], *keys: str) -> dict[str, float]:
    keys += ("recall_mean", "nodes_per_query", "cpu_ms_per_query", "send_delay_p999_ms")
    keys += ("drive_utilization_mean", "drive_utilization_max")
    return {key: round(report[key], 3) for key in keys if report[key] is not None}


class Experiment:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.directory
        self.duration_s: float = options.duration_s

    def run_command(self, *arguments: object) -> dict[str, Any]:
        return run_flashvec(self.options.binary, *arguments)

    def start_cluster(self, *arguments: object) -> None:
        """Starts the processes that are not running."""
        cluster = self.run_command("cluster", "up", "--directory", self.directory, *arguments)
        os.environ["FLASHVEC_CONFIG"] = cluster["config"]

    def stop_cluster(self) -> None:
        self.run_command("cluster", "down", "--directory", self.directory)

    def build_index(self, *arguments: object, k_range: str = K_RANGE) -> int:
        """Returns the new version."""
        build = self.run_command(
            "build", self.options.index, "--metric", self.options.metric, "--k-range", k_range,
            "--input", find_split(self.options.dataset, "base"),
            "--queries", find_split(self.options.dataset, "learn"),
            *shlex.split(self.options.build_arguments), *arguments,
        )  # fmt: skip
        return int(build["version"])

    def list_node_pids(self) -> list[int]:
        nodes = self.run_command("status")["nodes"]
        return [
            node["pid"] for node in sorted(nodes, key=lambda node: (len(node["id"]), node["id"]))
        ]

    def find_busiest_pid(self, *arguments: object, seed: int = 0) -> int:
        run = self.run_load(*arguments, duration_s=2, seed=seed)
        node_id = max(run.report["nodes"], key=lambda node: node["cpu_seconds"])["id"]
        nodes = self.run_command("status")["nodes"]
        return next(int(node["pid"]) for node in nodes if node["id"] == node_id)

    def choose_faulty_pids(self) -> list[int]:
        """Returns one node for each trial: the busiest, and then random ones."""
        busiest_pid = self.find_busiest_pid("--rate", self.steady_rate, "--zipf", 0)
        other_pids = [pid for pid in self.list_node_pids() if pid != busiest_pid]
        return [busiest_pid, *random.sample(other_pids, self.options.trials - 1)]

    def get_load_arguments(self, duration_s: float, seed: int = 0) -> list[object]:
        ground_truth = self.options.dataset / "groundtruth.bin"
        scoring = ("--groundtruth", ground_truth) if ground_truth.exists() else ()
        return [
            *scoring, "--recall-queries", self.options.recall_queries,
            "--duration-s", duration_s, "--seed", seed or random.randrange(2**31),
        ]  # fmt: skip

    def start_load(
        self, *arguments: object, duration_s: float = 0, seed: int = 0
    ) -> AbstractContextManager[BenchRun]:
        load_arguments = self.get_load_arguments(duration_s or self.duration_s, seed)
        return run_bench(self.options, [*arguments, *load_arguments])

    def run_load(self, *arguments: object, duration_s: float = 0, seed: int = 0) -> BenchRun:
        with self.start_load(*arguments, duration_s=duration_s, seed=seed) as run:
            return run

    def print_result(
        self,
        name: str,
        run: BenchRun,
        windows: Sequence[tuple[float, float]] = (),
        **fields: object,
    ) -> None:
        """`windows` are seconds since the start of `run`; the default is all of it."""
        windows = windows or [(0, run.report["duration_s"])]
        requests = [
            request
            for start, end in windows
            for request in run.select_requests(run.start_time + start, run.start_time + end)
        ]
        summary = summarize_requests(requests, TIMEOUT_MS)
        answer_count = summary["requests"] - summary["refused"].total()
        result = {
            "answered_qps": round(answer_count / sum(end - start for start, end in windows)),
            "missed_percent": round(100 * summary["missed"] / summary["requests"], 3),
            **{key: summary[key] for key in ("refused", "latency_mean_ms", "latency_p999_ms")},
            **select_fields(run.report),
        }
        print(json.dumps({"measurement": name, **fields, **result}), flush=True)

    def get_closed_loop_arguments(self) -> list[object]:
        return ["--saturate", "--concurrency", self.options.concurrency]

    def measure_saturation(self, name: str, *arguments: object) -> float:
        run = self.run_load(*self.get_closed_loop_arguments(), *arguments)
        costs = {key: run.report[key] for key in ("bytes_read_per_query", "recall_p01")}
        self.print_result(name, run, **costs)
        return float(run.report["answered_qps"])

    @cached_property
    def saturation_rate(self) -> float:
        return self.measure_saturation("saturation")

    def repeat_misses(self, misses: Sequence[Request]) -> dict[str, float]:
        """Returns the size and the latency of a sample of `misses` on the idle cluster."""
        sample = random.Random(0).sample(misses, min(len(misses), MAX_REPEATED_MISS_COUNT))
        if not sample:
            return {}
        options = argparse.Namespace(**{**vars(self.options), "timeout_ms": REPETITION_TIMEOUT_MS})
        with tempfile.NamedTemporaryFile("w", suffix=".csv") as trace:
            trace.write("offset_us,query_index,k\n")
            for i, miss in enumerate(sample):
                trace.write(f"{i * REPETITION_INTERVAL_US},{miss.query_index},{miss.k}\n")
            trace.flush()
            with run_bench(options, ["--trace", trace.name, "--recall-queries", 0]) as run:
                pass
        latencies = [request.latency_ms for request in run.requests]
        return {
            "median_lists": statistics.median(request.list_count for request in run.requests),
            "median_ms": statistics.median_low(latencies),
            "late_share": round(statistics.fmean(each > TIMEOUT_MS for each in latencies), 2),
        }

    def measure_fixed_rate(self, rate: float) -> None:
        """Reports one trial with its phases and misses, and its control."""
        options, pids = self.options, self.list_node_pids()
        arguments = ("--rate", rate, "--warmup-s", LEAD_SECONDS)
        with self.start_load(*arguments, duration_s=options.goodput_duration_s) as run:
            time.sleep(LEAD_SECONDS)
            cpu_shares = measure_cpu_shares(pids, options.goodput_duration_s)
        control = self.run_load(*arguments, "--control", duration_s=options.control_duration_s)
        control_summary = summarize_requests(control.requests, TIMEOUT_MS)
        misses = [request for request in run.requests if request.latency_ms > TIMEOUT_MS]
        self.print_result(
            "fixed_rate",
            run,
            offered_qps=round(rate),
            latency_p50_ms=round(run.report["latency_p50_ms"], 2),
            bytes_read_per_query=round(run.report["bytes_read_per_query"]),
            cpu_shares=cpu_shares,
            phases=summarize_phases(run.requests),
            miss_causes=count_miss_causes(misses),
            misses_alone=self.repeat_misses(misses),
            control={
                key: control_summary[key] for key in ("requests", "missed", "latency_mean_ms")
            },
        )

    def measure_goodput(self, prefix: str = "") -> float:
        self.measure_saturation(f"{prefix}saturation")
        report = self.run_command(
            "bench", self.options.index, "--queries", self.options.queries,
            "--threads", self.options.threads,
            "--find-goodput", "--concurrency", self.options.concurrency,
            *self.get_load_arguments(self.options.goodput_duration_s),
        )  # fmt: skip
        fields = select_fields(report, "goodput_qps", "latency_mean_ms", "bytes_read_per_query")
        result = {"measurement": f"{prefix}goodput", **fields, "trials": report["trials"]}
        print(json.dumps(result), flush=True)
        return float(report["goodput_qps"])

    @cached_property
    def goodput(self) -> float:
        return self.options.goodput or self.measure_goodput()

    @property
    def steady_rate(self) -> float:
        return float(self.options.load_share * self.goodput)

    def measure_fault(
        self,
        name: str,
        fault: AbstractContextManager[None],
        *arguments: object,
        rate: float = 0,
        adaptation_s: float = 0,
        seed: int = 0,
    ) -> None:
        """Reports the requests from `adaptation_s` after the entry into `fault`."""
        end_s = LEAD_SECONDS + self.duration_s
        with self.start_load(
            "--rate", rate or self.steady_rate, *arguments, duration_s=end_s, seed=seed
        ) as run:
            time.sleep(LEAD_SECONDS)
            with fault:
                time.sleep(max(0, run.start_time + end_s + 0.2 - time.time()))
        # The load starts some tens of milliseconds after `run.start_time`.
        self.print_result(name, run, [(LEAD_SECONDS - 0.1 + adaptation_s, end_s)])

    @contextmanager
    def kill_node(self, pid: int) -> Iterator[None]:
        os.kill(pid, signal.SIGKILL)
        yield
        self.start_cluster()

    @contextmanager
    def publish_version(self, version: int) -> Iterator[None]:
        # The versions of run_publication differ in their range of k.
        self.run_command("publish", self.options.index, version, "--allow-schema-change")
        yield


def run_goodput(experiment: Experiment) -> None:
    if experiment.goodput == 0:
        raise SystemExit("error: the cluster holds the service level at no rate")


def run_cost(experiment: Experiment) -> None:
    """Without skew, few reads are shared and every scored query is sent."""
    experiment.measure_saturation("cost", "--zipf", 0)


def run_fixed_rates(experiment: Experiment) -> None:
    options = experiment.options
    saturation_rate = experiment.saturation_rate
    for share in options.rate_shares:
        experiment.measure_fixed_rate(share * (options.goodput or saturation_rate))


def run_stalls(experiment: Experiment) -> None:
    experiment.measure_fault("stalls", stall_processes(experiment.list_node_pids()))


def run_degraded_goodput(experiment: Experiment) -> None:
    """With one node down and stalls on the others."""
    killed_pid, *pids = random.sample(experiment.list_node_pids(), experiment.options.nodes)
    with experiment.kill_node(killed_pid), stall_processes(pids):
        experiment.measure_goodput("degraded_")


def run_kills(experiment: Experiment) -> None:
    for pid in experiment.choose_faulty_pids():
        adaptation_s = experiment.options.kill_adaptation_s
        experiment.measure_fault("kill", experiment.kill_node(pid), adaptation_s=adaptation_s)


def run_pauses(experiment: Experiment) -> None:
    for pid in experiment.choose_faulty_pids():
        experiment.measure_fault("pause", pause_processes([pid]))
        experiment.start_cluster()


def run_zone_loss(experiment: Experiment) -> None:
    zone = pause_processes(experiment.list_node_pids()[::ZONE_COUNT])
    rate = 0.5 * experiment.goodput
    experiment.measure_fault("zone_loss", zone, rate=rate, adaptation_s=ADAPTATION_SECONDS)
    experiment.start_cluster()


def run_publication(experiment: Experiment) -> None:
    """The first trial loads a new version in full. The others switch between it and the old one."""
    versions = experiment.run_command("versions", experiment.options.index)["versions"]
    (old_version,) = (entry["version"] for entry in versions if entry["state"] == "serving")
    # With the same k range, the lists would be identical, and the nodes would load nothing.
    new_version = experiment.build_index("--no-publish", k_range="999:3000")
    rate = experiment.steady_rate
    with experiment.start_load("--rate", rate, duration_s=experiment.options.publication_s) as run:
        experiment.run_command("publish", experiment.options.index, new_version)
        switch_s = time.time() - run.start_time
    if switch_s + experiment.duration_s > experiment.options.publication_s:
        raise SystemExit(f"error: the publication took {switch_s:.0f} s; raise --publication-s")
    experiment.print_result("publication_loading", run, [(0, switch_s)], seconds=round(switch_s))
    experiment.print_result(
        "publication", run, [(switch_s - 1, switch_s - 1 + experiment.duration_s)]
    )
    for trial in range(1, experiment.options.trials):
        version = old_version if trial % 2 else new_version
        experiment.measure_fault("publication", experiment.publish_version(version))


def run_overload(experiment: Experiment) -> None:
    end_s = LEAD_SECONDS + math.ceil(experiment.duration_s)
    for front_end, factor in (("native", 4), ("grpc", 2)):
        experiment.measure_saturation(f"{front_end}_saturation", "--front-end", front_end)
        with tempfile.NamedTemporaryFile("w", suffix=".csv") as trace:
            trace.write("offset_us,query_index,k\n")
            for second in range(end_s + 2):
                share = factor if LEAD_SECONDS <= second < end_s else 0.5
                trace.writelines(
                    draw_second(
                        second, share * experiment.goodput, range(experiment.options.query_count)
                    )
                )
            trace.flush()
            run = experiment.run_load(
                "--trace", trace.name, "--front-end", front_end, duration_s=end_s + 2
            )
        before = summarize_requests(
            run.select_requests(0, run.start_time + LEAD_SECONDS), TIMEOUT_MS
        )
        recovery_s = find_recovery_seconds(
            run, run.start_time + end_s, before["latency_mean_ms"], TIMEOUT_MS
        )
        experiment.print_result(
            f"{front_end}_overload", run, [(LEAD_SECONDS, end_s)], recovery_s=recovery_s
        )


def run_batch_jobs(experiment: Experiment) -> None:
    options, duration_s = experiment.options, experiment.duration_s
    experiment.run_command(
        "build", OTHER_INDEX, "--metric", options.metric, "--k-range", K_RANGE,
        "--input", find_split(options.dataset, "learn"), "--queries", options.queries,
        *shlex.split(options.build_arguments),
    )  # fmt: skip
    job_arguments = [
        *experiment.get_closed_loop_arguments(), "--duration-s", duration_s, "--recall-queries", 0,
    ]  # fmt: skip
    for index in (options.index, OTHER_INDEX):
        load = experiment.start_load(
            "--rate", experiment.steady_rate, duration_s=duration_s + 2 * LEAD_SECONDS
        )
        job_options = argparse.Namespace(**{**vars(options), "index": index})
        with load as run, run_bench(job_options, job_arguments) as job:
            start_s = job.start_time - run.start_time
        experiment.print_result(
            f"beside_batch_job_on_{index}",
            run,
            [(start_s, start_s + duration_s)],
            batch_qps=round(job.report["answered_qps"]),
            batch_refused=job.report["refused"],
        )


def run_hot_spots(experiment: Experiment) -> None:
    load = (
        "--rate",
        experiment.steady_rate,
        "--hot-start-s",
        LEAD_SECONDS,
        "--hot-period-s",
        HOT_PERIOD_SECONDS,
    )
    experiment.stop_cluster()
    experiment.start_cluster("--list-cache-mb", 64)
    experiment.print_result("no_hot_spot", experiment.run_load(*load))
    move_count = math.ceil(experiment.duration_s / HOT_PERIOD_SECONDS)
    move_times = [LEAD_SECONDS + move * HOT_PERIOD_SECONDS for move in range(move_count)]
    for name, item_count, ramp_s in (
        ("hot_item", 1, 1),
        ("five_hot_items", 5, 1),
        ("hot_jump", 1, 0),
    ):
        adaptation_s = 0 if ramp_s else ADAPTATION_SECONDS
        windows = [(start + adaptation_s, start + HOT_PERIOD_SECONDS) for start in move_times]
        run = experiment.run_load(
            *load, "--hot-items", item_count, "--hot-ramp-s", ramp_s, duration_s=windows[-1][1]
        )
        experiment.print_result(name, run, windows)

    # The same seed gives the same item, so the first run identifies its busiest node.
    hot_item = ("--hot-items", 1, "--hot-start-s", 0, "--hot-ramp-s", 0, "--hot-period-s", 3600)
    seed = random.randrange(1, 2**31)
    pid = experiment.find_busiest_pid("--rate", 200, *hot_item, seed=seed)
    experiment.measure_fault(
        "hot_node_killed",
        experiment.kill_node(pid),
        *hot_item,
        adaptation_s=ADAPTATION_SECONDS,
        seed=seed,
    )


SCENARIOS: dict[str, Callable[[Experiment], None]] = {
    "cost": run_cost,
    "fixed_rates": run_fixed_rates,
    "goodput": run_goodput,
    "overload": run_overload,
    "batch_jobs": run_batch_jobs,
    "pauses": run_pauses,
    "kills": run_kills,
    "zone_loss": run_zone_loss,
    "stalls": run_stalls,
    "degraded_goodput": run_degraded_goodput,
    "publication": run_publication,
    # Last, because it turns the list cache on.
    "hot_spots": run_hot_spots,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path, help="a directory with base, query and learn files")
    parser.add_argument("--scenarios", nargs="*", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--index", default=INDEX)
    parser.add_argument("--metric", default="ip")
    parser.add_argument("--binary", default="flashvec")
    parser.add_argument("--nodes", type=int, default=20)
    parser.add_argument(
        "--directory", type=Path, required=True, help="of the cluster; a later run reuses its index"
    )
    parser.add_argument("--duration-s", type=float, default=10, help="of each measurement")
    parser.add_argument(
        "--goodput-duration-s",
        type=float,
        default=60,
        help="of its last trial, and of each fixed rate",
    )
    parser.add_argument("--control-duration-s", type=float, default=60, help="of each fixed rate")
    parser.add_argument(
        "--rate-shares",
        type=float,
        nargs="*",
        default=[0.2, 0.5, 0.7],
        help="the fixed rates, as shares of --goodput or else of the saturation rate",
    )
    parser.add_argument(
        "--kill-adaptation-s", type=float, default=0, help="not counted after a kill"
    )
    parser.add_argument("--seed", type=int, help="two runs with one seed send the same requests")
    parser.add_argument("--publication-s", type=float, default=120, help="of that scenario's load")
    parser.add_argument("--trials", type=int, default=10, help="of kills and of pauses")
    parser.add_argument("--goodput", type=float, default=0, help="queries/s; 0 measures it")
    parser.add_argument("--load-share", type=float, default=0.7, help="of the goodput, in faults")
    parser.add_argument("--query-count", type=int, default=10_000, help="rows of the query file")
    parser.add_argument(
        "--recall-queries",
        type=int,
        default=500,
        help="0 for a publication without groundtruth.bin",
    )
    parser.add_argument(
        "--concurrency", type=int, help="of closed loops; default: 64 for each node"
    )
    parser.add_argument("--threads", type=int, default=8, help="of the load generator")
    parser.add_argument("--cluster-arguments", default="", help="appended to `cluster up`")
    parser.add_argument(
        "--build-arguments", default="--max-excluded-ids 1000", help="appended to `build`"
    )
    options = parser.parse_args()
    options.timeout_ms = TIMEOUT_MS
    options.concurrency = options.concurrency or CLOSED_LOOP_QUERIES_PER_NODE * options.nodes
    options.queries = find_split(options.dataset, "query")
    return options


def main() -> None:
    options = parse_arguments()
    experiment = Experiment(options)
    seed = random.randrange(2**31) if options.seed is None else options.seed
    config = options.directory / "cluster.toml"
    is_new_cluster = not config.exists()
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) <= options.nodes:
        raise SystemExit(f"error: --nodes is {options.nodes}, but there are only {len(cpus)} CPUs")
    # `cluster up` stores its settings.
    initial_settings = (
        *("--node-cpus", ",".join(map(str, cpus[-options.nodes :]))),
        *("--worker-cpus", ",".join(map(str, cpus))),
        *("--nodes", options.nodes, "--zones", ZONE_COUNT),
        # An audit would run on the cores of the nodes.
        *("--set", "node.queries_per_recall_audit=0"),
    )
    try:
        experiment.start_cluster(
            *(initial_settings if is_new_cluster else ()),
            *("--list-cache-mb", 0, *shlex.split(options.cluster_arguments)),
        )
        if is_new_cluster:
            experiment.build_index()
        # The load generators inherit it.
        os.sched_setaffinity(0, cpus[: -options.nodes])
        for name, run_scenario in SCENARIOS.items():
            if name in options.scenarios:
                random.seed(f"{seed} {name}")
                run_scenario(experiment)
    finally:
        if config.exists():
            experiment.stop_cluster()


if __name__ == "__main__":
    main()
