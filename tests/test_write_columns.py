"""A write command takes all of its rows from the columns of one model and one key."""

import json
import signal

import numpy as np
import pyarrow as pa
import pytest

import flashvec
from test_write_input import IDS, OPTIONS, VECTORS, read_rows, write_table


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1, workers=1, settings={"controller.auto_compaction": False})


@pytest.mark.parametrize("command", ["upsert", "build"])
@pytest.mark.parametrize("column", ["sku", "tower"])
@pytest.mark.parametrize("first_file_row_count", [1, len(IDS)])
def test_input_whose_first_row_lacks_a_column_of_the_index_is_refused(
    cluster, tmp_path, command, column, first_file_row_count
):
    index = f"{command}-{column}-{first_file_row_count}"
    path = write_table(tmp_path / "items.parquet", sku=IDS, tower=list(VECTORS))
    cluster.build(index, path, id_column="sku", embedding_column="tower", **OPTIONS)
    rows = [{"sku": row, "tower": vector} for row, vector in enumerate(VECTORS.tolist())]
    for row in rows:
        row |= {"id": row["sku"] + 1000} if column == "sku" else {"embedding": row["tower"][::-1]}
    del rows[0][column]
    (tmp_path / "input").mkdir()
    for name, part in [("a", rows[:first_file_row_count]), ("b", rows[first_file_row_count:])]:
        (tmp_path / f"input/{name}.jsonl").write_text("\n".join(map(json.dumps, part)))
    assert f"'{column}'" in cluster.run_failing(command, index, input=tmp_path / "input")
    assert cluster.connect().get_revision(index) == 0


def test_writes_for_a_running_build_use_its_id_column(cluster, tmp_path):
    options = {"attribute_columns": "price", **OPTIONS}
    path = write_table(tmp_path / "v1.parquet", id=IDS, embedding=list(VECTORS), price=IDS)
    cluster.build("pending", path, model_tag="v1", **options)
    columns = {"id": IDS[::-1], "sku": IDS, "embedding": list(-VECTORS), "price": IDS}
    path = write_table(tmp_path / "v2.parquet", **columns)
    cluster.pause("worker0")
    try:
        cluster.build("pending", path, model_tag="v2", id_column="sku", detach=True, **options)
        cluster.run("upsert", "pending", input=path, model_tag="v2")
        path = write_table(tmp_path / "ids.parquet", id=IDS[-1:], sku=IDS[:1])
        cluster.run("delete", "pending", ids=path, model_tag="v2")
    finally:
        cluster.resume("worker0")
    rows = read_rows(cluster, "pending")
    assert rows.found.tolist() == (IDS > 0).tolist()
    assert rows.attributes["price"][1:].tolist() == IDS[1:].tolist()


def test_unserved_tag_has_the_columns_of_its_latest_export_after_a_rebuild(cluster, tmp_path):
    path = write_table(tmp_path / "items.parquet", id=IDS, old=list(VECTORS), new=list(-VECTORS))
    for tag in ("v1", "v2"):
        cluster.build("stored", path, model_tag=tag, embedding_column="old", **OPTIONS)
    options = {"embedding_column": "new", "allow_space_change": True, "no_publish": True}
    version = cluster.build("stored", path, model_tag="v2", **options, **OPTIONS)["version"]
    cluster.run("rebuild", "stored", model_tag="v2")
    cluster.run("unpublish", "stored", model_tag="v2")
    revision = cluster.run_json("upsert", "stored", input=path, model_tag="v2")["revision"]
    cluster.run("publish", "stored", version, allow_space_change=True)
    rows = cluster.connect().get("stored", IDS, model_tag="v2", min_revision=revision, timeout=60)
    assert np.allclose(rows.vectors, -VECTORS, atol=0.01)


def test_stored_version_keeps_its_columns_beside_a_running_build(cluster, tmp_path):
    path = write_table(tmp_path / "items.parquet", id=IDS, old=list(VECTORS), new=list(-VECTORS))
    for tag in ("v1", "v2"):
        build = cluster.build("beside", path, model_tag=tag, embedding_column="old", **OPTIONS)
    options = {"embedding_column": "new", "no_publish": True, "detach": True}
    cluster.pause("worker0")
    try:
        cluster.build("beside", path, model_tag="v2", **options, **OPTIONS)
        cluster.run("unpublish", "beside", model_tag="v2")
        revision = cluster.run_json("upsert", "beside", input=path, model_tag="v2")["revision"]
    finally:
        cluster.resume("worker0")
    cluster.run("publish", "beside", build["version"])
    rows = cluster.connect().get("beside", IDS, model_tag="v2", min_revision=revision, timeout=60)
    assert np.allclose(rows.vectors, VECTORS, atol=0.01)


