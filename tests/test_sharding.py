"""Overlapping shards: one node per query, the same answer from every node, and `reshard`."""

import pytest

from harness import generate_dataset
from harness.recall import assert_promise_holds, measure_recalls

K = 100
OPTIONS = {"metric": "ip", "k_range": f"{K}:{K}"}


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("input"), 80_000, dimension=16)


def measure_single_node_share(cluster, dataset):
    report = cluster.run_json(
        "bench",
        "items",
        "-k",
        str(K),
        queries=dataset.query_path,
        rate=200,
        duration_s=2,
        zipf=0,
        timeout_ms=20_000,
        recall_queries=0,
    )
    return report["single_node_share"]


def test_reshard_keeps_more_queries_on_one_node_and_the_promise(start_cluster, dataset):
    cluster = start_cluster(nodes=6, workers=4, list_cache_mb=0)
    for _ in range(2):
        cluster.build(
            "items", dataset.base_path, queries=dataset.learn_path, shard_overlap=1, **OPTIONS
        )
    disjoint_share = measure_single_node_share(cluster, dataset)

    cluster.run("reshard", "items", queries=dataset.learn_path)
    versions = cluster.get_versions_by_state("items")
    assert (versions["serving"]["version"], versions["standby"]["version"]) == (3, 1)
    assert measure_single_node_share(cluster, dataset) > disjoint_share + 0.2
    recalls, _ = measure_recalls(cluster.connect(), dataset.base, dataset.queries, K)
    assert_promise_holds(recalls, K)
    cluster.run("verify", "items")

    expected_ids = [row["ids"] for row in cluster.search("items", dataset.query_path, K)]
    for node_name in ("node0", "node3"):
        results = cluster.connect(node_name).search_batch("items", dataset.queries, k=K, timeout=60)
        assert [result.ids.tolist() for result in results] == expected_ids


def test_default_overlap_leaves_drive_space_for_three_versions(start_cluster, dataset):
    cluster = start_cluster(nodes=6, workers=4, drives_per_node=1, drive_size_mb=40)
    for _ in range(3):
        cluster.build("items", dataset.base_path, queries=dataset.learn_path, **OPTIONS)
    assert cluster.get_versions_by_state("items")["serving"]["version"] == 3
