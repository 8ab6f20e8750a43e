"""Random nested filters on attributes of every type, against an exact oracle."""

import datetime
import json

import numpy as np
import pytest

import flashvec
from harness import generate_dataset
from harness.filters import OPERATORS
from harness.written_index import WrittenIndex

ROW_COUNT = 24_000
K = 200
START_TIME = datetime.datetime(2030, 1, 1)
NAMES = ["active", "bid", "day", "created", "countries", "audiences", "region"]
ADS_FILTER = {
    "active": True,
    "countries": {"$in": ["c1", "c2"]},
    "$or": [
        {"region": {"$exists": False}},
        {"$and": [{"audiences": {"$in": [3, 7]}}, {"bid": {"$gte": 0.35}}]},
    ],
}


def generate_attributes(generator, vectors, directions):
    """`region`, its nulls and the first of `audiences` are correlated with the vectors."""
    count = len(vectors)
    regions = (vectors @ directions.T).argmax(axis=1).tolist()
    seconds = generator.integers(10**7, size=count).tolist()
    times = [START_TIME + datetime.timedelta(seconds=each) for each in seconds]
    sizes = np.where(generator.random(count) < 0.002, 256, generator.integers(20, size=count))
    columns = {
        "active": (generator.random(count) < 0.8).tolist(),
        "bid": generator.random(count).round(2).tolist(),
        "day": [time.date() for time in times],
        "created": times,
        "countries": [
            [f"c{each}" for each in generator.integers(8, size=size % 4)] for size in sizes
        ],
        "audiences": [
            [region, *generator.integers(20, 3000, size).tolist()][:size]
            for region, size in zip(regions, sizes, strict=True)
        ],
    }
    for column in columns.values():
        for row in np.flatnonzero(generator.random(count) < 0.1):
            column[row] = None
    return columns | {"region": [None if region % 5 == 0 else region for region in regions]}


def generate_filter(generator, rows, depth=0):
    def draw_value(name):
        value = rows[generator.integers(len(rows))].get(name)
        if value is None or value == []:
            return draw_value(name)
        return value[0] if isinstance(value, list) else value

    conditions = {}
    for _ in range(1 + (generator.random() < 0.3)):
        if depth < 8 and generator.random() < 1 / (1.3 + depth):
            key = str(generator.choice(["$and", "$or", "$or", "$not"]))
            filters = [generate_filter(generator, rows, depth + 1) for _ in range(2)]
            conditions[key] = filters[0] if key == "$not" else filters
            continue
        name, op = str(generator.choice(NAMES)), str(generator.choice([*OPERATORS, "$exists"]))
        operand = bool(generator.integers(2)) if op == "$exists" else draw_value(name)
        if op in ("$in", "$nin"):
            operand = [draw_value(name) for _ in range(generator.integers(6))]
        conditions[name] = {op: operand}
    return conditions


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("data"), ROW_COUNT + 3000, query_count=40)


@pytest.fixture(scope="module")
def directions(dataset):
    return dataset.base[:20] / np.linalg.norm(dataset.base[:20], axis=1, keepdims=True)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, settings={"node.queries_per_recall_audit": 0})


@pytest.fixture(scope="module")
def index(cluster, dataset, directions):
    vectors = dataset.base[:ROW_COUNT]
    attributes = generate_attributes(np.random.default_rng(0), vectors, directions)
    return WrittenIndex(
        cluster, "items", vectors, attributes, "ip", queries=dataset.learn_path,
        k_range=f"{K}:{K}", max_excluded_ids=20, partition_vectors=4000, shard_overlap=1,
    )  # fmt: skip


def check_random_filters(index, queries, seed):
    generator, rows = np.random.default_rng(seed), list(index.rows.values())
    for _ in range(30):
        index.check_answers(
            queries, K, filter=generate_filter(generator, rows), return_attributes=NAMES
        )


def test_random_filters_keep_the_promise(index, dataset):
    check_random_filters(index, dataset.queries, seed=1)


@pytest.mark.parametrize(
    "conditions",
    [ADS_FILTER, {"$or": []}, {"$and": []}, {"$not": {}}, {"countries": {"$nin": []}}],
    ids=json.dumps,
)
def test_every_client_gives_the_same_answer(cluster, index, dataset, conditions):
    expected = index.check_answers(dataset.queries, K, filter=conditions)
    for front_end in ("native", "grpc"):
        results = cluster.search(
            "items", dataset.query_path, K, filter=json.dumps(conditions), front_end=front_end
        )
        assert [each["ids"] for each in results] == [each.ids.tolist() for each in expected]


@pytest.mark.parametrize(
    "create_filter",
    [
        lambda region: {"$not": {"region": region}},
        lambda region: {"audiences": {"$ne": region}},
        lambda region: {"$not": {"$or": [{"audiences": region}, {"active": False}]}},
    ],
)
def test_filters_that_remove_the_neighborhood(index, dataset, directions, create_filter):
    regions = (dataset.base @ directions.T).argmax(axis=1)
    for region in (1, 2, 3):
        queries = dataset.base[ROW_COUNT:][regions[ROW_COUNT:] == region][:30]
        index.check_answers(queries, K, filter=create_filter(region))


def test_nesting_is_limited_to_8_levels(index, dataset):
    conditions = {"active": True}
    for _ in range(8):
        conditions = {"$not": conditions, "bid": {"$exists": True}}
    index.check_answers(dataset.queries, K, filter=conditions)
    with pytest.raises(flashvec.InvalidArgumentError, match="the limit is 8"):
        index.search(dataset.queries, K, filter={"$or": [conditions]})


def test_random_filters_see_writes_and_their_compaction(cluster, index, dataset, directions):
    generator, vectors = np.random.default_rng(2), dataset.base[ROW_COUNT:]
    ids = range(ROW_COUNT - 1000, ROW_COUNT + 2000)
    index.upsert(ids, vectors, generate_attributes(generator, vectors, directions))
    for name, values in generate_attributes(generator, vectors[:500], directions).items():
        index.update(generator.choice(ids.stop, 500, replace=False).tolist(), {name: values})
    index.delete(range(0, ids.stop, 50))
    check_random_filters(index, dataset.queries, seed=3)
    cluster.run("rebuild", "items")
    index.revision = index.client.get_revision("items")
    check_random_filters(index, dataset.queries, seed=4)
