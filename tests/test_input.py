"""Exports as users write them give the right index, or are refused with the option to pass."""

import base64
import json
import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec

ROW_COUNT = 120
VECTORS = np.random.default_rng(0).normal(size=(ROW_COUNT, 4)).astype(np.float32)
ROW_INDICES = list(range(ROW_COUNT))
IDS = list(range(1000, 1000 + ROW_COUNT))
OPTIONS = {"metric": "l2", "encoding": "raw", "k_range": "1:2", "allow_schema_change": True}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1)


def search_ids(cluster):
    """Returns the id that the index has for each of VECTORS."""
    results = cluster.connect().search_batch("items", VECTORS, k=1, timeout=60)
    return [result.ids[0] for result in results]


def build_and_search_ids(cluster, inputs, **options):
    assert cluster.build("items", inputs, **OPTIONS, **options)["vector_count"] == ROW_COUNT
    return search_ids(cluster)


def get_refusal(cluster, inputs, **options):
    return cluster.run_failing("build", "refused", input=inputs, **OPTIONS, **options)


def write_table(path, columns, metadata=None):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns, metadata=metadata), path)
    return path


def test_ambiguous_file_order_needs_an_option(cluster, tmp_path):
    for number, part in enumerate(np.split(VECTORS, 12)):
        np.save(tmp_path / f"part-{number}.npy", part)
    shell_glob = sorted(tmp_path.glob("part-*"))
    assert "--file-order" in get_refusal(cluster, tmp_path)
    ids_path = tmp_path / "ids.npy"
    np.save(ids_path, IDS)
    for inputs in (tmp_path, tmp_path / "part-*.npy", shell_glob):
        assert "--file-order" in get_refusal(cluster, inputs, ids=ids_path)

    assert build_and_search_ids(cluster, tmp_path, ids=ids_path, file_order="numeric") == IDS
    load = {"queries": tmp_path / "part-5.npy", "k": 1, "rate": 50, "duration_s": 0.5}
    assert cluster.run_json("bench", "items", timeout_ms=30_000, **load)["recall_mean"] == 1

    with flashvec.AdminClient.from_config(cluster.config_path) as admin:
        admin.build("items", shell_glob, "l2", file_order="listed", allow_schema_change=True)
    assert search_ids(cluster) == ROW_INDICES[:20] + ROW_INDICES[40:] + ROW_INDICES[20:40]


@pytest.mark.parametrize(
    ("marker", "option"),
    [
        ("_delta_log/0.json", "allow-table-files"),
        ("metadata/v1.metadata.json", "allow-table-files"),
        ("_temporary/0/part-1.parquet", "allow-incomplete-export"),
    ],
)
def test_table_or_unfinished_export_needs_an_option(cluster, tmp_path, marker, option):
    write_table(tmp_path / "day=1/part-0.parquet", {"id": IDS, "v": list(VECTORS)})
    (tmp_path / marker).parent.mkdir(parents=True)
    (tmp_path / marker).touch()
    for inputs in (tmp_path, tmp_path / "day=1", tmp_path / "day=*/*.parquet"):
        assert f"--{option}" in get_refusal(cluster, inputs)
    assert build_and_search_ids(cluster, tmp_path, exclude="metadata", **{option: True}) == IDS


def test_missing_skipped_and_surplus_files_are_refused(cluster, tmp_path):
    columns = {"v": list(VECTORS)}
    path = write_table(tmp_path / "a-00000-of-00002.parquet", columns)
    assert "1 of 2 parts" in get_refusal(cluster, tmp_path)
    path = path.rename(tmp_path / "a.parquet")
    assert "twice" in get_refusal(cluster, [tmp_path, path])
    (tmp_path / "b.json").write_text('{"v": [1, 2, 3, 4]}')
    assert "--exclude 'b.json'" in get_refusal(cluster, tmp_path)
    queries = write_table(tmp_path / "queries.parquet", columns)
    assert "includes the query file" in get_refusal(
        cluster, tmp_path, queries=queries, exclude="b.json"
    )


