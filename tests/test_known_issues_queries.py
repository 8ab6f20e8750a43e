"""Open bugs of the query path; see the known issues in README.md."""

import numpy as np
import pytest

from benchmarks.check_recall import INDEX, search_queries
from harness import write_matrix
from harness.recall import assert_promise_holds
from test_filter_recall import write_input
from test_precise_lists import (
    build_gaussian_index,
    generate_rows_and_log,
    list_nearest_ids,
    measure_denied_recalls,
    measure_remaining_recalls,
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


@pytest.mark.xfail(reason="a filter with one range estimates no errors of the codes", strict=False)
def test_a_boolean_filter_that_removes_the_nearest_rows_keeps_the_promise(start_cluster, tmp_path):
    cluster = start_cluster(settings={"node.queries_per_recall_audit": 0})
    base, log = generate_rows_and_log()
    is_near = np.isin(np.arange(len(base)), list_nearest_ids(base))
    path, options = write_input(tmp_path, base, log, is_near=is_near)
    options |= {"k_range": "10:10", "max_excluded_ids": 0, "partition_vectors": 2000}
    cluster.build("items", path, "cosine", **options)
    assert_promise_holds(measure_remaining_recalls(cluster, base, filter={"is_near": False}), 10)


@pytest.mark.xfail(reason="these queries do not switch to the precise lists", strict=False)
def test_denials_keep_the_promise_for_inner_products_far_from_the_origin(start_cluster, tmp_path):
    cluster = start_cluster(settings={"node.queries_per_recall_audit": 0})
    generator = np.random.default_rng(107)
    base, log, _ = np.split(np.float32(generator.normal(300, 1, (12_900, 30))), [12_000, 12_800])
    queries = np.float32(generator.normal(base[0], 0.03, (40, 30)))
    options = {"k_range": "10:30", "max_excluded_ids": 20, "partition_vectors": 2000}
    options["queries"] = write_matrix(tmp_path / "queries.fbin", log)
    cluster.build("items", write_matrix(tmp_path / "base.fbin", base), "ip", **options)
    denied_ids = np.argsort(-np.float64(base) @ base[0])[:200]
    cluster.connect_admin().deny_ids("items", denied_ids)
    base[denied_ids] = 0
    exact_ids = np.argsort(-np.float64(queries) @ base.T)[:, :10]
    results = cluster.connect().search_batch("items", queries, 10, timeout=60)
    pairs = zip(exact_ids, results, strict=True)
    assert_promise_holds(np.array([np.isin(ids, result.ids).mean() for ids, result in pairs]), 10)
