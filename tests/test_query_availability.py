"""Every kind of read is answered during one fault, as the manual's outage table states."""

import contextlib
import time

import numpy as np

import flashvec
from harness import generate_dataset, wait_until
from harness.exports import build_export
from harness.served_index import ServedIndex
from serving_faults.proxied_cluster import ProxiedCluster


def draw_mixture(row_count, dimension):
    """Returns rows of 64 Gaussians in a subspace of 12 dimensions."""
    random = np.random.default_rng(1)
    centers, basis = random.normal(size=(64, 12)), random.normal(size=(12, dimension)) / 12**0.5
    rows = centers[np.arange(row_count) % 64] + 0.3 * random.normal(size=(row_count, 12))
    return (rows @ basis).astype(np.float32)


def test_search_by_id_needs_no_store(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    # The lists of these rows fit the drive budget only without the id index.
    vectors = draw_mixture(10_000, 64)
    build_export(cluster, "items", np.arange(len(vectors)), vectors, encoding=None, k_range=None)
    client = cluster.connect()
    (cluster.directory / "store").rename(cluster.directory / "unmounted")
    assert len(client.search("items", vectors[7], 10, timeout=60).ids) == 10
    assert len(client.search("items", k=10, query_id=7, timeout=5).ids) == 10
    assert client.get("items", [7], timeout=60).found.all()


def test_lost_shard_of_an_index_with_many_upserts_fails_only_its_own_queries(start_cluster):
    settings = {"controller.auto_compaction": False, "node.lease_ttl_s": 2}
    cluster = start_cluster(nodes=6, workers=2, settings=settings)
    vectors = draw_mixture(20_000 + 17_000, 16)
    options = {"shards": 3, "shard_overlap": 1, "k_range": "10:10", "max_excluded_ids": 0}
    build_export(cluster, "items", np.arange(20_000), vectors[:20_000], **options)
    client = cluster.connect()
    for ids in np.split(np.arange(20_000, len(vectors)), 2):
        client.upsert("items", ids, vectors[ids], timeout=60)
    lost_shard, intact_shard, _ = cluster.get_versions_by_state("items")["serving"]["shards"]
    client = cluster.connect(intact_shard["assigned_nodes"][0])

    def search_rows():
        """Returns the answered queries, each of which is a row that only one shard holds."""
        answers = {}
        for row in range(len(vectors) - 64, len(vectors)):
            with contextlib.suppress(flashvec.UnavailableError):
                result = client.search("items", vectors[row], 10, min_revision=2, timeout=60)
                answers[row] = result.ids.tolist()
        return answers

    expected_answers = search_rows()
    assert len(expected_answers) == 64
    for name in lost_shard["assigned_nodes"]:
        cluster.kill(name)
    wait_until(search_rows)
    answers = search_rows()
    assert answers and answers.items() <= expected_answers.items()
    # Built and upserted rows of every shard.
    assert client.get(
        "items", np.r_[:100, len(vectors) - 100 : len(vectors)], timeout=60
    ).found.all()


def test_serving_node_without_etcd_keeps_a_replica_that_has_no_replacement(tmp_path):
    settings = {
        "node.lease_ttl_s": 2,
        "controller.node_replacement_delay_s": 2,
        "controller.shards_per_node": 0,
    }
    with ProxiedCluster(
        tmp_path / "cluster", nodes=3, workers=1, drives_per_node=1, settings=settings
    ) as cluster:
        index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
        index.build_version()

        def has_replica_on_node2():
            return any("node2" in shard.assigned_nodes for shard in index.get_served_shards())

        assert [len(shard.assigned_nodes) for shard in index.get_served_shards()] == [3]
        with cluster.disconnect_etcd("node2"):
            index.wait_for_node_state("node2", "DOWN")
            deadline = time.monotonic() + 30
            wait_until(lambda: not has_replica_on_node2() or time.monotonic() > deadline, 90)
            assert has_replica_on_node2()
            cluster.kill("node2")
            wait_until(lambda: not has_replica_on_node2())


def test_node_without_etcd_serves_after_its_peers_and_the_leader_have_restarted(tmp_path):
    settings = {"node.lease_ttl_s": 2, "controller.leader_ttl_s": 2}
    with ProxiedCluster(
        tmp_path / "cluster", nodes=3, workers=1, drives_per_node=1, settings=settings
    ) as cluster:
        index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
        index.build_version()
        with cluster.disconnect_etcd("node2"):
            for name in ("node0", "node1", "controller0"):
                cluster.kill(name)
            cluster.restart("node0", "node1", "controller0", wait=False)
            # An acknowledged change ends every earlier lease.
            wait_until(lambda: cluster.run("deny", index.name, 2000, check=False).returncode == 0)

            def is_answered():
                with contextlib.suppress(flashvec.UnavailableError):
                    return index.check_query(cluster.connect("node2"), 1, timeout=5) is not None
                return False

            wait_until(is_answered)
