"""Open bugs of the recall promise; see docs/reference/known-issues.md."""

import numpy as np
import pytest

from harness import generate_dataset, search_exactly, write_matrix
from harness.data_families import ScoredIndex, estimate_recall
from harness.exports import build_export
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
    reason="a group among many removed rows can be as dense as chance",
    raises=AssertionError,
    strict=True,
)
def test_every_small_group_among_a_tenth_of_the_rows_reaches_the_target(start_cluster):
    settings = NO_AUDITS | {"controller.auto_compaction": False}
    cluster = start_cluster(nodes=1, workers=2, settings=settings)
    random = np.random.default_rng(11)
    base, log = generate_vectors(random, 20_000), generate_vectors(random, 2400)
    log, centers = log[:2000], log[2300:2312]
    index = ScoredIndex(cluster, "items", "l2", base, {}, log, k_range="10:30", max_excluded_ids=0)
    scattered_ids = random.choice(len(base), 2000, replace=False)
    index.delete_rows(np.union1d(index.find_neighbors(centers, 15), scattered_ids))
    cluster.run("rebuild", "items")
    for center in centers:
        queries = center + 0.2 * generate_vectors(random, 100)
        recall = estimate_recall(*index.count_hits(queries, 10))[0]
        assert recall >= TARGET


@pytest.mark.xfail(
    reason="rows with close variants are easier than queries", raises=AssertionError, strict=True
)
def test_build_without_a_query_log_reaches_the_target(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=2, settings=NO_AUDITS)
    random = np.random.default_rng(1)
    base = np.float32(random.normal(np.repeat(random.normal(size=(1000, 24)), 15, axis=0), 0.3))
    write_matrix(path := tmp_path / "base.fbin", base)
    cluster.build("items", path, "l2", k_range="10:10", max_excluded_ids=0)
    queries = np.float32(random.normal(0, 0.85, (300, 24)))
    results = cluster.connect().search_batch("items", queries, 10, timeout=60)
    expected_ids = search_exactly(base, queries, 10, "l2")[0]
    pairs = zip(results, expected_ids, strict=True)
    assert np.mean([np.isin(result.ids, ids) for result, ids in pairs]) >= TARGET


@pytest.mark.xfail(
    reason="the export equals a new catalog of the served model", raises=AssertionError, strict=True
)
def test_new_model_with_the_same_distribution_and_new_ids_is_refused(start_cluster):
    cluster, random = start_cluster(nodes=1, workers=2), np.random.default_rng(1)
    vectors, ids = np.float32(random.normal(size=(2000, 16))), np.arange(2000)
    rotation = np.float32(np.linalg.qr(random.normal(size=(16, 16)))[0])
    options = {"k_range": "10:10", "max_excluded_ids": 0}
    build_export(cluster, "items", ids, vectors, **options)
    build = build_export(cluster, "items", ids + 2000, vectors @ rotation, check=False, **options)
    assert build.returncode != 0


@pytest.mark.xfail(
    reason="the codes hide the density of the group, or the precise lists exceed one batch",
    raises=AssertionError,
    strict=True,
)
@pytest.mark.parametrize(("match_count", "k"), [(1500, 25), (60, 10)])
def test_filtered_answer_that_splits_near_duplicates_reaches_the_target(
    start_cluster, match_count, k
):
    cluster = start_cluster(nodes=1, workers=2, settings=NO_AUDITS)
    random, products = np.random.default_rng(11), np.arange(30_000)
    products[:match_count] -= products[:match_count] % 30
    base = generate_vectors(random, len(products))[products]
    base += np.float32(0.0003 * base.std() * random.normal(size=base.shape))
    log, queries = np.split(generate_vectors(random, 1500), [1000])
    attributes = {"category": np.arange(len(base)) // match_count}
    options = {"k_range": "10:100", "max_excluded_ids": 0}
    index = ScoredIndex(cluster, "items", "l2", base, attributes, log, **options)
    is_eligible = attributes["category"] == 0
    counts = index.count_hits(queries, k, is_eligible, filter={"category": 0})
    assert estimate_recall(*counts)[0] >= TARGET
