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


def test_drain_without_a_target_node_names_the_cause(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, settings={"controller.node_replacement_delay_s": 3600})
    input_path = generate_dataset(tmp_path, 2000, dimension=16).base_path
    options = {"encoding": "raw", "shards": 3, "partition_vectors": 200}
    cluster.build("items", input_path, k_range="10:10", recall_target=0.8, **options)
    cluster.kill("node2", signal.SIGTERM)

    assert "enough drive space" in cluster.run_failing("drain", "node0")
    assert "enough drive space" in cluster.run("status").stdout
    cluster.run("drain", "node0", cancel=True)
    wait_until(lambda: not cluster.get_status()["nodes"][0]["errors"])
