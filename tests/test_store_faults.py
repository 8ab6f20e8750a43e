"""Commands while one process cannot use the object store, and after the store has been replaced."""

import contextlib
import re
import shutil
import signal

import pyarrow.fs
import pytest

import flashvec
from harness import generate_dataset, wait_until
from harness.denylist import pad_denial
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
        cluster.refuse_store_uploads("controller0")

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
                index.admin.deny_ids(index.name, pad_denial(denied_id))
        assert 1 <= len(re.findall("node2 did not load", cluster.read_log("controller0"))) < 10


def test_small_denials_need_no_store_and_combine_with_large_ones(tmp_path, dataset):
    with ProxiedCluster(tmp_path, nodes=3, **OPTIONS) as cluster:
        index = ServedIndex(cluster, dataset)
        index.build_version()
        client = cluster.connect()

        def search_ids():
            return client.search(index.name, dataset.base[0], 10, timeout=60).ids.tolist()

        def list_hidden_ranks():
            found_ids = search_ids()
            return [rank for rank, row_id in enumerate(ids) if row_id not in found_ids]

        ids = search_ids()[:4]
        with cluster.disconnect_store():
            index.admin.deny_ids(index.name, ids[:1])
            assert list_hidden_ranks() == [0]
        index.admin.deny_ids(index.name, pad_denial(ids[1]))
        info = index.admin.deny_ids(index.name, ids)
        assert info.denied_id_count == len(pad_denial(ids[1])) + 3
        assert list_hidden_ranks() == [0, 1, 2, 3]
        index.admin.allow_ids(index.name, ids[3:])
        assert list_hidden_ranks() == [0, 1, 2]
        index.admin.allow_ids(index.name, ids[:1])
        assert list_hidden_ranks() == [1, 2]


def test_documented_steps_replace_a_lost_store(start_cluster, dataset):
    cluster = start_cluster(nodes=2, **OPTIONS)
    index = ServedIndex(cluster, dataset)
    index.build_version()
    index.admin.deny_ids(index.name, pad_denial(0))
    denied_ids = pad_denial(1)
    store = cluster.directory / "store"
    store.rename(cluster.directory / "lost-store")
    store.mkdir(exist_ok=True)
    address = cluster.read_config("controller0")["controller"]["address"]
    with (
        flashvec.AdminClient(address, failover_timeout=0) as admin,
        pytest.raises(flashvec.UnavailableError, match="create the object") as error,
    ):
        admin.deny_ids(index.name, denied_ids)
    (store / "cluster-id").write_text(re.search(r"with the text (\w+)", str(error.value))[1])
    assert index.admin.deny_ids(index.name, denied_ids).denied_id_count == 2 * len(denied_ids)
    assert index.check_queries() == 1
    index.build_version(allow_space_change=True)
    version = index.build_version()
    cluster.kill("node0")
    cluster.restart("node0")
    assert index.check_queries("node0") == version


@pytest.mark.parametrize("keeps_manifest", [False, True])
def test_repeated_build_replaces_a_version_whose_objects_are_lost(
    start_cluster, dataset, keeps_manifest
):
    cluster = start_cluster(nodes=1, settings={"node.unload_grace_period_s": 1}, **OPTIONS)
    options = {"queries": dataset.learn_path, "k_range": "1:10", "allow_space_change": True}
    manifest_key = cluster.build("items", dataset.base_path, **options)["summary"]["manifest_key"]
    cluster.kill("node0")
    store = cluster.directory / "store"
    if keeps_manifest:
        keys = re.findall(rb"builds/[\w/-]+/output", (store / manifest_key).read_bytes())
        # An object with lists is named again for their group blocks.
        paths = [store / key.decode() for key in keys if keys.count(key) > 1]
        max(paths, key=lambda path: path.stat().st_size).unlink()
    else:
        (store / manifest_key).parent.parent.rename(cluster.directory / "lost-objects")
    shutil.rmtree(cluster.directory / "node0/state")
    cluster.restart("node0", wait=False)
    wait_until(lambda: "does not exist" in str(cluster.get_status()["nodes"]))
    cluster.build("items", dataset.base_path, **options)
    assert cluster.connect().search("items", dataset.queries[0], 10, timeout=60).version == 2


def test_drain_fails_if_the_replacement_cannot_load_a_shard(start_cluster, dataset):
    cluster = start_cluster(nodes=1, settings={"node.unload_grace_period_s": 1}, **OPTIONS)
    ServedIndex(cluster, dataset).build_version()
    (cluster.directory / "store/builds").rename(cluster.directory / "lost-objects")
    cluster.start(nodes=2, timeout_s=0)
    wait_until(lambda: "nodes node0, node1" in cluster.read_log("controller0"))
    wait_until(lambda: cluster.run("drain", "node0", detach=True, check=False).returncode == 0)
    error = cluster.run_failing("drain", "node0")
    assert "node1" in error
    assert "does not exist" in error


def test_garbage_is_collected_while_the_store_refuses_writes(tmp_path, dataset):
    with ProxiedCluster(
        tmp_path, nodes=1, settings={"controller.garbage_collection_interval_s": 1}, **OPTIONS
    ) as cluster:
        index = ServedIndex(cluster, dataset)
        index.build_version()

        def count_objects():
            selector = pyarrow.fs.FileSelector("builds", recursive=True, allow_not_found=True)
            return sum(info.is_file for info in cluster.store.get_file_info(selector))

        assert count_objects() > 0
        cluster.refuse_store_uploads("controller0")
        index.admin.drop_index(index.name)
        wait_until(lambda: count_objects() == 0, timeout=90)
