"""Open bugs of requests within the stated limits; see the README."""

import numpy as np
import pytest

from harness.exports import build_export


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=4, settings={"controller.auto_compaction": False})


def draw_vectors(row_count, dimension):
    return np.random.default_rng(row_count).standard_normal((row_count, dimension), np.float32)


@pytest.mark.xfail(
    reason="every entry has the width of the longest lists", raises=AssertionError, strict=True
)
def test_few_upserts_of_long_lists_do_not_multiply_the_size_of_the_index(cluster):
    random = np.random.default_rng(1)
    vectors = draw_vectors(20_000, 16)
    attributes = {"tags": random.integers(5000, size=(len(vectors), 2)).tolist()}
    options = {"k_range": "100:100", "max_excluded_ids": 0, "shards": 1, "encoding": None}
    build_export(cluster, "lists", range(len(vectors)), vectors, attributes, **options)

    def get_list_bytes():
        return int(cluster.get_versions_by_state("lists")["serving"]["summary"]["list_bytes"])

    initial_bytes = get_list_bytes()
    tags = [random.choice(5000, 256, replace=False).tolist() for _ in range(1000)]
    cluster.connect().upsert("lists", np.arange(1000), vectors[:1000], {"tags": tags}, timeout=60)
    cluster.run("rebuild", "lists")
    assert get_list_bytes() <= 2 * initial_bytes