@pytest.mark.parametrize("has_writes", [False, True])
def test_build_records_no_inherited_column_that_its_input_lacks(cluster, tmp_path, has_writes):
    index = f"recorded{has_writes:d}"
    path = write_table(tmp_path / "items.parquet", sku=IDS, old=list(VECTORS))
    cluster.build(index, path, id_column="sku", embedding_column="old", **OPTIONS)
    if has_writes:
        cluster.connect().delete(index, [10**6], timeout=60)
    path = write_table(tmp_path / "items.parquet", id=IDS, new=list(-VECTORS))
    cluster.build(index, path, allow_space_change=True, **OPTIONS)
    path = write_table(tmp_path / "a.parquet", id=IDS, old=list(VECTORS), new=list(-VECTORS))
    assert "--embedding-column" in cluster.run_failing("upsert", index, input=path)
    cluster.run("delete", index, ids=write_table(tmp_path / "b.parquet", id=[0], sku=[1]))
    assert read_rows(cluster, index, [0, 1]).found.tolist() == [False, True]


def test_build_of_the_same_ids_under_the_default_name_keeps_the_id_column(cluster, tmp_path):
    index = "renamed"
    columns = {"id": IDS[::-1], "sku": IDS}
    path = write_table(tmp_path / "items.parquet", **columns, embedding=list(VECTORS))
    cluster.build(index, path, id_column="sku", **OPTIONS)
    path = write_table(tmp_path / "items.parquet", id=IDS, embedding=list(VECTORS))
    cluster.build(index, path, **OPTIONS)
    cluster.run("delete", index, ids=write_table(tmp_path / "a.parquet", id=[0], sku=[1]))
    cluster.run("delete", index, ids=write_table(tmp_path / "b.parquet", id=[2]))
    assert read_rows(cluster, index, [0, 1, 2]).found.tolist() == [True, False, False]


def test_upsert_takes_no_other_column_if_the_build_has_inferred_its_own(cluster, tmp_path):
    paths = {}
    for model_tag, vectors in {"v1": VECTORS, "v2": -VECTORS}.items():
        columns = {"id": IDS, model_tag: list(vectors)}
        paths[model_tag] = write_table(tmp_path / f"{model_tag}.parquet", **columns)
        cluster.build("inferred", paths[model_tag], model_tag=model_tag, **OPTIONS)
    for model_tag, other_tag in [("v1", "v2"), ("v2", "v1")]:
        error = cluster.run_failing(
            "upsert", "inferred", input=paths[other_tag], model_tag=model_tag
        )
        assert f"the column '{model_tag}', which the file lacks" in error
    assert cluster.connect().get_revision("inferred") == 0
    cluster.run("upsert", "inferred", input=paths["v1"], model_tag="v1")
    path = write_table(tmp_path / "renamed.parquet", id=IDS, renamed=list(VECTORS))
    cluster.run("upsert", "inferred", input=path, model_tag="v1", embedding_column="renamed")
    np.save(tmp_path / "matrix.npy", VECTORS)
    cluster.run(
        "upsert", "inferred", input=tmp_path / "matrix.npy", model_tag="v1", row_index_ids=True
    )


def test_inferred_column_is_kept_until_the_next_export(cluster, tmp_path):
    index = "kept"
    old_path = write_table(tmp_path / "old.parquet", id=IDS, old=list(VECTORS))
    new_path = write_table(tmp_path / "new.parquet", id=IDS, new=list(VECTORS))
    cluster.build(index, old_path, model_tag="v1", **OPTIONS)
    # An index with one model accepts any name.
    revision = cluster.run_json("upsert", index, input=new_path)["revision"]
    cluster.build(index, new_path, model_tag="v2", as_of_revision=revision, **OPTIONS)
    for row, retrains in enumerate([False, True]):
        cluster.connect().delete(index, [row], timeout=60)
        cluster.run("rebuild", index, *(["--retrain"] if retrains else []), model_tag="v1")
        assert "'old'" in cluster.run_failing("upsert", index, input=new_path, model_tag="v1")
    cluster.build(index, new_path, model_tag="v1", **OPTIONS)
    assert "'new'" in cluster.run_failing("upsert", index, input=old_path, model_tag="v1")
    cluster.run("upsert", index, input=new_path, model_tag="v1")


