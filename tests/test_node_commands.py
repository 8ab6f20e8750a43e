"""`drain` and `remove-node` say when they cannot do what was asked."""

import signal

from harness import generate_dataset, wait_until


def test_removal_of_an_unknown_node_fails(start_cluster):
    cluster = start_cluster(nodes=3, workers=0)
    assert "does not exist" in cluster.run_failing("remove-node", "nod1")
    assert "does not exist" in cluster.run_failing("remove-node", "nod1", force=True)
    cluster.kill("node1", signal.SIGTERM)
    for _ in range(2):
        cluster.run("remove-node", "node1", request_id="first")
    assert "does not exist" in cluster.run_failing("remove-node", "node1")


def test_drain_without_space_names_the_cause(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, drive_size_mb=16)
    # Two replicas of 36 to 48 MB fit on three nodes of 33.6 MB, but not on two.
    input_path = generate_dataset(tmp_path, 30_000, dimension=256).base_path
    options = {"encoding": "raw", "copies": 1, "shards": 6, "shard_overlap": 1}
    cluster.build("items", input_path, k_range="10:10", recall_target=0.5, **options)

    assert "enough drive space" in cluster.run_failing("drain", "node0")
    assert "enough drive space" in cluster.run("status").stdout
    cluster.run("drain", "node0", cancel=True)
    wait_until(lambda: not cluster.get_status()["nodes"][0]["errors"])
