"""Queries whose results are more distant than calibration has measured check themselves."""

import numpy as np
import pytest

from harness import search_exactly, write_matrix
from harness.recall import TARGET, assert_promise_holds
from test_drift import NO_AUDITS
from test_filter_recall import generate_vectors, write_input
from test_precise_list_space import FILTER, build_with_removed_rows, read_manifest
from test_precise_lists import K, generate_rows_and_log


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, settings=NO_AUDITS)


def measure_filtered_recalls(cluster, base, queries, is_eligible, conditions, k=K):
    ids = np.flatnonzero(is_eligible)
    exact_rows, _ = search_exactly(base[ids], queries, k, "l2")
    results, other_results = (
        cluster.connect(node).search_batch("items", queries, k, timeout=60, filter=conditions)
        for node in ("node0", "node1")
    )
    assert [row.ids.tolist() for row in results] == [row.ids.tolist() for row in other_results]
    pairs = zip(exact_rows, results, strict=True)
    return np.array([np.isin(ids[rows], result.ids).mean() for rows, result in pairs])


def build_l2_index(cluster, directory, base, log, max_excluded_ids=20, **attributes):
    path, options = write_input(directory, base, log, **attributes)
    options |= {
        "k_range": f"{K}:{K}",
        "max_excluded_ids": max_excluded_ids,
        "partition_vectors": 2000,
    }
    cluster.build("items", path, "l2", **options)


@pytest.mark.parametrize(("center_count", "removed_count"), [(1, 3000), (10, 300)])
def test_a_boolean_filter_that_removes_the_nearest_rows_keeps_the_promise(
    cluster, tmp_path, center_count, removed_count
):
    base, log = generate_rows_and_log()
    nearest_ids, _ = search_exactly(base, base[:center_count], removed_count, "l2")
    is_near = np.isin(np.arange(len(base)), nearest_ids)
    build_l2_index(cluster, tmp_path, base, log, is_near=is_near)
    queries = np.float32(np.random.default_rng(4).normal(base[np.arange(50) % center_count], 0.02))
    recalls = measure_filtered_recalls(cluster, base, queries, ~is_near, {"is_near": False})
    assert_promise_holds(recalls, K)


def test_filter_that_removes_1000_nearest_rows_keeps_the_promise(cluster, tmp_path):
    _, check_recall = build_with_removed_rows(cluster, tmp_path, 48, 1000)
    check_recall(filter=FILTER)


# On three nodes, the value lists leave no flash budget for the precise lists.
@pytest.mark.parametrize("node_count", [2, 3])
def test_filters_that_remove_rows_of_the_answer_keep_the_promise(
    start_cluster, tmp_path, node_count
):
    settings = NO_AUDITS | {"controller.shards_per_node": 0}
    cluster = start_cluster(nodes=node_count, settings=settings)
    generator = np.random.default_rng(6)
    vectors, _ = generate_vectors(generator, generator.normal(size=(30, 64)), 31_700, 0.8)
    vectors *= np.arange(1, 65) ** -0.4
    base, log, queries = np.split(vectors, [30_000, 31_500])
    ids, (nearest_ids, _) = np.arange(len(base)), search_exactly(base, queries, 30)
    # The k of the queries, and the ranks of the rows that their filter removes.
    cases = {"first": (1, slice(0, 4)), "later": (3, slice(1, 30))}
    flags = {name: np.isin(ids, nearest_ids[:, ranks]) for name, (_, ranks) in cases.items()}
    attributes = {"price": ids % 1000, "size": ids % 101, **flags}
    build_l2_index(cluster, tmp_path, base, log, max_excluded_ids=0, **attributes)
    manifest = read_manifest(cluster, "serving")
    assert all(column.lists_per_band > 0 for column in manifest.codec.attributes[:2])
    assert len(manifest.shards) == 1, "expected a replica of the whole version on each node"
    for name, (k, _) in cases.items():
        recalls = measure_filtered_recalls(cluster, base, queries, ~flags[name], {name: False}, k)
        assert_promise_holds(recalls, k)


def generate_clustered_vectors(generator, row_count, dimension, center_count, deviation, decay):
    """Dimension i is scaled by (i + 1) ** -decay."""
    centers = generator.normal(size=(center_count, dimension))
    vectors, _ = generate_vectors(generator, centers, row_count, deviation)
    vectors *= np.arange(1, dimension + 1) ** -decay
    return vectors


