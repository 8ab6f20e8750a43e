"""The clients and the CLI return the ids of an input with negative ones as they were written."""

import asyncio

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import flashvec
from harness import read_matrix

IDS = [-(2**63), -1, 2**63 - 1, *range(-500, -2), *range(499)]
VECTORS = np.random.default_rng(1).normal(size=(len(IDS), 8)).astype(np.float32)
K = len(IDS)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    table = pa.table({"id": IDS, "embedding": list(VECTORS), "price": range(len(IDS))})
    pq.write_table(table, directory / "items.parquet")
    np.save(directory / "queries.npy", VECTORS[:3])
    return directory


@pytest.fixture(scope="module")
def cluster(start_module_cluster, directory):
    cluster = start_module_cluster(nodes=1, workers=1)
    options = {"k_range": (1, K), "use_raw_encoding": True, "attribute_columns": "price"}
    cluster.connect_admin().build("items", directory / "items.parquet", "l2", **options)
    return cluster


def test_both_python_clients_return_int64(cluster):
    async def search_asynchronously():
        async with flashvec.AsyncClient.from_config(cluster.config_path) as client:
            return await client.search("items", VECTORS[0], K, timeout=60)

    client = cluster.connect()
    for result in (
        client.search("items", VECTORS[0], K, timeout=60),
        asyncio.run(search_asynchronously()),
    ):
        assert result.ids.dtype == np.int64
        assert sorted(result.ids.tolist()) == sorted(IDS)


def test_string_names_one_attribute_column(cluster):
    result = cluster.connect().search("items", VECTORS[0], K, filter={"price": 1}, timeout=60)
    assert result.ids.tolist() == [-1]


@pytest.mark.parametrize("front_end", ["native", "grpc"])
def test_search_writes_signed_json(cluster, directory, front_end):
    rows = cluster.search(
        "items", directory / "queries.npy", 1, front_end=front_end, allow_below_target=True
    )
    assert [row["ids"][0] for row in rows] == IDS[:3]
    assert [row["is_below_target"] for row in rows] == [False] * 3


def test_search_writes_signed_parquet_after_a_failed_query(cluster, tmp_path):
    np.save(tmp_path / "queries.npy", np.vstack([VECTORS[0] * np.nan, VECTORS[:2]]))
    options = {"queries": tmp_path / "queries.npy", "output": tmp_path / "answers.parquet"}
    cluster.run_failing(
        "search", "items", k=1, timeout_ms=60_000, allow_below_target=True, **options
    )
    columns = pq.read_table(options["output"]).to_pydict()
    assert columns["ids"] == [None, IDS[:1], IDS[1:2]]
    assert columns["is_below_target"] == [None, False, False]


@pytest.mark.parametrize(
    ("name", "read_ids"),
    [
        ("ids.parquet", lambda path: pq.read_table(path)["id"].to_pylist()),
        ("ids.csv", lambda path: pyarrow.csv.read_csv(path)["id"].to_pylist()),
        ("ids.u64bin", lambda path: read_matrix(path).view(np.int64).ravel().tolist()),
    ],
)
def test_exported_ids_are_signed_and_can_be_denied(cluster, tmp_path, name, read_ids):
    assert cluster.run_json("export-ids", "items", output=tmp_path / name)["has_signed_ids"]
    assert sorted(read_ids(tmp_path / name)) == sorted(IDS)
    cluster.run("deny", "items", ids=tmp_path / name)
    cluster.run("allow", "items", -1, -(2**63))
    cluster.connect_admin().allow_ids("items", [-7, -8])
    result = cluster.connect().search("items", VECTORS[0], K, exclude_ids=[-8], timeout=60)
    assert sorted(result.ids.tolist()) == [-(2**63), -7, -1]
    cluster.run("allow", "items", ids=tmp_path / name)
