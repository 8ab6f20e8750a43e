"""An attribute value converts without loss or is refused, and what `get` returns can be written."""

import datetime
import json
import math
import urllib.error
import urllib.request
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec

LARGE = 2**60 + 1
# Each row is repeated.
ATTRIBUTES = {
    "creator": pa.array([LARGE, 7, -LARGE, None]),
    "bid": pa.array([math.inf, 1e308, 1.2345678901234568e20, 2.0]),
    "viewers": pa.array([[LARGE], [1, LARGE], [], None]),
    "code": pa.array([str(LARGE), "Infinity", "7", None]),
    "day": pa.array([3_000_000, -800_000, 0, None], pa.date32()),
    "expiry": pa.array([2**62, -(2**62), 1, None], pa.timestamp("us")),
}
ROW_COUNT = 200
IDS = np.arange(ROW_COUNT)
VECTORS = np.random.default_rng(1).normal(size=(ROW_COUNT, 4)).astype(np.float32)
OPTIONS = {"k_range": "1:200", "encoding": "raw"}


def write_export(path, **attributes):
    columns = {name: values.take(IDS % len(values)) for name, values in attributes.items()}
    path.parent.mkdir(exist_ok=True)
    pq.write_table(pa.table({"id": IDS, "embedding": list(VECTORS), **columns}), path)
    return {"input": path, "attribute_columns": ",".join(attributes), "metric": "l2", **OPTIONS}


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(nodes=1, settings={"controller.auto_compaction": False})
    path = tmp_path_factory.mktemp("input") / "items.parquet"
    cluster.run("build", "items", **write_export(path, **ATTRIBUTES))
    return cluster


def read_attributes(cluster, ids, index="items"):
    with cluster.connect() as client:
        rows = client.get(index, ids, min_revision=client.get_revision(index), timeout=60)
    return {name: list(values) for name, values in rows.attributes.items()}


