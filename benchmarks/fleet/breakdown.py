"""Prints where the time of a build or of a load went, as Markdown tables.

LOG_DIRECTORY has a subdirectory for each host, with the *.log files of its --directory. The clocks
must be synchronized, and the logs in UTC.
"""

import argparse
import bisect
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

import numpy as np

STAGE_PATTERN = re.compile(
    r"\[(.{23})\].* (builds/\S+): stage (\S+) committed .* in ([\d.]+) s with"
)
ATTEMPT_PATTERN = re.compile(
    r"\[(.{23})\].* (builds/\S+)/attempts/(\d+)/(\d+)-\w+ took ([\d.]+) s, ([\d.]+) CPU s, "
    r"and \d+ reads of (\d+) bytes"
)
CPU_STATES = {
    "user": ("user", "nice"),
    "kernel": ("system", "irq", "softirq"),
    "steal": ("steal",),
    "idle": ("idle", "iowait"),
}


@dataclass(frozen=True)
class Attempt:
    host: str
    start_time: float
    end_time: float
    cpu_s: float
    read_bytes: int


@dataclass(frozen=True)
class Stage:
    name: str
    start_time: float
    end_time: float
    # The first successful attempt of each task.
    attempts: list[Attempt]


class HostUsage:
    """The samples of monitor.py."""

    def __init__(self, path: Path) -> None:
        lines = path.read_text().splitlines()
        self.samples = [json.loads(line) for line in lines if line.endswith("}")]
        self.times = [sample["time"] for sample in self.samples]

    def get_increases(self, start_time: float, end_time: float) -> Counter[str]:
        """Returns the increase of each counter between the nearest samples."""
        first, last = (
            self.samples[min(bisect.bisect(self.times, time - 0.5), len(self.times) - 1)]
            for time in (start_time, end_time)
        )
        return Counter({name: value - first.get(name, 0) for name, value in last.items()})


def sum_cpu_seconds(increases: Counter[str], cpu_pattern: str = r"\d+") -> list[float]:
    """Returns the seconds in each of CPU_STATES."""
    return [
        sum(
            value
            for name, value in increases.items()
            if re.fullmatch(rf"cpu{cpu_pattern}\.({'|'.join(fields)})", name)
        )
        for fields in CPU_STATES.values()
    ]


def format_shares(values: Sequence[float]) -> str:
    return "; ".join(f"{value / sum(values):.0%}" for value in values) if any(values) else ""


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print(f"| {' | '.join(row)} |")


def find_log_lines(
    directory: Path, file_pattern: str, pattern: re.Pattern[str], build_prefix: str
) -> Iterator[tuple[str, float, tuple[str, ...]]]:
    """Yields the host, the time and the other groups of each matching line of the build."""
    for path in directory.glob(f"*/{file_pattern}"):
        for match in pattern.finditer(path.read_text(errors="replace")):
            timestamp, prefix, *groups = match.groups()
            if prefix.startswith(build_prefix):
                time = datetime.fromisoformat(f"{timestamp}Z").timestamp()
                yield path.parent.name, time, tuple(groups)


def read_stages(directory: Path, build_prefix: str) -> list[Stage]:
    attempts: dict[int, dict[str, Attempt]] = defaultdict(dict)
    lines = find_log_lines(directory, "worker*.log", ATTEMPT_PATTERN, build_prefix)
    for host, time, groups in sorted(lines, key=lambda line: line[1]):
        stage_index, task_index, elapsed_s, cpu_s, read_bytes = groups
        attempt = Attempt(host, time - float(elapsed_s), time, float(cpu_s), int(read_bytes))
        attempts[int(stage_index)].setdefault(task_index, attempt)
    lines = find_log_lines(directory, "controller.log", STAGE_PATTERN, build_prefix)
    return [
        Stage(name, time - float(elapsed_s), time, list(attempts[index].values()))
        for index, (_, time, (name, elapsed_s)) in enumerate(lines)
    ]


