"""Open bugs of input files; see "Known issues" in README.md."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

VECTORS = np.random.default_rng(0).normal(size=(120, 4)).astype(np.float32)
OPTIONS = {"metric": "l2", "encoding": "raw", "k_range": "1:2"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1)


@pytest.mark.xfail(reason="the names of the parts do not state their count", strict=True)
def test_export_without_its_last_part_is_refused(cluster, tmp_path):
    for number, part in enumerate(np.split(VECTORS, 3)[:-1]):
        np.save(tmp_path / f"part-{number}.npy", part)
    cluster.run_failing("build", "partial", input=tmp_path, **OPTIONS)


@pytest.mark.xfail(reason="the file has the bytes of the list 0, 1, 2", strict=True)
def test_header_of_an_unnamed_series_in_a_text_file_is_not_denied(cluster, tmp_path):
    np.save(tmp_path / "items.npy", VECTORS)
    cluster.build("items", tmp_path / "items.npy", **OPTIONS)
    (tmp_path / "series.txt").write_text("0\n1\n2\n")
    cluster.run("deny", "items", ids=tmp_path / "series.txt")
    assert cluster.search("items", tmp_path / "items.npy", 1)[0]["ids"] == [0]


@pytest.mark.xfail(
    reason="the file has the bytes of a list of seller ids", raises=AssertionError, strict=True
)
def test_id_column_beside_the_ids_from_zero_in_a_pandas_index_is_not_denied(cluster, tmp_path):
    np.save(tmp_path / "items.npy", VECTORS)
    cluster.build("sellers", tmp_path / "items.npy", **OPTIONS)
    index = {"kind": "range", "name": None, "start": 0, "stop": 2, "step": 1}
    metadata = {"pandas": json.dumps({"index_columns": [index]})}
    pq.write_table(pa.table({"seller_id": [70, 90]}, metadata=metadata), tmp_path / "ids.parquet")
    cluster.run("deny", "sellers", ids=tmp_path / "ids.parquet")
    assert cluster.search("sellers", tmp_path / "items.npy", 1)[0]["ids"] != [0]


@pytest.mark.xfail(reason="a failed job leaves the same files", strict=True)
def test_spark_partitions_with_an_empty_first_task_and_no_marker_are_built(cluster, tmp_path):
    names = ["c=de/part-00001", "c=de/part-00002", "c=us/part-00002"]
    for name, part in zip(names, np.split(VECTORS, 3), strict=True):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        np.save(tmp_path / f"{name}-0a1b2c3d.npy", part)
    assert cluster.build("spark", tmp_path, **OPTIONS)["vector_count"] == len(VECTORS)


@pytest.mark.xfail(reason="the file may be unrelated to the export", strict=True)
def test_extensionless_json_beside_other_input_is_built(cluster, tmp_path):
    lines = [json.dumps({"id": row, "v": v.tolist()}) + "\n" for row, v in enumerate(VECTORS)]
    (tmp_path / "us.jsonl").write_text("".join(lines[:60]))
    (tmp_path / "de").write_text("".join(lines[60:]))
    assert cluster.build("mixed", tmp_path, **OPTIONS)["vector_count"] == len(VECTORS)


@pytest.mark.xfail(
    reason="only the name tells ids from prices or times", raises=AssertionError, strict=True
)
def test_ids_in_an_attribute_of_an_unusual_name_are_refused(cluster, tmp_path):
    table = pa.table({"offer": range(1000, 1000 + len(VECTORS)), "v": list(VECTORS)})
    pq.write_table(table, tmp_path / "a.parquet")
    cluster.run_failing("build", "offers", input=tmp_path, attribute_columns="offer", **OPTIONS)


@pytest.mark.xfail(reason="Arrow has no codec for xz", raises=AssertionError, strict=True)
def test_table_of_vectors_in_an_xz_file_is_not_skipped(cluster, tmp_path):
    np.save(tmp_path / "a.npy", VECTORS[:60])
    np.savetxt(tmp_path / "b.csv.xz", VECTORS[60:], delimiter=",")
    cluster.run_failing("build", "compressed", input=tmp_path, **OPTIONS)


def write_shard_directories(output_directory, names):
    for name, vectors in zip(names, np.split(VECTORS, len(names)), strict=True):
        (output_directory / name).mkdir()
        np.save(output_directory / name / "part-0.npy", vectors)


@pytest.mark.xfail(reason="no name states a part count", raises=AssertionError, strict=True)
def test_shard_with_only_a_marker_in_a_subdirectory_is_refused(cluster, tmp_path):
    write_shard_directories(tmp_path, ["shard-0", "shard-1"])
    (tmp_path / "shard-2/out").mkdir(parents=True)
    (tmp_path / "shard-2/out/_SUCCESS").touch()
    cluster.run_failing("build", "marker", input=tmp_path, **OPTIONS)


@pytest.mark.xfail(reason="whole numbers look like labels", raises=AssertionError, strict=True)
def test_table_whose_last_component_is_constant_is_not_skipped(cluster, tmp_path):
    np.save(tmp_path / "a.npy", VECTORS[:60])
    np.savetxt(tmp_path / "b.csv", np.c_[VECTORS[60:, :-1], np.ones(60)], delimiter=",")
    cluster.run_failing("build", "constant", input=tmp_path, **OPTIONS)


@pytest.mark.xfail(reason="the names state a part count", raises=AssertionError, strict=True)
def test_directories_whose_number_is_no_part_number_are_built(cluster, tmp_path):
    write_shard_directories(tmp_path, ["week-1-of-52", "week-2-of-52"])
    cluster.build("weeks", tmp_path, **OPTIONS)


@pytest.mark.xfail(reason="the rows look like a rounded copy", raises=AssertionError, strict=True)
def test_table_of_other_rows_with_a_large_common_offset_is_not_skipped(cluster, tmp_path):
    np.save(tmp_path / "a.npy", VECTORS[:60] + 1000)
    np.savetxt(tmp_path / "b.csv", VECTORS[60:] + 1000, delimiter=",")
    cluster.run_failing("build", "offset", input=tmp_path, **OPTIONS)
