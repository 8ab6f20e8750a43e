"""Open bugs of the recall promise; see the known issues in README.md."""

import numpy as np
import pytest

from harness import generate_dataset
from harness.recall import assert_promise_holds, measure_recalls
from test_drift import (
    NO_AUDITS,
    build_and_delete_input,
    build_with_distant_queries,
    find_missed_topic,
    generate_mix,
)
from test_precise_list_space import FILTER, build_with_removed_rows


@pytest.mark.xfail(reason="the codes are too coarse for these queries until a rebuild", strict=True)
def test_queries_far_from_all_rows_reach_the_target_without_precise_lists(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=2, settings=NO_AUDITS)
    base, queries = build_with_distant_queries(cluster, tmp_path, 10, copies=8)
    assert_promise_holds(measure_recalls(cluster.connect(), base, queries[:200], 10)[0], 10)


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


@pytest.mark.xfail(reason="the precise lists do not correct this answer", strict=False)
def test_filter_that_removes_1000_nearest_rows_keeps_the_promise(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, settings=NO_AUDITS)
    _, check_recall = build_with_removed_rows(cluster, tmp_path, 48, 1000)
    check_recall(filter=FILTER)
