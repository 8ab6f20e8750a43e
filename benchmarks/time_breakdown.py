"""Divides the time of requests among their phases, and that of nodes among CPU states."""

import os
import re
import statistics
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from benchmarks.request_log import Request

REPORTED_CAUSE_COUNT = 4


def compute_mean_phases(requests: Sequence[Request]) -> dict[str, float]:
    """Times are in ms. `network` is all time outside the coordinator and the generator's delay.

    It includes the client's routing, socket buffers, and any attempt before the answered one.
    """
    phases = {
        name: statistics.fmean(request.phase_times_ms[name] for request in requests)
        for name in requests[0].phase_times_ms
    }
    total = statistics.fmean(request.latency_ms for request in requests)
    means = {"total": total, **phases, "network": total - sum(phases.values())}
    return {
        **{name: round(mean, 2) for name, mean in means.items()},
        "lists": round(statistics.fmean(request.list_count for request in requests)),
        "retried_share": round(statistics.fmean(each.attempt_count > 1 for each in requests), 2),
    }


def summarize_phases(requests: Sequence[Request]) -> dict[str, Any]:
    """The typical answers are those from the 45th to the 55th percentile of latency."""
    answers = sorted(
        (request for request in requests if request.status == "OK"),
        key=lambda request: request.latency_ms,
    )
    count = len(answers)
    if count < 100:
        return {}
    return {
        "typical": compute_mean_phases(answers[45 * count // 100 : 55 * count // 100]),
        "slowest_percent": compute_mean_phases(answers[99 * count // 100 :]),
    }


def count_miss_causes(misses: Sequence[Request]) -> dict[str, int]:
    """Groups the errors by their message without its numbers."""
    causes = Counter(
        "late" if miss.status == "OK" else re.sub(r"\d[\d.]*", "N", miss.error) or miss.status
        for miss in misses
    )
    return dict(causes.most_common(REPORTED_CAUSE_COUNT))


def read_cpu_seconds(pid: int) -> list[float]:
    """Returns the user and the kernel time of a process."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return [int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields[11:13]]


def measure_cpu_shares(pids: Sequence[int], duration_s: float) -> dict[str, float]:
    """Blocks for `duration_s`. Shares are of one core for each process."""
    start_times = [read_cpu_seconds(pid) for pid in pids]
    time.sleep(duration_s)
    shares = [
        [
            (end - start) / duration_s
            for start, end in zip(times, read_cpu_seconds(pid), strict=True)
        ]
        for pid, times in zip(pids, start_times, strict=True)
    ]
    user_share, kernel_share = map(statistics.fmean, zip(*shares, strict=True))
    busy_shares = sorted(map(sum, shares))
    result = {
        "user": user_share,
        "kernel": kernel_share,
        "idle": 1 - user_share - kernel_share,
        "median_node": statistics.median(busy_shares),
        "p90_node": busy_shares[(9 * len(pids) - 1) // 10],
        "busiest_node": busy_shares[-1],
    }
    return {name: round(share, 2) for name, share in result.items()}
