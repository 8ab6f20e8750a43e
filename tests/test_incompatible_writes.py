"""A version that cannot hold an acknowledged write is served only with an option."""

import contextlib
import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec
from build_faults.messages import parse_message
from harness import wait_until
from harness.exports import build_export
from test_model_changes import IDS, ROW_COUNT, assert_vectors, embed

VECTORS = embed(1, IDS)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, workers=1, settings={"controller.auto_compaction": False})


@pytest.mark.parametrize("is_build_repeated", [False, True])
def test_value_of_the_wrong_type_for_an_added_attribute_is_not_served_as_null(
    cluster, is_build_repeated
):
    index, attributes = f"typed{is_build_repeated:d}", {"price": IDS, "stock": IDS}
    build_export(cluster, index, IDS, VECTORS, {"price": IDS})
    client = cluster.connect()
    cluster.kill("worker0")
    try:
        build_export(cluster, index, IDS, VECTORS, attributes, as_of_revision=0, detach=True)
        client.update(index, [1], {"stock": [5]}, timeout=60)
        client.update(index, [2, 3], {"stock": ["many", None]})
        client.upsert(index, [4], VECTORS[4:5], {"stock": [0.5]})
    finally:
        cluster.start()
    error = cluster.run_failing("attach", index, 2)
    if is_build_repeated:
        options = {"as_of_revision": 0, "check": False}
        error = build_export(cluster, index, IDS, VECTORS, attributes, **options).stderr
    assert "lacks 2 rows, such as id 2," in error

    client.update(index, [2, 4], {"stock": [7, 8]})
    cluster.run("publish", index, 2 + is_build_repeated)
    rows = client.get(index, IDS[:5], timeout=60)
    assert rows.attributes["stock"].tolist() == [0, 5, 7, None, 8]


def test_change_to_cosine_drops_no_upserted_zero_vector(cluster):
    build_export(cluster, "zero", IDS, VECTORS)
    client = cluster.connect()
    client.upsert("zero", [7, ROW_COUNT], np.zeros((2, VECTORS.shape[1])))
    options = {"metric": "cosine", "allow_schema_change": True, "as_of_revision": 0}
    build = build_export(cluster, "zero", IDS, VECTORS, check=False, **options)
    assert "lacks 2 rows, such as id 7," in build.stderr
    client.delete("zero", [7])
    client.upsert("zero", [ROW_COUNT], VECTORS[:1])
    cluster.run("publish", "zero", 2, allow_schema_change=True)


def test_rollback_to_cosine_drops_no_upserted_zero_vector(cluster):
    build_export(cluster, "cosine", IDS, VECTORS, metric="cosine")
    build_export(cluster, "cosine", IDS, VECTORS, allow_schema_change=True)
    cluster.connect().upsert("cosine", [7], np.zeros((1, VECTORS.shape[1])))
    assert "lacks 1 rows, such as id 7," in cluster.run_failing("rollback", "cosine")


def test_rollback_across_a_space_change_counts_the_rows_that_it_lacks(cluster):
    build_export(cluster, "spaces", IDS, VECTORS)
    build_export(cluster, "spaces", IDS, embed(2, IDS), allow_space_change=True)
    new_ids = ROW_COUNT + np.arange(37)
    client, admin = cluster.connect(), cluster.connect_admin()
    client.upsert("spaces", new_ids, embed(2, new_ids))
    assert "lacks 37 rows" in cluster.run_failing("rollback", "spaces")
    client.delete("spaces", new_ids[:7])
    with pytest.raises(flashvec.FailedPreconditionError, match="lacks 30 rows"):
        admin.rollback("spaces")
    assert_vectors(client, "spaces", new_ids[7:], embed(2, new_ids[7:]))
    admin.rollback("spaces", allow_missing_upserts=True)
    assert_vectors(client, "spaces", IDS, VECTORS)


def test_rollback_across_a_space_change_needs_no_option_without_upserts(cluster):
    build_export(cluster, "deletes", IDS, VECTORS)
    build_export(cluster, "deletes", IDS, embed(2, IDS), allow_space_change=True)
    cluster.connect().delete("deletes", [7])
    cluster.run("rollback", "deletes")


def build_version_without_stock(cluster, index):
    """Returns a client. Only version 1, the rollback version, has the attribute `stock`."""
    build_export(cluster, index, IDS, VECTORS, {"price": IDS, "stock": IDS})
    client = cluster.connect()
    # This upsert could have set `stock`, and is not counted.
    revision = client.upsert(index, [1], VECTORS[1:2], {"price": [1]})
    options = {"allow_schema_change": True, "as_of_revision": revision}
    build_export(cluster, index, IDS, VECTORS, {"price": IDS}, **options)
    return client


def test_rollback_counts_the_upserts_without_an_attribute_that_it_restores(cluster):
    client = build_version_without_stock(cluster, "restored")
    client.upsert("restored", [7, 8], VECTORS[7:9], {"price": [1, 1]})
    assert "lacks 2 rows, such as id 7," in cluster.run_failing("rollback", "restored")
    cluster.run("rollback", "restored", allow_missing_upserts=True)
    client.update("restored", [7, 8], {"stock": [3, 4]}, timeout=60)
    assert client.get("restored", [7, 8], timeout=60).attributes["stock"].tolist() == [3, 4]


