"""Serving while etcd, the controller or the object store is down, and restoring the catalog."""

import contextlib
import json
import shutil
import signal

import numpy as np
import pytest

import flashvec
from harness import generate_dataset, wait_until
from harness.command import ENVIRONMENT
from harness.etcd_data import restart_etcd_from_snapshot, save_etcd_snapshot
from harness.served_index import QueryLoad, ServedIndex

NODE_NAMES = ("node0", "node1", "node2")
SETTINGS = {"node.lease_ttl_s": 2, "controller.leader_ttl_s": 2, "node.list_cache_mb": 0}


@pytest.fixture
def index(start_cluster, tmp_path):
    """Serves version 2, with version 1 on standby."""
    cluster = start_cluster(nodes=len(NODE_NAMES), settings=SETTINGS)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 10_000, dimension=16))
    for _ in range(2):
        index.build_version()
        index.check_queries()
    return index


def test_nodes_serve_without_etcd_controller_and_store(index):
    cluster = index.cluster
    with QueryLoad(index, NODE_NAMES[:2]) as load:
        cluster.kill("controller0")
        cluster.kill("etcd0")
        (cluster.directory / "store").rename(cluster.directory / "unreachable")
        load.wait_for_answers(2, count=1000)
        cluster.kill("node2")
        load.wait_for_answers(2, count=200)

        (cluster.directory / "unreachable").rename(cluster.directory / "store")
        cluster.start()
        index.admin.rollback(index.name)
        load.wait_for_answers(1)
    assert index.check_queries("node2") == 1


def test_rollback_needs_no_object_store(index):
    store = index.cluster.directory / "store"
    store.rename(index.cluster.directory / "unreachable")
    store.write_text("A file in place of the directory fails every request.")
    index.admin.rollback(index.name)
    assert index.check_queries() == 1


def test_node_that_missed_a_rollback_does_not_undo_it_for_a_client(index):
    index.cluster.pause("node0")
    epoch = index.admin.rollback(index.name).epoch
    index.wait_for_node_state("node0", "DOWN")
    index.cluster.pause("etcd0")
    index.cluster.resume("node0")
    client = index.cluster.connect("node0")

    def is_rolled_back():
        try:
            result = client.search(index.name, index.queries[0], 50, timeout=1, min_epoch=epoch)
        except (flashvec.UnavailableError, flashvec.DeadlineExceededError):
            return False
        assert (result.version, result.epoch) == (1, epoch)
        return True

    is_rolled_back()
    index.cluster.resume("etcd0")
    wait_until(is_rolled_back)
    index.wait_for_node_state("node0", "READY")


def test_catalog_is_restored_from_the_store_after_etcd_loses_its_data(index):
    cluster = index.cluster
    client = cluster.connect()
    index.admin.rollback(index.name)
    denied_ids = index.check_query(client, 0).ids[:5]
    old_epoch = index.admin.deny_ids(index.name, denied_ids).epoch

    with QueryLoad(index, NODE_NAMES) as load:
        cluster.kill("controller0")
        cluster.kill("etcd0")
        shutil.rmtree(cluster.directory / "etcd0" / "data")
        # The nodes first see an empty catalog.
        cluster.restart("etcd0", wait=False)
        load.wait_for_answers(1, count=1000)
        cluster.start()
        info = index.admin.get_index(index.name)
        assert info.epoch > old_epoch
        assert info.is_publication_held
        assert index.get_version_states() == {1: "SERVING", 2: "ROLLED_BACK"}
        assert not np.isin(index.check_query(client, 0, min_epoch=info.epoch).ids, denied_ids).any()

        index.admin.release(index.name)
        version = index.build_version()
        assert version > 2
        load.wait_for_answers(version)


def test_denylist_survives_the_loss_of_the_stored_catalog_and_of_one_state_directory(index):
    cluster = index.cluster
    denied_ids = index.check_query(cluster.connect(), 0).ids[:5]
    index.admin.deny_ids(index.name, denied_ids)
    cluster.stop()
    shutil.rmtree(cluster.directory / "store" / "catalog")
    shutil.rmtree(cluster.directory / "node0" / "state")
    cluster.start()
    assert not np.isin(index.check_query(cluster.connect("node0"), 0).ids, denied_ids).any()
    assert index.admin.deny_ids(index.name, [1 << 40]).denied_id_count == len(denied_ids) + 1


def get_node_revisions(cluster):
    """Returns the etcd revision of each node's record."""
    arguments = ("get", "--prefix", "/flashvec/serving/nodes/", "--write-out=json")
    entries = json.loads(cluster.run_etcdctl(*arguments).stdout)["kvs"]
    return np.array([entry["mod_revision"] for entry in entries])


@pytest.mark.parametrize("restart_count", [0, 2])
def test_nodes_keep_their_routes_when_etcd_returns_to_an_old_snapshot(index, restart_count):
    cluster = index.cluster
    save_etcd_snapshot(cluster)
    snapshot_revisions = get_node_revisions(cluster)
    version = index.build_version()
    for node_name in NODE_NAMES * restart_count:
        cluster.kill(node_name, signal.SIGTERM)
        cluster.restart(node_name)
        index.wait_for_node_state(node_name, "READY")
    index.check_queries()

    with QueryLoad(index, NODE_NAMES) as load:
        cluster.kill("controller0")
        restart_etcd_from_snapshot(cluster)
        wait_until(lambda: (get_node_revisions(cluster) != snapshot_revisions).all())
        load.wait_for_answers(version, count=1000)
        cluster.start()
        load.wait_for_answers(version)


