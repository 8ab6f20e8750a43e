"""Open bugs of the recall promise; see docs/reference/known-issues.md."""

import numpy as np
import pytest

from harness import generate_dataset
from harness.data_families import ScoredIndex, estimate_recall, misses_target
from harness.recall import TARGET, assert_promise_holds, measure_recalls
from test_changed_regions import generate_vectors
from test_drift import NO_AUDITS, build_and_delete_input, find_missed_topic, generate_mix
from test_filter_calibration import measure_range_recalls


@pytest.mark.xfail(reason="no version has a sample of that model's space", strict=True)
def test_log_of_a_similar_model_that_was_never_served_is_refused(start_cluster, tmp_path):
    other, own = (
        generate_dataset(tmp_path / str(seed), 3000, dimension=64, seed=seed) for seed in (1, 2)
    )
    options = {"input": own.base_path, "metric": "ip", "k_range": "100:100", "max_excluded_ids": 0}
    cluster = start_cluster(nodes=1, workers=2)
    error = cluster.run_failing("build", "items", queries=other.learn_path, **options)
    assert "not in the embedding space" in error


@pytest.mark.xfail(reason="only an audit detects a shift within the sample's bounds", strict=True)
def test_narrow_topic_like_the_sample_reaches_the_target_before_any_audit(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=2, settings=NO_AUDITS)
    random = np.random.default_rng(1)
    base, sample = np.split(generate_mix(random, 0, 32_000), [30_000])
    build_and_delete_input(cluster, tmp_path, base, sample, k_range="100:100", max_excluded_ids=0)
    client = cluster.connect()
    topic = find_missed_topic(client, base, 100, random)
    assert_promise_holds(measure_recalls(client, base, topic[:200], 100)[0], 100)


@pytest.mark.xfail(
    reason="the codes of a filtered query are sized for the mean",
    raises=AssertionError,
    strict=True,
)
def test_frequent_query_reaches_the_target_under_every_filter(start_cluster):
    cluster = start_cluster(nodes=1, workers=2, settings=NO_AUDITS)
    random = np.random.default_rng(1)
    base, log, queries = np.split(np.float32(random.normal(size=(31_520, 32))), [30_000, 31_500])
    log = np.concatenate([log, np.repeat(queries, 80, axis=0)])
    prices = random.integers(100, size=len(base))
    ScoredIndex(cluster, "items", "ip", base, {"price": prices}, log, k_range="10:1000")
    client = cluster.connect()
    recalls = [
        measure_range_recalls(client, base, queries, 10, "price", prices, low, low + width)
        for low in range(50)
        for width in (10, 30, 50)
    ]
    assert np.min(recalls) >= TARGET - 0.011


@pytest.mark.xfail(
    reason="a version stores at most 512 removed rows", raises=AssertionError, strict=True
)
def test_small_group_among_many_removed_rows_reaches_the_target(start_cluster):
    settings = NO_AUDITS | {"controller.auto_compaction": False}
    cluster, random = start_cluster(nodes=1, workers=2, settings=settings), np.random.default_rng(3)
    base, log, centers = (generate_vectors(random, count) for count in (20_000, 3000, 12))
    index = ScoredIndex(cluster, "items", "ip", base, {}, log, k_range="10:30")
    index.delete_rows(np.union1d(index.find_neighbors(centers, 12), np.arange(600)))
    cluster.run("rebuild", "items")
    queries = np.repeat(centers, 50, axis=0) + 0.2 * generate_vectors(random, 600)
    assert estimate_recall(*index.count_hits(queries, 10))[0] >= TARGET


@pytest.mark.xfail(
    reason="a cluster with few anchors does not show its center", raises=AssertionError, strict=True
)
def test_queries_near_the_center_of_a_small_cluster_reach_the_target(start_cluster):
    cluster, random = (
        start_cluster(nodes=1, workers=2, settings=NO_AUDITS),
        np.random.default_rng(1),
    )
    centers = random.normal(0, 10, (3, 8))
    rows = np.float32(random.normal(centers[random.integers(3, size=150_400)]))
    base, log = np.split(rows, [150_000])
    options = {"k_range": "10:100", "max_excluded_ids": 0}
    index = ScoredIndex(cluster, "items", "l2", base, {}, log, **options)
    queries = np.float32(random.normal(np.repeat(centers, 10, axis=0), 0.02))
    assert not misses_target(*index.count_hits(queries, 100))