@pytest.mark.parametrize("command", ["delete", "upsert", "build"])
def test_id_beside_another_spelling_of_the_id_column_is_refused(cluster, tmp_path, command):
    index = f"spelled-{command}"
    path = write_table(tmp_path / "items.parquet", item_id=IDS, embedding=list(VECTORS))
    cluster.build(index, path, id_column="item_id", **OPTIONS)
    path = write_table(tmp_path / "a.parquet", ID=IDS[::-1], ItemId=IDS, embedding=list(VECTORS))
    option = "ids" if command == "delete" else "input"
    assert "both 'ItemId' and 'ID'" in cluster.run_failing(command, index, **{option: path})


def test_upsert_takes_no_other_column_once_the_index_has_another_model(cluster, tmp_path):
    path = write_table(tmp_path / "items.parquet", id=IDS, v1=list(VECTORS), v2=list(-VECTORS))
    changes_path = write_table(tmp_path / "changes.parquet", id=IDS, embedding=list(VECTORS))
    cluster.build("fallback", path, model_tag="v1", embedding_column="v1", **OPTIONS)
    revision = cluster.run_json("upsert", "fallback", input=changes_path)["revision"]
    options = {"model_tag": "v2", "embedding_column": "v2", "as_of_revision": revision}
    cluster.build("fallback", path, **options, **OPTIONS)
    error = cluster.run_failing("upsert", "fallback", input=changes_path, model_tag="v2")
    assert "the column 'v2', which the file lacks" in error


def test_upsert_refuses_files_of_another_kind_or_model_or_with_other_attributes(cluster, tmp_path):
    columns = {"id": IDS, "embedding": list(VECTORS), "price": IDS}
    path = write_table(tmp_path / "items.parquet", **columns)
    cluster.build("parts", path, model_tag="v1", attribute_columns="price", **OPTIONS)
    (tmp_path / "input").mkdir()
    write_table(tmp_path / "input/a.parquet", **columns)

    def upsert_with_second_file(**other_columns):
        write_table(tmp_path / "input/b.parquet", id=IDS + len(IDS), **other_columns)
        return cluster.run_failing("upsert", "parts", input=tmp_path / "input")

    assert "'user_embedding'" in upsert_with_second_file(user_embedding=list(VECTORS), price=IDS)
    cluster.build("parts", path, model_tag="v2", attribute_columns="price", **OPTIONS)
    assert "two models" in upsert_with_second_file(embedding_v2=list(VECTORS), price=IDS)
    assert "different attributes" in upsert_with_second_file(embedding=list(VECTORS))


@pytest.mark.parametrize("suffix", ["parquet", "jsonl"])
def test_write_takes_no_value_from_a_contradicted_directory(cluster, tmp_path, suffix):
    index = f"contradicted-{suffix}"
    columns = {"id": IDS, "embedding": list(VECTORS), "country": ["fr"] * len(IDS), "shop": IDS}
    path = write_table(tmp_path / "items.parquet", **columns)
    cluster.build(index, path, attribute_columns="country,shop", **OPTIONS)
    parts = {"all/a": "us", "all/b": None, "de/a": "de", "de/b": None}
    for row, (name, country) in enumerate(parts.items()):
        attributes = {"shop": [9]} | ({"country": [country]} if country else {})
        path = f"country={name}.{suffix}"
        write_table(tmp_path / "updates" / path, id=[row], **attributes)
        write_table(tmp_path / "upserts" / path, id=[row], embedding=[VECTORS[row]], **attributes)
    cluster.run("upsert", index, input=tmp_path / "upserts")
    attributes = read_rows(cluster, index, IDS[:4]).attributes
    assert attributes["country"].tolist() == ["us", None, "de", "de"]
    assert attributes["shop"].tolist() == [9] * 4
    assert "different attributes" in cluster.run_failing(
        "update", index, input=tmp_path / "updates"
    )


def test_upsert_with_row_indices_refuses_a_file_that_is_selected_twice(cluster, tmp_path):
    path = write_table(tmp_path / "items.parquet", embedding=list(VECTORS))
    cluster.build("twice", path, **OPTIONS)
    errors = cluster.run_failing("upsert", "twice", input=[path, tmp_path], row_index_ids=True)
    assert "items.parquet twice" in errors


def test_upsert_refuses_the_id_column_that_a_build_with_an_id_file_ignored(cluster, tmp_path):
    path = write_table(tmp_path / "items.parquet", id=IDS[::-1], embedding=list(VECTORS))
    np.save(tmp_path / "ids.npy", IDS)
    cluster.build("id-file", path, ids=tmp_path / "ids.npy", **OPTIONS)
    assert "may hold another key" in cluster.run_failing("upsert", "id-file", input=path)


