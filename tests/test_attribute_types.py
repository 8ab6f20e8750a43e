"""Attributes of every type, from the files of builds and writes to filters and answers."""

import datetime
import decimal
import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec

ROW_COUNT = 60
DAY = datetime.date(2030, 1, 31)
TIME = datetime.datetime(2030, 1, 31, 12, 30, 0, 250_000)
# The last value is null.
VALUES = {
    "bid": [0.35, 2.0, None],
    "day": [DAY, datetime.date(1969, 12, 31), None],
    "created": [TIME, datetime.datetime(9999, 12, 31), None],
    "countries": [["mx", "us", "mx"], [], None],
    "audiences": [[7, 3], [], None],
}
TYPES = ["float", "date", "timestamp", "string list", "integer list"]
COLUMNS = {name: values * (ROW_COUNT // 3) for name, values in VALUES.items()}
FIRST_VALUE_FILTERS = [
    {"bid": 0.35},
    {"bid": {"$lt": 2}},
    {"day": DAY},
    {"day": {"$gt": "2030-01-30"}},
    {"created": TIME},
    {"created": "2030-01-31T13:30:00.25+01:00"},
    {"created": {"$gte": DAY, "$lt": "2031-01-01"}},
    {"countries": "us"},
    {"audiences": {"$gt": 5}},
]
OTHER_ARROW_TYPES = {
    "bid": pa.decimal128(9, 2),
    "day": pa.date64(),
    "created": pa.timestamp("ms", "Europe/Paris"),
    "countries": pa.large_list(pa.large_string()),
    "audiences": pa.list_(pa.uint8()),
}


def write_rows(directory, layout, first_id=0):
    ids = range(first_id, first_id + ROW_COUNT)
    columns = {"id": ids, "vector": [[i, 0.0] for i in ids], **COLUMNS}
    if layout == "other types":
        columns["bid"] = [bid and decimal.Decimal(str(bid)) for bid in columns["bid"]]
        columns |= {name: pa.array(columns[name], kind) for name, kind in OTHER_ARROW_TYPES.items()}
    path = directory / f"{first_id}.{'jsonl' if layout == 'jsonl' else 'parquet'}"
    if layout == "jsonl":
        lines = [json.dumps(row, default=str) + "\n" for row in pa.table(columns).to_pylist()]
        # As JavaScript writes a whole float.
        path.write_text("".join(lines).replace('"bid": 2.0', '"bid": 2'))
    else:
        is_spark = layout == "spark"
        pq.write_table(
            pa.table(columns),
            path,
            use_deprecated_int96_timestamps=is_spark,
            store_schema=not is_spark,
        )
    return path


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=1)


def build_index(cluster, name, path, **options):
    cluster.build(name, path, attribute_columns=",".join(VALUES), k_range="200:200", **options)


def list_types(cluster, name):
    return [attribute["type"] for attribute in cluster.run_json("describe", name)["attributes"]]


def check_rows(cluster, name, row_count):
    client = cluster.connect()
    options = {"timeout": 60, "min_revision": client.get_revision(name)}
    for conditions in FIRST_VALUE_FILTERS:
        result = client.search(name, [0, 0], 200, filter=conditions, **options)
        assert sorted(result.ids) == list(range(0, row_count, 3)), conditions
    assert list_types(cluster, name) == TYPES


@pytest.mark.parametrize("layout", ["parquet", "spark", "other types", "jsonl"])
def test_builds_and_writes_read_every_type(cluster, tmp_path, layout):
    name = layout.replace(" ", "-")
    types = "day=date,created=timestamp" if layout == "jsonl" else None
    build_index(cluster, name, write_rows(tmp_path, layout), attribute_types=types)
    check_rows(cluster, name, ROW_COUNT)
    path = write_rows(tmp_path, layout, first_id=ROW_COUNT)
    cluster.run("upsert", name, input=path)
    cluster.run("update", name, input=path, attribute_columns=",".join(VALUES))
    check_rows(cluster, name, 2 * ROW_COUNT)
    cluster.run("rebuild", name)
    check_rows(cluster, name, 2 * ROW_COUNT)
    # The next export keeps the types without declaring them, and replays the writes.
    build_index(cluster, name, write_rows(tmp_path, "jsonl"))
    check_rows(cluster, name, 2 * ROW_COUNT)


@pytest.mark.parametrize(
    ("types", "message"),
    [
        ("created=date", "'created' has both date and string values"),
        ("bid=date", "'bid' has float values that do not convert to the type date"),
        ("bid=real", "attribute_types has 'bid=real'"),
        ("price=float", "attribute_types has 'price=float'"),
    ],
)
def test_wrong_declared_type_fails_the_build(cluster, tmp_path, types, message):
    assert message in cluster.run_failing(
        "build", "invalid", input=write_rows(tmp_path, "jsonl"), metric="l2",
        attribute_columns=",".join(VALUES), attribute_types=types,
    )  # fmt: skip


def test_written_values_of_other_types_are_refused(cluster, tmp_path):
    build_index(cluster, "typed", write_rows(tmp_path, "parquet"))
    client = cluster.connect()
    for name, value, message in [
        ("bid", "0.35", "type string; expected float"),
        ("day", TIME, "type timestamp; expected date"),
        ("created", 1_900_000_000, "type integer; expected timestamp"),
        ("countries", "us", "type string; expected string list"),
        ("countries", [1], "type integer list; expected string list"),
        ("audiences", [0.5], "element 0 of the list has type float"),
        ("audiences", list(range(257)), "257 elements; the limit is 256"),
    ]:
        with pytest.raises(flashvec.InvalidArgumentError, match=f"row 0, .*'{name}'.*{message}"):
            client.update("typed", [0], {name: [value]})
    assert client.get_revision("typed") == 0


@pytest.mark.parametrize("front_end", ["native", "grpc"])
def test_search_command_writes_returned_attributes(cluster, tmp_path, front_end):
    path = write_rows(tmp_path, "parquet")
    build_index(cluster, front_end, path, encoding="raw")
    for output in ("out.jsonl", "out.parquet"):
        cluster.run(
            "search", front_end, queries=path, embedding_column="vector", limit=1, k=200,
            return_attributes=",".join(VALUES), output=tmp_path / output, front_end=front_end,
        )  # fmt: skip
    times = [time and time.replace(tzinfo=datetime.UTC) for time in COLUMNS["created"]]
    (row,) = pq.read_table(tmp_path / "out.parquet").to_pylist()
    assert row["attributes"] == COLUMNS | {"created": times}
    assert json.loads((tmp_path / "out.jsonl").read_text())["attributes"] == COLUMNS | {
        "day": ["2030-01-31", "1969-12-31", None] * 20,
        "created": ["2030-01-31T12:30:00.25Z", "9999-12-31T00:00:00Z", None] * 20,
    }
