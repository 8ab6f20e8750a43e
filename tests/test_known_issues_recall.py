"""Open bugs of the recall promise; see the known issues in README.md."""

import numpy as np
import pytest

from harness import generate_dataset
from harness.recall import assert_promise_holds, measure_recalls
from test_drift import build_and_delete_input, generate_mix
from test_query_samples import perturb_rows


@pytest.mark.xfail(reason="calibration covers only the regions of its query sample", strict=True)
def test_region_that_the_log_lacks_reaches_the_target_before_any_audit(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=2, settings={"node.queries_per_recall_audit": 0})
    random = np.random.default_rng(1)
    base, log = generate_mix(random, 10_000, 10_000), generate_mix(random, 2000, 0)
    build_and_delete_input(cluster, tmp_path, base, log, k_range="100:100", max_excluded_ids=0)
    recalls, _ = measure_recalls(cluster.connect(), base, generate_mix(random, 0, 200), 100)
    assert_promise_holds(recalls, 100)


@pytest.mark.xfail(reason="no version has a sample of that model's space", strict=True)
def test_log_of_a_similar_model_that_was_never_served_is_refused(start_cluster, tmp_path):
    other, own = (
        generate_dataset(tmp_path / str(seed), 3000, dimension=64, seed=seed) for seed in (1, 2)
    )
    options = {"input": own.base_path, "metric": "ip", "k_range": "100:100", "max_excluded_ids": 0}
    cluster = start_cluster(nodes=1, workers=2)
    error = cluster.run_failing("build", "items", queries=other.learn_path, **options)
    assert "not in the embedding space" in error


@pytest.mark.xfail(reason="calibration recognizes a user only by a gap in the log", strict=True)
def test_users_without_a_gap_between_them_do_not_leak_into_the_gate(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=2, settings={"node.queries_per_recall_audit": 0})
    random = np.random.default_rng(1)
    vectors = np.float32(random.normal(size=(20_500, 96)))
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    base, other_users, logged_users = np.split(vectors, [20_000, 20_400])
    log = perturb_rows(random, np.repeat(logged_users, 30, axis=0), 1.0)
    build_and_delete_input(cluster, tmp_path, base, log, k_range="100:100", max_excluded_ids=0)
    assert_promise_holds(measure_recalls(cluster.connect(), base, other_users, 100)[0], 100)
