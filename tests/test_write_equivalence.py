"""`get` returns the same rows before and after a compaction, and after a build from an export."""

import grpc
import numpy as np
import pyarrow as pa
import pytest

from flashvec.v1 import write_service_pb2
from harness.exports import build_export

ROW_COUNT = 600
DIMENSION = 8
# Half of them are in the first export. Each gets several writes.
WRITTEN_IDS = np.arange(ROW_COUNT - 15, ROW_COUNT + 15)
ALL_IDS = np.arange(ROW_COUNT + 15)
# The tags differ in their attributes, and in a type.
SCHEMAS = {
    "a": {"price": pa.int64(), "country": pa.string()},
    "b": {"price": pa.float64(), "tags": pa.list_(pa.int64()), "country": pa.string()},
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, settings={"controller.auto_compaction": False})


def draw_vectors(random, count):
    """Integers, which `get` returns exactly."""
    return random.integers(-100, 100, (count, DIMENSION)).astype(np.float32)


def draw_column(random, data_type, count):
    values = random.integers(0, 9, count).tolist()
    if data_type == pa.float64():
        values = [value / 2 for value in values]
    elif data_type == pa.string():
        values = [f"c{value}" for value in values]
    elif data_type != pa.int64():
        values = [list(range(value % 4)) for value in values]
    return pa.array(values, data_type, mask=random.random(count) < 0.2)


def write_random_calls(client, index, random):
    for _ in range(40):
        ids = random.choice(WRITTEN_IDS, 3, replace=False)
        tag = str(random.choice(list(SCHEMAS)))
        attributes = {
            name: draw_column(random, data_type, len(ids))
            for name, data_type in SCHEMAS[tag].items()
            if random.random() < 0.6
        }
        kind = random.choice(["upsert", "upsert", "update", "delete"])
        if kind == "upsert":
            client.upsert(index, ids, draw_vectors(random, len(ids)), attributes, model_tag=tag)
        elif kind == "update" and attributes:
            client.update(index, ids, attributes, model_tag=tag)
        else:
            client.delete(index, ids)


def read_rows(client, index, tag):
    """Maps each live id to its vector and the text of its attributes, which shows their types."""
    rows = client.get(index, ALL_IDS, model_tag=tag, timeout=60)
    columns = {name: rows.attributes[name].tolist() for name in SCHEMAS[tag]}
    return {
        int(ALL_IDS[row]): (
            rows.vectors[row].round(2).tolist(),
            {name: (column[row], repr(column[row])) for name, column in columns.items()},
        )
        for row in np.flatnonzero(rows.found)
    }


def build_rows(cluster, index, tag, rows, **options):
    attributes = {
        name: pa.array([values[name][0] for _, values in rows.values()], data_type)
        for name, data_type in SCHEMAS[tag].items()
    }
    vectors = np.float32([vector for vector, _ in rows.values()])
    build_export(cluster, index, list(rows), vectors, attributes, model_tag=tag, **options)


@pytest.mark.parametrize("seed", [1, 2])
def test_rows_do_not_depend_on_what_applies_the_writes(cluster, seed):
    index, random, client = f"random{seed}", np.random.default_rng(seed), cluster.connect()
    for tag, schema in SCHEMAS.items():
        columns = {name: draw_column(random, schema[name], ROW_COUNT) for name in schema}
        types = "price=float" if tag == "b" else "price=integer"
        vectors = draw_vectors(random, ROW_COUNT)
        options = {"model_tag": tag, "attribute_types": types}
        build_export(cluster, index, ALL_IDS[:ROW_COUNT], vectors, columns, **options)

    for round_index in range(3):
        export_revision = client.get_revision(index)
        exports = {tag: read_rows(client, index, tag) for tag in SCHEMAS}
        write_random_calls(client, index, random)
        for tag in SCHEMAS:
            expected_rows = read_rows(client, index, tag)
            if round_index == 0:
                cluster.run("rebuild", index, model_tag=tag)
            elif round_index == 1:
                build_rows(cluster, index, tag, exports[tag], as_of_revision=export_revision)
            else:
                # Without a revision, the build replays the whole log.
                build_rows(cluster, index, tag, expected_rows)
            assert read_rows(client, index, tag) == expected_rows, (round_index, tag)


def test_value_that_a_new_type_cannot_hold_is_null_whenever_it_was_written(cluster):
    ids, vectors = ALL_IDS, draw_vectors(np.random.default_rng(1), len(ALL_IDS))
    build_export(cluster, "retyped", ids, vectors, {"price": ids})
    client = cluster.connect()
    client.update("retyped", [1], {"price": [2**53 + 1]})
    options = {"as_of_revision": 0, "allow_schema_change": True, "no_publish": True}
    build_export(cluster, "retyped", ids, vectors, {"price": ids + 0.5}, **options)
    client.update("retyped", [2], {"price": [2**53 + 1]})
    cluster.run("publish", "retyped", 2, allow_schema_change=True)
    prices = client.get("retyped", [1, 2, 3], timeout=60).attributes["price"]
    assert prices.tolist() == [None, None, 3.5]


def test_signed_flag_without_a_negative_id_changes_no_id(cluster):
    ids = np.uint64(np.arange(ROW_COUNT)) + np.uint64(2**63)
    vectors = draw_vectors(np.random.default_rng(1), ROW_COUNT)
    build_export(cluster, "hashes", ids, vectors)
    request = write_service_pb2.WriteRequest(
        index="hashes", ids=[7], has_signed_ids=True, dimension=DIMENSION, vectors=vectors[0]
    )
    with grpc.insecure_channel(cluster.read_config("node0")["node"]["grpc_address"]) as channel:
        response = channel.unary_unary("/flashvec.v1.WriteService/Upsert")(
            request.SerializeToString(), timeout=60
        )
    options = {"min_revision": write_service_pb2.WriteResponse.FromString(response).revision}
    for _ in range(2):
        result = cluster.connect().search("hashes", vectors[0], 10, timeout=60, **options)
        assert set(result.ids[:2].tolist()) == {7, 2**63}
        cluster.run("rebuild", "hashes")
