"""The recall promise on a running cluster, across k and versions."""

import numpy as np
import pytest

from harness import generate_dataset, read_matrix, search_exactly, write_matrix
from harness.recall import assert_promise_holds, measure_recalls


@pytest.mark.parametrize(
    "build_options",
    [{}, {"k_range": "1:1000", "max_excluded_ids": 0}],
    ids=["default", "quantized"],
)
def test_inner_product_with_log_normal_norms_and_negative_scores(
    start_cluster, tmp_path, build_options
):
    cluster = start_cluster(nodes=2, workers=4)
    dataset = generate_dataset(tmp_path, 50_000, query_count=400, norm_sigma=1)
    base, learn, queries = np.array(dataset.base), read_matrix(dataset.learn_path), dataset.queries
    # Every fourth query has a negative inner product with every item.
    base[:, 0] = np.linalg.norm(base, axis=1)
    learn, queries = np.array(learn), np.array(queries)
    for matrix in (learn, queries):
        matrix[::4, 0] = -1.5 * np.linalg.norm(matrix[::4], axis=1)
    assert (queries[::4] @ base.T).max() < 0
    write_matrix(tmp_path / "items.fbin", base)
    write_matrix(tmp_path / "log.fbin", learn)

    options = {"queries": tmp_path / "log.fbin", "allow_unrelated_queries": True}
    cluster.build("items", tmp_path / "items.fbin", "ip", **build_options, **options)
    client = cluster.connect()
    for k in (1, 10, 100, 537, 1000):
        assert_promise_holds(measure_recalls(client, base, queries, k)[0], k)


def test_excluded_ids_leave_k_results_at_the_target(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=4)
    dataset = generate_dataset(tmp_path, 30_000)
    cluster.build("items", dataset.base_path, "ip", queries=dataset.learn_path, k_range="1000:1000")
    client = cluster.connect()
    exact_rows, _ = search_exactly(dataset.base, dataset.queries, 1200, "ip")
    recalls = []
    for query, rows in zip(dataset.queries, exact_rows, strict=True):
        ids = client.search("items", query, k=1000, timeout=60, exclude_ids=rows[:200]).ids
        assert len(ids) == 1000
        assert not np.isin(ids, rows[:200]).any()
        recalls.append(np.isin(ids, rows[200:]).mean())
    assert_promise_holds(np.array(recalls), 1000)


def test_promise_holds_across_versions_with_churn_drift_and_rotation(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=4)
    client = cluster.connect()
    row_count = 20_000
    for day in range(3):
        first_id = day * row_count // 10
        space = {"drift": 0.1 * day, "rotation_seed": day}
        dataset = generate_dataset(tmp_path / str(day), first_id + row_count, **space)
        base = dataset.base[first_id:]
        base_path, ids_path = tmp_path / f"{day}.npy", tmp_path / f"{day}-ids.npy"
        np.save(base_path, base)
        np.save(ids_path, np.arange(first_id, first_id + row_count))
        options = {"ids": ids_path, "queries": dataset.learn_path, "k_range": "10:1000"}
        version = cluster.build("items", base_path, "ip", allow_space_change=True, **options)[
            "version"
        ]
        for k in (10, 1000):
            recalls, versions = measure_recalls(client, base, dataset.queries, k, first_id)
            assert versions == {version}
            assert_promise_holds(recalls, k)


def test_version_with_too_coarse_codes_is_refused_while_the_old_one_serves(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=4)
    dataset = generate_dataset(tmp_path, 10_000)
    options = {
        "input": dataset.base_path,
        "metric": "ip",
        "k_range": "10:10",
        "queries": dataset.learn_path,
    }
    cluster.run("build", "items", **options)
    error = cluster.run_failing("build", "items", bits_per_dimension=1, **options)
    assert "no list count keeps the recall promise with target 0.9 at k=10" in error
    assert {row["version"] for row in cluster.search("items", dataset.query_path, 10)} == {1}
