"""Compares the native, gRPC and Python front ends on the local cluster of FLASHVEC_CONFIG.

Prints one line for each measurement. The index needs --k-range 1000:3000.
"""

import argparse
import asyncio
import os
import random
import time
from pathlib import Path
from typing import Any

import flashvec
from benchmarks.datasets.matrix_file import read_matrix
from benchmarks.node_faults import pause_processes
from benchmarks.run_benchmark import run_flashvec

K = 2000
TIMEOUT_SECONDS = 0.02
CLOSED_LOOP_QUERIES_PER_NODE = 32
# One Python process can send this many queries a second.
PYTHON_RATE = 1000


def run_bench(options: argparse.Namespace, label: str, *arguments: object) -> dict[str, Any]:
    report = run_flashvec(
        "flashvec", "bench", options.index, "--queries", options.queries, "--threads", 4,
        "--duration-s", options.duration_s, "--recall-queries", 20, *arguments,
    )  # fmt: skip
    print(
        f"{label}: {report['answered_qps']:.0f}/s cpu {report['cpu_ms_per_query']:.3f}"
        f" mean {report['latency_mean_ms']:.1f} recall {report['recall_mean']:.3f}"
        f" errors {report['refused_by_code']}",
        flush=True,
    )
    return report


def sum_cpu_seconds(pids: list[int]) -> float:
    rows = [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
    return sum(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK")


async def measure_python_client(options: argparse.Namespace, node_pids: list[int]) -> None:
    queries = read_matrix(options.queries)

    async def is_missed(client: flashvec.AsyncClient) -> bool:
        query = queries[random.randrange(len(queries))]
        deadline = time.monotonic() + TIMEOUT_SECONDS
        try:
            await client.search(options.index, query, K, timeout=TIMEOUT_SECONDS)
        except flashvec.FlashvecError:
            return True
        return time.monotonic() > deadline

    async def run_load(client: flashvec.AsyncClient, label: str) -> None:
        initial_cpu_seconds = sum_cpu_seconds(node_pids)
        send_time = time.monotonic()
        tasks = []
        for _ in range(int(PYTHON_RATE * options.duration_s)):
            send_time += random.expovariate(PYTHON_RATE)
            await asyncio.sleep(send_time - time.monotonic())
            tasks.append(asyncio.create_task(is_missed(client)))
        # One `gather` of all tasks would block the loop, and delay the last queries.
        missed_count = sum([await task for task in tasks])
        cpu_ms = 1e3 * (sum_cpu_seconds(node_pids) - initial_cpu_seconds) / len(tasks)
        print(f"{label}: cpu {cpu_ms:.3f} missed {missed_count} of {len(tasks)}", flush=True)

    async with flashvec.AsyncClient.from_config() as client:
        await client.search_batch(options.index, queries[:1000], K)
        # Alternately, because the nodes' periodic work is a large part of their time at this rate.
        for _ in range(3):
            run_bench(options, "C++", "--rate", PYTHON_RATE, "-k", K, "--zipf", 0)
            await run_load(client, "Python")
        with pause_processes([random.choice(node_pids)]):
            await run_load(client, "Python, one node paused")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index")
    parser.add_argument("queries", type=Path, help="a .fbin or .u8bin file")
    parser.add_argument("--duration-s", type=float, default=5, help="of each measurement")
    options = parser.parse_args()

    node_pids = [node["pid"] for node in run_flashvec("flashvec", "status")["nodes"]]
    closed_loop = ("--saturate", "--concurrency", CLOSED_LOOP_QUERIES_PER_NODE * len(node_pids))
    run_bench(options, "native saturation", *closed_loop)
    report = run_bench(options, "gRPC saturation", *closed_loop, "--front-end", "grpc")
    run_bench(options, "gRPC at 2x", "--rate", 2 * report["answered_qps"], "--front-end", "grpc")
    asyncio.run(measure_python_client(options, node_pids))


if __name__ == "__main__":
    main()