def test_ids_under_another_name_need_an_option(cluster, tmp_path):
    path = write_table(tmp_path / "a.parquet", {"item_id": IDS, "v": list(VECTORS)})
    assert "could be in 'item_id'; pass --id-column" in get_refusal(cluster, path)
    assert "only one of" in get_refusal(cluster, path, id_column="item_id", row_index_ids=True)
    assert build_and_search_ids(cluster, path, row_index_ids=True) == ROW_INDICES
    (tmp_path / "a.jsonl").write_text('{"sku": "a", "v": [1]}')
    assert "could be in 'sku'" in get_refusal(cluster, tmp_path / "a.jsonl")


def test_pandas_range_index_is_a_column(cluster, tmp_path):
    def write_frame(file_name, vectors, name, start, stop):
        index = {"kind": "range", "name": name, "start": start, "stop": stop, "step": 1}
        metadata = {"pandas": json.dumps({"index_columns": [index]})}
        write_table(tmp_path / file_name, {"v": list(vectors)}, metadata)

    for name, column in ((None, "__index_level_0__"), ("item_id", "item_id")):
        write_frame("a.parquet", VECTORS, name, 1000, 1000 + ROW_COUNT)
        assert f"could be in '{column}'" in get_refusal(cluster, tmp_path)
    assert build_and_search_ids(cluster, tmp_path, id_column="item_id") == IDS
    write_frame("a.parquet", VECTORS, "id", 1000, 2000)
    assert "has 1000 values, but the file has 120 rows" in get_refusal(cluster, tmp_path)

    write_frame("a.parquet", VECTORS[:50], None, 0, 50)
    write_frame("b.parquet", VECTORS[50:], None, 50, ROW_COUNT)
    assert build_and_search_ids(cluster, tmp_path) == ROW_INDICES


def test_parts_from_hive_spark_and_pandas(cluster, tmp_path):
    decimal_ids = pa.array(IDS[:40]).cast(pa.decimal128(38, 0))
    write_table(tmp_path / "000000_0", {"id": decimal_ids, "v": list(VECTORS[:40])})
    spark_vectors = [{"type": 1, "size": None, "indices": None, "values": row} for row in VECTORS]
    columns = {"id": list(map(str, IDS[40:80])), "v": spark_vectors[40:80]}
    write_table(tmp_path / "part-00000.parquet", columns)
    write_table(tmp_path / "part-00001.parquet", {"id": [], "v": []})
    rows = [{"id": IDS[i], "v": VECTORS[i].tolist(), "price": np.nan} for i in ROW_INDICES[80:]]
    (tmp_path / "part-00002.json").write_text("\n".join(map(json.dumps, rows)))
    assert build_and_search_ids(cluster, tmp_path) == IDS


def test_id_lists_as_text_csv_and_parquet(cluster, tmp_path):
    path = write_table(tmp_path / "items.parquet", {"id": IDS, "v": list(VECTORS)})
    # An earlier version of the index has the id column `item_id`.
    cluster.build("items", path, id_column="id", **OPTIONS)
    queries = write_table(tmp_path / "q.parquet", {"id": ["user"] * ROW_COUNT, "v": list(VECTORS)})
    (tmp_path / "a.txt").write_text("1003\n1007\n")
    (tmp_path / "a.csv").write_text("user, item\n1001, 1003\n1002, 1007\n")
    write_table(tmp_path / "a.parquet", {"item_id": [1003, 1007], "__index_level_0__": [3, 7]})
    write_table(tmp_path / "b.parquet", {"item_id": [1003, 1007], "__index_level_0__": [0, 1]})
    write_table(tmp_path / "c.parquet", {"is_paid": [0, 1], "__index_level_0__": [1003, 1007]})
    (tmp_path / "b.csv").write_text(",seller_id\n1003,1001\n1007,1002\n")
    for name in ("a.parquet", "b.parquet", "c.parquet", "b.csv"):
        assert "set --id-column" in cluster.run_failing("deny", "items", ids=tmp_path / name)
    for name, id_column in (
        ("a.txt", None),
        ("a.csv", "item"),
        ("a.parquet", "item_id"),
        ("b.parquet", "item_id"),
        ("c.parquet", "__index_level_0__"),
        ("b.csv", "__index_level_0__"),
    ):
        rows = cluster.search("items", queries, 1, exclude_ids=tmp_path / name, id_column=id_column)
        assert set(IDS) - {row["ids"][0] for row in rows} == {1003, 1007}
        cluster.run("deny", "items", ids=tmp_path / name, id_column=id_column)
        assert set(IDS) - set(search_ids(cluster)) == {1003, 1007}
        cluster.run("allow", "items", ids=tmp_path / name, id_column=id_column)


