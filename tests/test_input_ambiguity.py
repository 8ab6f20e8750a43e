"""No guess about a file, a column or a type omits or replaces rows."""

import base64
import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

VECTORS = np.random.default_rng(0).normal(size=(400, 4)).astype(np.float32)
IDS = list(range(1000, 1400))
OPTIONS = {"metric": "l2", "encoding": "raw", "k_range": "1:2"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1)


def get_refusal(cluster, inputs, **options):
    return cluster.run_failing("build", "refused", input=inputs, **OPTIONS, **options)


def write_columns(path, columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    table = pa.table(columns)
    if path.suffix == ".parquet":
        pq.write_table(table, path)
    else:
        path.write_text("\n".join(map(json.dumps, table.to_pylist())))
    return path


def test_export_of_two_jobs_with_a_missing_part_is_refused(cluster, tmp_path):
    for name in ("00000-a", "00000-b", "00001-a"):
        np.save(tmp_path / f"part-{name}.npy", VECTORS)
    (tmp_path / ".part-00001-b.npy.crc").touch()
    assert "part-00001-b.npy is missing" in get_refusal(cluster, tmp_path)


def test_directory_with_only_a_temporary_file_is_refused(cluster, tmp_path):
    for name in ("us", "za"):
        (tmp_path / name).mkdir()
    np.save(tmp_path / "us/data_0.npy", VECTORS)
    (tmp_path / "za/.data_0.npy.Ab3xYz").touch()
    assert "Ab3xYz is a temporary file" in get_refusal(cluster, tmp_path)


def test_last_part_that_the_parquet_summary_lists_is_required(cluster, tmp_path):
    table = pa.table({"id": IDS, "v": list(VECTORS), "country": ["us", "za"] * 200})
    footers = []
    options = {"basename_template": "part-{i}.parquet", "metadata_collector": footers}
    pq.write_to_dataset(table, tmp_path, partition_cols=["country"], **options)
    schema = table.drop_columns("country").schema
    pq.write_metadata(schema, tmp_path / "_metadata", metadata_collector=footers)
    assert cluster.build("summarized", tmp_path, **OPTIONS)["vector_count"] == len(IDS)
    (tmp_path / "country=za/part-0.parquet").unlink()
    (tmp_path / "country=za").rmdir()
    assert "country=za/part-0.parquet is missing" in get_refusal(cluster, tmp_path)


@pytest.mark.parametrize("last_row_count", [200, 0])
@pytest.mark.parametrize("has_page_index", [False, True])
def test_concatenated_parquet_files_are_refused(cluster, tmp_path, has_page_index, last_row_count):
    table = pa.table({"id": IDS, "v": list(VECTORS)})
    options = {"compression": "none", "row_group_size": 100, "write_page_index": has_page_index}
    path = tmp_path / "a.parquet"
    pq.write_table(table.slice(0, 200), path, **options)
    assert cluster.build("single_file", path, **OPTIONS)["vector_count"] == 200
    first_file = path.read_bytes()
    pq.write_table(table.slice(200, last_row_count), path, **options)
    last_file = path.read_bytes()
    for separator in (b"", b"\n"):
        path.write_bytes(first_file + separator + last_file)
        assert "concatenation of Parquet files" in get_refusal(cluster, path)


def test_lost_part_with_the_name_of_another_is_refused(cluster, tmp_path):
    table = pa.table({"id": IDS, "v": list(VECTORS)})
    footers = []
    for name in ("late/part-0.parquet", "part-0.parquet"):
        pq.write_table(table, tmp_path / "part-0.parquet", metadata_collector=footers)
        footers[-1].set_file_path(name)
    pq.write_metadata(table.schema, tmp_path / "_metadata", metadata_collector=footers)
    assert "late/part-0.parquet is missing" in get_refusal(cluster, tmp_path)


def test_nested_integers_are_embeddings_unless_their_lists_are_shorter(cluster, tmp_path):
    path = tmp_path / "a.parquet"
    for nested_list in ({"embedding": list(range(16))}, [list(range(16))]):
        nested_lists = [None] * 300 + [nested_list] * 100
        write_columns(path, {"id": IDS, "model": nested_lists, "bbox": list(VECTORS)})
        assert "set --embedding-column" in get_refusal(cluster, path)
    colors = pa.array([[[1, 2, 3]]] * 400, pa.list_(pa.list_(pa.uint8())))
    history = [{"clicked_ids": list(range(row % 9))} for row in IDS]
    write_columns(path, {"id": IDS, "colors": colors, "history": history, "x": list(VECTORS)})
    assert cluster.build("colors", path, **OPTIONS)["vector_count"] == len(IDS)


def test_unused_column_of_a_type_that_arrow_lacks_is_ignored(cluster, tmp_path):
    table = pa.table({"id": IDS, "v": list(VECTORS), "digest": pa.array(IDS, pa.int16())})
    schemas = [table.schema, table.schema.set(2, pa.field("digest", pa.int32()))]
    # The two differ only in the bit width, which Polars sets to 128 for its Int128.
    byte_pairs = zip(*(schema.serialize().to_pybytes() for schema in schemas), strict=True)
    stored_schema = bytes(left if left == right else 128 for left, right in byte_pairs)
    with pq.ParquetWriter(tmp_path / "a.parquet", table.schema, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"ARROW:schema": base64.b64encode(stored_schema)})
    assert cluster.build("digests", tmp_path, **OPTIONS)["vector_count"] == len(IDS)


