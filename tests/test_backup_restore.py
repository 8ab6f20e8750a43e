"""Recovery after the loss of the nodes' state together with objects of the store."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import flashvec
from build_faults.stored_version import parse_message
from harness import generate_dataset, wait_until
from harness.denylist import pad_denial
from harness.etcd_data import restart_etcd_empty, restart_etcd_from_snapshot, save_etcd_snapshot
from harness.served_index import ID_STRIDE, K, ServedIndex
from test_node_replacement import is_serving, read_cluster_record

SETTINGS = {"node.lease_ttl_s": 2, "controller.leader_ttl_s": 2}


def start_index(start_cluster, tmp_path, node_count=1):
    cluster = start_cluster(nodes=node_count, workers=1, drives_per_node=1, settings=SETTINGS)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()
    return index


def test_ids_can_be_denied_again_after_every_copy_of_the_denylist_is_lost(start_cluster, tmp_path):
    index = start_index(start_cluster, tmp_path)
    cluster = index.cluster
    client = cluster.connect()
    ids = index.check_query(client, 0).ids.tolist()
    cluster.run("deny", index.name, *pad_denial(ids[0]))
    info = index.admin.deny_ids(index.name, [ids[1]], replace_lost_denylist=True)
    assert info.denied_id_count == len(pad_denial(ids[0])) + 1
    cluster.kill("node0")
    for directory in ("node0/state", "store/catalog/denylists"):
        shutil.rmtree(cluster.directory / directory)
    index.wait_for_node_state("node0", "DOWN")
    cluster.restart("node0", wait=False)
    wait_until(lambda: "denylists" in str(cluster.get_status()["nodes"]))

    assert "--replace-lost-denylist" in cluster.run_failing("deny", index.name, ids[2])
    with pytest.raises(flashvec.FlashvecError):
        index.check_query(client, 0, timeout=1)
    cluster.run("deny", index.name, *ids[:3], replace_lost_denylist=True)
    index.wait_for_node_state("node0", "READY")
    assert not set(index.check_query(client, 0).ids.tolist()) & set(ids[:3])
    assert index.build_version() == 2


def back_up_store(cluster):
    cluster.pause("controller0")
    shutil.copytree(cluster.directory / "store", cluster.directory / "backup")
    cluster.resume("controller0")


def restore_store(cluster):
    """The state of node0 is lost too."""
    for name in ("controller0", "node0"):
        cluster.kill(name)
    for directory in ("store", "node0/state"):
        shutil.rmtree(cluster.directory / directory)
    (cluster.directory / "backup").rename(cluster.directory / "store")


def test_restored_backup_reuses_no_epoch_or_version(start_cluster, tmp_path):
    index = start_index(start_cluster, tmp_path)
    cluster = index.cluster
    save_etcd_snapshot(cluster)
    back_up_store(cluster)
    lost_version = index.build_version()
    client = cluster.connect()
    lost_epoch = index.check_query(client, 0).epoch
    restore_store(cluster)
    restart_etcd_from_snapshot(cluster)
    cluster.restart("controller0", "node0")

    assert index.admin.get_index(index.name).epoch > lost_epoch + 1_000_000
    assert index.check_query(client, 0).version == 1
    assert index.build_version() > lost_version + 1_000_000


def test_retried_recovery_does_not_move_the_restore_time_past_its_term(start_cluster, tmp_path):
    cluster = start_index(start_cluster, tmp_path).cluster
    save_etcd_snapshot(cluster)
    back_up_store(cluster)
    restore_store(cluster)
    restart_etcd_from_snapshot(cluster)

    def parse_cluster_record():
        return parse_message("flashvec.pb.ClusterRecord", read_cluster_record(cluster))

    # The leader retries its recovery while a directory keeps node0 from saving the catalog file.
    catalog_path = cluster.directory / "node0/state/catalog"
    catalog_path.mkdir(parents=True)
    cluster.restart("controller0", "node0", wait=False)
    wait_until(lambda: parse_cluster_record().restore_unix_ms > 0)
    # The upper half of a term is the Unix time of its start.
    wait_until(lambda: time.time() > (parse_cluster_record().term >> 32) + 3)
    wait_until(lambda: "waits for the catalog to be saved" in cluster.read_log("controller0"))
    catalog_path.rmdir()
    wait_until(lambda: is_serving(cluster, "node0"))

    record = parse_cluster_record()
    assert 0 < record.restore_unix_ms // 1000 <= record.term >> 32


@pytest.mark.parametrize("is_dropped_in_backup", [False, True])
def test_index_that_was_created_after_the_backup_reuses_no_epoch_or_version(
    start_cluster, tmp_path, is_dropped_in_backup
):
    cluster = start_cluster(nodes=1, workers=1, drives_per_node=1, settings=SETTINGS)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    if is_dropped_in_backup:
        index.build_version()
        index.admin.drop_index(index.name)
    save_etcd_snapshot(cluster)
    back_up_store(cluster)
    lost_version = index.build_version()
    client = cluster.connect()
    nearest_id = int(index.check_query(client, 0).ids[0])
    index.admin.deny_ids(index.name, [nearest_id])
    lost_epoch = index.check_query(client, 0).epoch
    restore_store(cluster)
    restart_etcd_from_snapshot(cluster)
    cluster.restart("controller0", "node0")
    # The leader that creates the index is not the one that detected the restore.
    change_leader_twice(cluster)

    assert cluster.get_status()["indexes"] == []
    assert index.build_version() > lost_version + 1_000_000
    result = index.check_query(client, 0)
    assert result.epoch > lost_epoch + 1_000_000
    nearest_id = int(result.ids[0])
    index.admin.deny_ids(index.name, [nearest_id])
    assert nearest_id not in index.check_query(client, 0).ids


def change_leader_twice(cluster):
    for _ in range(2):
        cluster.kill("controller0", signal.SIGTERM)
        cluster.restart("controller0")


def test_intact_node_does_not_overwrite_hosts_that_were_restored(start_cluster, tmp_path):
    index = start_index(start_cluster, tmp_path, node_count=3)
    cluster = index.cluster
    cluster.stop()
    directories = ("etcd0/data", "store", "node0/state", "node1/state")
    for directory in directories:
        shutil.copytree(cluster.directory / directory, tmp_path / "hosts" / directory)
    cluster.start()
    change_leader_twice(cluster)
    cluster.run("deny", index.name, 0)
    cluster.stop()
    for directory in directories:
        shutil.rmtree(cluster.directory / directory)
        shutil.copytree(tmp_path / "hosts" / directory, cluster.directory / directory)
    cluster.restart("etcd0", "controller0", "node0", "node1")
    assert index.admin.deny_ids(index.name, [1, 2]).epoch > 1_000_000
    cluster.restart("node2")
    assert index.admin.get_index(index.name).denied_id_count == 2


def leave_denial_only_on_node1(start_cluster, tmp_path):
    """Stops all processes. node2 has missed the denial, and the other copies are restored."""
    index = start_index(start_cluster, tmp_path, node_count=3)
    cluster = index.cluster
    cluster.stop()
    directories = ("etcd0/data", "store", "node0/state")
    for directory in directories:
        shutil.copytree(cluster.directory / directory, tmp_path / "hosts" / directory)
    cluster.restart("etcd0", "controller0", "node0", "node1")
    cluster.run("deny", index.name, 0)
    cluster.stop()
    for directory in directories:
        shutil.rmtree(cluster.directory / directory)
        shutil.copytree(tmp_path / "hosts" / directory, cluster.directory / directory)
    return index


def test_last_copy_of_a_change_restores_it_when_its_node_returns(start_cluster, tmp_path):
    index = leave_denial_only_on_node1(start_cluster, tmp_path)
    index.cluster.restart("etcd0", "controller0", "node0", "node2")
    index.cluster.restart("node1")
    wait_until(lambda: index.admin.get_index(index.name).denied_id_count == 1)


def restore_without_node1(index):
    cluster = index.cluster
    restore_store(cluster)
    restart_etcd_empty(cluster)
    cluster.restart("controller0", "node0", wait=False)

    def remove_node(name):
        options = {"force": True, "request_id": name, "check": False}
        cluster.run("remove-node", name, **options)

    with ThreadPoolExecutor() as executor:
        list(executor.map(remove_node, ("node0", "node1")))
    index.wait_for_node_state("node0", "READY")


def test_removed_node_does_not_overwrite_a_restored_catalog(start_cluster, tmp_path):
    index = start_index(start_cluster, tmp_path, node_count=2)
    cluster = index.cluster
    back_up_store(cluster)
    change_leader_twice(cluster)
    cluster.run("deny", index.name, 0)
    cluster.kill("node1")
    restore_without_node1(index)
    epoch = index.admin.deny_ids(index.name, [1, 2]).epoch
    cluster.restart("node1")
    info = index.admin.get_index(index.name)
    assert (info.epoch, info.denied_id_count) == (epoch, 2)


@pytest.mark.parametrize("has_objects", [False, True])
def test_returning_node_publishes_an_index_only_if_the_restored_store_has_it(
    start_cluster, tmp_path, has_objects
):
    index = start_index(start_cluster, tmp_path, node_count=2)
    cluster = index.cluster
    back_up_store(cluster)
    dataset = generate_dataset(tmp_path, 2000, dimension=16)
    later_index = ServedIndex(cluster, dataset, "ads")
    later_index.build_version()
    # This is an id of the next version, which is nearest to its own vector.
    index.admin.deny_ids("ads", [2 * ID_STRIDE])
    if has_objects:
        paths = [cluster.directory / name / "builds/ads" for name in ("store", "backup")]
        cluster.pause("controller0")
        shutil.copytree(*paths)
    cluster.kill("node1")
    restore_without_node1(index)
    cluster.restart("node1", wait=False)
    wait_until(
        lambda: cluster.run_etcdctl("get", "/flashvec/serving/indexes/ads", "--keys-only").stdout
    )

    assert later_index.get_version_states() == {1: "SERVING" if has_objects else "STORED"}
    wait_until(lambda: [node["state"] for node in cluster.get_status()["nodes"]] == ["ready"] * 2)
    wait_until(lambda: is_serving(cluster, "node0") and is_serving(cluster, "node1"))
    assert later_index.build_version() == later_index.check_queries()
    assert 2 * ID_STRIDE not in cluster.connect().search("ads", dataset.base[0], K, timeout=60).ids


def test_denylist_is_not_replaced_while_a_member_is_down(start_cluster, tmp_path):
    index = start_index(start_cluster, tmp_path, node_count=3)
    cluster = index.cluster
    cluster.run("deny", index.name, *pad_denial(0))
    cluster.kill("node2", signal.SIGTERM)
    # As after the loss of etcd.
    cluster.run_etcdctl("del", "/flashvec/serving/nodes/node2")
    for path in cluster.directory.glob("node[01]/state/*.denylist"):
        path.unlink()
    shutil.rmtree(cluster.directory / "store/catalog/denylists")
    assert "node node2" in cluster.run_failing("deny", index.name, 1, replace_lost_denylist=True)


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