def test_search_does_not_overwrite_its_inputs(cluster, tmp_path):
    queries = write_table(tmp_path / "queries/part-0.parquet", {"v": list(VECTORS)})
    cluster.build("items", queries, **OPTIONS)
    excluded = write_table(tmp_path / "excluded.parquet", {"id": [1]})
    for pattern in (queries.parent, queries.parent / "*.parquet"):
        for output in (queries, excluded):
            contents = output.read_bytes()
            options = {"queries": pattern, "k": 1, "exclude_ids": excluded, "output": output}
            assert "would overwrite" in cluster.run_failing("search", "items", **options)
            assert output.read_bytes() == contents


def test_search_writes_an_error_row_for_a_non_finite_query(cluster, tmp_path):
    cluster.build("items", write_table(tmp_path / "a.parquet", {"v": list(VECTORS)}), **OPTIONS)
    queries = VECTORS[:3].copy()
    queries[1, 2] = np.nan
    np.save(tmp_path / "q.npy", queries)
    (tmp_path / "q.jsonl").write_text("\n".join(json.dumps({"v": v}) for v in queries.tolist()))
    for name in ("q.npy", "q.jsonl"):
        output = tmp_path / f"{name}.results.jsonl"
        cluster.run_failing(
            "search", "items", queries=tmp_path / name, k=1, output=output, timeout_ms=60_000
        )
        rows = [json.loads(line) for line in output.read_text().splitlines()]
        assert [rows[0]["ids"], rows[2]["ids"]] == [[0], [2]]
        assert "component 2" in str(rows[1]["error"])


@pytest.mark.parametrize(
    ("query_file", "pattern"),
    [("queries_1k", "queries_1k.parquet"), ("queries/part-0", "queries"), ("queries", "quer*")],
)
def test_query_files_among_the_input_are_refused(cluster, tmp_path, query_file, pattern):
    for name in ("part-0", query_file):
        write_table(tmp_path / f"{name}.parquet", {"v": list(VECTORS)})
    assert "includes the query file" in get_refusal(cluster, tmp_path, queries=tmp_path / pattern)


def test_one_part_or_the_whole_input_may_be_the_query_sample(cluster, tmp_path):
    for number, part in enumerate(np.split(VECTORS, 2)):
        np.save(tmp_path / f"part-{number}.npy", part)
    for pattern in ("part-1.npy", "*.npy"):
        assert build_and_search_ids(cluster, tmp_path, queries=tmp_path / pattern) == ROW_INDICES


def test_file_reached_twice_through_a_link_is_refused(cluster, tmp_path):
    path = write_table(tmp_path / "day1/a.parquet", {"v": list(VECTORS)})
    (tmp_path / "latest").symlink_to("day1")
    assert f"twice, also as {path}" in get_refusal(cluster, tmp_path)
    (tmp_path / "day1/b.parquet").hardlink_to(path)
    assert f"twice, also as {path}" in get_refusal(cluster, tmp_path / "day1")


def test_parent_of_a_link_is_that_of_its_target(cluster, tmp_path):
    path = write_table(tmp_path / "day2/vectors/a.parquet", {"v": list(VECTORS)})
    np.save(tmp_path / "day2/ids.npy", IDS)
    np.save(tmp_path / "ids.npy", ROW_INDICES)
    (tmp_path / "current").symlink_to("day2/vectors")
    ids_path = tmp_path / "current/../ids.npy"
    assert build_and_search_ids(cluster, path, ids=ids_path) == IDS
    with flashvec.AdminClient.from_config(cluster.config_path) as admin:
        admin.build("items", path, "l2", ids=ids_path, use_raw_encoding=True)
    assert search_ids(cluster) == IDS