@pytest.mark.parametrize("name", ["a.parquet", "a.jsonl"])
def test_table_with_another_column_does_not_default_to_row_indices(cluster, tmp_path, name):
    for values in ([None, *map(float, IDS[1:])], [None] * 400, [True] * 400, IDS):
        path = write_columns(tmp_path / name, {"offer": values, "v": list(VECTORS)})
        for attribute_columns in (None, "offer"):
            error = get_refusal(cluster, path, attribute_columns=attribute_columns)
            assert "could be in 'offer'; pass --id-column NAME, or --row-index-ids" in error
    for option, expected_id in (({"id_column": "offer"}, IDS[7]), ({"row_index_ids": True}, 7)):
        index = f"{path.suffix[1:]}{expected_id}"
        cluster.build(index, path, attribute_columns="offer", **OPTIONS, **option)
        assert cluster.search(index, path, 1)[7]["ids"] == [expected_id]


def test_user_embeddings_are_not_indexed_with_the_items(cluster, tmp_path):
    write_columns(tmp_path / "a.parquet", {"embedding": list(VECTORS)})
    write_columns(tmp_path / "b.parquet", {"user_embedding": list(VECTORS)})
    assert "vectors in 'user_embedding'" in get_refusal(cluster, tmp_path)
    write_columns(tmp_path / "b.parquet", {"vector": list(VECTORS)})
    assert cluster.build("renamed", tmp_path, **OPTIONS)["vector_count"] == 2 * len(VECTORS)
    for name in ("embedding", "query_embedding"):
        write_columns(tmp_path / f"log/{name}.parquet", {name: list(VECTORS + 0.01)})
    cluster.build("renamed_log", tmp_path / "a.parquet", queries=tmp_path / "log", **OPTIONS)


@pytest.mark.parametrize("name", ["log.parquet", "log.jsonl"])
def test_item_column_of_a_query_log_is_not_taken_for_the_queries(cluster, tmp_path, name):
    items = write_columns(tmp_path / "items.parquet", {"id": IDS, "v": list(VECTORS)})
    queries = list(np.random.default_rng(1).normal(size=VECTORS.shape))
    log = write_columns(tmp_path / name, {"user": queries, "v": list(VECTORS)})
    options = {"queries": log, "embedding_column": "v"}
    assert "could be in 'v' or 'user'" in get_refusal(cluster, items, **options)
    other_lists = {"clicked_ids": [[1, 2, 3, 4]] * 400, "location": [[0.5, 1.5]] * 400}
    write_columns(log, {"v": queries, **other_lists})
    assert cluster.build("logged", items, **OPTIONS, **options)["vector_count"] == len(IDS)