def test_rollback_that_restores_an_attribute_needs_no_option_without_upserts(cluster):
    client = build_version_without_stock(cluster, "updated")
    client.update("updated", [7], {"price": [1]})
    cluster.run("rollback", "updated")
    assert client.get("updated", [7], timeout=60).attributes["stock"].tolist() == [7]


def test_rollback_counts_the_values_that_the_earlier_type_of_an_attribute_cannot_hold(cluster):
    build_export(cluster, "retyped", IDS, VECTORS, {"price": IDS})
    build_export(cluster, "retyped", IDS, VECTORS, {"price": IDS + 0.5}, allow_schema_change=True)
    client = cluster.connect()
    client.update("retyped", [6, 7, 8], {"price": [1.0, 1.5, 2.5]})
    assert "lacks 2 rows, such as id 7," in cluster.run_failing("rollback", "retyped")
    client.update("retyped", [7, 8], {"price": [2.0, None]})
    cluster.run("rollback", "retyped")
    rows = client.get("retyped", [6, 7, 8], timeout=60)
    assert rows.attributes["price"].tolist() == [1, 2, None]


@contextlib.contextmanager
def block_loading(cluster, version):
    """Replaces the object with the lists of `version` by a FIFO, which a node cannot open."""
    store = cluster.directory / "store"
    versions = cluster.connect_admin().get_index("items").versions
    (key,) = (each.summary.manifest_key for each in versions if each.version == version)
    manifest = parse_message("flashvec.pb.VersionManifest", (store / key).read_bytes())
    path = store / manifest.partitions[0].lists.key
    hidden_path = path.rename(cluster.directory / "lists")
    os.mkfifo(path)
    try:
        yield
    finally:
        fifo_path = cluster.directory / "fifo"
        fifo_path.hardlink_to(path)
        hidden_path.rename(path)
        os.close(os.open(fifo_path, os.O_RDWR))


@pytest.mark.parametrize(
    ("change", "allows_loss"), [("space", False), ("cosine", False), ("space", True)]
)
def test_upsert_that_a_loading_version_cannot_hold_is_refused(start_cluster, change, allows_loss):
    cluster = start_cluster(nodes=1, workers=1)
    build_export(cluster, "items", IDS, VECTORS)
    client = cluster.connect()
    vector = VECTORS[7:8] * (change == "space")
    first_revision = client.upsert("items", [7], vector, request_id="first", timeout=60)
    options = {"allow_schema_change": True, "allow_space_change": change == "space"}
    build_options = {"as_of_revision": client.delete("items", [7]), "no_publish": True}
    ids, model, metric = np.delete(IDS, 7), *((2, "l2") if change == "space" else (1, "cosine"))
    build_export(cluster, "items", ids, embed(model, ids), metric=metric, **options | build_options)
    with block_loading(cluster, 2):
        job = cluster.spawn("publish", "items", 2, allow_missing_upserts=allows_loss, **options)
        wait_until(lambda: "loading" in cluster.get_versions_by_state("items"))
        assert client.upsert("items", [7], vector, request_id="first") == first_revision
        client.delete("items", [8])
        if allows_loss:
            client.upsert("items", [9], vector)
        else:
            with pytest.raises(flashvec.FailedPreconditionError, match="switching to version 2"):
                client.upsert("items", [9], vector)
    assert job.wait(60) == 0
    client.upsert("items", [9], embed(model, [7]), timeout=60)
    assert_vectors(client, "items", [9], embed(model, [7]))


def publish_two_spaces_with_one_id(cluster):
    """Like those of release 0.5.0, the versions of concurrent first builds have one space id."""
    cluster.kill("worker0")
    try:
        for model in (1, 2):
            path = cluster.directory / f"mixed{model}.parquet"
            pq.write_table(pa.table({"id": IDS, "embedding": list(embed(model, IDS))}), path)
            options = {"metric": "l2", "k_range": "10:100", "encoding": "raw", "detach": True}
            cluster.run("build", "mixed", input=path, no_publish=True, **options)
    finally:
        cluster.start()
    for version in (1, 2):
        cluster.run("attach", "mixed", version)
        cluster.run("publish", "mixed", version, allow_space_change=True)


def test_rollback_counts_the_upserts_that_reached_a_standby_of_another_model(cluster):
    publish_two_spaces_with_one_id(cluster)
    cluster.connect().upsert("mixed", [7, 8], embed(2, [7, 8], edition=1), timeout=60)
    assert "lacks 2 rows, such as id 7," in cluster.run_failing("rollback", "mixed")


def test_new_export_of_the_served_tag_leaves_a_pair_of_upserts_complete(cluster):
    build_export(cluster, "pairs", IDS, VECTORS, model_tag="v1")
    build_export(cluster, "pairs", IDS, embed(2, IDS), model_tag="v2", no_publish=True)
    client = cluster.connect()
    client.upsert("pairs", IDS[:20], embed(2, IDS[:20]), model_tag="v2")
    revision = client.upsert("pairs", IDS[:20], VECTORS[:20], model_tag="v1")
    build_export(cluster, "pairs", IDS, VECTORS, model_tag="v1", as_of_revision=revision)
    cluster.run("publish", "pairs", 2)
