"""Attribute filters, from the input's columns to the answers of every client."""

import json
import re
import urllib.request

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec
from harness import generate_dataset, search_exactly, wait_until
from harness.filters import find_eligible_rows
from harness.recall import assert_promise_holds

ROW_COUNT = 30_000
K = 200
COLUMNS = "country,price,is_new,region"
FILTERS = [
    {"is_new": True},
    {"price": {"$gte": -500, "$lt": 500}},
    {"price": {"$lte": -4900}},
    {"price": 7},
    {"country": "c07"},
    {"country": {"$in": ["c03", "c31", "unknown"]}, "is_new": False},
    {"country": {"$nin": ["c03"]}, "price": {"$ne": 7}},
    {"country": {"$gt": "c4"}},
    {"region": {"$lt": 50}},
    {"region": {"$lt": 10}},
    {"region": 0},
    {"country": "unknown"},
    {"country": {"$in": []}},
]


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("data"), ROW_COUNT, query_count=60)


@pytest.fixture(scope="module")
def rows(dataset):
    """`region` is correlated with the vectors, and a tenth of the countries are null."""
    generator = np.random.default_rng(0)
    countries = [f"c{number:02}" for number in generator.integers(50, size=ROW_COUNT)]
    columns = {
        "country": pa.array(countries, mask=generator.random(ROW_COUNT) < 0.1).dictionary_encode(),
        "price": generator.integers(-5000, 5000, ROW_COUNT).astype(np.int16),
        "is_new": generator.random(ROW_COUNT) < 0.5,
        "region": (dataset.base @ dataset.base[0]).argsort().argsort() * 100 // ROW_COUNT,
    }
    table = pa.table({"embedding": list(dataset.base), **columns})
    pq.write_table(table, dataset.base_path.with_suffix(".parquet"), row_group_size=7000)
    return pa.table(columns).to_pylist()


@pytest.fixture(scope="module")
def cluster(start_module_cluster, dataset, rows):
    # Without an audit, no recalibration changes the version.
    cluster = start_module_cluster(nodes=3, settings={"node.queries_per_recall_audit": 0})
    cluster.build(
        "items", dataset.base_path.with_suffix(".parquet"), "ip", queries=dataset.learn_path,
        attribute_columns=COLUMNS, selective_attribute="country", k_range=f"{K}:{K}",
        max_excluded_ids=20, partition_vectors=4000, shard_overlap=1, row_index_ids=True,
    )  # fmt: skip
    return cluster


@pytest.mark.parametrize("conditions", FILTERS, ids=json.dumps)
def test_answers_are_eligible_complete_and_keep_the_promise(cluster, dataset, rows, conditions):
    eligible_ids = find_eligible_rows(rows, conditions)
    exact_rows, _ = search_exactly(dataset.base[eligible_ids], dataset.queries, K, "ip")
    results = cluster.connect().search_batch(
        "items", dataset.queries, K, filter=conditions, timeout=60
    )
    recalls = []
    for result, expected_ids in zip(results, eligible_ids[exact_rows], strict=True):
        assert len(set(result.ids)) == len(result.ids) == min(K, len(eligible_ids))
        assert np.isin(result.ids, eligible_ids).all()
        recalls.append(np.isin(expected_ids, result.ids).mean() if len(expected_ids) else 1)
    assert_promise_holds(np.array(recalls), K)


@pytest.mark.parametrize("conditions", [FILTERS[1], FILTERS[5]], ids=json.dumps)
def test_every_client_and_node_gives_the_same_answer(cluster, dataset, conditions):
    answers = []
    for front_end in ("native", "grpc"):
        results = cluster.search(
            "items", dataset.query_path, K, filter=json.dumps(conditions), front_end=front_end
        )
        answers.append([result["ids"] for result in results])
    for node in ("node0", "node1", "node2"):
        results = cluster.connect(node).search_batch(
            "items", dataset.queries, K, filter=conditions, timeout=60
        )
        answers.append([result.ids.tolist() for result in results])
    assert all(answer == answers[0] for answer in answers)


@pytest.mark.parametrize(
    ("conditions", "message"),
    [
        ({"color": "red"}, "'color', but the index has only 'country'"),
        ({"price": "7"}, "'price'.* type string; expected integer"),
        ({"price": 0.5}, "'price'.* 0.5"),
        ({"price": None}, "'price'"),
        ({"price": {}}, "'price'"),
        ({"price": {"$like": 1}}, r"'\$like'"),
        ({"price": {"$in": 1}}, r"\$in needs"),
        ({"price": {"$in": list(range(4097))}}, "4097 values; the limit is 4096"),
    ],
)
def test_invalid_filter_is_refused(cluster, dataset, tmp_path, conditions, message):
    with pytest.raises(flashvec.InvalidArgumentError, match=message):
        cluster.connect().search("items", dataset.queries[0], K, filter=conditions, timeout=60)
    options = {"queries": dataset.query_path, "k": K, "limit": 1, "output": tmp_path / "out.jsonl"}
    assert re.search(
        message, cluster.run_failing("search", "items", filter=json.dumps(conditions), **options)
    )


