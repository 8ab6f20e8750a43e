"""Recall of requests that exclude all their earlier pages."""

import numpy as np
import pytest

from harness import generate_dataset
from harness.paging import measure_last_page_recalls
from harness.recall import assert_promise_holds

MAX_EXCLUDED_COUNT = 1500


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("data"), 60_000, query_count=100)


@pytest.mark.parametrize("k", [50, 10])
def test_the_last_page_keeps_the_promise(start_cluster, dataset, k):
    settings = {"node.queries_per_recall_audit": 0, "node.threads": 4}
    cluster = start_cluster(nodes=1, workers=4, settings=settings)
    cluster.build(
        "items", dataset.base_path, "ip", queries=dataset.learn_path,
        k_range=f"{k}:{MAX_EXCLUDED_COUNT}", max_excluded_ids=MAX_EXCLUDED_COUNT,
    )  # fmt: skip
    recalls = measure_last_page_recalls(
        cluster.connect(), dataset.base, np.arange(len(dataset.base)), dataset.queries, "ip",
        k=k, page_count=MAX_EXCLUDED_COUNT // k + 1,
    )  # fmt: skip
    assert_promise_holds(recalls, k)
