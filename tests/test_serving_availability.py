"""Availability under faults and overload, with default build options and interactive timeouts."""

import json
import os
import subprocess
import sys
import time

import pytest

from harness import REPOSITORY, generate_dataset, wait_until
from harness.command import ENVIRONMENT
from harness.served_index import ServedIndex
from history.checker import TRANSIENT_CODES
from serving_faults.interactive_client import InteractiveClient
from serving_faults.launcher import UNSHARE_COMMAND, require_namespaces


def test_queries_are_answered_in_every_round_of_faults(tmp_path):
    require_namespaces()
    command = [*UNSHARE_COMMAND, sys.executable, "-m", "serving_faults.availability", tmp_path]
    python_path = os.pathsep.join(str(REPOSITORY / name) for name in (".", "python", "tests"))
    subprocess.run(command, env=ENVIRONMENT | {"PYTHONPATH": python_path}, check=True)


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), 10_000)


@pytest.fixture(scope="module")
def index(start_module_cluster, dataset):
    """On two drives, whose rate limit allows under 250 scans of the whole index per second."""
    settings = {"node.coalesce_reads": False}
    cluster = start_module_cluster(drives_per_node=1, list_cache_mb=0, settings=settings)
    index = ServedIndex(cluster, dataset)
    index.build_version(base_options={})
    return index


@pytest.mark.parametrize("front_end", ["native", "grpc"])
@pytest.mark.parametrize("timeout_ms", [100, 1000])
def test_overload_is_refused_and_ends_with_its_cause(index, dataset, front_end, timeout_ms):
    client = InteractiveClient(index)

    def send_overload():
        bench = index.cluster.spawn(
            "bench", index.name, queries=dataset.query_path, k="3000:3000", rate=2000, duration_s=3,
            timeout_ms=timeout_ms, front_end=front_end, recall_queries=0,
        )  # fmt: skip
        while bench.poll() is None:
            client.send_query()
            time.sleep(0.01)
        report = json.loads(bench.stdout.read())
        assert set(report["refused_by_code"]) <= set(TRANSIENT_CODES)
        return report["answered"] > 0 and "RESOURCE_EXHAUSTED" in report["refused_by_code"]

    wait_until(send_overload)
    index.check_queries()
    client.wait_until_all_queries_are_answered()
