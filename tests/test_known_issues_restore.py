"""Open bugs after a restore of etcd or a backup; see the README."""

import re
import shutil
import signal

import pytest

import flashvec
from harness import generate_dataset, wait_until
from harness.etcd_data import restart_etcd_empty
from harness.node_copies import start_as_node1
from harness.runbook import SmallIndex, restart_processes
from harness.served_index import ServedIndex
from test_backup_restore import leave_denial_only_on_node1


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


@pytest.mark.xfail(
    reason="the processes that run are those of a cluster without the change",
    raises=AssertionError,
    strict=True,
)
def test_change_is_in_effect_while_the_node_with_its_last_copy_is_down(start_cluster, tmp_path):
    index = leave_denial_only_on_node1(start_cluster, tmp_path)
    index.cluster.restart("etcd0", "controller0", "node0", "node2")
    assert index.admin.get_index(index.name).denied_id_count == 1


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
    reason="no record of the write is left", raises=pytest.fail.Exception, strict=True
)
def test_loss_of_the_log_end_is_detected_without_any_record_of_it(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, drives_per_node=1)
    index = SmallIndex(cluster)
    index.delete_row(1)
    index.delete_row(2)

    def lose_records():
        index.list_segment_paths()[-1].unlink()
        (cluster.directory / "node0/state/log-heads").unlink()
        cluster.run_etcdctl("del", "/flashvec/log-heads")

    restart_processes(cluster, ["node0", "controller0"], lose_records)
    wait_until(lambda: re.search(r"node0 +\d+ +ready|repair-log", cluster.run("status").stdout))
    with pytest.raises(flashvec.FlashvecError):
        cluster.connect().delete("items", [3], timeout=60)
