"""Overlapping shards: one node per query, the same answer from every node, and `reshard`."""

import pytest

from harness import generate_dataset, wait_until
from harness.recall import assert_promise_holds, measure_recalls

K = 100
OPTIONS = {"metric": "ip", "k_range": f"{K}:{K}"}
DEFAULT_SHARDS = {"controller.shards_per_node": 0}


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
    cluster = start_cluster(
        nodes=6, workers=4, drives_per_node=1, drive_size_mb=40, settings=DEFAULT_SHARDS
    )
    for _ in range(3):
        cluster.build("items", dataset.base_path, queries=dataset.learn_path, **OPTIONS)
    assert cluster.get_versions_by_state("items")["serving"]["version"] == 3


def test_replicas_span_zones_and_every_home_gives_the_same_answer(start_cluster, dataset):
    cluster = start_cluster(nodes=9, workers=4, zones=3, list_cache_mb=0, settings=DEFAULT_SHARDS)
    cluster.build(
        "items", dataset.base_path, queries=dataset.learn_path, shard_overlap=3.5, **OPTIONS
    )
    admin = cluster.connect_admin()

    def list_replica_zones():
        (version,) = admin.get_index("items").versions
        return [
            sorted(int(node_id.removeprefix("node")) % 3 for node_id in shard.ready_nodes)
            for shard in version.shards
        ]

    wait_until(lambda: list_replica_zones() == [[0, 1, 2]] * 3)

    def search_from(node_number):
        client = cluster.connect(f"node{node_number}")
        results = client.search_batch("items", dataset.queries, k=K, timeout=60)
        return [(result.ids.tolist(), result.distances.tolist()) for result in results]

    # The nodes of one zone hold different shards.
    expected_answers = search_from(0)
    assert search_from(3) == search_from(6) == expected_answers
    for node_number in (0, 3, 6):
        cluster.kill(f"node{node_number}")
    assert search_from(1) == expected_answers


def test_ring_of_two_replicas_survives_the_loss_of_each_zone(start_cluster, tmp_path):
    dataset = generate_dataset(tmp_path, 8000, dimension=16)
    cluster = start_cluster(nodes=7, workers=2, zones=3, drives_per_node=1, settings=DEFAULT_SHARDS)
    cluster.build("items", dataset.base_path, "l2", shard_overlap=1, k_range=f"{K}:{K}")
    shards = cluster.get_versions_by_state("items")["serving"]["shards"]
    assert [len(shard["ready_nodes"]) for shard in shards] == [2] * 7

    def search_from(node_name):
        client = cluster.connect(node_name)
        results = client.search_batch("items", dataset.queries, k=K, timeout=60)
        return [result.ids.tolist() for result in results]

    expected_ids = search_from("node0")
    for zone in range(3):
        node_names = [f"node{number}" for number in range(zone, 7, 3)]
        for node_name in node_names:
            cluster.kill(node_name)
        assert search_from(f"node{(zone + 1) % 3}") == expected_ids
        cluster.restart(*node_names)
