"""Open bugs of requests within the stated limits; see the README."""

import numpy as np
import pytest

import flashvec
from harness.exports import build_export


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=4, settings={"controller.auto_compaction": False})


def draw_vectors(row_count, dimension):
    return np.random.default_rng(row_count).standard_normal((row_count, dimension), np.float32)


@pytest.mark.xfail(
    reason="the search looks for the rows of a group that has none",
    raises=flashvec.FlashvecError,
    strict=True,
)
def test_update_of_an_absent_id_does_not_fail_a_capped_search(cluster):
    # A group cap ranks at most 250,000 rows.
    row_count = 270_000
    vectors, ids = draw_vectors(row_count, 4), np.arange(row_count)
    attributes = {"country": np.array(["br", "de", "fr"])[ids % 3]}
    build_options = {"k_range": "10:10", "max_excluded_ids": 0, "shards": 1}
    # These shorten the build.
    build_options |= {"copies": 1, "list_bytes": 16384, "no_precise_lists": True}
    build_export(cluster, "capped", ids, vectors, attributes, **build_options)
    client = cluster.connect()
    options = {"group_by": "country", "max_per_group": 2, "timeout": 60}
    assert len(client.search("capped", vectors[0], 10, **options).ids) == 6
    client.update("capped", [row_count], {"country": ["it"]})
    assert len(client.search("capped", vectors[0], 10, **options).ids) == 6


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
