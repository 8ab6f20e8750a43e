"""Recall of a client that pages through the index "items" by excluding its earlier results."""

import numpy as np

from harness.datasets import search_exactly


def measure_last_page_recalls(client, vectors, ids, queries, metric, *, k, page_count, **options):
    """`vectors` and `ids` are the eligible rows, and `options` go to each search."""
    exact_rows, _ = search_exactly(vectors, queries, k * page_count, metric)
    recalls = []
    for query, exact_ids in zip(queries, ids[exact_rows], strict=True):
        result_ids = []
        for _ in range(page_count):
            result = client.search("items", query, k, exclude_ids=result_ids, timeout=60, **options)
            result_ids += result.ids.tolist()
        expected_ids = exact_ids[~np.isin(exact_ids, result_ids[:-k])][:k]
        recalls.append(np.isin(expected_ids, result_ids[-k:]).mean())
    return np.array(recalls)