def write_json_lines(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ([1, "a"], "'tag' has both integer and string values"),
        ([2**60, 2.5], f"'tag' has both float values and the integer {2**60}"),
        ([1, 2**63], f"row 1: attribute 'tag': the value is {2**63}"),
        ([1, [1]], "'tag' has both integer list and integer values"),
        ([[1], [1, "a"]], "row 1: attribute 'tag': element 1 of the list has type string"),
        ([[1], [None]], "row 1: attribute 'tag': element 0 of the list has type null"),
        ([[1], [1] * 257], "row 1: attribute 'tag': the list has 257 elements"),
        ([[], None], "'tag' is null or an empty list in every row"),
        (["a", "b" * 255], "row 1: attribute 'tag': the string has 255 bytes"),
        ([None, None], "'tag' is null or missing in every row"),
    ],
)
def test_invalid_attribute_fails_the_build(cluster, tmp_path, values, message):
    path = write_json_lines(
        tmp_path / "rows.jsonl", [{"vector": [1, 2], "tag": tag} for tag in values]
    )
    assert message in cluster.run_failing(
        "build", "invalid", input=path, metric="l2", attribute_columns="tag", row_index_ids=True
    )


@pytest.mark.parametrize("layout", ["parquet", "partitioned parquet", "partitioned jsonl"])
def test_exports_give_the_same_attributes(cluster, tmp_path, layout):
    names = ["a/b c+d", "100%", '\'; "$ne": {', "日本", None]
    table = pa.table({
        "id": range(60),
        "vector": [[row, 0.0] for row in range(60)],
        "name": names * 12,
        "tier": [-1, 7] * 30,
        "is_new": [True, False, False] * 20,
        # As pandas writes integers with nulls.
        "price": [float("nan"), 2.0, 3.0, 4.0] * 15,
    })  # fmt: skip
    partition_columns = None if layout == "parquet" else ["name", "tier", "is_new"]
    pq.write_to_dataset(table, tmp_path, partition_columns)
    if layout.endswith("jsonl"):
        for path in list(tmp_path.rglob("*.parquet")):
            write_json_lines(path.with_suffix(".json"), pq.ParquetFile(path).read().to_pylist())
            path.unlink()
    cluster.build("exports", tmp_path, attribute_columns="name,tier,is_new,price", k_range="60:60")

    def search_ids(**conditions):
        return client.search("exports", [0, 0], 60, filter=conditions, timeout=60).ids.tolist()

    client = cluster.connect()
    for offset, name in enumerate(names[:-1]):
        assert search_ids(name=name) == list(range(offset, 60, 5))
    assert search_ids(name={"$nin": names[:-1]}) == []
    assert search_ids(tier=-1, is_new=True, price={"$ne": 0}) == list(range(6, 60, 12))


def test_attributes_of_64_bits_are_exact(cluster, tmp_path):
    values = np.random.default_rng(0).normal(size=100_001)
    columns = dict.fromkeys("abcde", values)
    vectors = pa.FixedSizeListArray.from_arrays(np.arange(len(values), dtype=np.float32), 1)
    pq.write_table(pa.table({"vector": vectors, **columns}), tmp_path / "rows.parquet")
    cluster.build(
        "wide", tmp_path, attribute_columns=",".join(columns), k_range="10:10", max_excluded_ids=0,
        row_index_ids=True,
    )  # fmt: skip
    conditions = {"a": values[7], "e": {"$gt": np.nextafter(values[7], -np.inf)}}
    result = cluster.connect().search("wide", [0], 10, filter=conditions, timeout=60)
    assert result.ids.tolist() == [7]


def test_attributes_outlive_the_input_for_rebuilds_and_audits(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, settings={"controller.min_audit_interval_s": 0.5})
    rows = [{"id": row, "vector": [row, 0], "tag": row % 4 * 2**40} for row in range(2000)]
    del rows[0]["tag"]
    path = write_json_lines(tmp_path / "rows.jsonl", rows)
    cluster.build("rows", path, attribute_columns="tag,id", k_range="10:10", encoding="raw")
    path.unlink()
    cluster.run("rebuild", "rows")
    cluster.run("verify", "rows")
    # Far more of the nearest ids than the first scan allows for.
    cluster.connect_admin().deny_ids("rows", range(1, 1200))

    client, options = cluster.connect(), {"filter": {"tag": 0, "id": {"$ne": 1204}}, "timeout": 60}
    for offset in range(50):
        result = client.search("rows", [-offset, 0], 10, exclude_ids=[1200], **options)
        assert (result.version, result.ids.tolist()) == (2, list(range(1208, 1248, 4)))

    def read_audited_recall():
        address = cluster.read_config("node0")["node"]["http_address"]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{address}/metrics", timeout=60) as response:
            return re.findall(r"flashvec_audited_recall{.* (\S+)", response.read().decode())

    wait_until(read_audited_recall)
    assert float(read_audited_recall()[0]) == 1