def test_unreadable_embedding_column_is_not_replaced_by_another_list(cluster, tmp_path):
    rows = VECTORS.tolist()
    for name, embeddings in (
        ("embedding", [[row] for row in rows]),
        ("embedding", [json.dumps(row) for row in rows]),
        ("title_embedding", [row.tobytes() for row in VECTORS]),
        ("embedding_json", [json.dumps(row) for row in rows]),
        ("model", pa.StructArray.from_arrays([pa.array(list(VECTORS.astype(np.int8)))], ["v"])),
        ("features", [row.tobytes() for row in VECTORS]),
        ("clip", [None, *(json.dumps(row) for row in rows[1:])]),
        ("descriptor", [base64.b64encode(row.tobytes() * 4).decode() for row in VECTORS]),
        ("output", [{"model": "m", "values": row} for row in rows]),
    ):
        path = write_table(tmp_path / "a.parquet", {"id": IDS, name: embeddings, "bbox": rows})
        assert "set --embedding-column" in get_refusal(cluster, path)
    assert build_and_search_ids(cluster, path, embedding_column="bbox") == IDS
    path = tmp_path / "a.jsonl"
    path.write_text(json.dumps({"id": 1, "clip": "0.5 0.25 1 2 3", "bbox": rows[0]}))
    assert "set --embedding-column" in get_refusal(cluster, path)


def test_metadata_and_an_empty_staging_directory_of_a_copy_are_ignored(cluster, tmp_path):
    write_table(tmp_path / "a.parquet", {"id": IDS, "v": list(VECTORS)})
    (tmp_path / "README.md").write_text("The items of one day.")
    (tmp_path / "_SUCCESS").touch()
    (tmp_path / "_temporary").mkdir()
    copy_time = (tmp_path / "_SUCCESS").stat().st_mtime + 1
    os.utime(tmp_path / "_temporary", (copy_time, copy_time))
    assert build_and_search_ids(cluster, tmp_path) == IDS


def test_partition_values_of_mixed_types_are_strings(cluster, tmp_path):
    for month, rows in (("09", slice(60)), ("10", slice(60, 80)), ("NULL", slice(80, None))):
        columns = {"id": IDS[rows], "v": list(VECTORS[rows])}
        write_table(tmp_path / f"month={month}/a.parquet", columns)
    cluster.build("months", tmp_path, attribute_columns="month", **OPTIONS)
    result = cluster.connect().search(
        "months", VECTORS[70], k=1, filter={"month": "10"}, timeout=60
    )
    assert list(result.ids) == [IDS[70]]
    other_months = {"month": {"$nin": ["09"]}}
    result = cluster.connect().search("months", VECTORS[90], k=1, filter=other_months, timeout=60)
    assert result.ids[0] in IDS[60:80]


def test_parquet_page_beyond_the_worker_memory_is_refused(cluster, tmp_path):
    path = tmp_path / "a.parquet"
    vectors = pa.FixedSizeListArray.from_arrays(np.ones(36 << 20, np.float32), 4096)
    options = {"compression": "zstd", "use_dictionary": False, "data_page_size": 1 << 30}
    pq.write_table(pa.table({"v": vectors}), path, **options)
    assert "pages are too large" in get_refusal(cluster, path, worker_memory_mb=256)


def test_null_id_does_not_turn_the_ids_into_row_indices(cluster, tmp_path):
    for first_row, name, convert in (
        ({}, "ID", int),
        ({"sku": None}, "sku", int),
        ({"sku": 7.0}, "sku", float),
    ):
        rows = [first_row] + [{name: convert(item_id)} for item_id in IDS[1:]]
        path = tmp_path / "a.jsonl"
        path.write_text("\n".join(json.dumps({**row, "v": [1, 2]}) for row in rows))
        assert f"could be in '{name}'" in get_refusal(cluster, path)
    columns = {"rating": [float(row % 5) for row in ROW_INDICES], "v": list(VECTORS)}
    path = write_table(tmp_path / "a.parquet", {"sku": [None, *map(float, IDS[1:])], **columns})
    assert "could be in 'sku' or 'rating';" in get_refusal(cluster, path)
    np.save(tmp_path / "a.npy", VECTORS)
    assert "--id-column needs" in get_refusal(cluster, tmp_path / "a.npy", id_column="sku")


def test_search_refuses_query_parts_that_are_misordered_or_missing(cluster, tmp_path):
    cluster.build("items", write_table(tmp_path / "a.parquet", {"v": list(VECTORS)}), **OPTIONS)
    queries = tmp_path / "queries"
    for number, part in enumerate(np.split(VECTORS, 12)):
        write_table(queries / f"part-{number}.parquet", {"v": list(part)})
    options = {"queries": queries, "k": 1, "output": tmp_path / "results.jsonl"}
    assert "--file-order" in cluster.run_failing("search", "items", **options)
    rows = cluster.search("items", queries, 1, file_order="numeric")
    assert [row["ids"][0] for row in rows] == ROW_INDICES
    (queries / "part-1.parquet").unlink()
    assert "part 1 of" in cluster.run_failing("search", "items", file_order="numeric", **options)


