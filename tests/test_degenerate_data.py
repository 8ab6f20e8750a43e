"""Inputs that have broken other vector search engines, through the whole system."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec
from harness import write_matrix

TIMEOUT = 60


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3)


def draw_vectors(row_count):
    return np.random.default_rng(row_count).normal(size=(row_count, 8)).astype(np.float32)


def test_large_k_returns_each_id_once_without_padding(cluster, tmp_path):
    vectors = draw_vectors(5000)
    cluster.build("small", write_matrix(tmp_path / "base.fbin", vectors), k_range="1000:6000")
    for k, expected_count in ((1000, 1000), (4999, 4999), (6000, 5000)):
        result = cluster.connect().search("small", vectors[0], k, timeout=TIMEOUT)
        assert len(result.ids) == len(np.unique(result.ids)) == expected_count
        assert result.ids.max() < 5000
        assert np.all(np.diff(result.distances) >= 0)


def test_every_one_of_many_identical_vectors_is_retrievable(cluster, tmp_path):
    vectors = np.concatenate([np.ones((9000, 8)), draw_vectors(1000)])
    cluster.build("clones", write_matrix(tmp_path / "base.fbin", vectors), k_range="1000:10000")
    result = cluster.connect().search("clones", vectors[0], 10_000, timeout=TIMEOUT)
    assert np.array_equal(np.sort(result.ids), np.arange(10_000))


def test_zero_vectors_are_refused_only_under_cosine(cluster, tmp_path):
    vectors = draw_vectors(300)
    cluster.build("cosine", write_matrix(tmp_path / "valid.fbin", vectors), "cosine", k_range=300)
    with pytest.raises(flashvec.InvalidArgumentError, match="zero"):
        cluster.connect().search("cosine", np.zeros(8), 300, timeout=TIMEOUT)

    vectors[42] = 0
    path = write_matrix(tmp_path / "zero.fbin", vectors)
    assert "row 42" in cluster.run_failing("build", "cosine", input=path, metric="cosine")
    for metric in ("l2", "ip"):
        cluster.build(metric, path, metric, queries=path, k_range=300)
        result = cluster.connect().search(metric, vectors[42], 300, timeout=TIMEOUT)
        assert len(result.ids) == 300
        assert np.isfinite(result.distances).all()


def test_repeated_id_names_both_files(cluster, tmp_path):
    for name, ids in (("first", range(100)), ("second", [7, *range(101, 200)])):
        table = pa.table({"id": list(ids), "embedding": list(draw_vectors(100))})
        pq.write_table(table, tmp_path / f"{name}.parquet")
    error = cluster.run_failing("build", "repeated", input=tmp_path, metric="l2")
    assert all(text in error for text in ("id 7 ", "first.parquet", "second.parquet")), error


def test_ids_match_vectors_in_every_parquet_list_type(cluster, tmp_path):
    list_types = (pa.list_(pa.float16()), pa.large_list(pa.float64()), pa.list_(pa.float32(), 8))
    for part, list_type in enumerate(list_types):
        rows = np.arange(100 * part, 100 * (part + 1))
        values = np.repeat(rows[:, None], 8, axis=1)
        table = pa.table(
            {"item": -rows, "embedding": pa.array(list(np.float32(values))).cast(list_type)}
        )
        pq.write_table(table, tmp_path / f"part{part}.parquet", row_group_size=7)
    cluster.build("rows", tmp_path / "*.parquet", id_column="item", encoding="raw", k_range=300)
    result = cluster.connect().search("rows", np.zeros(8), 300, timeout=TIMEOUT)
    assert np.array_equal(result.ids.astype(np.int64), -np.arange(300))
    assert np.array_equal(result.distances, 8 * np.arange(300) ** 2)