def post_json(cluster, method, body, index="items"):
    """Parses every number of the response as a float64, as JavaScript does."""
    address = cluster.read_config("node0")["node"]["http_address"]
    request = urllib.request.Request(
        f"http://{address}/v1/indexes/{index}/{method}",
        json.dumps(body).encode(),
        {"Content-Type": "application/json"},
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return json.load(response, parse_int=lambda text: int(float(text)))


@pytest.mark.parametrize("ids", [[0, 1, 2, 3], [0], [1], [2], [0, 2]])
@pytest.mark.parametrize("interface", ["python", "http", "command"])
def test_result_of_get_can_be_written_back(cluster, tmp_path, interface, ids):
    expected_attributes = read_attributes(cluster, ids)
    new_ids = [ROW_COUNT + row for row in ids]
    client = cluster.connect()
    client.delete("items", new_ids)
    if interface == "python":
        rows = client.get("items", ids, timeout=60)
        client.upsert("items", new_ids, rows.vectors, rows.attributes)
    elif interface == "http":
        rows = post_json(cluster, "get", {"ids": ids})
        body = {"ids": new_ids, "vectors": rows["vectors"], "attributes": rows["attributes"]}
        post_json(cluster, "upsert", body)
    else:
        cluster.run("get", "items", *ids, output=tmp_path / "rows.jsonl")
        np.save(tmp_path / "ids.npy", new_ids)
        cluster.run("upsert", "items", input=tmp_path / "rows.jsonl", ids=tmp_path / "ids.npy")
    assert read_attributes(cluster, new_ids) == expected_attributes


def test_http_filters_by_a_large_integer_that_it_returned(cluster):
    (creator,) = post_json(cluster, "get", {"ids": [0]})["attributes"]["creator"]
    for conditions in ({"creator": creator}, {"viewers": creator, "bid": "Infinity"}):
        body = {"query": [0] * 4, "k": 200, "filter": conditions, "timeout_us": 60_000_000}
        ids = {int(text) for text in post_json(cluster, "search", body)["ids"]}
        assert ids & set(IDS) == set(IDS[::4])


@pytest.mark.parametrize("bids", [[2**53 + 1, 1.5], [1.5, 2**53 + 1], [str(2**53 + 1), 1.5]])
def test_http_refuses_an_integer_that_a_float_would_round(cluster, bids):
    with pytest.raises(urllib.error.HTTPError, match="400"):
        post_json(cluster, "update", {"ids": [8, 9], "attributes": {"bid": bids}})


@pytest.mark.parametrize("other_bid", [None, 1.5])
@pytest.mark.parametrize(
    "bid",
    [
        -1234567890123456800,
        12345678901234567000,
        18446744073709552000,
        25000000000000000000,
        123456789012345670000,
    ],
)
def test_http_takes_a_large_float_as_javascript_prints_it(cluster, bid, other_bid):
    body = {"ids": [12, 13], "attributes": {"bid": [bid, other_bid]}}
    revision = post_json(cluster, "update", body)["revision"]
    assert read_attributes(cluster, [12])["bid"] == [float(bid)]
    body = {"query": [0] * 4, "k": 200, "filter": {"bid": bid}, "min_revision": revision}
    assert post_json(cluster, "search", body | {"timeout_us": 60_000_000})["ids"] == ["12"]


def test_http_keeps_other_literals_beside_a_float_of_20_digits(cluster):
    post_json(cluster, "update", {"ids": [12, 13], "attributes": {"bid": [25 * 10**18, 10**20]}})
    assert read_attributes(cluster, [12, 13])["bid"] == [2.5e19, 1e20]
    name = 'a" 25000000000000000000 '
    with pytest.raises(urllib.error.HTTPError, match="400") as error:
        post_json(cluster, "update", {"attributes": {"bid": [25 * 10**18]}, name: 1})
    assert " 25000000000000000000 ' is no field" in error.value.read().decode()
    with pytest.raises(urllib.error.HTTPError, match="400"):
        post_json(cluster, "update", {"ids": [12], "attributes": {"bid": [25 * 10**18 + 1]}})
    with pytest.raises(urllib.error.HTTPError, match="400"):
        post_json(cluster, "update", {"ids": [12], "attributes": {"creator": [25 * 10**18]}})


def test_http_keeps_an_integer_that_has_the_digits_of_a_float(cluster):
    post_json(cluster, "update", {"ids": [13], "attributes": {"creator": [1234567890123456800]}})
    assert read_attributes(cluster, [13])["creator"] == [1234567890123456800]


@pytest.mark.parametrize("text", ["00123", " 9", "-0", "+7"])
def test_http_refuses_an_id_that_would_return_as_another_text(cluster, text):
    with pytest.raises(urllib.error.HTTPError, match="400"):
        post_json(cluster, "upsert", {"ids": [text], "vectors": [[1, 2, 3, 4]]})


def test_python_converts_each_time_and_decimal_by_itself(cluster):
    times = [np.datetime64("9999-12-31T00:00:00"), np.datetime64("2030-06-01T12:00:00", "ns")]
    attributes = {
        "expiry": times,
        "creator": [Decimal(LARGE + 1), Decimal("3.00")],
        "bid": [Decimal("19.99"), Decimal("1E+30")],
    }
    client = cluster.connect()
    client.upsert("items", [1000, 1001], VECTORS[:2], attributes)
    stored = read_attributes(cluster, [1000, 1001])
    assert [time.item() for time in stored["expiry"]] == [
        datetime.datetime(9999, 12, 31),
        datetime.datetime(2030, 6, 1, 12),
    ]
    assert (stored["creator"], stored["bid"]) == ([LARGE + 1, 3], [19.99, 1e30])
    result = client.search(
        "items", VECTORS[0], 9, filter={"creator": Decimal(LARGE + 1)}, timeout=60
    )
    assert result.ids.tolist() == [1000]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("expiry", np.datetime64(1, "ns")),
        ("expiry", np.datetime64(2**62, "s")),
        ("expiry", "1970-01-01T00:00:00.000000001Z"),
        ("bid", Decimal("0.333333333333333333")),
        ("creator", Decimal(LARGE) + Decimal("0.5")),
    ],
)
def test_python_refuses_a_value_that_would_change(cluster, name, value):
    client = cluster.connect()
    for values in ([value], np.array([value])):
        with pytest.raises(flashvec.InvalidArgumentError, match=name):
            client.update("items", [8], {name: values})
    with pytest.raises(flashvec.InvalidArgumentError, match=name):
        client.search("items", VECTORS[0], 1, filter={name: value}, timeout=60)


@pytest.mark.parametrize(
    ("name", "lower_bound", "upper_bound"),
    [
        ("expiry", np.datetime64(999, "ns"), np.datetime64(1001, "ns")),
        ("expiry", "1970-01-01T00:00:00.000000999Z", "1970-01-01T01:00:00.000001001+01:00"),
        ("bid", Decimal("1.99999999999999999999"), Decimal("2.00000000000000000001")),
        ("creator", Decimal(LARGE) - Decimal("0.5"), Decimal(LARGE) + Decimal("0.5")),
    ],
)
def test_range_bound_may_lie_between_two_stored_values(cluster, name, lower_bound, upper_bound):
    client = cluster.connect()

    def has_match(bounds):
        result = client.search("items", VECTORS[0], 1, filter={name: bounds}, timeout=60)
        return len(result.ids) > 0

    for lower in ("$gt", "$gte"):
        for upper in ("$lt", "$lte"):
            assert has_match({lower: lower_bound, upper: upper_bound})
            assert not has_match({lower: lower_bound, upper: lower_bound})
            assert not has_match({lower: upper_bound, upper: upper_bound})


