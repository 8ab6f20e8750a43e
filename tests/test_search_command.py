"""The rows that `flashvec search` writes for failed queries."""

import numpy as np


def test_failure_of_the_grpc_front_end_says_whether_it_is_retryable(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    np.save(tmp_path / "a.npy", np.random.default_rng(1).normal(size=(200, 4)))
    cluster.build("items", tmp_path / "a.npy", k_range="1:1", encoding="raw")

    def search_index(index, **options):
        options |= {"front_end": "grpc", "limit": 1, "check": False}
        (row,) = cluster.search(index, tmp_path / "a.npy", 1, **options)
        return row["is_retryable"]

    assert not search_index("missing")
    cluster.pause("node0")
    assert search_index("items", timeout_ms=100)
