"""Measures throughput and recall under overload, and the time to recover from it.

Replays normal load, then a multiple of the goodput, then normal load again, without a gap. Prints
one JSON line. Only the overload uses the first half of the queries, among which are the scored
ones, so the recall is its own. If one machine cannot send the load, run this on several with the
same --start-time and an equal share of --goodput.
"""

import argparse
import itertools
import json
import random
import statistics
import tempfile
import time
from collections.abc import Iterator

from benchmarks.request_log import BenchRun, create_parser, run_bench, summarize_periods

NORMAL_SECONDS = 5
MIN_K, MAX_K = 1000, 3000
ZIPF_EXPONENT = 0.9
RECOVERY_INTERVAL_SECONDS = 0.05
# An interval has recovered if it has no miss and its mean latency is at most this multiple of the
# mean before the overload.
MAX_LATENCY_RATIO = 1.2
RECOVERED_INTERVAL_COUNT = 4


def draw_second(second: int, rate: float, queries: range) -> Iterator[str]:
    """Yields the trace rows of one second: Poisson arrivals and freshly shuffled popularity."""
    ranking = random.Random(second).sample(queries, len(queries))
    weights = list(
        itertools.accumulate((rank + 1) ** -ZIPF_EXPONENT for rank in range(len(queries)))
    )
    offset = 0.0
    while (offset := offset + random.expovariate(rate)) < 1:
        (query_index,) = random.choices(ranking, cum_weights=weights)
        yield f"{int((second + offset) * 1e6)},{query_index},{random.randint(MIN_K, MAX_K)}\n"


def draw_trace(options: argparse.Namespace) -> Iterator[str]:
    yield "offset_us,query_index,k\n"
    count = options.query_count // 2
    for second in range(2 * NORMAL_SECONDS + options.overload_s):
        if NORMAL_SECONDS <= second < NORMAL_SECONDS + options.overload_s:
            yield from draw_second(second, options.factor * options.goodput, range(count))
        else:
            yield from draw_second(
                second, options.load_share * options.goodput, range(count, 2 * count)
            )


def find_recovery_seconds(
    run: BenchRun, end_time: float, normal_mean_ms: float, timeout_ms: float
) -> float | None:
    """Returns when the first RECOVERED_INTERVAL_COUNT recovered intervals in a row begin."""
    recovered_count = 0
    for index in range(int(NORMAL_SECONDS / RECOVERY_INTERVAL_SECONDS)):
        start_time = end_time + index * RECOVERY_INTERVAL_SECONDS
        requests = run.select_requests(start_time, start_time + RECOVERY_INTERVAL_SECONDS)
        latencies = [request.latency_ms for request in requests] or [0]
        is_recovered = (
            max(latencies) <= timeout_ms
            and statistics.fmean(latencies) <= MAX_LATENCY_RATIO * normal_mean_ms
        )
        recovered_count = recovered_count + 1 if is_recovered else 0
        if recovered_count == RECOVERED_INTERVAL_COUNT:
            return round((index + 1 - recovered_count) * RECOVERY_INTERVAL_SECONDS, 3)
    return None


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--query-count", type=int, required=True, help="rows of --queries to use")
    parser.add_argument("--groundtruth", required=True, help="for at most half of those rows")
    parser.add_argument("--start-time", type=float, default=0, help="in Unix seconds")
    parser.add_argument("--factor", type=float, default=4, help="offered load over goodput")
    parser.add_argument("--overload-s", type=int, default=10)
    options = parser.parse_args()

    with tempfile.NamedTemporaryFile("w", suffix=".csv") as trace:
        trace.writelines(draw_trace(options))
        trace.flush()
        time.sleep(max(0, options.start_time - time.time()))
        arguments = ["--trace", trace.name, "--groundtruth", options.groundtruth]
        with run_bench(options, arguments) as run:
            pass

    start_time = run.start_time + NORMAL_SECONDS
    end_time = start_time + options.overload_s
    periods = {
        "before": run.select_requests(run.start_time, start_time),
        "overload": run.select_requests(start_time, end_time),
        "first_second": run.select_requests(end_time, end_time + 1),
        "after": run.select_requests(end_time + 1, end_time + NORMAL_SECONDS),
    }
    summary = summarize_periods(periods, options.timeout_ms)
    on_time_count = summary["overload"]["requests"] - summary["overload"]["missed"]
    normal_mean_ms = summary["before"]["latency_mean_ms"]
    result = {
        "share_of_goodput": round(on_time_count / options.overload_s / options.goodput, 3),
        "recall_mean": run.report["recall_mean"],
        "recall_p01": run.report["recall_p01"],
        "recovery_s": find_recovery_seconds(run, end_time, normal_mean_ms, options.timeout_ms),
    }
    print(json.dumps(result | summary))


if __name__ == "__main__":
    main()
