"""The list count of a query outside the calibration sample."""

import numpy as np

from benchmarks.check_recall import INDEX, search_queries
from harness import write_matrix
from test_drift import NO_AUDITS, generate_mix


def test_the_list_count_of_an_unsampled_query_never_falls_as_k_grows(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, settings=NO_AUDITS)
    generator = np.random.default_rng(1)
    base_path = write_matrix(tmp_path / "base.fbin", generate_mix(generator, 5000, 15_000))
    log_path = write_matrix(tmp_path / "log.fbin", generate_mix(generator, 2000, 0))
    cluster.build(INDEX, base_path, queries=log_path, k_range="10:200", max_excluded_ids=0)
    queries = generate_mix(generator, 0, 20)
    address = cluster.read_config("node0")["node"]["grpc_address"]
    excluded_ids = np.zeros((len(queries), 0), np.uint64)
    list_counts = [
        search_queries(address, queries, k, excluded_ids).list_counts for k in range(10, 201, 10)
    ]
    assert np.diff(np.int64(list_counts), axis=0).min() >= 0
