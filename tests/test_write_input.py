"""The commands that write rows or read id lists change exactly what their files name."""

import json
import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import BINARY, REPOSITORY, run_command
from harness.command import ENVIRONMENT

ROW_COUNT = 200
IDS = np.arange(ROW_COUNT)
VECTORS = np.random.default_rng(1).normal(size=(ROW_COUNT, 4)).astype(np.float32)
OPTIONS = {"k_range": "1:2", "encoding": "raw"}
SUFFIXES = ["parquet", "jsonl"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, settings={"controller.auto_compaction": False})


def write_table(path, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    table = pa.table(columns)
    if path.suffix == ".parquet":
        pq.write_table(table, path)
    else:
        path.write_text("\n".join(map(json.dumps, table.to_pylist())))
    return path


def build_index(cluster, index, directory, **attributes):
    path = write_table(directory / "items.parquet", id=IDS, embedding=list(VECTORS), **attributes)
    cluster.build(index, path, attribute_columns=",".join(attributes), **OPTIONS)


def read_rows(cluster, index, ids=IDS):
    with cluster.connect() as client:
        return client.get(index, ids, min_revision=client.get_revision(index), timeout=60)


def list_missing_ids(cluster, index):
    return IDS[~read_rows(cluster, index).found].tolist()


def test_commands_use_the_columns_of_the_build(cluster, tmp_path):
    def write_rows(name, skus, **columns):
        """`id` is a surrogate key, and `image` another embedding."""
        columns |= {"id": IDS[::-1][skus], "sku": skus, "price": [len(name)] * len(skus)}
        return write_table(tmp_path / name, **columns)

    path = write_rows("items.parquet", IDS, tower=list(VECTORS), image=list(-VECTORS))
    options = {"id_column": "sku", "embedding_column": "tower", "attribute_columns": "price"}
    cluster.build("skus", path, **OPTIONS, **options)
    # Neither a build that merges a write nor a compaction forgets the columns.
    cluster.connect().update("skus", [0], {"price": [0]})
    assert "--as-of-revision" in str(cluster.build("skus", path)["warnings"])
    for sku, suffix in enumerate(SUFFIXES, 1):
        path = write_rows(f"a.{suffix}", [sku], tower=[[1.0] * 4], image=[[2.0] * 4])
        cluster.run("upsert", "skus", input=path)
        cluster.run("update", "skus", input=write_rows(f"ab.{suffix}", [sku + 2]))
        cluster.run("rebuild", "skus")
        path = write_table(tmp_path / f"surrogate.{suffix}", id=[9], price=[1])
        assert "pass --id-column id" in cluster.run_failing("update", "skus", input=path)
    cluster.run("update", "skus", input=path, id_column="id")
    cluster.run("delete", "skus", ids=write_rows("deleted.parquet", [10]))
    cluster.run("deny", "skus", ids=write_rows("denied.parquet", [11]))

    rows = read_rows(cluster, "skus")
    assert IDS[~rows.found].tolist() == [10, 11]
    prices = dict(enumerate(rows.attributes["price"]))
    changed_prices = {sku: price for sku, price in prices.items() if price not in (13, None)}
    assert changed_prices == {0: 0, 1: 9, 2: 7, 3: 10, 4: 8, 9: 1}
    assert rows.vectors[1:3].tolist() == [[1.0] * 4] * 2
    (row,) = cluster.run_json("get", "skus", ids=write_rows("read.parquet", [3]))["rows"]
    assert row["id"] == 3


def test_column_id_holds_the_ids_if_the_input_of_the_build_had_none(cluster, tmp_path):
    path = write_table(tmp_path / "a.parquet", item=IDS, v=list(VECTORS), price=IDS)
    cluster.build("renamed", path, id_column="item", attribute_columns="price", **OPTIONS)
    cluster.run("update", "renamed", input=write_table(tmp_path / "b.jsonl", id=[1], price=[7]))
    assert read_rows(cluster, "renamed", [1]).attributes["price"].tolist() == [7]


def test_build_refuses_files_of_which_only_later_ones_have_the_served_id_column(cluster, tmp_path):
    path = write_table(tmp_path / "b.parquet", id=IDS + 1000, sku=IDS, v=list(VECTORS))
    cluster.build("mixed", path, id_column="sku", **OPTIONS)
    write_table(tmp_path / "a.parquet", id=[5000], v=list(VECTORS[:1]))
    assert "pass --id-column" in cluster.run_failing("build", "mixed", input=tmp_path)


@pytest.mark.parametrize("suffix", SUFFIXES)
def test_upsert_refuses_a_misspelled_attribute(cluster, tmp_path, suffix):
    index = f"misspelled_{suffix}"
    build_index(cluster, index, tmp_path, price=IDS)
    path = write_table(tmp_path / f"a.{suffix}", id=[1], v=[[1.0] * 4], Price=[7])
    assert "column 'Price'" in cluster.run_failing("upsert", index, input=path)
    error = cluster.run_failing("upsert", index, input=path, attribute_columns="price")
    assert "no column is named 'price'" in error
    path = write_table(tmp_path / f"parts/Price=7/a.{suffix}", id=[1], v=[[1.0] * 4])
    for input_path in (path, tmp_path / "parts"):
        assert "column 'Price'" in cluster.run_failing("upsert", index, input=input_path)
    assert cluster.connect().get_revision(index) == 0


def test_upsert_keeps_an_attribute_that_is_also_the_id_column(cluster, tmp_path):
    path = write_table(tmp_path / "items.parquet", id=IDS, v=list(VECTORS))
    cluster.build("by_id", path, attribute_columns="id", **OPTIONS)
    cluster.run("get", "by_id", 2, output=tmp_path / "saved.jsonl")
    for row, suffix in enumerate(SUFFIXES):
        write_table(tmp_path / f"a.{suffix}", id=[row], v=[[1.0] * 4])
    cluster.run("upsert", "by_id", input=tmp_path, exclude="items.parquet")
    assert read_rows(cluster, "by_id").attributes["id"].tolist() == IDS.tolist()


@pytest.mark.parametrize("suffix", SUFFIXES)
def test_only_directories_below_the_input_supply_values_by_default(cluster, tmp_path, suffix):
    index = f"days_{suffix}"
    build_index(cluster, index, tmp_path, price=IDS, day=["old"] * ROW_COUNT)
    directory = tmp_path / "changes/day=new"
    update_path = write_table(directory / f"prices/a.{suffix}", id=[1], price=[7])
    export_path = write_table(tmp_path / f"day=new/a.{suffix}", id=IDS, v=list(VECTORS), price=IDS)
    for command, path in [
        *(("update", path) for path in (update_path, directory, directory / "*/*")),
        ("upsert", export_path),
        ("build", export_path),
    ]:
        assert "is not below --input" in cluster.run_failing(command, index, input=path)

    def read_attributes():
        attributes = read_rows(cluster, index, [1]).attributes
        return attributes["price"][0], attributes["day"][0]

    cluster.run("update", index, input=update_path, attribute_columns="price")
    assert read_attributes() == (7, "old")
    write_table(tmp_path / f"other.{suffix}", id=[1], price=[8])
    cluster.run("update", index, input=directory / f"../../other.{suffix}")
    assert read_attributes() == (8, "old")
    cluster.run("update", index, input=tmp_path / "changes")
    assert read_attributes() == (7, "new")


@pytest.mark.parametrize("command", ["delete", "deny"])
def test_id_lists_that_pandas_writes_by_default_need_an_option(cluster, tmp_path, command):
    build_index(cluster, command, tmp_path, seller_id=IDS)
    (tmp_path / "series.txt").write_text("0\n1\n2\n")
    (tmp_path / "frame.csv").write_text(",seller_id\n0,70\n1,90\n")
    (tmp_path / "sellers.csv").write_text("seller_id\n70\n")
    pandas_index = {"kind": "range", "name": None, "start": 0, "stop": 2, "step": 1}
    metadata = {"pandas": json.dumps({"index_columns": [pandas_index]})}
    pq.write_table(pa.table({"seller_id": [70, 90]}, metadata=metadata), tmp_path / "frame.parquet")
    for name in ("series.txt", "frame.csv", "sellers.csv", "frame.parquet"):
        assert "--id-column" in cluster.run_failing(command, command, ids=tmp_path / name)
    cluster.run(command, command, ids=tmp_path / "series.txt", id_column="0")
    assert list_missing_ids(cluster, command) == [1, 2]
    cluster.run(command, command, ids=tmp_path / "series.txt", no_header=True)
    assert list_missing_ids(cluster, command) == [0, 1, 2]


def test_commands_write_for_builds_that_are_not_published_yet(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1)
    columns = {"id": IDS, "old": list(VECTORS), "new": list(VECTORS[:, :3]), "price": IDS}
    path = write_table(tmp_path / "items.parquet", **columns)
    cluster.build("pending", path, embedding_column="old", **OPTIONS)
    options = {"embedding_column": "new", "attribute_columns": "price", "model_tag": "v2"}
    cluster.pause("worker0")
    version = cluster.build("pending", path, no_publish=True, detach=True, **OPTIONS, **options)[
        "version"
    ]

    def write_row(row):
        columns = {"old": [[1.0] * 4], "new": [[2.0] * 3], "price": [7]}
        path = write_table(tmp_path / "a.parquet", id=[row], **columns)
        return {"input": path, "model_tag": "v2", "attribute_columns": "price"}

    # The column of the served tag must not be taken for that of the running build.
    cluster.run("upsert", "pending", **write_row(0))
    cluster.resume("worker0")
    cluster.run("attach", "pending", version)
    cluster.run("upsert", "pending", **write_row(1))
    cluster.run("publish", "pending", version)
    rows = cluster.connect().get("pending", [0, 1], model_tag="v2", min_revision=2, timeout=60)
    assert rows.vectors.tolist() == [[2.0] * 3] * 2
    assert rows.attributes["price"].tolist() == [7, 7]


def test_small_rows_with_lists_are_one_call(cluster, tmp_path):
    build_index(cluster, "tags", tmp_path, tags=[["old"]] * ROW_COUNT)
    path = write_table(tmp_path / "a.parquet", id=range(10_000), tags=[["new"]] * 10_000)
    assert cluster.run_json("update", "tags", input=path)["call_count"] == 1


def test_input_that_a_node_would_refuse_in_a_later_call_writes_no_row(cluster, tmp_path):
    build_index(cluster, "checked", tmp_path, price=IDS, title=["a"] * ROW_COUNT)
    ids = list(range(10_001))
    columns = {"id": ids, "v": [[1.0] * 4] * len(ids)}
    for column, message in [
        ({"id": [*ids[:-1], -1]}, "ids: id -1"),
        ({"price": [*ids[:-1], -(2**63)]}, "attribute 'price'"),
        ({"title": [b"b"] * 10_000 + [b"\xff"]}, "attribute 'title'"),
    ]:
        path = write_table(tmp_path / "a.parquet", **columns | column)
        error = cluster.run_failing("upsert", "checked", input=path)
        assert f"a.parquet: row 10000: {message}" in error
    titles = list(map(str, range(100_001)))
    path = write_table(tmp_path / "a.parquet", id=range(len(titles)), title=titles)
    assert "distinct strings" in cluster.run_failing("update", "checked", input=path)
    assert cluster.connect().get_revision("checked") == 0


def test_integer_lists_up_to_the_size_limit_are_one_call(cluster, tmp_path):
    names = ("viewers", "buyers", "regions")
    build_index(cluster, "lists", tmp_path, **{name: [[1]] * ROW_COUNT for name in names})
    lists = pa.FixedSizeListArray.from_arrays(np.tile(np.arange(256), 10_000), 256)
    path = write_table(tmp_path / "a.parquet", id=range(10_000), **dict.fromkeys(names, lists))
    assert cluster.run_json("update", "lists", input=path)["call_count"] == 1
    assert read_rows(cluster, "lists", [1]).attributes["buyers"][0] == list(range(256))


def test_get_refuses_an_output_name_of_another_format(cluster, tmp_path):
    path = tmp_path / "rows.parquet"
    assert "should end in .jsonl" in cluster.run_failing("get", "items", 1, output=path)
    assert not path.exists()


def test_shipped_daily_job_passes_the_row_count_and_the_revision(cluster, tmp_path):
    def run_job(export_command, price):
        write_table(tmp_path / "a.parquet", id=IDS, v=list(VECTORS), price=[price] * ROW_COUNT)
        environment = ENVIRONMENT | {
            "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
            "FLASHVEC_CONFIG": str(cluster.config_path),
            "EXPORT_COMMAND": export_command,
        }
        options = ["--input", "a.parquet", "--metric", "l2", "--attribute-columns", "price"]
        command = [REPOSITORY / "deploy/rebuild.sh", "daily", *options, "--k-range", "1:2"]
        return run_command(*command, check=False, env=environment, cwd=tmp_path)

    def read_prices():
        return read_rows(cluster, "daily", [0, 1]).attributes["price"].tolist()

    assert run_job(f"echo exporting; echo {ROW_COUNT}", 10).returncode == 0
    cluster.connect().update("daily", [0], {"price": [11]})
    # The export is newer than the first update, and lacks the second.
    write_table(tmp_path / "update.jsonl", id=[1], price=[99])
    export_command = f"flashvec update daily --input update.jsonl; echo {ROW_COUNT}"
    assert run_job(export_command, 12).returncode == 0
    assert read_prices() == [12, 99]
    assert run_job(f"echo {ROW_COUNT} 1", 13).returncode == 0
    assert read_prices() == [13, 99]

    for export_command, message in [
        (f"echo {ROW_COUNT + 1}", "--expected-rows is"),
        ("echo done", "expected ROW_COUNT"),
        (f"echo {ROW_COUNT}; false", ""),
        ("", "EXPORT_COMMAND"),
    ]:
        process = run_job(export_command, 14)
        assert process.returncode != 0
        assert message in process.stderr
    assert read_prices() == [13, 99]
    unit = (REPOSITORY / "deploy/systemd/flashvec-rebuild@.service").read_text()
    assert "ExecStart=/opt/flashvec/deploy/rebuild.sh %i $BUILD_ARGUMENTS\n" in unit
