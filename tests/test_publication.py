"""Publication, rollback, model tags and the denylist, on a running cluster."""

import os
import re

import numpy as np
import pytest

import flashvec
from harness import generate_dataset, wait_until
from harness.served_index import ID_STRIDE, K, QueryLoad, ServedIndex

NODE_NAMES = ("node0", "node1", "node2")


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), 10_000, dimension=16)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=len(NODE_NAMES))


@pytest.fixture
def index(cluster, dataset, request):
    return ServedIndex(cluster, dataset, request.node.name[5:60])


def sum_assigned_bytes(admin):
    return sum(node.drive_assigned_bytes for node in admin.get_status().nodes)


def test_fifty_switches_and_rollbacks_under_load(index):
    index.build_version()
    index.build_version()
    with QueryLoad(index, (None, *NODE_NAMES)) as load:
        for _ in range(50):
            index.admin.rollback(index.name)
            load.wait_for_answers(1, count=1)
            index.admin.publish(index.name, 2)
            load.wait_for_answers(2, count=1)
    assert index.admin.get_index(index.name).epoch == 102


def test_new_versions_load_and_replace_old_ones_under_load(index):
    index.build_version()
    with QueryLoad(index, NODE_NAMES) as load:
        for _ in range(2):
            load.wait_for_answers(index.build_version())
    assert index.get_version_states() == {1: "STORED", 2: "STANDBY", 3: "SERVING"}


def test_rollback_holds_automatic_publication_until_release(index):
    index.build_version()
    index.build_version()
    index.cluster.run("rollback", index.name)
    assert "already rolled back" in index.cluster.run_failing("rollback", index.name)
    with pytest.raises(flashvec.FailedPreconditionError, match="holds automatic publication"):
        index.build_version()
    assert index.get_version_states() == {1: "SERVING", 2: "ROLLED_BACK", 3: "STORED"}
    assert index.check_queries() == 1

    index.cluster.run("release", index.name)
    assert index.build_version() == index.check_queries() == 4


def test_unpublished_version_is_not_served(index):
    version = index.build_version(publish=False)
    with pytest.raises(flashvec.NotFoundError):
        index.check_queries()
    assert "no version 7" in index.cluster.run_failing("publish", index.name, 7)
    index.cluster.run("publish", index.name, version)
    assert index.check_queries() == version


def test_both_model_tags_are_served_during_a_rollover(index):
    index.build_version(model_tag="old")
    with QueryLoad(index, model_tag="old") as load:
        index.build_version(model_tag="new")
        load.wait_for_answers(1)
    assert index.check_queries(model_tag="new") == 2
    assert index.check_queries() == 1
    with pytest.raises(flashvec.FailedPreconditionError, match='serves "new", "old"'):
        index.check_queries(model_tag="other")

    index.admin.set_default(index.name, "new")
    index.admin.unpublish(index.name, "old")
    with pytest.raises(flashvec.FailedPreconditionError):
        index.check_queries(model_tag="old")
    assert index.check_queries() == 2

    assert index.get_version_states() == {1: "STORED", 2: "SERVING"}
    index.cluster.run("unpublish", index.name, model_tag="old", delete_versions=True)
    assert index.get_version_states() == {2: "SERVING"}


def test_denylist_of_a_million_ids_outlives_versions(index):
    index.build_version()
    client = index.cluster.connect()
    nearest_ids = index.check_query(client, 0).ids[:10]
    # Version 2 has the same vectors, under the ids of version 1 plus ID_STRIDE.
    denied_ids = np.concatenate([nearest_ids, nearest_ids + ID_STRIDE])
    filler_ids = np.arange(1_000_000 - len(denied_ids), dtype=np.uint64) + 2**63

    with QueryLoad(index, NODE_NAMES) as load:
        info = index.admin.deny_ids(index.name, np.concatenate([denied_ids, filler_ids]))
        load.wait_for_answers(1)
    assert (info.denied_id_count, info.denylist_revision) == (1_000_000, 1)
    assert not np.isin(index.check_query(client, 0, min_epoch=info.epoch).ids, denied_ids).any()
    with pytest.raises(flashvec.InvalidArgumentError, match="limit is 1000000"):
        index.admin.deny_ids(index.name, [5])

    index.build_version()
    result = index.check_query(client, 0)
    assert (result.version, result.denylist_revision) == (2, 1)
    assert not np.isin(result.ids, denied_ids).any()

    info = index.admin.allow_ids(index.name, denied_ids)
    assert np.isin(index.check_query(client, 0, min_epoch=info.epoch).ids, denied_ids).any()


