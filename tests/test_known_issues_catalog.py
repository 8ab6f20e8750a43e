"""Open bugs of the catalog; see "Known issues" in README.md."""

import shutil
import time

import pytest

import flashvec
from harness import generate_dataset, wait_until
from harness.etcd_data import restart_etcd_empty
from harness.node_copies import start_as_node1
from harness.served_index import ServedIndex


@pytest.mark.xfail(
    reason="evicted nodes need a majority of the members to rejoin",
    raises=flashvec.FailedPreconditionError,
    strict=False,
)
def test_three_of_five_nodes_suffice_after_two_of_them_were_evicted(start_cluster, tmp_path):
    settings = {"node.lease_ttl_s": 2, "controller.node_replacement_delay_s": 2}
    cluster = start_cluster(nodes=5, workers=1, drives_per_node=1, settings=settings)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()
    log_size = len(cluster.read_log("controller0"))
    for name in ("node3", "node4"):
        cluster.kill(name)
    wait_until(lambda: "node1, node2\n" in cluster.read_log("controller0")[log_size:])
    index.admin.deny_ids(index.name, [0])
    for name in ("node1", "node2"):
        cluster.kill(name)
    cluster.restart("node3", "node4", wait=False)
    for name in ("node3", "node4"):
        wait_until(lambda name=name: index.get_node(name).pid == cluster.get_pid(name))
    assert index.admin.deny_ids(index.name, [1]).denied_id_count == 2


@pytest.mark.xfail(
    reason="the lost one of three nodes counts until it is removed",
    raises=flashvec.FlashvecError,
    strict=True,
)
def test_last_node_serves_without_a_controller_long_after_the_first_was_lost(
    start_cluster, tmp_path
):
    settings = {"node.lease_ttl_s": 2, "controller.node_replacement_delay_s": 8}
    cluster = start_cluster(nodes=3, workers=1, drives_per_node=1, replicas=3, settings=settings)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()
    cluster.kill("node2")
    wait_until(
        lambda: all("node2" not in shard.assigned_nodes for shard in index.get_served_shards())
    )
    index.admin.deny_ids(index.name, [0])
    for name in ("controller0", "node1"):
        cluster.kill(name)
    # Longer than a serving lease.
    time.sleep(6)
    cluster.connect("node0").search(index.name, index.queries[0], 50, timeout=5)


@pytest.mark.xfail(reason="an empty etcd has no record of the earlier process", strict=True)
def test_copy_that_starts_while_etcd_is_empty_acknowledges_no_denial(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=1, drives_per_node=1)
    ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16)).build_version()
    cluster.start(nodes=3, only=["node0"])
    cluster.kill("controller0")
    # With two members, its lease outlasts the pause.
    cluster.pause("node1")
    restart_etcd_empty(cluster)
    shutil.copytree(cluster.directory / "node1/state", cluster.directory / "node2/state")
    start_as_node1(cluster, "node2")
    command = ("get", "/flashvec/", "--prefix", "--keys-only")
    wait_until(lambda: "node1" in cluster.run_etcdctl(*command, check=False).stdout)
    cluster.restart("controller0")
    cluster.run_failing("deny", "items", 0)


@pytest.mark.xfail(reason="no command replaces a denylist as a whole", strict=True)
def test_ids_can_be_denied_again_after_every_copy_of_the_denylist_is_lost(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1, drives_per_node=1)
    ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16)).build_version()
    cluster.run("deny", "items", 0)
    cluster.kill("node0")
    for directory in ("node0/state", "store/catalog/denylists"):
        shutil.rmtree(cluster.directory / directory)
    cluster.restart("node0", wait=False)
    wait_until(lambda: "denylists" in str(cluster.get_status()["nodes"]))
    cluster.run("deny", "items", 0)
