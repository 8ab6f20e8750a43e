"""A version, a shard or a partition without rows answers every kind of request."""

import numpy as np
import pytest

from harness import write_matrix
from harness.request_oracle import Oracle
from harness.written_index import WrittenIndex

DIMENSION = 16
NODE_NAMES = ["node0", "node1", "node2"]
# Exceeds VersionDelta::kCommonRowCount.
SHARDED_ROW_COUNT = 18_000
REQUEST_OPTIONS = [
    {},
    {"filter": {"seller": 3}},
    {"filter": {"$or": [{"seller": {"$gt": 5}}, {"seller": 1}]}, "return_attributes": ["seller"]},
    {"exclude_ids": list(range(0, 1000, 2))},
    {"group_by": "seller", "max_per_group": 2},
    {"k_per_vector": 5},
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    settings = {"controller.auto_compaction": False, "controller.replicas": 1}
    return start_module_cluster(nodes=len(NODE_NAMES), drive_profile="unlimited", settings=settings)


def draw_vectors(row_count, seed):
    return np.random.default_rng(seed).standard_normal((row_count, DIMENSION), np.float32)


def build_index(cluster, name, vectors, metric, seller_count=10, **options):
    sellers = (np.arange(len(vectors)) % seller_count).tolist()
    options["queries"] = write_matrix(cluster.directory / f"{name}.fbin", draw_vectors(500, seed=1))
    options["selective_attribute"] = "seller"
    return WrittenIndex(cluster, name, vectors, {"seller": sellers}, metric, **options)


def upsert_rows(index, row_count):
    sellers = (np.arange(row_count) % 10).tolist()
    index.upsert(list(range(row_count)), draw_vectors(row_count, seed=2), {"seller": sellers})


def check_requests(cluster, index):
    oracle = Oracle(index) if index.rows else None
    queries = draw_vectors(3, seed=3)
    clients = [cluster.connect(node_name) for node_name in NODE_NAMES]
    for options in REQUEST_OPTIONS:
        for query in (queries[:1], queries):
            for k in (1, 10, 100):
                expected_ids = oracle.search(query, k, **options)[0] if oracle else []
                for client in clients:
                    result = index.search([query], k, client, **options)[0]
                    assert len(result.ids) == len(expected_ids)
                    assert np.isin(result.ids, expected_ids).sum() >= 0.8 * len(expected_ids)
    ids = list(range(0, 2 * SHARDED_ROW_COUNT, 100))
    for client in clients:
        rows = client.get(index.name, ids, min_revision=index.revision, timeout=60)
        assert rows.found.tolist() == [row_id in index.rows for row_id in ids]


@pytest.mark.parametrize("shard_count", [1, 3])
def test_emptied_index_answers_before_and_after_upserts(cluster, shard_count):
    # Among such near duplicates, a small k uses the precise lists.
    vectors = np.repeat(draw_vectors(1000, seed=0), 4, axis=0) + draw_vectors(4000, seed=4) / 100
    name = f"emptied{shard_count}"
    index = build_index(cluster, name, vectors, "ip", shards=shard_count, k_range="1:100")
    index.delete(list(index.rows))
    check_requests(cluster, index)
    cluster.run("rebuild", name)
    check_requests(cluster, index)
    upsert_rows(index, SHARDED_ROW_COUNT)
    index.update(list(range(0, 500, 7)), {"seller": [3] * 72})
    index.delete(list(range(0, 500, 5)))
    check_requests(cluster, index)


def test_upserts_into_shards_without_lists_are_served(cluster):
    index = build_index(cluster, "seed", draw_vectors(1, seed=0), "l2", shards=6, k_range="1:100")
    check_requests(cluster, index)
    upsert_rows(index, SHARDED_ROW_COUNT)
    check_requests(cluster, index)


def test_filter_exhausts_the_value_lists_beside_empty_partitions(cluster):
    vectors = draw_vectors(2300, seed=0)
    # Identical rows are spread over at most 32 partitions.
    vectors[:1900] = 0
    options = {"seller_count": 50, "partition_vectors": 50, "k_range": "100:100"}
    index = build_index(cluster, "zeros", vectors, "l2", **options)
    for seller, query in enumerate(draw_vectors(10, seed=3)):
        result = index.search([query], 100, filter={"seller": seller})[0]
        assert sorted(result.ids) == list(range(seller, len(vectors), 50))
