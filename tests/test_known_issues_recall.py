"""Open bugs of the recall promise; see the known issues in README.md."""

import numpy as np
import pytest

from harness import generate_dataset
from harness.recall import assert_promise_holds, measure_recalls
from test_drift import NO_AUDITS, build_and_delete_input, build_with_distant_queries
from test_unsampled_queries import measure_rare_region


@pytest.mark.xfail(reason="the codes are too coarse for these queries until a rebuild", strict=True)
def test_queries_far_from_all_rows_reach_the_target_before_any_audit(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=2, settings=NO_AUDITS)
    base, queries = build_with_distant_queries(cluster, tmp_path, 10)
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


@pytest.mark.xfail(reason="the fit has no stratum for a region under 5% of the log", strict=False)
def test_hard_region_with_a_small_share_of_the_log_reaches_the_target(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=2, settings=NO_AUDITS)
    for logged_count in (30, 40, 60):
        assert_promise_holds(measure_rare_region(cluster, tmp_path, logged_count)[0], 10)


@pytest.mark.xfail(reason="a group of tied distances ends between the gated values", strict=False)
def test_every_k_reaches_the_target_with_many_tied_distances(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=2, settings=NO_AUDITS)
    rows = np.zeros((3500, 160), np.float32)
    np.put_along_axis(rows, np.random.default_rng(0).integers(160, size=(len(rows), 4)), 1, axis=1)
    base, log, queries = np.split(rows, [2500, 3200])
    build_and_delete_input(cluster, tmp_path, base, log, "l2", k_range="1:300", max_excluded_ids=0)
    distances = base.sum(axis=1) - 2 * queries @ base.T
    client = cluster.connect()
    for k in range(180, 300, 20):
        ids = [result.ids for result in client.search_batch("items", queries, k=k, timeout=60)]
        result_distances = np.take_along_axis(distances, np.array(ids, np.int64), axis=1)
        assert_promise_holds((result_distances <= np.sort(distances)[:, [k - 1]]).mean(axis=1), k)