def test_unread_file_fails_a_build_or_search_unless_it_is_excluded(cluster, tmp_path):
    export = write_table(tmp_path / "export/a.parquet", {"id": IDS, "v": list(VECTORS)}).parent
    np.savetxt(export / "b.csv.xz", VECTORS + 1, delimiter=",")
    (export / "stats.json").write_text(json.dumps({"mean": VECTORS[0].tolist()}))
    search_options = {"queries": export, "k": 1, "output": tmp_path / "results.jsonl"}
    for exclude, name in ((None, "b.csv.xz"), ("*.xz", "stats.json")):
        options = {"exclude": exclude, "allow_incomplete_export": True}
        assert f"--exclude '{name}'" in get_refusal(cluster, export, **options)
        error = cluster.run_failing("search", "items", **search_options, **options)
        assert f"--exclude '{name}'" in error

    np.save(export / "log.npy", VECTORS + 0.01)
    options = {"exclude": ["*.xz", "*.json", "log.npy"], "queries": export / "log.npy"}
    with cluster.connect_admin() as admin:
        with pytest.raises(flashvec.InvalidArgumentError, match="--expected-rows is 7"):
            admin.build("items", export, "l2", expected_rows=7, **options)
        admin.build("items", export, "l2", expected_rows=ROW_COUNT, **options)
    assert [row["ids"][0] for row in cluster.search("items", export, 1, exclude="[bsl]*")] == IDS


def test_export_without_its_last_part_fails_the_expected_row_count(cluster, tmp_path):
    for number, part in enumerate(np.split(VECTORS, 3)):
        np.save(tmp_path / f"part-{number}.npy", part)
    assert build_and_search_ids(cluster, tmp_path, expected_rows=ROW_COUNT) == ROW_INDICES
    assert "--expected-rows is 119" in get_refusal(cluster, tmp_path, expected_rows=119)
    (tmp_path / "part-2.npy").unlink()
    error = get_refusal(cluster, tmp_path, expected_rows=ROW_COUNT)
    assert "80 rows in 2 files, but --expected-rows" in error


def write_parts(output_directory, names):
    """Splits VECTORS evenly into one .npy file for each of `names`, and returns the paths."""
    paths = [output_directory / f"{name}.npy" for name in names]
    for path, part in zip(paths, np.split(VECTORS, len(paths)), strict=True):
        path.parent.mkdir(parents=True, exist_ok=True)
        np.save(path, part)
    return paths


def test_spark_partitions_with_an_empty_first_task_and_no_marker_need_a_row_count(
    cluster, tmp_path
):
    names = ["c=de/part-00001", "c=de/part-00002", "c=us/part-00002"]
    write_parts(tmp_path, [f"{name}-0a1b2c3d" for name in names])
    assert "part 0 of" in get_refusal(cluster, tmp_path)
    build = cluster.build("spark", tmp_path, expected_rows=ROW_COUNT, **OPTIONS)
    assert build["vector_count"] == ROW_COUNT


def test_spark_partitions_that_lost_task_zero_fail_the_expected_row_count(cluster, tmp_path):
    names = ["c=us/part-00000", "c=us/part-00001", "c=us/part-00002", "c=is/part-00002"]
    write_parts(tmp_path, [f"{name}-0a1b2c3d" for name in names])[0].unlink()
    error = get_refusal(cluster, tmp_path, expected_rows=ROW_COUNT)
    assert "90 rows in 3 files, but --expected-rows is 120" in error


@pytest.mark.parametrize("directory_name", ["shard-2/out", "batch_2"])
def test_directory_with_only_a_marker_is_refused(cluster, tmp_path, directory_name):
    write_parts(tmp_path, [f"{directory_name.replace('2', number)}/part-0" for number in "01"])
    (tmp_path / directory_name).mkdir(parents=True)
    (tmp_path / directory_name / "_SUCCESS").touch()
    assert f"{directory_name} has _SUCCESS but no vector file" in get_refusal(cluster, tmp_path)


def test_directories_that_are_named_like_shards_need_an_option(cluster, tmp_path):
    write_parts(tmp_path, ["week-1-of-52/part-0", "week-2-of-52/part-0"])
    assert "--allow-incomplete-export" in get_refusal(cluster, tmp_path)
    assert build_and_search_ids(cluster, tmp_path, allow_incomplete_export=True) == ROW_INDICES


