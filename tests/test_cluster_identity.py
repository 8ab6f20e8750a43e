"""No process merges, writes or deletes the state of another cluster or of an unmounted store."""

import json
import shutil

import numpy as np
import pytest

import flashvec
from harness import generate_dataset, run_command, wait_until
from harness.served_index import ServedIndex

SETTINGS = {"node.lease_ttl_s": 2, "controller.leader_ttl_s": 2}
OPTIONS = {"nodes": 2, "workers": 1, "drives_per_node": 1, "settings": SETTINGS}


class DeniedIndex(ServedIndex):
    """Serves version 1 with the nearest ids of query 0 denied."""

    def __init__(self, cluster, dataset):
        super().__init__(cluster, dataset)
        self.build_version()
        self.denied_ids = self.check_query(cluster.connect(), 0).ids[:5]
        self.admin.deny_ids(self.name, self.denied_ids)

    def check_intact(self):
        assert self.get_version_states() == {1: "SERVING"}
        self.cluster.run("verify", self.name)
        result = self.check_query(self.cluster.connect("node0"), 0)
        assert not np.isin(result.ids, self.denied_ids).any()


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def override_setting(cluster, process_name, section, key, value):
    """Returns a function that restores the process's configuration."""
    path = cluster.directory / process_name / "config.toml"
    text = path.read_text()
    path.write_text(f"{text}\n[{section}]\n{key} = {json.dumps(value, default=str)}\n")
    return lambda: path.write_text(text)


def get_status_error(cluster):
    address = cluster.read_config("controller0")["controller"]["address"]
    with flashvec.AdminClient(address, failover_timeout=0) as admin:
        try:
            admin.get_status()
        except flashvec.FlashvecError as error:
            return str(error)
    return ""


def wait_for_refusal(cluster, expected_text):
    def is_refused():
        error = get_status_error(cluster)
        assert error, "the controller leads"
        return expected_text in error

    wait_until(is_refused)


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), 2000, dimension=16)


@pytest.fixture(scope="module")
def staging(start_module_cluster, dataset):
    """A stopped cluster that has had more leaders, and has dropped its index `items`."""
    cluster = start_module_cluster(**OPTIONS)
    for _ in range(3):
        cluster.kill("controller0")
        cluster.start()
    ServedIndex(cluster, dataset).build_version()
    cluster.run("drop", "items")
    cluster.stop()
    return cluster


@pytest.fixture
def index(start_cluster, dataset):
    return DeniedIndex(start_cluster(**OPTIONS), dataset)


@pytest.mark.parametrize("setting", ["node.state_directory", "store.uri"])
def test_node_with_the_state_of_another_cluster_is_refused(index, staging, setting):
    cluster = index.cluster
    cluster.start(nodes=3, only=["node0"])
    if setting == "store.uri":
        override_setting(cluster, "node2", "store", "uri", staging.directory / "store")
    else:
        shutil.copytree(staging.directory / "node0/state", cluster.directory / "node2/state")
    cluster.restart("node2", wait=False)
    wait_until(lambda: setting in cluster.read_log("node2"), timeout=60)
    index.check_intact()
    index.admin.deny_ids(index.name, [0])


def test_controller_with_the_store_of_another_cluster_changes_neither(index, staging):
    cluster = index.cluster
    staging_files = read_files(staging.directory / "store")
    cluster.kill("controller0")
    restore = override_setting(cluster, "controller0", "store", "uri", staging.directory / "store")
    cluster.restart("controller0", wait=False)
    wait_until(
        lambda: "store.uri belongs to cluster" in cluster.read_log("controller0"), timeout=60
    )
    cluster.kill("controller0")
    restore()
    cluster.start()
    index.check_intact()
    assert read_files(staging.directory / "store") == staging_files


def test_workers_with_a_missing_empty_or_foreign_store_get_no_task(index, staging, tmp_path):
    cluster = index.cluster
    stores = {
        "worker1": tmp_path / "missing",
        "worker2": tmp_path,
        "worker3": staging.directory / "store",
    }
    staging_files = read_files(staging.directory / "store")
    cluster.start(workers=4, only=["worker0"])
    for name, store in stores.items():
        override_setting(cluster, name, "store", "uri", store)
    cluster.start()
    assert index.build_version() == index.check_queries()

    def list_refusing_workers():
        workers = cluster.get_status()["workers"]
        return {
            worker["id"]
            for worker in workers
            if worker["state"] == "quarantined" and "store.uri" in worker["last_error"]
        }

    wait_until(lambda: list_refusing_workers() == set(stores))
    assert read_files(staging.directory / "store") == staging_files
    assert list(tmp_path.iterdir()) == []


