"""Writes give way to queries: they are delayed or refused within the budget, and resume."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import flashvec
from harness import wait_until
from harness.exports import build_export
from test_monitoring import scrape_metrics

ROW_COUNT = 1000
DIMENSION = 64
VECTORS = np.random.default_rng(1).standard_normal((ROW_COUNT, DIMENSION), np.float32)
# Such an upsert takes about half a MiB on a node.
CALL_ROW_COUNT = 1000
BUDGET_MB = 16
MANUAL_COMPACTION = {"controller.auto_compaction": False}


def build_index(cluster, index="items", **options):
    prices = np.arange(ROW_COUNT) % 10
    build_export(cluster, index, np.arange(ROW_COUNT), VECTORS, {"price": prices}, **options)


def try_upsert(client, call_number, index="items"):
    """Inserts new rows, and returns None or the refusal."""
    ids = np.arange(CALL_ROW_COUNT) + (call_number + 1) * CALL_ROW_COUNT
    vectors = np.random.default_rng(call_number).standard_normal((len(ids), DIMENSION), np.float32)
    try:
        client.upsert(index, ids, vectors, {"price": ids % 10}, timeout=120)
    except flashvec.ResourceExhaustedError as error:
        return str(error)
    return None


def upsert_until_refused(client, call_numbers, index="items"):
    return next(filter(None, (try_upsert(client, number, index) for number in call_numbers)))


def read_memory_mb(cluster, node):
    return scrape_metrics(cluster, node)["flashvec_write_memory_bytes"] / 2**20


@contextlib.contextmanager
def sample_memory(cluster, node):
    """Yields a list that receives the write memory of `node`, in MiB, until the block ends."""
    samples, is_stopped = [], threading.Event()

    def collect_samples():
        while not is_stopped.wait(0.02):
            samples.append(read_memory_mb(cluster, node))

    with ThreadPoolExecutor(1) as pool:
        sampler = pool.submit(collect_samples)
        try:
            yield samples
        finally:
            is_stopped.set()
        sampler.result()


def search_rows(client, index="items", **options):
    results = [client.search(index, query, 50, timeout=60, **options) for query in VECTORS[:10]]
    return [(result.ids.tolist(), result.distances.tolist()) for result in results]


def test_concurrent_writes_to_several_indexes_stay_within_the_budget(start_cluster):
    settings = MANUAL_COMPACTION | {"node.write_memory_mb": BUDGET_MB}
    cluster = start_cluster(nodes=1, workers=1, settings=settings)
    indexes = ["items", "ads", "videos"]
    for index in indexes:
        build_index(cluster, index)
    client, call_numbers = cluster.connect(), itertools.count()
    for index in indexes:
        assert try_upsert(client, next(call_numbers), index) is None
    with ThreadPoolExecutor(30) as pool:
        refusals = pool.map(lambda i: upsert_until_refused(client, call_numbers, i), 10 * indexes)
        assert all("node.write_memory_mb" in refusal for refusal in refusals)
    for index in indexes:
        search_rows(client, index, min_revision=client.get_revision(index))
    assert 0.8 * BUDGET_MB < read_memory_mb(cluster, "node0") < 1.1 * BUDGET_MB


def test_paused_node_and_new_leader_neither_stop_writes_nor_lift_the_budget(start_cluster):
    settings = MANUAL_COMPACTION | {"node.write_memory_mb": BUDGET_MB, "controller.leader_ttl_s": 2}
    cluster = start_cluster(nodes=3, workers=1, replicas=3, settings=settings)
    build_index(cluster)
    client, call_numbers = cluster.connect("node0"), itertools.count()
    assert try_upsert(client, next(call_numbers)) is None
    cluster.pause("node2")
    upsert_until_refused(client, call_numbers)
    assert read_memory_mb(cluster, "node0") > 0.8 * BUDGET_MB
    cluster.resume("node2")

    revision = client.get_revision("items")
    cluster.kill("controller0")
    cluster.restart("controller0", wait=False)
    assert "node.write_memory_mb" in wait_until(lambda: find_delete_refusal(client))
    assert client.get_revision("items") == revision
    assert search_rows(cluster.connect("node2"), min_revision=revision) == search_rows(client)
    assert read_memory_mb(cluster, "node2") < 1.1 * BUDGET_MB


def find_delete_refusal(client):
    with pytest.raises(flashvec.FlashvecError) as error:
        client.delete("items", [0])
    return error.type is flashvec.ResourceExhaustedError and str(error.value)


def test_late_compaction_fits_the_budget_and_writes_resume(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, settings={"node.write_memory_mb": BUDGET_MB})
    build_index(cluster)
    cluster.kill("worker0")
    client, call_numbers = cluster.connect(), itertools.count()

    def try_update():
        prices = np.full(ROW_COUNT, next(call_numbers))
        with contextlib.suppress(flashvec.ResourceExhaustedError):
            return client.update("items", np.arange(ROW_COUNT), {"price": prices})

    while read_memory_mb(cluster, "node0") < 0.4 * BUDGET_MB:
        assert try_update()
    wait_until(
        lambda: cluster.get_versions_by_state("items")["serving"]["writes"].get(
            "compaction_version"
        )
    )
    wait_until(lambda: not try_update(), poll_interval=0)
    with sample_memory(cluster, "node0") as samples:
        cluster.start()
        wait_until(lambda: cluster.get_versions_by_state("items")["serving"]["version"] > 1)
        wait_until(try_update)
    assert max(samples) < 1.2 * BUDGET_MB


def test_upserts_wait_for_the_compaction_of_too_many_rows(start_cluster):
    settings = {
        "controller.compaction_min_changed_rows": CALL_ROW_COUNT,
        "controller.min_upsert_limit_rows": 3 * CALL_ROW_COUNT,
    }
    cluster = start_cluster(nodes=1, workers=1, settings=settings)
    build_index(cluster)
    cluster.kill("worker0")
    client = cluster.connect()
    assert [try_upsert(client, number) for number in range(3)] == [None] * 3
    assert "min_upsert_limit_rows" in wait_until(lambda: try_upsert(client, 0))
    client.update("items", [1], {"price": [3]})
    client.delete("items", [2])
    cluster.start()
    wait_until(lambda: try_upsert(client, 3) is None)


def test_shard_move_adds_only_the_rows_of_that_shard(start_cluster):
    cluster = start_cluster(nodes=3, workers=1, replicas=2, settings=MANUAL_COMPACTION)
    build_index(cluster, shards=3, shard_overlap=1)
    client = cluster.connect("node0")
    for number in range(60):
        assert try_upsert(client, number) is None
        ids = np.arange(number, 50_000, 500)
        client.update("items", ids, {"price": np.full(len(ids), 77)})
        client.delete("items", ids[::2])
    filters = ({"price": 77}, {"price": {"$lt": 5}})
    expected_rows = [search_rows(client, filter=condition) for condition in filters]
    earlier_mb = read_memory_mb(cluster, "node0")
    with sample_memory(cluster, "node0") as samples:
        cluster.run("drain", "node2")
    cluster.kill("node2")
    assert [search_rows(client, filter=condition) for condition in filters] == expected_rows
    assert earlier_mb < read_memory_mb(cluster, "node0")
    assert max(samples) < 1.6 * earlier_mb


def test_upserts_for_a_stopped_only_replica_stay_within_its_budget(start_cluster):
    settings = MANUAL_COMPACTION | {"node.write_memory_mb": BUDGET_MB}
    cluster = start_cluster(nodes=3, workers=1, replicas=1, settings=settings)
    build_index(cluster, shards=1)
    nodes = ["node0", "node1", "node2"]
    client = cluster.connect()
    assert [try_upsert(client, number) for number in range(4)] == [None] * 4
    wait_until(lambda: max(read_memory_mb(cluster, node) for node in nodes) > 1)
    nodes.sort(key=lambda node: read_memory_mb(cluster, node))
    client = cluster.connect(nodes[0])
    cluster.kill(nodes[-1])
    wait_until(lambda: read_memory_mb(cluster, nodes[0]) > 1)
    assert any(try_upsert(client, number) for number in range(4, 4 * BUDGET_MB))
    cluster.restart(nodes[-1])
    search_rows(client)
    assert read_memory_mb(cluster, nodes[-1]) < 1.1 * BUDGET_MB
