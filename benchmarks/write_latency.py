"""Measures how long writes take to be acknowledged, and to be visible on every node.

Builds an index of random vectors on the cluster of FLASHVEC_CONFIG, writes to it, drops it and
prints one JSON object. Calls arrive as a Poisson process, and both times count from the scheduled
one. Other processes search each node every 10 ms, so the visibility is late by up to that interval.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import tempfile
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.parquet as pq

import flashvec
from benchmarks.run_benchmark import run_flashvec

INDEX = "write-latency"
DIMENSION = 128
POLL_INTERVAL_SECONDS = 0.01
# For the start of the polling processes, and for the last write to become visible.
MARGIN_SECONDS = 4

Samples = npt.NDArray[np.float64]


def build_index(vectors: npt.NDArray[np.float32]) -> None:
    ids = np.arange(len(vectors))
    embeddings = pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIMENSION)
    with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
        pq.write_table(
            pa.table({"id": ids, "embedding": embeddings, "price": ids % 100}), file.name
        )
        options = ["--metric=l2", "--k-range=10:100", "--attribute-columns=price"]
        run_flashvec("flashvec", "build", INDEX, "--input", file.name, *options)


def poll_revisions(address: str, end_time: float) -> Samples:
    """Returns the time and the revision of each answer of one node."""
    samples = []
    with flashvec.Client(address, discover_nodes=False) as client:
        while time.monotonic() < end_time:
            result = client.search(INDEX, np.ones(DIMENSION), k=10, timeout=10)
            samples.append((time.monotonic(), result.revision))
            time.sleep(POLL_INTERVAL_SECONDS)
    return np.array([*samples, (np.inf, np.inf)])


async def send_writes(
    options: argparse.Namespace, vectors: npt.NDArray[np.float32], start_time: float
) -> Samples:
    """Returns the scheduled time, the time of the acknowledgement and the revision of each call."""
    generator = np.random.default_rng()
    call_count = round(options.rate * options.duration_s / options.rows_per_call)
    async with flashvec.AsyncClient.from_config() as client:

        async def send_call(scheduled_time: float) -> tuple[float, float, int]:
            ids = generator.choice(len(vectors), options.rows_per_call, replace=False)
            attributes = {"price": generator.integers(100, size=len(ids))}
            if options.operation == "upsert":
                revision = await client.upsert(INDEX, ids, vectors[ids[::-1]], attributes)
            else:
                revision = await client.update(INDEX, ids, attributes)
            return scheduled_time, time.monotonic(), revision

        tasks = []
        for offset in np.sort(generator.uniform(0, options.duration_s, call_count)):
            await asyncio.sleep(start_time + offset - time.monotonic())
            tasks.append(asyncio.create_task(send_call(start_time + offset)))
        return np.array(await asyncio.gather(*tasks))


def summarize_seconds(seconds: Samples) -> dict[str, float]:
    return {
        name: round(1000 * float(np.quantile(seconds, share, method="higher")), 1)
        for name, share in {"p50": 0.5, "p99": 0.99, "p999": 0.999}.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("operation", choices=["upsert", "update"])
    parser.add_argument("--rate", type=float, default=10_000, help="rows per second")
    parser.add_argument("--rows-per-call", type=int, default=100)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--index-rows", type=int, default=100_000)
    options = parser.parse_args()
    config = tomllib.loads(Path(os.environ["FLASHVEC_CONFIG"]).read_text())
    addresses = config["cluster"]["native_addresses"]
    vectors = np.random.default_rng(0).standard_normal((options.index_rows, DIMENSION), np.float32)
    build_index(vectors)

    start_time = time.monotonic() + MARGIN_SECONDS
    end_time = start_time + options.duration_s + MARGIN_SECONDS
    with ProcessPoolExecutor(len(addresses), multiprocessing.get_context("spawn")) as pool:
        polls = pool.map(poll_revisions, addresses, [end_time] * len(addresses))
        scheduled, acknowledged, revisions = asyncio.run(
            send_writes(options, vectors, start_time)
        ).T
        visible = np.max(
            [poll[np.searchsorted(poll[:, 1], revisions), 0] for poll in polls], axis=0
        )
    run_flashvec("flashvec", "drop", INDEX)
    row_count = len(revisions) * options.rows_per_call
    report = {
        "rows_per_second": round(row_count / (acknowledged.max() - start_time)),
        "acknowledgement_ms": summarize_seconds(acknowledged - scheduled),
        "visibility_ms": summarize_seconds(visible - scheduled),
    }
    print(json.dumps(vars(options) | report))


if __name__ == "__main__":
    main()
