"""Queries whose nearest rows are all denied or filtered out."""

import contextlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec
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


def measure_answered_recalls(client, index, base, queries, **options):
    """The recall among the far rows of each query that is not refused."""
    exact_ids, _ = search_exactly(base[:FAR_ROW_COUNT], queries, K, "cosine")
    recalls = []
    for query, expected_ids in zip(queries, exact_ids, strict=True):
        with contextlib.suppress(flashvec.FailedPreconditionError):
            result = client.search(index, query, K, timeout=60, **options)
            recalls.append(np.isin(expected_ids, result.ids).mean())
    return np.array(recalls)


@pytest.mark.parametrize("shard_count", [1, 3])
def test_rows_that_the_codes_cannot_rank_are_refused_until_the_next_build(
    cluster, tmp_path, shard_count
):
    index = f"denied{shard_count}"
    base, log_path, queries = generate_regions(tmp_path)
    path = write_matrix(tmp_path / "base.fbin", base)
    options = {"queries": log_path, "shards": shard_count, "partition_vectors": 2000, **OPTIONS}
    cluster.build(index, path, "cosine", bits_per_dimension=2, **options)
    cluster.connect_admin().deny_ids(index, np.arange(FAR_ROW_COUNT, len(base)))
    client = cluster.connect()
    for query in queries:
        with pytest.raises(flashvec.FailedPreconditionError, match=r"too coarse .* 2000 denied"):
            client.search(index, query, K, timeout=60)

    cluster.build(index, path, "cosine", **options)
    recalls = measure_answered_recalls(client, index, base, queries)
    assert len(recalls) >= 0.95 * len(queries)
    assert_promise_holds(recalls, K)


def test_a_filter_that_leaves_only_distant_rows_gets_no_imprecise_answer(cluster, tmp_path):
    base, log_path, queries = generate_regions(tmp_path)
    ids = np.arange(len(base))
    # Every range that calibration samples has near rows, which have the odd brands.
    brands = 2 * (ids % 2000) + (ids >= FAR_ROW_COUNT)
    path = tmp_path / "base.parquet"
    pq.write_table(pa.table({"id": ids, "embedding": list(base), "brand": brands}), path)
    options = {"queries": log_path, "attribute_columns": "brand", **OPTIONS}
    conditions = {"brand": {"$nin": brands[FAR_ROW_COUNT:].tolist()}}
    client = cluster.connect()

    cluster.build("filtered", path, "cosine", bits_per_dimension=2, **options)
    for query in queries:
        with pytest.raises(flashvec.FailedPreconditionError, match=r"too coarse .* the filter"):
            client.search("filtered", query, K, filter=conditions, timeout=60)

    cluster.build("filtered", path, "cosine", encoding="raw", **options)
    recalls = measure_answered_recalls(client, "filtered", base, queries, filter=conditions)
    assert len(recalls) == len(queries)
    assert_promise_holds(recalls, K)
