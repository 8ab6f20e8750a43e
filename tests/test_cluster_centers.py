"""Queries at the center of a cluster that has few queries in the log."""

import numpy as np

from harness.data_families import ScoredIndex, misses_target
from test_drift import NO_AUDITS


def test_queries_near_the_center_of_a_small_cluster_reach_the_target(start_cluster):
    cluster = start_cluster(nodes=1, workers=2, settings=NO_AUDITS)
    random = np.random.default_rng(1)
    centers = random.normal(0, 10, (3, 8))
    rows = np.float32(random.normal(centers[random.integers(3, size=150_400)]))
    base, log = np.split(rows, [150_000])
    options = {"k_range": "10:100", "max_excluded_ids": 0}
    index = ScoredIndex(cluster, "items", "l2", base, {}, log, **options)
    queries = np.float32(random.normal(np.repeat(centers, 10, axis=0), 0.02))
    assert not misses_target(*index.count_hits(queries, 100))
