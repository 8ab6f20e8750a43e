"""Recall of a client that pages through the index "items" by excluding its earlier results."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from harness.datasets import search_exactly


def measure_last_page_recalls(client, vectors, ids, queries, metric, *, k, page_count, **options):
    """`vectors` and `ids` are the eligible rows, and `options` go to each search."""
    exact_rows, _ = search_exactly(vectors, queries, k * page_count, metric)

    def measure_recall(query, exact_ids):
        result_ids = []
        for _ in range(page_count):
            result = client.search("items", query, k, exclude_ids=result_ids, timeout=60, **options)
            result_ids += result.ids.tolist()
        expected_ids = exact_ids[~np.isin(exact_ids, result_ids[:-k])][:k]
        return np.isin(expected_ids, result_ids[-k:]).mean()

    with ThreadPoolExecutor(4) as executor:
        return np.array(list(executor.map(measure_recall, queries, ids[exact_rows])))
