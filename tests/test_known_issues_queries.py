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


@pytest.mark.xfail(reason="only a rebuild adds the bits for so dense distances", strict=True)
def test_queries_keep_the_promise_as_soon_as_their_nearest_rows_are_denied(build_index):
    generator = np.random.default_rng(3)
    base = generator.normal(size=(10_000, DIMENSION))
    cluster = build_index(base, generator.normal(size=(1000, DIMENSION)), k_range="10:10")
    denied_ids = search_exactly(base, base[:1], 3000, "cosine")[0][0]
    cluster.connect_admin().deny_ids(INDEX, denied_ids)
    queries = np.float32(generator.normal(base[0], 0.02, (50, DIMENSION)))
    results = cluster.connect().search_batch(INDEX, queries, 10, timeout=60)
    ids = np.setdiff1d(np.arange(len(base)), denied_ids)
    exact_rows, _ = search_exactly(base[ids], queries, 10, "cosine")
    recalls = [
        np.isin(ids[rows], result.ids).mean()
        for rows, result in zip(exact_rows, results, strict=True)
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
