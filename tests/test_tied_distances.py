"""The recall promise at every k for multi-hot vectors, whose distances take few values."""

import numpy as np
import pytest

from harness.recall import TARGET, assert_promise_holds
from test_drift import NO_AUDITS, build_and_delete_input


@pytest.fixture
def build_index(start_cluster, tmp_path):
    """The result builds an index, and returns a function from k to the recalls of 300 queries."""
    cluster = start_cluster(nodes=1, workers=2, settings=NO_AUDITS)

    def build_multi_hot_index(row_count, seed, **options):
        rows = np.zeros((row_count + 1000, 160), np.float32)
        columns = np.random.default_rng(seed).integers(160, size=(len(rows), 4))
        np.put_along_axis(rows, columns, 1, axis=1)
        base, log, queries = np.split(rows, [row_count, row_count + 700])
        build_and_delete_input(cluster, tmp_path, base, log, "l2", **options)
        distances = base.sum(axis=1) - 2 * queries @ base.T
        sorted_distances, client = np.sort(distances), cluster.connect()

        def measure_recalls(k):
            ids = [result.ids for result in client.search_batch("items", queries, k=k, timeout=60)]
            result_distances = np.take_along_axis(distances, np.array(ids, np.int64), axis=1)
            return (result_distances <= sorted_distances[:, [k - 1]]).mean(axis=1)

        return measure_recalls

    return build_multi_hot_index


@pytest.mark.parametrize("options", [{}, {"max_excluded_ids": 0}], ids=["default", "codes"])
def test_every_k_reaches_the_target_with_many_tied_distances(build_index, options):
    measure_recalls = build_index(2500, seed=0, k_range="1:300", **options)
    for k in range(180, 300, 20):
        assert_promise_holds(measure_recalls(k), k)


@pytest.mark.parametrize("options", [{}, {"max_excluded_ids": 0}], ids=["default", "codes"])
def test_quantile_holds_with_many_tied_distances(build_index, options):
    measure_recalls = build_index(5000, seed=3, k_range="10:300", recall_quantile=0.9, **options)
    for k in (10, 14, 18, 19, 24, 29, 100):
        assert np.mean(measure_recalls(k) >= TARGET) >= 0.9, f"k={k}"
