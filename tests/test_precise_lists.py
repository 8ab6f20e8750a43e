"""Queries whose results the codes cannot rank reach the recall target before any audit."""

import numpy as np
import pytest

from build_faults.stored_version import get_store_directory, parse_message
from harness import search_exactly
from harness.recall import assert_promise_holds, measure_recalls
from test_drift import (
    FREQUENT_AUDITS,
    NO_AUDITS,
    build_and_delete_input,
    build_with_distant_queries,
    send_until_version_changes,
)
from test_filter_recall import write_input

DIMENSION = 32
K = 10


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, settings=NO_AUDITS)


def generate_rows_and_log():
    return np.split(np.float32(np.random.default_rng(3).normal(size=(11_000, DIMENSION))), [10_000])


def build_gaussian_index(cluster, directory, **options):
    """Returns the rows."""
    base, log = generate_rows_and_log()
    options |= {"k_range": f"{K}:{K}", "max_excluded_ids": 0}
    build_and_delete_input(cluster, directory, base, log, **options)
    return base


def list_nearest_ids(base):
    return search_exactly(base, base[:1], 3000, "cosine")[0][0]


def measure_remaining_recalls(cluster, base, **options):
    """Returns the recalls of queries near row 0, among the rows that list_nearest_ids omits."""
    queries = np.float32(np.random.default_rng(4).normal(base[0], 0.02, (50, DIMENSION)))
    results, other_results = (
        cluster.connect(node).search_batch("items", queries, K, timeout=60, **options)
        for node in ("node0", "node1")
    )
    assert [row.ids.tolist() for row in results] == [row.ids.tolist() for row in other_results]
    ids = np.setdiff1d(np.arange(len(base)), list_nearest_ids(base))
    exact_rows, _ = search_exactly(base[ids], queries, K, "cosine")
    pairs = zip(exact_rows, results, strict=True)
    return np.array([np.isin(ids[rows], result.ids).mean() for rows, result in pairs])


def measure_denied_recalls(cluster, base):
    cluster.connect_admin().deny_ids("items", list_nearest_ids(base))
    return measure_remaining_recalls(cluster, base)


def test_queries_keep_the_promise_as_soon_as_their_nearest_rows_are_denied(cluster, tmp_path):
    base = build_gaussian_index(cluster, tmp_path)
    assert_promise_holds(measure_denied_recalls(cluster, base), K)
    for command in ("recalibrate", "reshard", "rebuild"):
        cluster.connect_admin().allow_ids("items", list_nearest_ids(base))
        cluster.run(command, "items")
        cluster.run("verify", "items")
        assert_promise_holds(measure_denied_recalls(cluster, base), K)


def test_a_rebuild_restores_recall_when_the_precise_lists_are_too_coarse(start_cluster, tmp_path):
    # At 64 dimensions on three nodes, raw precise lists would exceed the flash budget.
    cluster = start_cluster(nodes=3, workers=4, settings=FREQUENT_AUDITS)
    generator = np.random.default_rng(5)
    vectors = np.float32(generator.normal(size=(17_000, 64)))
    base, log = np.split(vectors / np.linalg.norm(vectors, axis=1, keepdims=True), [16_000])
    build_and_delete_input(cluster, tmp_path, base, log, k_range=f"{K}:{K}", max_excluded_ids=0)
    denied_ids = search_exactly(base, base[:1], 7000)[0][0]
    queries, traffic = np.split(np.float32(generator.normal(base[0], 0.0002, (1100, 64))), [100])
    cluster.connect_admin().deny_ids("items", denied_ids)
    base[denied_ids] = 0
    client = cluster.connect()
    key = cluster.get_versions_by_state("items")["serving"]["summary"]["manifest_key"]
    data = (get_store_directory(cluster) / key).read_bytes()
    assert parse_message("flashvec.pb.VersionManifest", data).codec.precise_list_code_words > 0
    assert measure_recalls(client, base, queries, K, allow_below_target=True)[0].mean() < 0.88
    send_until_version_changes(client, traffic, K, 1, has_coarse_codes=True)
    assert_promise_holds(measure_recalls(client, base, queries, K)[0], K)


def test_a_filter_that_removes_the_nearest_rows_keeps_the_promise(cluster, tmp_path):
    base, log = generate_rows_and_log()
    brands = 2 * (np.arange(len(base)) % 500)
    brands[list_nearest_ids(base)] += 1
    path, options = write_input(tmp_path, base, log, brand=brands)
    options |= {"k_range": f"{K}:{K}", "max_excluded_ids": 0, "partition_vectors": 2000}
    cluster.build("items", path, "cosine", **options)
    conditions = {"brand": {"$nin": list(range(1, 1000, 2))}}
    assert_promise_holds(measure_remaining_recalls(cluster, base, filter=conditions), K)


@pytest.mark.parametrize("k", [1, 10])
def test_queries_far_from_all_rows_reach_the_target(cluster, tmp_path, k):
    base, queries = build_with_distant_queries(cluster, tmp_path, k)
    assert_promise_holds(measure_recalls(cluster.connect(), base, queries[:200], k)[0], k)
