"""The request id, result and objects of a build across `drop`, `cancel` and lost catalog data."""

import json
import re

import pytest

import flashvec
from harness import generate_dataset, wait_until
from harness.denylist import pad_denial
from harness.etcd_data import restart_etcd_empty, restart_etcd_from_snapshot, save_etcd_snapshot

SETTINGS = {"controller.leader_ttl_s": 2, "controller.garbage_collection_interval_s": 0.5}


@pytest.fixture(scope="module")
def options(tmp_path_factory):
    dataset = generate_dataset(tmp_path_factory.mktemp("dataset"), 2000, dimension=16)
    return {
        "input": dataset.base_path,
        "metric": "l2",
        "k_range": "10:10",
        "recall_target": 0.8,
        "encoding": "raw",
    }


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, workers=1, settings=SETTINGS)


def has_objects(cluster, prefix):
    return any(names for _, _, names in (cluster.directory / "store" / prefix).walk())


def test_repeated_build_does_not_recreate_a_dropped_index(cluster, options):
    cluster.run("build", "items", request_id="finished", **options)
    cluster.kill("worker0")
    cluster.run("build", "items", request_id="running", detach=True, **options)
    cluster.run("drop", "items")
    cluster.start()
    cluster.run_failing("attach", "items", 2)

    assert cluster.run_json("build", "items", request_id="finished", **options)["version"] == 1
    assert "dropped" in cluster.run_failing("build", "items", request_id="running", **options)
    assert not cluster.get_status()["indexes"]


@pytest.mark.parametrize("has_snapshot", [True, False])
def test_cancelled_build_stays_cancelled_after_an_etcd_restore(cluster, options, has_snapshot):
    cluster.kill("worker0")
    cluster.run("build", "items", request_id="bad", detach=True, **options)
    if has_snapshot:
        save_etcd_snapshot(cluster)
    cluster.run("cancel", "items", 1)
    cluster.kill("controller0")
    (restart_etcd_from_snapshot if has_snapshot else restart_etcd_empty)(cluster)
    cluster.start()
    for _ in range(2):
        assert "was cancelled" in cluster.run_failing("build", "items", request_id="bad", **options)


def test_request_id_keeps_its_arguments_and_result_after_the_loss_of_etcd(cluster, options):
    cluster.run("build", "items", request_id="day-1", **options)
    cluster.run("recalibrate", "items")
    cluster.kill("controller0")
    restart_etcd_empty(cluster)
    cluster.start()
    error = cluster.run_failing("build", "items", request_id="day-1", copies=2, **options)
    assert "other arguments" in error
    build = cluster.run_json("build", "items", request_id="day-1", **options)
    assert (build["version"], build["state"]) == (1, "published")


def test_build_reports_a_publication_that_outlives_the_data_of_etcd(start_cluster, options):
    settings = {"node.lease_ttl_s": 60, "controller.publication_straggler_timeout_s": 600}
    cluster = start_cluster(nodes=3, workers=1, settings=settings)
    cluster.pause("node2")
    process = cluster.spawn("build", "items", **options)
    wait_until(
        lambda: re.search("loading|serving", cluster.run("versions", "items", check=False).stdout)
    )
    restart_etcd_empty(cluster)
    cluster.resume("node2")
    output, error = process.communicate(timeout=300)
    assert process.returncode == 0, error
    assert json.loads(output)["state"] == "published"
    assert cluster.run_json("versions", "items")["default_version"] == 1


def test_recalibration_and_rebuild_refuse_settings_that_they_would_ignore(cluster, options):
    cluster.run("build", "items", **options)
    admin = cluster.connect_admin()
    settings = {"recall_target": 0.9, "max_k": 20, "copies": 2, "shard_count": 2}
    for name, value in settings.items():
        with pytest.raises(flashvec.InvalidArgumentError, match=f"{name} is {value}, but"):
            admin.recalibrate("items", **{name: value})
    with pytest.raises(flashvec.InvalidArgumentError, match=r"version 1, which is 0\.8"):
        admin.build("items", "/unused", "l2", rebuild=True, recall_target=0.97)

    assert admin.recalibrate("items", recall_target=0.8, use_raw_encoding=True).version == 2
    assert admin.reshard("items", shard_count=2).version == 3
    for mode in ("recalibrate", "rebuild"):
        assert not admin.build("items", "/unused", "l2", **{mode: True}).input


