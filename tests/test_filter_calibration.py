"""The calibration of filters for unusual targets and query logs."""

import numpy as np

from harness import search_exactly
from harness.recall import TARGET
from test_drift import NO_AUDITS
from test_filter_recall import write_input


def measure_range_recalls(client, base, queries, k, attribute, values, low, high):
    ids = np.flatnonzero((values >= low) & (values < high))
    conditions = {attribute: {"$gte": low, "$lt": high}}
    results = client.search_batch("items", queries, k, filter=conditions, timeout=60)
    pairs = zip(results, search_exactly(base[ids], queries, k, "ip")[0], strict=True)
    return np.array([np.isin(result.ids, ids[rows]).mean() for result, rows in pairs])


def test_low_target_is_calibrated_when_all_queries_rank_the_rows_alike(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4, settings=NO_AUDITS)
    random = np.random.default_rng(0)
    base, log = np.split(np.float32(random.standard_normal((21_000, 15)) + 100), [20_000])
    prices, ranks = random.integers(0, 200, len(base)), base[:, 0].argsort().argsort() // 20
    path, options = write_input(tmp_path, base, log, price=prices, rank=ranks)
    options |= {"k_range": 1000, "max_excluded_ids": 1000, "encoding": "raw", "shards": 5}
    cluster.build("items", path, "ip", recall_target=0.5, **options)
    client, queries = cluster.connect(), np.float32(random.standard_normal((30, 15)) + 100)
    for high in (20, 50, 100, 180):
        recalls = measure_range_recalls(client, base, queries, 1000, "price", prices, 0, high)
        assert recalls.mean() >= 0.5


def test_frequent_queries_reach_the_target_under_nearly_every_filter(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, settings=NO_AUDITS)
    random = np.random.default_rng(1)
    base, log, queries = np.split(np.float32(random.normal(size=(31_510, 24))), [30_000, 31_500])
    log = np.concatenate([log, np.repeat(queries, 80, axis=0)])
    prices = random.integers(100, size=len(base))
    path, options = write_input(tmp_path, base, log, price=prices)
    options |= {"k_range": "10:100", "max_excluded_ids": 0, "encoding": "raw"}
    cluster.build("items", path, "ip", **options)
    client = cluster.connect()
    for k in (10, 30, 100):
        recalls = [
            measure_range_recalls(client, base, queries, k, "price", prices, low, low + 50)
            for low in range(0, 50, 5)
        ]
        assert np.mean(np.array(recalls) < TARGET - 0.011) <= 0.02, f"k={k}"