def test_dropped_index_frees_its_drives_and_continues_its_epoch(index):
    index.build_version()
    client = index.cluster.connect()
    epoch = index.check_query(client, 0).epoch
    own_bytes = 2 * sum(shard.list_bytes for shard in index.get_served_shards())
    other_bytes = sum_assigned_bytes(index.admin) - own_bytes

    index.cluster.run("drop", index.name)
    with pytest.raises(flashvec.NotFoundError):
        index.check_query(client, 0)
    wait_until(lambda: sum_assigned_bytes(index.admin) <= other_bytes)

    assert index.build_version() == 2
    assert index.check_query(client, 0).epoch > epoch


def test_status_says_whether_recall_was_verified_on_real_queries(index, dataset):
    index.build_version()
    assert "base vectors only" in index.cluster.run("versions", index.name).stdout
    index.build_version(queries=dataset.learn_path)
    recalls = [version.summary.recall for version in index.admin.get_index(index.name).versions]
    assert [recall.is_verified_on_base_vectors_only for recall in recalls] == [True, False]
    assert [result.k for result in recalls[1].results] == [K]


@pytest.mark.parametrize("name", ["../outside", "a/b", ".", "x" * 65])
def test_names_that_are_not_one_path_component_are_refused(cluster, dataset, name):
    admin = cluster.connect_admin()
    for call in (
        lambda: admin.start_build(name, dataset.base_path, "l2"),
        lambda: admin.start_build("valid", dataset.base_path, "l2", model_tag=name),
        lambda: admin.rollback(name),
        lambda: admin.deny_ids(name, [1]),
        lambda: admin.drop_index(name),
        lambda: cluster.connect().search(name, dataset.queries[0], K, timeout=60),
    ):
        with pytest.raises(flashvec.InvalidArgumentError):
            call()


def test_version_with_a_corrupt_object_is_refused(index):
    index.build_version()
    version = index.build_version(publish=False)
    manifest_key = index.admin.get_index(index.name).versions[-1].summary.manifest_key
    store = index.cluster.directory / "store"
    manifest = (store / manifest_key).read_bytes()
    keys = re.findall(rb"builds/[\w/-]+/output", manifest)
    # An object with lists is named again for their group blocks.
    keys = [key for key in keys if keys.count(key) > 1]
    largest_path = max((store / key.decode() for key in keys), key=os.path.getsize)
    contents = bytearray(largest_path.read_bytes())
    contents[len(contents) // 2] ^= 1
    largest_path.write_bytes(contents)

    with QueryLoad(index) as load:
        assert "no replica can load it" in index.cluster.run_failing("publish", index.name, version)
        load.wait_for_answers(1)
    assert index.get_version_states() == {1: "SERVING", 2: "STORED"}


def test_too_little_drive_space_is_refused_and_serving_continues(start_cluster, tmp_path):
    dataset = generate_dataset(tmp_path, 25_000, dimension=16)
    # These drives have no space for the id index, like those below.
    index = ServedIndex(start_cluster(drives_per_node=1, drive_size_mb=16), dataset, "size_probe")
    # With precise lists, a version would shrink to fit the small drives below.
    index.build_version(omit_precise_lists=True)
    list_bytes = sum(shard.list_bytes for shard in index.get_served_shards())
    # Each of the two nodes has room for two versions, but not for three.
    drive_size_mb = int(2.9 * list_bytes) >> 20
    assert drive_size_mb << 20 > 2.1 * list_bytes
    settings = {"node.unload_grace_period_s": 1}
    cluster = start_cluster(drives_per_node=1, drive_size_mb=drive_size_mb, settings=settings)
    index = ServedIndex(cluster, dataset)
    index.build_version(omit_precise_lists=True)
    index.build_version(omit_precise_lists=True)

    with QueryLoad(index) as load:
        with pytest.raises(flashvec.ResourceExhaustedError, match="too little drive space"):
            index.build_version(omit_precise_lists=True)
        load.wait_for_answers(2)
        # Version 3 then needs the extents of version 1, once its grace period has passed.
        index.admin.publish(index.name, 3, discard_rollback_version=True)
        load.wait_for_answers(3)
    assert index.get_version_states() == {1: "STORED", 2: "STANDBY", 3: "SERVING"}
