"""Open bugs of the query path; see the README."""

import numpy as np
import pytest

from benchmarks.check_recall import INDEX, search_queries
from harness import write_matrix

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
