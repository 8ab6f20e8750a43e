"""The gate with query logs whose misses are correlated."""

import numpy as np
import pytest

from harness.data_families import ScoredIndex, estimate_recall
from harness.recall import TARGET


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, workers=3, settings={"node.queries_per_recall_audit": 0})


def generate_vectors(random):
    """Returns rows, a query log and queries."""
    return np.split(np.float32(random.normal(size=(5500, 32))), [4000, 5000])


def test_traffic_with_a_dominant_query_reaches_the_target_at_every_k(cluster):
    base, log, queries = generate_vectors(np.random.default_rng(1))
    index = ScoredIndex(cluster, "dominant", "l2", base, {}, log, k_range="1:300")
    # The gate measures k = 1, 2, 3, 5, 10 and 17. Choose a query that misses only between them.
    is_complete = {k: index.count_hits(queries, k)[0] == k for k in (1, 2, 3, 4, 5, 10, 17)}
    is_candidate = ~is_complete.pop(4) & np.all(list(is_complete.values()), axis=0)
    frequent_query = queries[is_candidate][:1]
    log_path = cluster.directory / "dominant.npy"
    np.save(log_path, np.concatenate([log, np.repeat(frequent_query, len(log), axis=0)]))
    cluster.run("recalibrate", index.name, queries=log_path)
    for k in range(1, 21):
        frequent_recall = estimate_recall(*index.count_hits(frequent_query, k))[0]
        recall, standard_error = estimate_recall(*index.count_hits(queries[:200], k))
        assert (frequent_recall + recall + 2 * standard_error) / 2 >= TARGET, k


def test_a_log_of_near_duplicates_passes_the_gate(cluster):
    random = np.random.default_rng(5)
    base, _, queries = generate_vectors(random)
    log = np.float32(random.normal(np.repeat(queries[:1], 1000, axis=0), 1e-5))
    index = ScoredIndex(cluster, "probe", "l2", base, {}, log, k_range="1:100", max_excluded_ids=0)
    for k in (1, 5, 100):
        assert estimate_recall(*index.count_hits(log[:20], k))[0] >= TARGET