def test_upsert_is_not_continued_for_another_model(cluster, tmp_path):
    for tag, vectors in [("v1", VECTORS), ("v2", -VECTORS)]:
        path = write_table(tmp_path / "items.parquet", id=IDS, embedding=list(vectors))
        cluster.build("continued", path, model_tag=tag, **OPTIONS)
    path = write_table(tmp_path / "changes.parquet", id=IDS[:5], embedding=list(VECTORS[:5]))
    checksum = cluster.run_json("upsert", "continued", input=path)["written_rows_checksum"]
    path = write_table(path, id=IDS, embedding=list(VECTORS))
    options = {"input": path, "skip_rows": 5, "skipped_rows_checksum": checksum}
    cluster.run("upsert", "continued", **options)
    cluster.run("set-default", "continued", model_tag="v2")
    assert "wrote for another model" in cluster.run_failing("upsert", "continued", **options)


def test_upsert_stops_when_the_default_tag_changes(cluster, tmp_path):
    for tag in ("v1", "v2"):
        path = write_table(tmp_path / "items.parquet", id=IDS, v1=list(VECTORS), v2=list(-VECTORS))
        cluster.build("models", path, model_tag=tag, embedding_column=tag, **OPTIONS)
    ids = np.arange(100_000) + len(IDS)
    vectors = pa.FixedSizeListArray.from_arrays(np.ones(4 * len(ids), np.float32), 4)
    path = write_table(tmp_path / "changes.parquet", id=ids, v1=vectors)
    upsert = cluster.spawn("upsert", "models", input=path, timeout_ms=120_000)
    assert upsert.stderr.readline().startswith("Wrote")
    upsert.send_signal(signal.SIGSTOP)
    cluster.run("set-default", "models", model_tag="v2")
    upsert.send_signal(signal.SIGCONT)
    errors = upsert.communicate()[1]
    assert not read_rows(cluster, "models", ids[::1000]).found.any()
    # On a loaded machine, the command may have ended before the signal.
    assert upsert.returncode == 0 or "another model tag" in errors


def test_upsert_stops_when_its_tag_starts_another_build(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1, settings={"controller.auto_compaction": False})
    path = write_table(tmp_path / "items.parquet", id=IDS, old=list(VECTORS), new=list(-VECTORS))
    cluster.build("items", path, model_tag="v1", embedding_column="old", **OPTIONS)
    cluster.connect().delete("items", [0], timeout=60)
    cluster.pause("worker0")
    options = {"model_tag": "v2", "detach": True, **OPTIONS}
    version = cluster.build("items", path, embedding_column="old", **options)["version"]
    vectors = pa.FixedSizeListArray.from_arrays(np.ones(4 * 300_000, np.float32), 4)
    changes_path = write_table(tmp_path / "a.parquet", id=np.arange(len(vectors)), old=vectors)
    upsert = cluster.spawn(
        "upsert", "items", input=changes_path, model_tag="v2", timeout_ms=120_000
    )
    assert upsert.stderr.readline().startswith("Wrote")
    upsert.send_signal(signal.SIGSTOP)
    # On a loaded machine, the command may have sent all of its calls before the signal.
    cluster.run("cancel", "items", version)
    has_unsent_rows = cluster.connect().get_revision("items") < 20
    cluster.build("items", path, embedding_column="new", **options)
    # This returns once the node has the index's record.
    cluster.run("deny", "items", 1)
    upsert.send_signal(signal.SIGCONT)
    assert "another model tag" in upsert.communicate()[1] or not has_unsent_rows
    cluster.resume("worker0")


def test_masked_component_is_refused(cluster, tmp_path):
    path = write_table(tmp_path / "items.parquet", id=IDS, embedding=list(VECTORS))
    cluster.build("masked", path, **OPTIONS)
    client = cluster.connect()
    rows = [VECTORS[0], np.ma.array(VECTORS[1], mask=[False, False, True, False])]
    for vectors in (rows, np.ma.stack(rows), np.fromiter(rows, object)):
        with pytest.raises(flashvec.InvalidArgumentError, match=r"row 1.*component 2"):
            client.upsert("masked", [0, 1], vectors)
    with pytest.raises(flashvec.InvalidArgumentError, match=r"query\[2\]"):
        client.search("masked", rows[1], 1)


def test_empty_expected_row_count_is_refused(cluster):
    errors = cluster.run_failing("upsert", "items", "--expected-rows", "", input="items.parquet")
    assert "--expected-rows" in errors
