"""Open bugs of the recall promise; see docs/reference/known-issues.md."""

import contextlib
import itertools

import numpy as np
import pytest

import flashvec
from harness import generate_dataset, wait_until
from harness.data_families import ScoredIndex
from harness.recall import TARGET, assert_promise_holds, measure_recalls
from test_drift import (
    FREQUENT_AUDITS,
    NO_AUDITS,
    build_and_delete_input,
    find_missed_topic,
    generate_mix,
    generate_region,
)
from test_filter_calibration import measure_range_recalls
from test_query_samples import measure_recalls_below_the_range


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
    reason="the gate tests the queries of k = 1 at every k below the range",
    raises=flashvec.InvalidArgumentError,
    strict=False,
)
def test_correction_keeps_answering_a_k_whose_requests_reach_the_target(start_cluster, tmp_path):
    settings = FREQUENT_AUDITS | {"controller.rebuild_on_drift": False}
    cluster = start_cluster(nodes=1, workers=4, settings=settings)
    random = np.random.default_rng(1)
    # The log lacks a region whose items have 20 variants. Its queries request only k = 1.
    variants = random.normal(np.repeat(generate_mix(random, 0, 250), 20, axis=0), 0.0001)
    variants /= np.linalg.norm(variants, axis=1, keepdims=True)
    base, log, usual = np.split(generate_region(random, 10_600, 30, 30), [5000, 6000])
    base = np.concatenate([base, np.float32(variants)])
    options = {"k_range": "300:300", "max_excluded_ids": 0, "no_precise_lists": True}
    build_and_delete_input(cluster, tmp_path, base, log, **options)
    hard = generate_mix(random, 0, 400)
    batches = itertools.cycle(zip(np.split(usual, 50), np.split(hard, 50), strict=True))
    client = cluster.connect()
    assert measure_recalls(client, base, usual[::46], 5)[0].mean() >= TARGET

    def has_version_changed():
        usual_batch, hard_batch = next(batches)
        # The refusal of k = 1 is correct.
        with contextlib.suppress(flashvec.InvalidArgumentError):
            client.search_batch("items", hard_batch, k=1, timeout=60, allow_below_target=True)
        client.search_batch("items", usual_batch[::46], k=5, timeout=60)
        return client.search_batch("items", usual_batch, k=300, timeout=60)[0].version > 1

    wait_until(has_version_changed, timeout=80)
    assert len(client.search("items", usual[0], k=5, timeout=60).ids) == 5


@pytest.mark.xfail(
    reason="without a precise tier, the gate accepts an insignificant shortfall",
    raises=AssertionError,
    strict=True,
)
def test_k_below_the_range_reaches_the_target_without_a_precise_tier(start_cluster):
    cluster = start_cluster(nodes=1, workers=2, settings=NO_AUDITS)
    spreads = (0.03, 0.06, 0.1, 0.15)
    assert min(measure_recalls_below_the_range(cluster, spreads, max_excluded_ids=0)) >= TARGET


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