def test_search_reads_a_query_log_with_an_empty_partition(cluster, tmp_path):
    for hour in range(3):
        directory = tmp_path / "log" / f"hour={hour}"
        directory.mkdir(parents=True)
        if hour != 1:
            pq.write_table(pa.table({"embedding": list(VECTORS[:2])}), directory / "part-0.parquet")
        (directory / "_SUCCESS").touch()
    output_path = tmp_path / "results.jsonl"
    cluster.run("search", "items", "-k", 1, queries=tmp_path / "log", output=output_path)
    assert len(output_path.read_text().splitlines()) == 4


def test_build_reads_decimals_and_timestamps_exactly_or_refuses_them(cluster, tmp_path):
    path, decimal_type = tmp_path / "a.parquet", pa.decimal128(38, 18)
    sellers = pa.array([Decimal(LARGE), Decimal(LARGE + 1)], decimal_type)
    prices = pa.array([Decimal("19.99"), Decimal(20)], decimal_type)
    cluster.run("build", "decimals", **write_export(path, seller=sellers, price=prices))
    stored = read_attributes(cluster, [0, 1], "decimals")
    assert stored == {"seller": [LARGE, LARGE + 1], "price": [19.99, 20]}
    for values in (
        pa.array([Decimal("0.333333333333333333")], decimal_type),
        pa.array([Decimal(LARGE), Decimal("1.5")], decimal_type),
        pa.array([1], pa.timestamp("ns")),
        pa.array([2**62], pa.timestamp("ms")),
    ):
        assert "'x'" in cluster.run_failing("build", "refused", **write_export(path, x=values))


def test_float_attribute_comes_from_partition_directories(cluster, tmp_path):
    for row, name in enumerate(["4.5", "4", "1e-07"]):
        (tmp_path / f"rating={name}").mkdir()
        table = pa.table({"id": IDS[row::3], "embedding": list(VECTORS[row::3])})
        pq.write_table(table, tmp_path / f"rating={name}/a.parquet")
    options = {"attribute_columns": "rating", "attribute_types": "rating=float", **OPTIONS}
    cluster.build("ratings", tmp_path, **options)
    assert "rating" not in str(cluster.build("ratings", tmp_path)["warnings"])
    cluster.run("upsert", "ratings", input=tmp_path)
    assert read_attributes(cluster, [0, 1, 2], "ratings") == {"rating": [4.5, 4, 1e-7]}


@pytest.mark.parametrize("interface", ["python", "command"])
def test_bytes_that_are_not_utf8_can_be_written_back(cluster, tmp_path, interface):
    options = write_export(tmp_path / "a.parquet", digest=pa.array([b"\xff\x01"]))
    cluster.run("build", interface, **options)
    if interface == "python":
        client = cluster.connect()
        rows = client.get(interface, [0], timeout=60)
        client.upsert(interface, [0], rows.vectors, rows.attributes)
    else:
        cluster.run("get", interface, 0, output=tmp_path / "rows.jsonl")
        cluster.run("upsert", interface, input=tmp_path / "rows.jsonl")
    assert read_attributes(cluster, [0], interface) == read_attributes(cluster, [1], interface)


def test_parquet_output_has_a_binary_column_for_bytes_that_are_not_utf8(cluster, tmp_path):
    digests, names = [b"ab", b"\xff\x01"], ["a", "\u00e9"]
    columns = {"digest": pa.array(digests), "name": pa.array(names)}
    cluster.run("build", "binary", **write_export(tmp_path / "a.parquet", **columns))
    np.save(tmp_path / "queries.npy", VECTORS[:2])
    options = {"queries": tmp_path / "queries.npy", "k": 1, "timeout_ms": 60_000}
    output_path = tmp_path / "results.parquet"
    cluster.run("search", "binary", return_attributes="digest,name", output=output_path, **options)
    assert pq.read_table(output_path)["attributes"].to_pylist() == [
        {"digest": [digest], "name": [name]} for digest, name in zip(digests, names, strict=True)
    ]


def test_json_has_the_same_strings_as_python_for_bytes_that_are_not_utf8(cluster, tmp_path):
    digests = [b"\xff\x01", b'"\xc3\xa9\xc3', b"\xed\xb2\x80", "\ufffd".encode()]
    cluster.run("build", "bytes", **write_export(tmp_path / "a.parquet", digest=pa.array(digests)))
    expected_strings = [digest.decode(errors="surrogateescape") for digest in digests]
    ids = [0, 1, 2, 3]
    assert read_attributes(cluster, ids, "bytes")["digest"] == expected_strings
    response = post_json(cluster, "get", {"ids": ids}, "bytes")
    assert response["attributes"]["digest"] == expected_strings
    rows = cluster.run_json("get", "bytes", *ids)["rows"]
    assert [row["attributes"]["digest"] for row in rows] == expected_strings
    np.save(tmp_path / "queries.npy", VECTORS[:4])
    options = {"queries": tmp_path / "queries.npy", "k": 1, "timeout_ms": 60_000}
    lines = cluster.run(
        "search", "bytes", return_attributes="digest", **options
    ).stdout.splitlines()
    assert [json.loads(line)["attributes"]["digest"][0] for line in lines] == expected_strings