def test_id_that_an_answer_would_change_is_refused(cluster, tmp_path):
    for text in ("00123", "+123", "123 "):
        path = write_table(tmp_path / "a.parquet", {"id": [text], "v": [VECTORS[0]]})
        (tmp_path / "b.jsonl").write_text(json.dumps({"id": text, "v": [1, 2, 3, 4]}))
        for inputs in (path, tmp_path / "b.jsonl"):
            assert f"row 0: id '{text}' would be returned as 123" in get_refusal(cluster, inputs)
    write_table(path, {"id": [-5], "v": [VECTORS[0]]})
    (tmp_path / "b.jsonl").write_text(json.dumps({"id": 2**63, "v": [1, 2, 3, 4]}))
    assert f"the ids -5 and {2**63}" in get_refusal(cluster, tmp_path)


def test_extensionless_part_with_only_null_embeddings_is_not_skipped(cluster, tmp_path):
    write_table(tmp_path / "a.parquet", {"id": IDS, "v": list(VECTORS)})
    (tmp_path / "20270108_101500_00007_abcde_f3").write_text('{"id": 1, "v": null}\n')
    assert "abcde_f3" in get_refusal(cluster, tmp_path)


def test_partition_of_queries_is_not_indexed(cluster, tmp_path):
    for kind in ("item", "user"):
        write_table(tmp_path / f"type={kind}/part-0.parquet", {"v": list(VECTORS)})
    for pattern in ("type=user", "type=user/*.parquet", "type=user/part-0.parquet"):
        error = get_refusal(cluster, tmp_path, queries=tmp_path / pattern)
        assert "includes the query file" in error
    queries = write_table(tmp_path / "type=user/part-1.parquet", {"v": list(VECTORS)})
    assert "includes the query file" in get_refusal(cluster, tmp_path, queries=queries)


def test_one_part_but_not_all_parts_of_a_partition_may_be_the_query_sample(cluster, tmp_path):
    names = ["tower=a/part-0", "tower=a/part-1", "tower=b/part-0"]
    for name, part in zip(names, np.split(VECTORS, 3), strict=True):
        write_table(tmp_path / f"{name}.parquet", {"v": list(part)})
    error = get_refusal(cluster, tmp_path, queries=tmp_path / "tower=a/*.parquet")
    assert "includes the query file" in error
    queries = tmp_path / "tower=a/part-1.parquet"
    assert build_and_search_ids(cluster, tmp_path, queries=queries) == ROW_INDICES


def test_query_file_that_a_shell_glob_names_is_not_indexed(cluster, tmp_path):
    for name in ("log.npy", "vectors.npy"):
        np.save(tmp_path / name, VECTORS)
    error = get_refusal(cluster, sorted(tmp_path.glob("*.npy")), queries=tmp_path / "log.npy")
    assert "includes the query file" in error


def test_embedding_column_also_selects_the_column_of_the_query_log(cluster, tmp_path):
    path = write_table(tmp_path / "a.parquet", {"id": IDS, "v": list(VECTORS)})
    queries = np.random.default_rng(1).normal(size=(400, 4))
    log = write_table(tmp_path / "log.parquet", {"clicked_ids": [[1]] * 400, "v": list(queries)})
    assert build_and_search_ids(cluster, path, queries=log, embedding_column="v") == IDS


def test_query_sample_and_attributes_beyond_the_worker_memory_are_refused(cluster, tmp_path):
    path = write_table(tmp_path / "a.parquet", {"v": list(VECTORS)})
    # A sparse file of 256 MiB.
    log = tmp_path / "log.npy"
    np.lib.format.open_memmap(log, "w+", np.float32, (16 << 20, 4)).flush()
    assert "queries of --queries" in get_refusal(cluster, path, queries=log, worker_memory_mb=256)

    row_count = 100_000
    vectors = pa.FixedSizeListArray.from_arrays(np.arange(row_count, dtype=np.float32), 1)
    write_table(path, {"title": [f"{row:0250}" for row in range(row_count)], "v": vectors})
    refusal = get_refusal(
        cluster, path, attribute_columns="title", row_index_ids=True, worker_memory_mb=256
    )
    assert "values of --attribute-columns" in refusal
