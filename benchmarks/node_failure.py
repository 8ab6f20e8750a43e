"""Measures what a fault costs the queries of a running cluster.

Sends load from now until 10 s after --fault-time, at which the caller injects the fault by any
means. Prints one JSON line with the requests before the fault and those of the 10 s after it.
"""

import json
import math
import time

from benchmarks.request_log import create_parser, run_steady_load, summarize_periods

WINDOW_SECONDS = 10
# The window opens this much early, which covers the clock error between machines.
MARGIN_SECONDS = 0.2


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--fault-time", type=float, required=True, help="in Unix seconds")
    options = parser.parse_args()
    start_time = options.fault_time - MARGIN_SECONDS
    if start_time < time.time() + 2:
        parser.error("--fault-time must be at least 3 s in the future")
    with run_steady_load(options, start_time + WINDOW_SECONDS - time.time()) as run:
        pass
    periods = {
        "before": run.select_requests(-math.inf, start_time),
        "after": run.select_requests(start_time, start_time + WINDOW_SECONDS),
        "first_second": run.select_requests(start_time, start_time + 1),
    }
    print(json.dumps(summarize_periods(periods, options.timeout_ms)))


if __name__ == "__main__":
    main()