def test_filter_that_removes_over_k_rows_of_a_large_k_keeps_the_promise(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, settings=NO_AUDITS)
    generator = np.random.default_rng(2)
    vectors = generate_clustered_vectors(generator, 41_500, 48, 300, 0.6, 0.3)
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    base, log = np.split(vectors, [40_000])
    centers = log[:10]
    flags = {
        f"near{index}": np.isin(np.arange(len(base)), ids[3:])
        for index, ids in enumerate(search_exactly(base, centers, 500, "ip")[0])
    }
    path, options = write_input(tmp_path, base, log[10:], **flags)
    cluster.build("items", path, "cosine", k_range="300:300", max_excluded_ids=300, **options)
    client, recalls = cluster.connect(), []
    for center, (name, is_near) in zip(centers, flags.items(), strict=True):
        queries, ids = (
            np.float32(generator.normal(center, 0.01, (20, 48))),
            np.flatnonzero(~is_near),
        )
        results = client.search_batch("items", queries, 300, filter={name: False}, timeout=60)
        pairs = zip(results, search_exactly(base[ids], queries, 300, "ip")[0], strict=True)
        recalls += [np.isin(result.ids, ids[rows]).mean() for result, rows in pairs]
    assert np.mean(recalls) >= TARGET


def test_range_that_removes_k_rows_and_a_share_of_the_others_is_detected(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, settings=NO_AUDITS)
    generator, k = np.random.default_rng(3), 3000
    vectors = generate_clustered_vectors(generator, 60_600, 48, 300, 0.6, 0.3)
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    base, log, queries = np.split(vectors, [60_000, 60_570])
    tiers = generator.integers(10, size=(6, len(base)))
    for index, ids in enumerate(search_exactly(base, queries, k)[0]):
        tiers[index % len(tiers), ids[3:]] = 9
    columns = {f"tier{index}": values for index, values in enumerate(tiers)}
    path, options = write_input(tmp_path, base, log, **columns)
    cluster.build("items", path, "l2", k_range=f"{k}:{k}", max_excluded_ids=0, **options)
    recalls = [
        measure_filtered_recalls(
            cluster, base, queries[index :: len(tiers)], values < 9, {name: {"$lt": 9}}, k
        )
        for index, (name, values) in enumerate(columns.items())
    ]
    # A query that does not detect the removed rows is below the target.
    assert np.quantile(np.concatenate(recalls), 0.05) >= TARGET


def test_range_that_reads_value_lists_keeps_the_promise_behind_removed_rows(
    start_cluster, tmp_path
):
    cluster = start_cluster(nodes=2, settings=NO_AUDITS)
    generator = np.random.default_rng(8)
    vectors = generate_clustered_vectors(generator, 61_600, 64, 10, 0.8, 0.4)
    base, log, queries = np.split(vectors, [60_000, 61_500])
    nearest_ids = np.unique(search_exactly(base, queries, 200)[0])
    prices, sizes = generator.integers(100, size=(2, len(base)))
    prices[nearest_ids] = generator.integers(90, 100, len(nearest_ids))
    build_l2_index(cluster, tmp_path, base, log, max_excluded_ids=0, price=prices, size=sizes)
    assert read_manifest(cluster, "serving").codec.attributes[0].lists_per_band > 0
    for k in (1, 3):
        for name, values in {"price": prices, "size": sizes}.items():
            conditions = {name: {"$lt": 15}}
            recalls = measure_filtered_recalls(cluster, base, queries, values < 15, conditions, k)
            assert_promise_holds(recalls, k)


def test_filtered_queries_far_from_all_rows_reach_the_target(cluster, tmp_path):
    vectors = np.float32(np.random.default_rng(5).normal(size=(13_000, 70)))
    base, log, queries = np.split(vectors, [12_000, 12_800])
    prices = np.arange(len(base)) % 1000
    build_l2_index(cluster, tmp_path, base, log, price=prices)
    conditions = {"price": {"$lt": 500}}
    recalls = measure_filtered_recalls(cluster, base, 10 * queries, prices < 500, conditions)
    assert_promise_holds(recalls, K)


def test_denials_keep_the_promise_for_inner_products_far_from_the_origin(cluster, tmp_path):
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