@pytest.mark.parametrize("name", ["log.parquet", "log.jsonl"])
def test_nested_results_of_a_query_log_are_ignored(cluster, tmp_path, name):
    items = write_columns(tmp_path / "items.parquet", {"id": IDS, "v": list(VECTORS)})
    queries = list(np.random.default_rng(1).normal(size=VECTORS.shape))
    for column, sizes in (("query", [4] * 400), ("x", [20] * 400), ("x", [20, 5, 2, 3] * 100)):
        results = [{"ids": IDS[:size], "distances": [0.5] * size} for size in sizes]
        log = write_columns(tmp_path / name, {column: queries, "results": results})
        cluster.build("results", items, queries=log, **OPTIONS)
    requests = [{"vector": query, "exclude_ids": IDS[:9]} for query in queries]
    requests[0] = {"vector": None, "exclude_ids": IDS[:2]}
    write_columns(log, {"clicked": list(VECTORS), "request": requests})
    assert "pass --queries with only one" in get_refusal(cluster, items, queries=log)


@pytest.mark.parametrize(
    ("index", "months", "value"),
    [("strings", ["09", "10", "11"], "11"), ("integers", ["11", "12", "01"], 1)],
)
def test_partition_attribute_keeps_its_type_between_builds(cluster, tmp_path, index, months, value):
    inputs = [tmp_path / f"month={month}" for month in months]
    for directory in inputs:
        write_columns(directory / "a.parquet", {"v": list(VECTORS)})
    for window in (inputs[:2], inputs[1:]):
        cluster.build(index, window, attribute_columns="month", **OPTIONS)
    result = cluster.connect().search(index, VECTORS[0], 1, filter={"month": value}, timeout=60)
    assert result.ids[0] >= len(VECTORS)


def test_stray_partition_does_not_change_the_served_type(cluster, tmp_path):
    options = {"input": tmp_path, "attribute_columns": "category", **OPTIONS}
    write_columns(tmp_path / "category=1/a.parquet", {"v": list(VECTORS)})
    cluster.run("build", "stray", **options)
    write_columns(tmp_path / "category=unknown/a.parquet", {"v": list(VECTORS)})
    assert "served version's type integer" in cluster.run_failing("build", "stray", **options)


@pytest.mark.parametrize("extension", ["jsonl", "parquet"])
def test_directory_supplies_an_attribute_unless_its_files_have_only_other_values(
    cluster, tmp_path, extension
):
    stored_countries = {
        "1/country=all/a": ["us"] * 49 + [None],
        "1/country=all/b": None,
        "1/country=de/a": ["de"] * 48 + [None, "us"],
        "1/country=de/b": None,
        "1/country=is/a": ["IS"] * 50,
        "2/country=is/a": None,
        "2/country=za/a": None,
    }
    for index, (name, countries) in enumerate(stored_countries.items()):
        rows = range(50 * index, 50 * index + 50)
        columns = {"id": list(rows), "v": list(VECTORS[rows]), "shop": [1] * 50}
        if countries:
            columns["country"] = countries
        path = write_columns(tmp_path / f"{name}.{extension}", columns)
        if extension == "jsonl":
            path.write_text(path.read_text().replace(', "country": null', ""))
    options = OPTIONS | {"k_range": "1:400", "attribute_columns": "shop,country"}
    warnings = cluster.build(extension, tmp_path, **options)["warnings"]
    assert f"country=all/b.{extension}" in str(warnings)
    expected_ids = {
        "all": [],
        "de": [*range(100, 148), *range(150, 200)],
        "is": range(250, 300),
        "za": range(300, 350),
    }
    with cluster.connect() as client:
        for country, ids in expected_ids.items():
            condition = {"country": country}
            result = client.search(extension, VECTORS[0], 400, filter=condition, timeout=60)
            assert sorted(result.ids) == list(ids)


def test_ids_of_a_pandas_index_without_columns_are_denied(cluster, tmp_path):
    cluster.build("ranges", write_columns(tmp_path / "a.parquet", {"v": list(VECTORS)}), **OPTIONS)

    def write_range_index(name, step):
        index = {"kind": "range", "name": name, "start": 0, "stop": 2 * step, "step": step}
        metadata = {"pandas": json.dumps({"index_columns": [index]})}
        pq.write_table(pa.table({}, metadata=metadata), tmp_path / "ids.parquet")
        return tmp_path / "ids.parquet"

    assert (
        cluster.run_json("deny", "ranges", ids=write_range_index("id", 25))["denied_id_count"] == 2
    )
    assert cluster.run_json("allow", "ranges", 0, 25)["denied_id_count"] == 0
    assert "set --id-column" in cluster.run_failing(
        "deny", "ranges", ids=write_range_index(None, 1)
    )
