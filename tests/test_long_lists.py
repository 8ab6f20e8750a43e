"""The cost of an index in which few rows have long lists."""

import numpy as np
import pytest

from harness.exports import build_export


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, settings={"controller.auto_compaction": False})


def draw_vectors(row_count, dimension):
    return np.random.default_rng(row_count).standard_normal((row_count, dimension), np.float32)


def compact_long_lists(cluster):
    """Returns the summaries of the version before and after 1,000 upserts with 256 elements."""
    random = np.random.default_rng(1)
    vectors = draw_vectors(20_000, 16)
    attributes = {"tags": random.integers(5000, size=(len(vectors), 2)).tolist()}
    options = {"k_range": "100:100", "max_excluded_ids": 0, "shards": 1, "encoding": None}
    build_export(cluster, "lists", range(len(vectors)), vectors, attributes, **options)
    initial_summary = cluster.get_versions_by_state("lists")["serving"]["summary"]
    tags = [random.choice(5000, 256, replace=False).tolist() for _ in range(1000)]
    cluster.connect().upsert("lists", np.arange(1000), vectors[:1000], {"tags": tags}, timeout=60)
    cluster.run("rebuild", "lists")
    return initial_summary, cluster.get_versions_by_state("lists")["serving"]["summary"]


def test_few_upserts_of_long_lists_do_not_multiply_the_bytes_of_a_query(cluster):
    initial_bytes, query_bytes = (
        summary["recall"]["results"][0]["read_bytes_mean"]
        for summary in compact_long_lists(cluster)
    )
    assert query_bytes <= 2 * initial_bytes