def describe_stages(
    stages: list[Stage], workers: dict[str, HostUsage], core_count: int
) -> list[str]:
    """Returns one row for `stages`. Its times are their sums."""
    finish_times = np.zeros(3)
    increases: Counter[str] = Counter()
    attempt_s = 0.0
    last_attempt = np.zeros(4)
    for stage in stages:
        end_times = dict.fromkeys(workers, stage.start_time)
        for attempt in stage.attempts:
            end_times[attempt.host] = max(end_times.get(attempt.host, 0), attempt.end_time)
        half_time, most_time = np.quantile(list(end_times.values()), (0.5, 0.9), method="higher")
        finish_times += np.array((half_time, most_time, stage.end_time)) - stage.start_time
        for usage in workers.values():
            increases.update(usage.get_increases(stage.start_time, most_time))
        attempt_s += sum(
            max(0, min(attempt.end_time, most_time) - attempt.start_time)
            for attempt in stage.attempts
        )
        if stage.attempts:
            last = max(stage.attempts, key=lambda attempt: attempt.end_time)
            elapsed_s = last.end_time - last.start_time
            last_attempt += (
                last.start_time - stage.start_time,
                elapsed_s,
                last.cpu_s,
                last.read_bytes / 1e6,
            )
    cpu_s = sum(attempt.cpu_s for stage in stages for attempt in stage.attempts)
    run_s, runnable_s = increases["worker.run_s"], increases["worker.runnable_s"]
    return [
        f"`{stages[0].name}` x {len(stages)}",
        f"{cpu_s / core_count:.0f}",
        "; ".join(f"{time:.0f}" for time in finish_times),
        format_shares(sum_cpu_seconds(increases)),
        format_shares([run_s, runnable_s, max(0, attempt_s - run_s - runnable_s)]),
        f"{increases['network.tx_bytes'] / 1e9:.0f}",
        "; ".join(f"{value:.0f}" for value in last_attempt),
    ]


def print_build(options: argparse.Namespace, hosts: dict[str, HostUsage]) -> None:
    """One row for the stages of each name."""
    stages = read_stages(options.log_directory, f"builds/{options.index}/{options.version}-")
    if not stages:
        raise SystemExit(
            f"error: no controller.log has version {options.version} of {options.index}"
        )
    start_time, end_time = stages[0].start_time, stages[-1].end_time
    names = {attempt.host for stage in stages for attempt in stage.attempts}
    workers = {name: usage for name, usage in hosts.items() if name in names}
    core_count = sum(
        name.endswith(".idle") for usage in workers.values() for name in usage.samples[0]
    )
    stages_by_name = defaultdict(list)
    for stage in stages:
        stages_by_name[stage.name].append(stage)
    header = (
        "Stage", "Limit, s", "Half; 90%; last host, s", f"Cores: {'; '.join(CPU_STATES)}",
        "Tasks: running; runnable; blocked", "Network GB", "Last task: start; s; CPU s; MB read",
    )  # fmt: skip
    rows = [describe_stages(group, workers, core_count) for group in stages_by_name.values()]
    print_table(header, [*rows, ["All", *describe_stages(stages, workers, core_count)[1:]]])
    print(f"\n{end_time - start_time:.0f} s on {core_count} cores of {len(workers)} hosts.")


def print_load(options: argparse.Namespace, hosts: dict[str, HostUsage]) -> None:
    """One row for each host during the run of a `report`, the busiest node first."""
    report = json.loads(options.report.read_text())
    end_time = report["start_time"] + report["duration_s"]
    rows = []
    for name, usage in hosts.items():
        increases = usage.get_increases(report["start_time"], end_time)
        if not (duration_s := increases["time"]):
            continue
        node_cpu = options.node_cpu
        read_count = increases["disk.read_count"]
        rows.append([
            name,
            f"{increases['node.run_s'] / duration_s:.2f}; "
            f"{increases['node.runnable_s'] / duration_s:.2f}",
            format_shares(sum_cpu_seconds(increases, str(node_cpu))),
            format_shares(sum_cpu_seconds(increases, rf"(?!{node_cpu}\.)\d+")),
            f"{increases['disk.read_bytes'] / duration_s / 1e6:.0f}",
            f"{read_count / duration_s:.0f}",
            f"{increases['disk.read_wait_s'] / max(1, read_count) * 1e3:.2f}",
            f"{increases['disk.busy_s'] / duration_s:.0%}",
        ])  # fmt: skip
    header = (
        "Host", "Node: running; runnable", f"Its core: {'; '.join(CPU_STATES)}", "Other cores",
        "Disk MB/s", "Reads/s", "ms per read", "Disk busy",
    )  # fmt: skip
    print_table(header, sorted(rows, key=lambda row: row[1], reverse=True))


def main() -> None:
    parser = argparse.ArgumentParser("benchmarks.fleet.breakdown", description=__doc__)
    parser.add_argument("log_directory", type=Path, metavar="LOG_DIRECTORY")
    tables = parser.add_subparsers(required=True)
    build = tables.add_parser("build", help=print_build.__doc__)
    build.add_argument("--index", default="items")
    build.add_argument("--version", type=int, default=1)
    build.set_defaults(print_breakdown=print_build)
    load = tables.add_parser("load", help=print_load.__doc__)
    load.add_argument("report", type=Path)
    load.add_argument("--node-cpu", type=int, required=True, help="that of `start`")
    load.set_defaults(print_breakdown=print_load)
    options = parser.parse_args()
    paths = sorted(options.log_directory.glob("*/monitor.log"))
    options.print_breakdown(options, {path.parent.name: HostUsage(path) for path in paths})


if __name__ == "__main__":
    main()
