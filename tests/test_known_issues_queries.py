"""Open bugs of the query path; see the known issues in README.md."""

import numpy as np
import pytest

from benchmarks.check_recall import INDEX, search_queries
from harness import write_matrix
from harness.recall import assert_promise_holds
from test_precise_lists import (
    build_gaussian_index,
    measure_denied_recalls,
)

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
def test_a_version_without_precise_lists_keeps_the_promise_after_denials(start_cluster, tmp_path):
    cluster = start_cluster(settings={"node.queries_per_recall_audit": 0})
    base = build_gaussian_index(cluster, tmp_path, copies=8)
    assert_promise_holds(measure_denied_recalls(cluster, base), 10)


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


@pytest.mark.xfail(reason="float32 rounds the squared distances to equal values", strict=True)
def test_l2_queries_with_1e7_times_the_norm_of_the_rows_keep_the_promise(start_cluster, tmp_path):
    generator = np.random.default_rng(0)
    base = np.float32(generator.normal(size=(5000, 8)))
    queries = np.float32(generator.normal(0, 1e7, (100, 8)))
    cluster = start_cluster(nodes=1, settings={"node.queries_per_recall_audit": 0})
    cluster.build(INDEX, write_matrix(tmp_path / "base.fbin", base), "l2", k_range="100:100")
    scores = np.square(base).sum(axis=1) - 2 * np.float64(queries) @ base.T
    results = cluster.connect().search_batch(INDEX, queries, 100, timeout=60)
    pairs = zip(np.argsort(scores)[:, :100], results, strict=True)
    assert_promise_holds(np.array([np.isin(ids, result.ids).mean() for ids, result in pairs]), 100)
