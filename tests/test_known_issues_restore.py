"""Open bugs after a restore of etcd or a backup; see "Known issues" in README.md."""

import shutil
import signal

import pytest

import flashvec
from harness import generate_dataset, wait_until
from harness.etcd_data import restart_etcd_empty
from harness.node_copies import start_as_node1
from harness.served_index import ServedIndex
from test_backup_restore import back_up_store, restore_without_node1, start_index


@pytest.mark.xfail(
    reason="only the lost etcd recorded the restart", raises=pytest.fail.Exception, strict=True
)
def test_copy_from_before_a_restart_without_a_leader_acknowledges_no_denial(
    start_cluster, tmp_path
):
    cluster = start_cluster(nodes=2, workers=1, drives_per_node=1)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()
    cluster.start(nodes=3, only=["node0"])
    for name in ("controller0", "node1"):
        cluster.kill(name, signal.SIGTERM)
    shutil.copytree(cluster.directory / "node1/state", cluster.directory / "node2/state")
    log_size = len(cluster.read_log("node1"))
    cluster.restart("node1", wait=False)
    wait_until(lambda: "holds a serving lease" in cluster.read_log("node1")[log_size:])
    # With two members, its lease outlasts the pause.
    cluster.pause("node1")
    restart_etcd_empty(cluster)
    start_as_node1(cluster, "node2")
    cluster.restart("controller0")
    wait_until(lambda: "holds a serving lease" in cluster.read_log("node2"))
    with pytest.raises(flashvec.FailedPreconditionError):
        index.admin.deny_ids(index.name, [0])


@pytest.mark.xfail(reason="such a restore looks like a restart", raises=AssertionError, strict=True)
def test_backup_that_is_restored_into_the_same_state_directory_reuses_no_epoch(
    start_cluster, tmp_path
):
    cluster = start_cluster(nodes=1, workers=1, drives_per_node=1)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()
    cluster.stop()
    for directory in ("etcd0/data", "store", "node0/state"):
        shutil.copytree(cluster.directory / directory, tmp_path / "backup" / directory)
    cluster.start()
    lost_epoch = index.admin.deny_ids(index.name, [0]).epoch
    cluster.stop()
    for directory in ("etcd0/data", "store"):
        shutil.rmtree(cluster.directory / directory)
    shutil.copytree(tmp_path / "backup", cluster.directory, dirs_exist_ok=True)
    cluster.start()
    assert index.admin.deny_ids(index.name, [1]).epoch > lost_epoch


@pytest.mark.xfail(
    reason="the lost version's embedding space is unknown",
    raises=flashvec.FailedPreconditionError,
    strict=True,
)
def test_untagged_requests_reach_a_rebuilt_index_that_the_backup_lacks(start_cluster, tmp_path):
    index = start_index(start_cluster, tmp_path, node_count=2)
    cluster = index.cluster
    back_up_store(cluster)
    dataset = generate_dataset(tmp_path, 2000, dimension=16)
    later_index = ServedIndex(cluster, dataset, "ads")
    later_index.build_version(model_tag="blue")
    cluster.kill("node1")
    restore_without_node1(index)
    cluster.restart("node1", wait=False)
    key = "/flashvec/serving/indexes/ads"
    wait_until(lambda: cluster.run_etcdctl("get", key, "--keys-only").stdout)
    wait_until(lambda: [node["state"] for node in cluster.get_status()["nodes"]] == ["ready"] * 2)
    later_index.build_version(model_tag="blue")
    assert len(cluster.connect().search("ads", dataset.base[0], 1, timeout=60).ids) == 1
