"""A write changes only what it contains, also when a build replays it on a newer export."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec

ROW_COUNT = 1000
IDS = np.arange(ROW_COUNT)
VECTORS = np.random.default_rng(1).standard_normal((ROW_COUNT, 16), np.float32)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1)


def build_export(cluster, index, columns, **options):
    path = cluster.directory / "export.parquet"
    pq.write_table(pa.table({"id": IDS, "embedding": list(VECTORS)} | columns), path)
    options |= {"metric": "l2", "k_range": f"10:{2 * ROW_COUNT}", "encoding": "raw"}
    cluster.run_json("build", index, input=path, **options)


def search_all_ids(client, index, **options):
    return set(client.search(index, VECTORS[0], 2 * ROW_COUNT, timeout=60, **options).ids.tolist())


def test_new_model_keeps_rows_that_were_deleted_and_upserted_under_another_tag(cluster):
    build_export(cluster, "models", {}, model_tag="old")
    client = cluster.connect()
    client.delete("models", IDS[:50])
    client.upsert("models", IDS[10:50], VECTORS[10:50])
    client.delete("models", IDS[10:20])
    options = {"model_tag": "new", "allow_missing_upserts": True}
    build_export(cluster, "models", {"embedding": list(VECTORS[::-1])}, **options)
    for model_tag in ("old", "new"):
        assert search_all_ids(client, "models", model_tag=model_tag) == set(range(20, ROW_COUNT))


def test_upserted_rows_get_an_attribute_that_the_export_adds(cluster):
    build_export(cluster, "shop", {"price": IDS}, attribute_columns="price")
    client = cluster.connect()
    client.upsert("shop", [1, 2, ROW_COUNT], VECTORS[:3], attributes={"price": [-1, None, -1]})
    columns = {"price": IDS, "country": ["us"] * ROW_COUNT}
    build_export(cluster, "shop", columns, attribute_columns="price,country")
    assert search_all_ids(client, "shop", filter={"country": "us"}) == set(range(ROW_COUNT))
    assert search_all_ids(client, "shop", filter={"price": {"$lt": 0}}) == {1, ROW_COUNT}
    assert search_all_ids(client, "shop", filter={"price": 2}) == set()


def test_written_rows_get_the_values_of_an_export_that_changes_a_type(cluster):
    build_export(cluster, "types", {"brand": IDS}, attribute_columns="brand")
    client = cluster.connect()
    client.upsert("types", [1], VECTORS[:1], attributes={"brand": [7]})
    client.update("types", [2], attributes={"brand": [7]})
    build_export(cluster, "types", {"brand": ["b7"] * ROW_COUNT}, allow_schema_change=True)
    assert search_all_ids(client, "types", filter={"brand": "b7"}) == set(range(ROW_COUNT))


def test_rollback_returns_to_the_previous_build_after_a_rebuilt_one_is_published(cluster):
    build_export(cluster, "items", {})
    build_export(cluster, "items", {"id": IDS + ROW_COUNT})
    client = cluster.connect()
    client.upsert("items", [1], VECTORS[:1])
    for command in (["rebuild", "items"], ["publish", "items", 2], ["rollback", "items"]):
        cluster.run(*command)
    assert search_all_ids(client, "items") == set(range(ROW_COUNT))


@pytest.mark.parametrize(
    ("index", "ids", "accepted_id", "refused_id"),
    [
        ("large", np.uint64(IDS) + np.uint64(2**63), 5, -5),
        ("small", IDS, 2**64 - 1, -5),
        ("signed", IDS - 500, -(2**63), 2**64 - 5),
    ],
)
def test_upsert_cannot_change_the_id_type(cluster, index, ids, accepted_id, refused_id):
    build_export(cluster, index, {"id": ids})
    client = cluster.connect()
    client.upsert(index, [accepted_id], VECTORS[:1])
    with pytest.raises(flashvec.InvalidArgumentError, match=f"row 1, ids: id {refused_id} "):
        client.upsert(index, [7000, refused_id], VECTORS[:2])
    assert search_all_ids(client, index) == {*ids.tolist(), accepted_id}
