"""Commands while one process cannot use the object store, and after the store has been replaced."""

import contextlib
import re
import signal

import pytest

import flashvec
from harness import generate_dataset, wait_until
from harness.served_index import ServedIndex
from serving_faults.proxied_cluster import ProxiedCluster

OPTIONS = {"workers": 1, "drives_per_node": 1}


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), 2000, dimension=16)


def test_standby_replaces_a_leader_that_cannot_write_to_the_store(tmp_path, dataset):
    with ProxiedCluster(tmp_path, nodes=1, controllers=2, **OPTIONS) as cluster:
        cluster.kill("controller1", signal.SIGTERM)
        index = ServedIndex(cluster, dataset)
        index.build_version()
        cluster.restart("controller1")
        cluster.make_store_read_only("controller0")

        def deny_id():
            with contextlib.suppress(flashvec.FlashvecError):
                return index.admin.deny_ids(index.name, [0]).denied_id_count == 1

        wait_until(deny_id, timeout=90)


def test_denials_do_not_each_wait_for_a_node_that_cannot_load_them(tmp_path, dataset):
    with ProxiedCluster(tmp_path, nodes=3, **OPTIONS) as cluster:
        index = ServedIndex(cluster, dataset)
        index.build_version()
        with cluster.disconnect_store("node2"):
            for denied_id in range(10):
                index.admin.deny_ids(index.name, [denied_id])
        assert 1 <= len(re.findall("node2 did not load", cluster.read_log("controller0"))) < 10


def test_documented_steps_replace_a_lost_store(start_cluster, dataset):
    cluster = start_cluster(nodes=2, **OPTIONS)
    index = ServedIndex(cluster, dataset)
    index.build_version()
    index.admin.deny_ids(index.name, [0])
    store = cluster.directory / "store"
    store.rename(cluster.directory / "lost-store")
    store.mkdir(exist_ok=True)
    address = cluster.read_config("controller0")["controller"]["address"]
    with (
        flashvec.AdminClient(address, failover_timeout=0) as admin,
        pytest.raises(flashvec.UnavailableError, match="create the object") as error,
    ):
        admin.deny_ids(index.name, [1])
    (store / "cluster-id").write_text(re.search(r"with the text (\w+)", str(error.value))[1])
    assert index.admin.deny_ids(index.name, [1]).denied_id_count == 2
    assert index.check_queries() == 1
    index.build_version(allow_space_change=True)
    version = index.build_version()
    cluster.kill("node0")
    cluster.restart("node0")
    assert index.check_queries("node0") == version
