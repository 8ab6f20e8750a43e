"""Runs a build, and measures its use of the store from outside."""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor

from . import dataset, store
from .host import INDEX_NAME, Host

SAMPLE_INTERVAL_S = 2


def run_build(host: Host, options: argparse.Namespace) -> None:
    """On the controller: build a version, and print the build's record with its usage."""
    arguments = [
        "build", INDEX_NAME, "--metric=ip", "--k-range=1000:3000", "--max-excluded-ids=1000",
        f"--input=s3://{store.BUCKET}/{dataset.get_input_prefix(options.vectors)}",
        f"--queries=s3://{store.BUCKET}/{dataset.QUERY_LOG_KEY}", *options.arguments,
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
