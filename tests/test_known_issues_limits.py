"""Open bugs of requests within the stated limits; see the README."""

import numpy as np
import pytest

from harness.exports import build_export
from test_long_lists import compact_long_lists


@pytest.mark.xfail(
    reason="over 16,384 long lists give every entry their width", raises=AssertionError, strict=True
)
def test_long_lists_in_a_third_of_the_rows_do_not_widen_the_other_entries(start_cluster):
    cluster = start_cluster(nodes=1)
    random = np.random.default_rng(1)
    vectors = random.standard_normal((51_000, 4), np.float32)
    tags = [random.choice(1000, 2 if row % 3 else 32, replace=False) for row in range(len(vectors))]
    options = {"k_range": "10:10", "max_excluded_ids": 0}
    build_export(cluster, "lists", range(len(vectors)), vectors, {"tags": tags}, **options)
    (attribute,) = cluster.get_versions_by_state("lists")["serving"]["summary"]["attributes"]
    # An element has 10 bits.
    assert attribute["bit_count"] < 32 * 10


@pytest.mark.xfail(
    reason="value lists have a row for each element", raises=AssertionError, strict=True
)
def test_few_upserts_of_long_lists_do_not_multiply_the_size_of_the_index(start_cluster):
    cluster = start_cluster(nodes=1, settings={"controller.auto_compaction": False})
    initial_summary, summary = compact_long_lists(cluster)
    assert int(summary["list_bytes"]) <= 2 * int(initial_summary["list_bytes"])
