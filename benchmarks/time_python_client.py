"""Prints the latency that the Python client adds to a query, compared with the C++ client.

Alternates between the two on the cluster of FLASHVEC_CONFIG, with one query in flight.
"""

import argparse
import json
import statistics
import subprocess
import time
from pathlib import Path

import flashvec
from benchmarks.datasets.matrix_file import read_matrix

ROUND_COUNT = 5
ROUND_SECONDS = 2


def time_cpp_client(options: argparse.Namespace) -> float:
    """Returns the median latency in milliseconds."""
    command = [
        "flashvec", "--json", "bench", options.index, f"--queries={options.queries}", "-k",
        str(options.k), "--saturate", "--concurrency=1", "--zipf=0",
        "--recall-queries=0", f"--duration-s={ROUND_SECONDS}",
    ]  # fmt: skip
    report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    return float(report["latency_p50_ms"])


def time_python_client(options: argparse.Namespace) -> tuple[float, float]:
    """Returns the median latency and the mean CPU time of this process, in milliseconds."""
    queries = read_matrix(options.queries)
    latencies: list[float] = []
    with flashvec.Client.from_config() as client:
        end_time = time.perf_counter() + ROUND_SECONDS
        start_cpu_time = time.process_time()
        while (start_time := time.perf_counter()) < end_time:
            client.search(options.index, queries[len(latencies) % len(queries)], options.k)
            latencies.append(time.perf_counter() - start_time)
        cpu_seconds = time.process_time() - start_cpu_time
    return 1e3 * statistics.median(latencies), 1e3 * cpu_seconds / len(latencies)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index")
    parser.add_argument("queries", type=Path, help="a .fbin or .u8bin file")
    parser.add_argument("-k", type=int, default=3000)
    options = parser.parse_args()
    for _ in range(ROUND_COUNT):
        cpp_ms = time_cpp_client(options)
        python_ms, python_cpu_ms = time_python_client(options)
        print(
            f"C++ {cpp_ms:.3f} ms, Python {python_ms:.3f} ms ({python_ms - cpp_ms:+.3f}), "
            f"Python process CPU {python_cpu_ms:.3f} ms"
        )


if __name__ == "__main__":
    main()
