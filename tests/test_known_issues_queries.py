"""Open bugs of the query path; see the known issues in README.md."""

import numpy as np
import pytest

from benchmarks.check_recall import INDEX, search_queries
from harness import search_exactly, write_matrix
from harness.recall import assert_promise_holds

DIMENSION = 32


@pytest.fixture
def build_index(start_cluster, tmp_path):
    def build_cosine_index(base, queries, **options):
        cluster = start_cluster(settings={"node.queries_per_recall_audit": 0})
        base_path = write_matrix(tmp_path / "base.fbin", base)
        query_path = write_matrix(tmp_path / "queries.fbin", queries)
        cluster.build(INDEX, base_path, "cosine", queries=query_path, max_excluded_ids=0, **options)
        return cluster

    return build_cosine_index


@pytest.mark.xfail(reason="the codes cannot rank rows that are far from the query", strict=True)
def test_queries_in_a_denied_region_keep_the_promise(build_index):
    generator = np.random.default_rng(3)
    near_vectors = np.zeros((4000, DIMENSION))
    near_vectors[:, :5] = generator.normal(size=(4000, 5))
    near_vectors[:, -1] = 5
    far_rows = generator.normal(size=(8000, DIMENSION))
    far_rows[:, -2:] = 30, 0
    base = np.vstack([far_rows, near_vectors[:2000]])
    cluster = build_index(base, near_vectors[2000:-200], k_range="10:10")
    cluster.connect_admin().deny_ids(INDEX, np.arange(len(far_rows), len(base)))
    queries = np.float32(near_vectors[-200:])
    results = cluster.connect().search_batch(INDEX, queries, 10, timeout=60)
    exact_ids, _ = search_exactly(far_rows, queries, 10, "cosine")
    recalls = [
        np.isin(ids, result.ids).mean() for ids, result in zip(exact_ids, results, strict=True)
    ]
    assert_promise_holds(np.array(recalls), 10)


@pytest.mark.xfail(
    reason="deferred shards choose their lists by a score, not a count", strict=False
)
def test_the_list_count_of_a_sharded_index_never_falls_as_k_grows(build_index):
    generator = np.random.default_rng(3)
    centers = generator.normal(size=(200, DIMENSION))
    vectors = generator.normal(centers[generator.integers(200, size=62_000)], 0.7)
    cluster = build_index(
        vectors[2000:],
        vectors[:2000],
        k_range="100:300",
        partition_vectors=2000,
        shards=6,
        shard_overlap=1,
    )
    queries = np.float32(generator.normal(size=(40, DIMENSION)))
    address = cluster.read_config("node0")["node"]["grpc_address"]
    excluded_ids = np.zeros((len(queries), 0), np.uint64)
    list_counts = [
        search_queries(address, queries, k, excluded_ids).list_counts for k in range(100, 200)
    ]
    assert np.diff(np.int64(list_counts), axis=0).min() >= 0
