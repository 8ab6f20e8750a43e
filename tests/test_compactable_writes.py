"""Whatever a write acknowledges can be compacted, and built from an export."""

import json

import numpy as np
import pyarrow as pa
import pytest

import flashvec
from harness import wait_until
from harness.exports import build_export

ROW_COUNT = 1000
IDS = np.arange(ROW_COUNT)
VECTORS = np.random.default_rng(1).standard_normal((ROW_COUNT, 16), np.float32)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, settings={"controller.auto_compaction": False})


def get_values(client, index, name, ids):
    return client.get(index, ids, timeout=60).attributes[name].tolist()


def test_long_lists_exceed_neither_the_flash_budget_nor_the_list_size(cluster):
    options = {"selective_attribute": "tags", "list_bytes": 4096}
    build_export(cluster, "tags", IDS, VECTORS, {"tags": [[i % 50] for i in IDS]}, **options)
    client = cluster.connect()
    tags = [list(range(i, i + 256)) for i in IDS]
    revision = client.upsert("tags", IDS, VECTORS, {"tags": tags})
    assert "ordinary attribute" in " ".join(cluster.run_json("rebuild", "tags")["warnings"])
    assert get_values(client, "tags", "tags", [7]) == [tags[7]]
    options = {"selective_attribute": "tags", "as_of_revision": revision}
    build_export(cluster, "tags", IDS, VECTORS, {"tags": tags}, **options)
    result = client.search("tags", VECTORS[0], 10, filter={"tags": 3}, timeout=60)
    assert set(result.ids.tolist()) == {0, 1, 2, 3}


def test_strings_may_exceed_the_worker_memory(cluster):
    names = [f"u{number}" for number in range(9)]
    attributes = {name: ["first"] * ROW_COUNT for name in names}
    build_export(cluster, "urls", IDS, VECTORS, attributes, worker_memory_mb=224)
    client = cluster.connect()
    ids = np.arange(10 * ROW_COUNT)
    vectors = np.random.default_rng(2).standard_normal((len(ids), 16), np.float32)
    attributes = {name: [f"{row_id:0>254}" for row_id in ids] for name in names}
    revision = client.upsert("urls", ids, vectors, attributes)
    cluster.run("rebuild", "urls")
    build_export(
        cluster, "urls", ids, vectors, attributes, worker_memory_mb=224, as_of_revision=revision
    )
    assert get_values(client, "urls", "u8", [7]) == [attributes["u8"][7]]


@pytest.mark.parametrize(
    ("index", "value", "no_value"), [("sale", 4.5, None), ("label", "a", None), ("list", [4], [])]
)
def test_attribute_without_values_keeps_its_type(cluster, index, value, no_value):
    column = pa.array([value] * ROW_COUNT)
    build_export(cluster, index, IDS, VECTORS, {"x": column})
    build_export(cluster, index, IDS, VECTORS, {"x": pa.array([no_value] * ROW_COUNT, column.type)})
    client = cluster.connect()
    client.update(index, [7], {"x": [value]})
    assert get_values(client, index, "x", [6, 7]) == [no_value, value]


def test_first_version_takes_the_type_of_an_attribute_without_values_from_its_column(cluster):
    values = {"a": 4.5, "b": "text", "c": [4], "d": True, "e": 4, "declared": 0.5}
    attributes = {
        name: pa.nulls(ROW_COUNT, pa.scalar(value).type) for name, value in values.items()
    }
    attributes["declared"] = pa.nulls(ROW_COUNT)
    build_export(cluster, "nulls", IDS, VECTORS, attributes, attribute_types="declared=float")
    client = cluster.connect()
    client.update("nulls", [7], {name: [value] for name, value in values.items()})
    for name, value in values.items():
        assert get_values(client, "nulls", name, [6, 7]) == [None, value]


def test_json_field_may_be_null_in_every_row_but_not_missing(cluster, tmp_path):
    build_export(cluster, "json", IDS, VECTORS, {"price": IDS})
    path = tmp_path / "rows.jsonl"
    for name in ("price", "cost"):
        rows = ({"id": i, "embedding": row, name: None} for i, row in enumerate(VECTORS.tolist()))
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        build = cluster.run("build", "json", input=path, check=name == "price")
    assert "'price' is null or missing in every row" in build.stderr


def test_previous_version_can_be_unloaded(cluster):
    for _ in range(2):
        build_export(cluster, "standby", IDS, VECTORS)
    cluster.run("unload", "standby", 1)
    assert cluster.get_versions_by_state("standby")["stored"]["version"] == 1
    assert "no previous version" in cluster.run_failing("rollback", "standby")


def test_standby_that_cannot_be_compacted_does_not_stop_the_writes(start_cluster):
    settings = {"node.write_memory_mb": 4, "controller.max_task_failures": 2}
    cluster = start_cluster(nodes=1, settings=settings)
    for _ in range(2):
        build_export(cluster, "items", IDS, VECTORS)
    for path in cluster.directory.glob("store/builds/items/1-*/plan/stored-rows-*"):
        path.unlink()
    client = cluster.connect()

    def try_upsert():
        try:
            return client.upsert("items", IDS, VECTORS) > 0
        except flashvec.ResourceExhaustedError:
            return False

    # About twice the budget for one version.
    for _ in range(30):
        wait_until(try_upsert)
    assert "standby" not in cluster.get_versions_by_state("items")
    assert "unloading version 1 of index items" in cluster.read_log("controller0")


def test_rows_that_float32_cannot_rank_can_be_compacted(cluster, tmp_path):
    random = np.random.default_rng(1)
    vectors = random.standard_normal((2500, 16), np.float32)
    np.save(tmp_path / "queries.npy", random.standard_normal((3000, 16), np.float32))
    options = {"metric": "ip", "encoding": "residual", "queries": tmp_path / "queries.npy"}
    build_export(cluster, "offset", np.arange(len(vectors)), vectors, **options)
    cluster.connect().upsert("offset", IDS, VECTORS + np.float32(1e7))
    cluster.run("rebuild", "offset")
