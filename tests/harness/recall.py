"""Checks of the recall promise against brute force, for the index "items"."""

import numpy as np

from harness.datasets import search_exactly

TARGET = 0.9


def measure_recalls(client, base, queries, k, first_id=0, **options):
    """Returns the recall of each query under the inner product, and the versions that answered."""
    exact_rows, _ = search_exactly(base, queries, k, "ip")
    results = client.search_batch("items", queries, k=k, timeout=60, **options)
    recalls = [
        np.isin(result.ids, rows + first_id).mean()
        for result, rows in zip(results, exact_rows, strict=True)
    ]
    return np.array(recalls), {result.version for result in results}


def assert_promise_holds(recalls, k):
    """Allows for the sampling noise of the test's own queries."""
    assert recalls.mean() + 2 * recalls.std() / np.sqrt(len(recalls)) >= TARGET, f"k={k}"
    if k >= 1000:
        assert np.mean(recalls < TARGET - 0.1) <= 0.01 + 2 * np.sqrt(0.01 / len(recalls))
