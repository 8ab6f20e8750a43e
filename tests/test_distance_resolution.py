"""Distances at the limits of float32, checked against an exact search in float64."""

import numpy as np
import pytest

import flashvec
from harness import write_matrix
from harness.recall import assert_promise_holds
from test_drift import NO_AUDITS, build_and_delete_input

DIMENSION = 32
K = 10
METRICS = ("l2", "ip", "cosine")
OPTIONS = {"k_range": f"{K}:{K}", "max_excluded_ids": 0}
REFUSAL = r"float32 \w+ distances cannot order the rows for a query of norm \d"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, settings=NO_AUDITS)


def generate_vectors(scale=1, offset=0):
    """Returns rows, a query log and queries."""
    vectors = np.random.default_rng(1).normal(offset, 1, (3800, DIMENSION))
    return np.split(np.float32(scale * vectors), [3000, 3600])


def compute_exact_distances(base, queries, metric):
    """Omits a constant of each query, so that float64 resolves the distances of any query."""
    base, queries = np.float64(base), np.float64(queries)
    if metric == "cosine":
        base, queries = (rows / np.linalg.norm(rows, axis=1)[:, None] for rows in (base, queries))
    center = base.mean(axis=0)
    base = base - center
    if metric == "ip":
        return -queries @ base.T
    return np.square(base).sum(axis=1) - 2 * (queries - center) @ base.T


def check_recall(client, base, queries, metric, k=K, tolerance=0):
    distances = compute_exact_distances(base, queries, metric)
    ids = [result.ids for result in client.search_batch("items", queries, k, timeout=60)]
    result_distances = np.take_along_axis(distances, np.array(ids, np.int64), axis=1)
    hits = result_distances <= np.sort(distances)[:, [k - 1]] + tolerance
    assert_promise_holds(hits.mean(axis=1), k)


@pytest.mark.parametrize("metric", METRICS)
@pytest.mark.parametrize(("copy_count", "noise"), [(2, 3e-8), (10, 1e-8)])
def test_near_duplicates_reach_the_target(cluster, tmp_path, metric, copy_count, noise):
    base, log, queries = generate_vectors(DIMENSION**-0.5)
    copies = np.repeat(base[: len(base) // copy_count], copy_count, axis=0)
    base = np.float32(np.random.default_rng(2).normal(copies, noise))
    build_and_delete_input(cluster, tmp_path, base, log, metric, k_range="1:1", max_excluded_ids=0)
    check_recall(cluster.connect(), base, queries, metric, k=1, tolerance=2e-6)


@pytest.mark.parametrize("metric", METRICS)
@pytest.mark.parametrize(("scale", "offset"), [(1e-18, 0), (1e14, 0), (1, 1e5)])
def test_extreme_rows_reach_the_target(cluster, tmp_path, metric, scale, offset):
    base, log, queries = generate_vectors(scale, offset)
    build_and_delete_input(cluster, tmp_path, base, log, metric, **OPTIONS)
    check_recall(cluster.connect(), base, queries, metric)


@pytest.mark.parametrize("encoding", ["residual", "raw"])
@pytest.mark.parametrize(
    ("metric", "answered_scales", "refused_scales"),
    [
        ("l2", [0, 1e-44, 1e-20, 1e2, 1e4], [1e6, 1e7, 1e14]),
        ("ip", [0, 1e-38, 1e-30, 1e-23, 1e-20, 1e14], [1e-42, 1e-44]),
        ("cosine", [1e-44, 1e-20, 1e14], []),
    ],
)
def test_extreme_queries_reach_the_target_or_are_refused(
    cluster, tmp_path, encoding, metric, answered_scales, refused_scales
):
    base, log, queries = generate_vectors()
    build_and_delete_input(cluster, tmp_path, base, log, metric, encoding=encoding, **OPTIONS)
    client, queries = cluster.connect(), np.float64(queries)
    for scale in answered_scales:
        check_recall(client, base, np.float32(scale * queries), metric)
    for scale in refused_scales:
        with pytest.raises(flashvec.InvalidArgumentError, match=REFUSAL):
            client.search("items", np.float32(scale * queries[0]), K, timeout=60)
    with pytest.raises(flashvec.InvalidArgumentError, match="largest supported magnitude"):
        client.search("items", np.float32(1e20 * queries[0]), K, timeout=60)


@pytest.mark.parametrize(
    ("metric", "row_scale", "query_scale"),
    [("l2", 1e-23, 1e-23), ("ip", 1e-23, 1e-23), ("l2", 1, 1e7)],
)
def test_build_fails_if_its_queries_would_be_refused(
    cluster, tmp_path, metric, row_scale, query_scale
):
    error = cluster.run_failing(
        "build",
        "items",
        input=write_matrix(tmp_path / "base.fbin", generate_vectors(row_scale)[0]),
        queries=write_matrix(tmp_path / "log.fbin", generate_vectors(query_scale)[1]),
        metric=metric,
        allow_unrelated_queries=True,
        **OPTIONS,
    )
    assert "distances cannot order the rows" in error


@pytest.mark.parametrize("offset", [1e6, 1e7])
def test_build_fails_if_normalization_reorders_the_cosine_rows(cluster, tmp_path, offset):
    base, log, _ = generate_vectors(offset=offset)
    paths = {"input": tmp_path / "base.fbin", "queries": tmp_path / "log.fbin"}
    write_matrix(paths["input"], base)
    write_matrix(paths["queries"], log)
    error = cluster.run_failing("build", "items", metric="cosine", **paths, **OPTIONS)
    assert "subtract their common offset" in error