def test_leader_restores_the_catalog_when_etcd_returns_to_a_snapshot_of_its_own_term(
    start_cluster, tmp_path
):
    cluster = start_cluster(nodes=1, settings={"controller.leader_ttl_s": 600})
    index = ServedIndex(cluster, generate_dataset(tmp_path, 10_000, dimension=16))
    index.build_version()
    save_etcd_snapshot(cluster)
    version = index.build_version()
    epoch = index.admin.get_index(index.name).epoch

    restart_etcd_from_snapshot(cluster)

    def get_epoch_if_available():
        with contextlib.suppress(flashvec.UnavailableError):
            return index.admin.get_index(index.name).epoch

    assert wait_until(get_epoch_if_available) >= epoch
    assert index.check_queries() == version


def test_cancelled_build_does_not_resume_from_an_etcd_snapshot(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=0, settings=SETTINGS)
    dataset = generate_dataset(tmp_path, 2000, dimension=16)
    admin = cluster.connect_admin()
    version = admin.start_build("items", dataset.base_path, "l2", k_range=(10, 10)).version
    save_etcd_snapshot(cluster)
    admin.cancel_build("items", version)

    cluster.kill("controller0")
    restart_etcd_from_snapshot(cluster)
    cluster.start(workers=1)

    with pytest.raises(flashvec.CancelledError, match="was cancelled"):
        admin.wait_for_build("items", version)
    assert not admin.get_index("items").versions
    assert cluster.build("items", dataset.base_path, k_range="10:10")["state"] == "published"


def test_failed_build_does_not_resume_from_an_etcd_snapshot(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=0, settings=SETTINGS)
    cluster.build("items", tmp_path / "base.fbin", k_range="10:10", detach=True)
    save_etcd_snapshot(cluster)
    cluster.start(workers=1)
    assert "base.fbin" in cluster.run_failing("attach", "items", 1)
    generate_dataset(tmp_path, 2000, dimension=16)

    cluster.kill("controller0")
    restart_etcd_from_snapshot(cluster)
    cluster.start()
    assert "returned to a snapshot" in cluster.run_failing("attach", "items", 1)


def test_published_build_is_not_reported_as_failed_after_an_etcd_snapshot(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=0, settings=SETTINGS)
    dataset = generate_dataset(tmp_path, 2000, dimension=16)
    admin = cluster.connect_admin()
    for _ in range(2):
        admin.start_build("items", dataset.base_path, "l2", k_range=(10, 10))
    save_etcd_snapshot(cluster)
    cluster.start(workers=1)
    admin.wait_for_build("items", 2)
    admin.rollback("items")

    cluster.kill("controller0")
    restart_etcd_from_snapshot(cluster)
    cluster.start()

    for version in (1, 2):
        assert cluster.run_json("attach", "items", version)["state"] == "published"
        cluster.run("verify", "items", version)
    assert cluster.get_versions_by_state("items")["serving"]["version"] == 1


def fill_etcd(cluster):
    def write_filler():
        return cluster.run_etcdctl("put", "filler", input="x" * (1 << 20), check=False).stderr

    wait_until(lambda: "database space exceeded" in write_filler())


def free_etcd_space(cluster):
    deletion = json.loads(cluster.run_etcdctl("del", "filler", "--write-out=json").stdout)
    cluster.run_etcdctl("compact", "--physical", deletion["header"]["revision"])
    cluster.run_etcdctl("defrag")
    cluster.run_etcdctl("alarm", "disarm")


def test_build_waits_while_etcd_is_full(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setitem(ENVIRONMENT, "ETCD_QUOTA_BACKEND_BYTES", str(8 << 20))
    cluster = start_cluster(nodes=1, workers=0)
    dataset = generate_dataset(tmp_path, 2000, dimension=16)
    cluster.build("items", dataset.base_path, k_range="10:10", detach=True)
    fill_etcd(cluster)
    cluster.start(workers=1)
    wait_until(lambda: "database space exceeded" in cluster.read_log("controller0"))

    free_etcd_space(cluster)
    assert cluster.run_json("attach", "items")["state"] == "published"


@pytest.mark.parametrize("node_count", [2, 3])
def test_restarted_node_serves_while_etcd_is_full(start_cluster, tmp_path, monkeypatch, node_count):
    monkeypatch.setitem(ENVIRONMENT, "ETCD_QUOTA_BACKEND_BYTES", str(8 << 20))
    cluster = start_cluster(nodes=node_count, workers=1, drives_per_node=1)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()
    cluster.kill("node1", signal.SIGTERM if node_count == 2 else signal.SIGKILL)
    fill_etcd(cluster)
    log_size = len(cluster.read_log("node1"))
    cluster.restart("node1", wait=False)
    wait_until(lambda: "holds a serving lease" in cluster.read_log("node1")[log_size:], 60)
    assert index.check_queries("node1") == 1
    if node_count == 2:
        # Its lease has no end, so its predecessor's shutdown must no longer count.
        cluster.pause("node1")
        free_etcd_space(cluster)
        assert "--force" in cluster.run_failing("remove-node", "node1")


def test_stopped_cluster_resumes_with_its_versions(index):
    index.cluster.stop()
    index.cluster.start()
    assert index.check_queries() == 2
    index.admin.rollback(index.name)
    assert index.check_queries() == 1
