"""Runs a build, and measures its use of the store and checks its ids from outside."""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from . import dataset, store
from .host import Host

SAMPLE_INTERVAL_S = 2
ID_BATCH_SIZE = 1 << 24


def run_build(host: Host, options: argparse.Namespace) -> None:
    """On the controller: build a version, and print the build's record with its usage."""
    arguments = [
        "build", host.index, "--metric=ip", "--k-range=1000:3000", "--max-excluded-ids=1000",
        f"--input=s3://{store.BUCKET}/{dataset.get_input_prefix(options.vectors)}",
        f"--queries=s3://{store.BUCKET}/{dataset.get_query_log_prefix(options.vectors)}",
        *options.arguments,
    ]  # fmt: skip
    samples = [store.measure_usage(host)]
    with ThreadPoolExecutor() as executor:
        output = executor.submit(host.run_flashvec, *arguments)
        while not output.done():
            time.sleep(SAMPLE_INTERVAL_S)
            samples.append(store.measure_usage(host))
    build = json.loads(output.result())
    object_bytes = list(map(sum, samples))
    build["usage"] = {
        "cpu_us_per_vector": build["cpu_seconds"] / options.vectors * 1e6,
        "store_initial_bytes": object_bytes[0],
        "store_peak_bytes": max(object_bytes),
        "store_final_bytes": object_bytes[-1],
        "server_peak_bytes": max(map(max, samples)),
    }
    print(json.dumps(build))


def check_ids(host: Host, options: argparse.Namespace) -> None:
    """On the controller: compare the served version's primary ids with the input's row indices."""
    path = host.directory / "ids.u64bin"
    host.run_flashvec("export-ids", host.index, "--threads", 32, "--output", path)
    ids = np.memmap(path, np.int64, mode="r", offset=8)
    path.unlink()
    is_present = np.zeros(options.vectors, bool)
    for first_index in range(0, len(ids), ID_BATCH_SIZE):
        is_present[ids[first_index : first_index + ID_BATCH_SIZE]] = True
    distinct_count = int(np.count_nonzero(is_present))
    print(json.dumps({"id_count": len(ids), "distinct_id_count": distinct_count}))
    if not len(ids) == distinct_count == options.vectors:
        raise SystemExit(f"error: expected each of {options.vectors} ids exactly once")
