"""Open bugs of the clients; README.md describes them."""

import asyncio
import contextlib
import signal
import time

import pytest

import flashvec
from harness import generate_dataset


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"))


@pytest.fixture(scope="module")
def cluster(start_module_cluster, dataset):
    cluster = start_module_cluster(nodes=2, workers=1)
    cluster.build("items", dataset.base_path, k_range="1:10")
    return cluster


@pytest.mark.xfail(reason="a stalled caller receives the outcome after its deadline", strict=True)
def test_outcome_arrives_by_the_deadline_while_the_caller_stalls(cluster, dataset):
    async def measure_latency():
        async with flashvec.AsyncClient.from_config(cluster.config_path) as client:
            start_time = time.monotonic()
            asyncio.get_running_loop().call_soon(time.sleep, 0.2)
            with contextlib.suppress(flashvec.DeadlineExceededError):
                await client.search("items", dataset.queries[0], 10, timeout=0.1)
            return time.monotonic() - start_time

    assert asyncio.run(measure_latency()) <= 0.1


@pytest.mark.xfail(reason="no replica can answer while the only running one stalls", strict=True)
def test_short_query_survives_a_stall_during_a_restart(cluster, dataset):
    client = cluster.connect()
    cluster.kill("node0", signal.SIGTERM)
    cluster.pause("node1")
    for query in dataset.queries[:20]:
        assert len(client.search("items", query, 10, timeout=0.02).ids) == 10
