"""Measures what loading and switching a version costs the queries of a running cluster.

Publishes each given version under load. Prints a JSON line for each, and one for all together, that
compares the requests during the publication with two equally long periods before it. The difference
between those two is the noise. A version must be unloaded to be loaded again, so cycle through at
least three.
"""

import argparse
import collections
import json
import subprocess
import sys
import time

from benchmarks.request_log import Request, create_parser, run_steady_load, summarize_periods

# The period after the switch that counts as part of the publication.
SETTLING_SECONDS = 1.0


def measure_publication(
    options: argparse.Namespace, version: int
) -> tuple[float, dict[str, list[Request]]]:
    """Returns the seconds that the publication took, and the requests of each period."""
    max_period_s = options.max_load_s + SETTLING_SECONDS
    with run_steady_load(options, 3 * max_period_s) as run:
        time.sleep(2 * max_period_s)
        start_time = time.time()
        publish_command = [options.binary, "publish", options.index, str(version)]
        subprocess.run(publish_command, stdout=subprocess.DEVNULL, check=True)
        load_s = time.time() - start_time
    if load_s > options.max_load_s:
        sys.exit(f"error: loading took {load_s:.0f} s; raise --max-load-s")
    period_s = load_s + SETTLING_SECONDS
    return load_s, {
        name: run.select_requests(
            start_time + index * period_s, start_time + (index + 1) * period_s
        )
        for index, name in enumerate(("control", "before", "during"), start=-2)
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument(
        "versions", type=int, nargs="+", help="stored versions, to publish in order"
    )
    parser.add_argument("--max-load-s", type=float, default=30, help="the longest expected load")
    options = parser.parse_args()
    all_periods: dict[str, list[Request]] = collections.defaultdict(list)
    for version in options.versions:
        load_s, periods = measure_publication(options, version)
        summary = summarize_periods(periods, options.timeout_ms)
        print(json.dumps({"version": version, "load_s": round(load_s, 2), **summary}), flush=True)
        for name, requests in periods.items():
            all_periods[name] += requests
    print(json.dumps(summarize_periods(all_periods, options.timeout_ms)))


if __name__ == "__main__":
    main()