def test_rebuild_refuses_input_options_that_it_would_ignore(cluster, tmp_path):
    rows = generate_dataset(tmp_path, 2000, dimension=16).base.tolist()
    path = tmp_path / "items.jsonl"
    records = ({"id": i, "embedding": row, "a": i % 2, "b": i % 3} for i, row in enumerate(rows))
    path.write_text("\n".join(map(json.dumps, records)))
    admin = cluster.connect_admin()
    settings = {
        "k_range": (10, 10),
        "recall_target": 0.8,
        "use_raw_encoding": True,
        "id_column": "id",
    }
    admin.build("items", path, "l2", attribute_columns=["a", "b"], **settings)
    arguments_by_field = {
        "attribute_columns": {"attribute_columns": ["price"]},
        "selective_attribute": {"selective_attribute": "a"},
        "use_row_index_ids": {"row_index_ids": True},
        "file_order": {"file_order": "numeric"},
        "ids_file": {"ids": "/unused"},
        "id_column": {"id_column": "a"},
        "embedding_column": {"embedding_column": "other"},
    }
    for mode in ("recalibrate", "rebuild"):
        for field, arguments in arguments_by_field.items():
            with pytest.raises(flashvec.InvalidArgumentError, match=f"{field} is .*, but"):
                admin.build("items", path, "l2", **arguments, **{mode: True})
    with pytest.raises(flashvec.InvalidArgumentError, match="reshard is true, but"):
        admin.build("items", path, "l2", rebuild=True, reshard=True)

    settings |= {"attribute_columns": ["b", "a"], "allow_incomplete_export": True}
    assert admin.build("items", path, "l2", rebuild=True, **settings).version == 2


def test_rebuild_keeps_the_shard_count(cluster, options):
    def rebuild_and_count_shards():
        cluster.run("rebuild", "items")
        return len(cluster.get_versions_by_state("items")["serving"]["shards"])

    cluster.run("build", "items", shards=3, partition_vectors=200, **options)
    assert rebuild_and_count_shards() == 3
    cluster.run("reshard", "items", shards=4)
    assert rebuild_and_count_shards() == 4


def test_build_starts_after_the_store_has_lost_the_denylist(start_cluster, options):
    cluster = start_cluster(nodes=1, workers=1)
    cluster.run("build", "items", **options)
    cluster.run("deny", "items", *pad_denial(17))
    (cluster.directory / "store/catalog/denylists").rename(cluster.directory / "lost")
    assert cluster.run_json("build", "items", **options)["state"] == "published"


def test_collects_the_denylist_of_an_index_that_was_dropped_without_the_store(cluster, options):
    cluster.run("build", "items", **options)
    cluster.run("deny", "items", *pad_denial(17))
    directory = cluster.directory / "store/catalog/denylists"
    unreachable_directory = directory.rename(cluster.directory / "unreachable")
    cluster.run("drop", "items")
    unreachable_directory.rename(directory)
    wait_until(lambda: not has_objects(cluster, "catalog/denylists"))


def test_missing_manifest_protects_only_the_objects_that_it_may_refer_to(cluster, options):
    cluster.run("build", "damaged", **options)
    manifest_key = cluster.run_json("recalibrate", "damaged")["summary"]["manifest_key"]
    cluster.kill("controller0")
    manifest_path = cluster.directory / "store" / manifest_key
    backup_path = manifest_path.rename(cluster.directory / "manifest")
    cluster.start()
    cluster.run("build", "items", **options)
    cluster.run("drop", "items")
    wait_until(lambda: not has_objects(cluster, "builds/items"))
    backup_path.rename(manifest_path)
    cluster.run("verify", "damaged")


def test_collects_the_objects_of_a_build_that_etcd_has_lost(cluster, options):
    cluster.run("build", "items", **options)
    # The controller copies the denylist below the prefix of each new build.
    cluster.run("deny", "items", *pad_denial(17))
    cluster.kill("worker0")
    cluster.run("build", "items", detach=True, **options)
    (object_prefix,) = cluster.directory.glob("store/builds/items/2-*")
    cluster.kill("controller0")
    restart_etcd_empty(cluster)
    assert has_objects(cluster, object_prefix)
    cluster.start()
    wait_until(lambda: not has_objects(cluster, object_prefix))
    cluster.run("verify", "items")
