"""Queries whose nearest rows are all denied or filtered out."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import search_exactly, write_matrix
from harness.recall import assert_promise_holds

DIMENSION = 32
K = 10
FAR_ROW_COUNT = 8000
OPTIONS = {"k_range": f"{K}:{K}", "max_excluded_ids": 0}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(settings={"node.queries_per_recall_audit": 0})


def generate_regions(tmp_path):
    """Returns the far rows followed by the near ones, the path of a log, and further queries."""
    generator = np.random.default_rng(3)
    near_vectors = np.zeros((4000, DIMENSION), np.float32)
    near_vectors[:, :5] = generator.normal(size=(4000, 5))
    near_vectors[:, -1] = 5
    far_rows = np.float32(generator.normal(size=(FAR_ROW_COUNT, DIMENSION)))
    far_rows[:, -2:] = 30, 0
    log_path = write_matrix(tmp_path / "log.fbin", near_vectors[2000:-200])
    return np.vstack([far_rows, near_vectors[:2000]]), log_path, near_vectors[-200:]


def assert_far_rows_keep_the_promise(client, index, base, queries, **options):
    exact_ids, _ = search_exactly(base[:FAR_ROW_COUNT], queries, K, "cosine")
    results = client.search_batch(index, queries, K, concurrency=4, timeout=60, **options)
    recalls = [
        np.isin(ids, result.ids).mean() for ids, result in zip(exact_ids, results, strict=True)
    ]
    assert_promise_holds(np.array(recalls), K)


@pytest.mark.parametrize("shard_count", [1, 3])
def test_queries_in_a_denied_region_keep_the_promise(cluster, tmp_path, shard_count):
    index = f"denied{shard_count}"
    base, log_path, queries = generate_regions(tmp_path)
    path = write_matrix(tmp_path / "base.fbin", base)
    options = {"queries": log_path, "shards": shard_count, "partition_vectors": 2000, **OPTIONS}
    cluster.build(index, path, "cosine", **options)
    cluster.connect_admin().deny_ids(index, np.arange(FAR_ROW_COUNT, len(base)))
    assert_far_rows_keep_the_promise(cluster.connect(), index, base, queries)


def test_a_filter_that_leaves_only_distant_rows_keeps_the_promise(cluster, tmp_path):
    base, log_path, queries = generate_regions(tmp_path)
    ids = np.arange(len(base))
    # Every range that calibration samples has near rows, which have the odd brands.
    brands = 2 * (ids % 2000) + (ids >= FAR_ROW_COUNT)
    path = tmp_path / "base.parquet"
    pq.write_table(pa.table({"id": ids, "embedding": list(base), "brand": brands}), path)
    options = {"queries": log_path, "attribute_columns": "brand", **OPTIONS}
    conditions = {"brand": {"$nin": brands[FAR_ROW_COUNT:].tolist()}}
    cluster.build("filtered", path, "cosine", **options)
    assert_far_rows_keep_the_promise(
        cluster.connect(), "filtered", base, queries, filter=conditions
    )