def test_second_cluster_does_not_take_over_the_store(index, start_cluster):
    store = index.cluster.directory / "store"
    second_cluster = start_cluster(**OPTIONS, store=store, timeout_s=0)
    wait_for_refusal(second_cluster, "If that is another cluster, correct store.uri")
    assert not list(second_cluster.directory.glob("node*/state/catalog"))
    index.cluster.kill("node0")
    index.cluster.start()
    index.check_intact()


def test_catalog_is_restored_after_the_loss_of_etcd_and_all_nodes(index):
    cluster = index.cluster
    cluster.stop()
    for directory in ("etcd0/data", "node0/state", "node1/state"):
        shutil.rmtree(cluster.directory / directory)
    cluster.restart("etcd0", "controller0", "node1", wait=False)
    wait_for_refusal(cluster, "remove-node NODE --force")
    wait_until(lambda: cluster.run_etcdctl("get", "/flashvec/serving/leases/node1").stdout)
    removal = cluster.spawn("remove-node", "node0", force=True)
    wait_for_refusal(cluster, "no answer from node node1")
    cluster.run("remove-node", "node1", force=True)
    assert removal.wait(timeout=120) == 0, removal.stderr.read()
    cluster.start()
    wait_until(lambda: all(shard.ready_nodes for shard in index.get_served_shards()))
    index.check_intact()
    assert index.build_version() > 2


def test_unmounted_store_and_empty_etcd_are_not_a_new_cluster(index):
    cluster, store = index.cluster, index.cluster.directory / "store"
    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd0/data")
    store.rename(cluster.directory / "share")
    cluster.restart("etcd0", "controller0", "worker0", wait=False)
    wait_for_refusal(cluster, "of store.uri is missing")
    assert not store.exists()
    (cluster.directory / "share").rename(store)
    cluster.start()
    index.check_intact()


def test_empty_store_is_written_only_once_it_has_the_cluster_id_and_then_whole(index, dataset):
    cluster, store = index.cluster, index.cluster.directory / "store"
    other_index = ServedIndex(cluster, dataset, "other")
    other_index.build_version()
    store.rename(cluster.directory / "share")
    store.mkdir(exist_ok=True)
    cluster.run("unpublish", "other")
    wait_until(lambda: "has no object cluster-id" in cluster.read_log("controller0"), timeout=60)
    assert read_files(store) == {}
    shutil.copy(cluster.directory / "share/cluster-id", store)
    wait_until(
        lambda: all((store / "catalog/indexes" / name).exists() for name in ("items", "other"))
    )


def test_controller_of_a_restored_backup_does_not_command_the_original_nodes(index, start_cluster):
    cluster = index.cluster
    copy = start_cluster(**OPTIONS, only=["etcd0"], timeout_s=0)
    copy.stop()
    cluster.pause("etcd0")
    for directory in ("etcd0/data", "store"):
        shutil.rmtree(copy.directory / directory, ignore_errors=True)
        run_command(
            "cp", "-a", cluster.directory / directory, copy.directory / directory, check=False
        )
    cluster.resume("etcd0")
    copy.restart("etcd0", "controller0", wait=False)
    wait_for_refusal(copy, "waits for the catalog to be saved on nodes node0, node1")
    index.check_intact()


def test_second_process_with_the_id_of_a_member_votes_only_after_its_removal(index):
    cluster = index.cluster
    cluster.pause("node1")
    index.wait_for_node_state("node1", "DOWN")
    cluster.start(nodes=3, only=["node0"])
    path = cluster.directory / "node2/config.toml"
    path.write_text(path.read_text().replace("'node2'", "'node1'"))
    cluster.restart("node2", wait=False)
    wait_until(lambda: index.get_node("node1").pid == cluster.get_pid("node2"))
    assert "node.id node1 belongs to the member" in cluster.run_failing("deny", index.name, 0)
    cluster.run("remove-node", "node1", force=True)
    cluster.run("deny", index.name, 0)
    cluster.kill("node1")
    index.wait_for_node_state("node1", "READY")
    assert index.check_queries("node2") == 1
