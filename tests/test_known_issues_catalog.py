"""Open bugs of the catalog; see the README."""

import pytest

import flashvec
from harness import generate_dataset, wait_until
from harness.evicted_nodes import return_evicted_nodes
from harness.served_index import ServedIndex
from serving_faults.proxied_cluster import ProxiedCluster


@pytest.mark.xfail(
    reason="two silent members of three may still be serving",
    raises=flashvec.FailedPreconditionError,
    strict=True,
)
def test_three_of_five_nodes_suffice_after_two_of_them_were_evicted(start_cluster, tmp_path):
    dataset = generate_dataset(tmp_path, 2000, dimension=16)
    index = return_evicted_nodes(start_cluster, dataset, have_stopped=False)
    assert index.admin.deny_ids(index.name, [1]).denied_id_count == 2


@pytest.mark.xfail(
    reason="the silent one of two members may still be serving",
    raises=flashvec.FailedPreconditionError,
    strict=True,
)
def test_two_of_three_nodes_suffice_after_one_of_them_was_evicted(start_cluster, tmp_path):
    settings = {"node.lease_ttl_s": 2, "controller.node_replacement_delay_s": 2}
    cluster = start_cluster(nodes=3, workers=1, drives_per_node=1, settings=settings)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()
    log_size = len(cluster.read_log("controller0"))
    cluster.kill("node2")
    wait_until(lambda: "on nodes node0, node1\n" in cluster.read_log("controller0")[log_size:])
    cluster.run("deny", index.name, 0)
    # Like a lost machine, a paused process gives no evidence that it has stopped.
    cluster.pause("node1")
    cluster.restart("node2", wait=False)
    wait_until(lambda: index.get_node("node2").pid == cluster.get_pid("node2"))
    assert index.admin.deny_ids(index.name, [1]).denied_id_count == 2


@pytest.mark.xfail(
    reason="nodes that hold a lease do not read the new term from the store",
    raises=AssertionError,
    strict=True,
)
def test_leader_that_restarts_with_the_last_node_that_reaches_etcd_accepts_changes(tmp_path):
    settings = {"node.lease_ttl_s": 2, "controller.leader_ttl_s": 2}
    with ProxiedCluster(
        tmp_path / "cluster", nodes=3, workers=1, drives_per_node=1, settings=settings
    ) as cluster:
        ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16)).build_version()
        with cluster.disconnect_etcd("node1"), cluster.disconnect_etcd("node2"):
            for name in ("node0", "controller0"):
                cluster.kill(name)
            cluster.restart("node0", "controller0", wait=False)
            denial = cluster.spawn("deny", "items", 0)
            try:
                wait_until(lambda: denial.poll() == 0, timeout=15)
            finally:
                denial.kill()
                denial.communicate()
