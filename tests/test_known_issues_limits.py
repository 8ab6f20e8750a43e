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
    reason="the answer exceeds the message limit", raises=AssertionError, strict=True
)
def test_large_answer_is_returned_or_refused_as_not_retryable(cluster):
    vectors = draw_vectors(3000, 8)
    tags = [f"department/category/subcategory/topic-{index:04d}" for index in range(200)]
    attributes = {"tags": [tags] * 3000}
    build_export(cluster, "large", range(3000), vectors, attributes, k_range="1000:3000", shards=1)
    try:
        cluster.connect().search("large", vectors[0], 3000, return_attributes="tags", timeout=60)
        error = None
    except flashvec.FlashvecError as search_error:
        error = search_error
    assert not (error and error.is_retryable), error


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
    reason="a shard returns the attributes of all its candidates",
    raises=flashvec.FlashvecError,
    strict=True,
)
def test_small_answer_with_attributes_fits_the_response_of_a_shard(cluster):
    vectors, ids = draw_vectors(8000, 16), np.arange(8000)
    tags = [f"{index:040d}" for index in range(100)]
    attributes = {"seller": ids, "tags": [tags] * len(ids)}
    options = {"k_range": "10:1000", "shards": 2, "shard_overlap": 1, "partition_vectors": 1000}
    build_export(cluster, "sharded", ids, vectors, attributes, **options)
    client = cluster.connect()
    options = {"k_per_vector": 1000, "group_by": "seller", "max_per_group": 1, "timeout": 60}
    assert len(client.search("sharded", vectors[:32], 10, **options).ids) == 10
    result = client.search("sharded", vectors[:32], 10, return_attributes="tags", **options)
    assert len(result.ids) == 10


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
