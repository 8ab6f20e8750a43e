"""Seeded random requests with several vectors, caps, filters and exclusions, against an oracle."""

import asyncio
import collections
import json

import numpy as np
import pytest

import flashvec
from harness import generate_dataset, search_exactly, write_matrix
from harness.recall import assert_promise_holds
from harness.request_oracle import Oracle
from harness.written_index import WrittenIndex

ROW_COUNT = 20_000
MAX_K = 400
NODE_NAMES = ["node0", "node1", "node2", "node3"]
FILTERS = [None, None, {"price": {"$lt": 50}}, {"topic": {"$nin": [0, 1, 2]}, "is_active": True}]


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("data"), 2 * ROW_COUNT, query_count=500)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    # Neither a recalibration nor a compaction may change the version.
    settings = {"node.queries_per_recall_audit": 0, "controller.auto_compaction": False}
    return start_module_cluster(
        nodes=len(NODE_NAMES), drive_profile="unlimited", list_cache_mb=0, settings=settings
    )


def draw_attributes(dataset, vectors, rng):
    """A topic is a region of the space. Its creators have skewed sizes, and a tenth are null."""
    topics = search_exactly(dataset.base[:40], vectors, 1)[0][:, 0].tolist()
    creators = [f"{topic}-{int(40 * rng.random() ** 2)}" for topic in topics]
    return {
        "topic": topics,
        "creator": [None if rng.random() < 0.1 else creator for creator in creators],
        "price": rng.integers(100, size=len(topics)).tolist(),
        "is_active": (rng.random(len(topics)) < 0.8).tolist(),
    }


def build_index(cluster, name, dataset, metric, row_count=ROW_COUNT, **options):
    """Each node holds half of the shards."""
    vectors = dataset.base[:row_count]
    attributes = draw_attributes(dataset, vectors, np.random.default_rng(1))
    options = {"k_range": f"1:{MAX_K}", "max_excluded_ids": 100, "shard_overlap": 1} | options
    options |= {"queries": dataset.learn_path, "partition_vectors": row_count // 10}
    return WrittenIndex(cluster, name, vectors, attributes, metric, **options)


@pytest.fixture(scope="module")
def index(cluster, dataset):
    return build_index(cluster, "items", dataset, "ip")


def compute_exact_distances(index, query, result):
    """Returns an array of the shape (vector count, result count)."""
    vectors = [index.rows[row_id]["vector"] for row_id in result.ids.tolist()]
    rows, distances = search_exactly(vectors, query, len(vectors), index.metric)
    return np.take_along_axis(distances, np.argsort(rows), axis=1)


def measure_distance_errors(index, query, result):
    """Returns the error of each smallest distance, relative to the spread of all distances."""
    distances = compute_exact_distances(index, query, result)
    return np.abs(result.distances - distances.min(0)) / distances.std()


def draw_request(kind, queries, oracle, rng):
    vector_count = 1 if kind == "cap" else rng.choice([2, 5, 12, 32])
    query = queries[rng.choice(len(queries), vector_count)]
    if rng.random() < 0.25:
        query = query[0] + 0.2 * query
    options = {"filter": FILTERS[rng.integers(len(FILTERS))]}
    if rng.random() < 0.5:
        options["exclude_ids"] = rng.choice(oracle.search(query, 300)[0], 50)
    if "cap" in kind:
        options["group_by"] = rng.choice(["creator", "price"]).item()
        options["max_per_group"] = int(rng.choice([1, 3, 10]))
    if "per_vector" in kind:
        options["k_per_vector"] = int(rng.integers(10, 100))
    return query, int(rng.integers(40, MAX_K + 1)), options


def check_random_requests(cluster, index, queries, kind, request_count=60):
    rng = np.random.default_rng(2)
    oracle = Oracle(index)
    clients = [cluster.connect(node_name) for node_name in NODE_NAMES]
    recalls = []
    for _ in range(request_count):
        query, k, options = draw_request(kind, queries, oracle, rng)
        expected_ids, eligible_ids = oracle.search(query, k, **options)
        options["return_attributes"] = ["price", "creator"]
        result, *other_results = (
            index.search([query], k, client, **options)[0] for client in clients
        )
        ids = result.ids.tolist()
        for other in other_results:
            assert other.ids.tolist() == ids
            assert np.array_equal(other.distances, result.distances)
        assert len(set(ids) & eligible_ids) == len(ids) <= k
        assert "k_per_vector" in options or len(ids) == len(expected_ids)
        assert np.all(np.diff(result.distances) >= 0)
        if kind != "cap":
            assert measure_distance_errors(index, query, result).max() < 0.1
        for name, values in result.attributes.items():
            assert values.tolist() == [index.rows[row_id][name] for row_id in ids]
        if "group_by" in options:
            group_sizes = collections.Counter(result.attributes[options["group_by"]].tolist())
            del group_sizes[None]
            assert max(group_sizes.values()) <= options["max_per_group"]
        recalls.append(np.isin(expected_ids, ids).mean())
    assert_promise_holds(np.array(recalls), MAX_K)


KINDS = ["minimum", "per_vector", "cap", "minimum_cap", "per_vector_cap"]


@pytest.mark.parametrize("kind", KINDS)
def test_random_requests_keep_the_promise(cluster, index, dataset, kind):
    check_random_requests(cluster, index, dataset.queries, kind)


@pytest.mark.parametrize(("metric", "upsert_count"), [("l2", 3000), ("cosine", ROW_COUNT)])
def test_random_requests_see_writes(cluster, dataset, tmp_path, metric, upsert_count):
    """The larger count exceeds the written rows that every node holds."""
    index = build_index(cluster, metric, dataset, metric)
    rng = np.random.default_rng(3)
    vectors = dataset.base[ROW_COUNT:][:upsert_count]
    ids = rng.choice(4 * ROW_COUNT, upsert_count, replace=False).tolist()
    index.update(ids[:500], {"creator": ["replaced"] * 500})
    index.upsert(ids, vectors, draw_attributes(dataset, vectors, rng))
    index.delete(rng.choice(4 * ROW_COUNT, 2000, replace=False).tolist())
    updated_ids = rng.choice(4 * ROW_COUNT, 9000, replace=False).tolist()
    index.update(updated_ids, {"creator": [None, "new", "0-0"] * 3000})
    for kind in KINDS:
        check_random_requests(cluster, index, dataset.queries, kind, request_count=25)
    options = {"vectors_per_query": 3, "group_by": "creator", "max_per_group": 2}
    check_commands(cluster, index, dataset, tmp_path, **options)


def test_a_row_of_the_union_has_its_smallest_distance_to_any_vector(cluster, tmp_path):
    """The longest vector is the nearest one of most rows, but selects few of them."""
    rng = np.random.default_rng(5)
    vectors = np.float32(rng.normal(1, 1, (7000, 16)))
    attributes = {"shop": (np.arange(5000) % 100).tolist()}
    log_path = write_matrix(tmp_path / "log.fbin", np.float32(rng.normal(1, 1, (1000, 16))))
    options = {"k_range": "10:200", "queries": log_path}
    index = WrittenIndex(cluster, "union", vectors[:5000], attributes, "ip", **options)
    index.upsert(list(range(4000, 6000)), vectors[5000:], {"shop": [0, 1] * 1000})
    index.update(list(range(300)), {"shop": [100] * 300})
    oracle = Oracle(index)
    for conditions in (None, {"shop": 100}):
        queries = np.float32(rng.normal(1, 1, (30, 6, 16)) * np.linspace(1, 2, 6)[:, None])
        options = {"k_per_vector": 50, "filter": conditions}
        recalls = []
        for query, result in zip(queries, index.search(queries, 100, **options), strict=True):
            assert measure_distance_errors(index, query, result).max() < 0.2
            recalls.append(np.isin(oracle.search(query, 100, **options)[0], result.ids).mean())
        assert_promise_holds(np.array(recalls), 100)


@pytest.mark.parametrize("metric", ["ip", "l2"])
@pytest.mark.parametrize("encoding", ["raw", "residual"])
def test_a_row_has_its_smallest_distance_to_related_vectors(cluster, metric, encoding):
    """The nearest vector of a row often misses it, while a similar one finds it."""
    rng = np.random.default_rng(7)
    vectors = np.float32(rng.normal(size=(9000, 24)))
    log_path = write_matrix(cluster.directory / "related.fbin", vectors[8000:])
    options = {"k_range": "10:100", "max_excluded_ids": 0, "queries": log_path}
    name = f"related-{metric}-{encoding}"
    index = WrittenIndex(cluster, name, vectors[:7000], {}, metric, encoding=encoding, **options)
    index.upsert(list(range(6500, 7500)), vectors[7000:8000])
    queries = np.float32(rng.normal(size=(100, 1, 24)) + 0.5 * rng.normal(size=(100, 8, 24)))

    def measure_max_error(requests):
        errors = []
        for query, result in zip(requests, index.search(requests, 100), strict=True):
            assert np.all(np.diff(result.distances) >= 0)
            distances = compute_exact_distances(index, query, result)
            errors.append(np.abs(result.distances - distances.min(0)).max())
        return max(errors)

    # Single vectors show the error of the codes, or of float32.
    assert measure_max_error(queries) < 1.25 * measure_max_error(queries.reshape(-1, 1, 24)) + 1e-4


@pytest.mark.parametrize("has_precise_lists", [True, False])
def test_a_cap_on_near_duplicates_keeps_the_promise(cluster, dataset, has_precise_lists):
    """The codes cannot order a group's rows. Without precise lists, such an answer is flagged."""
    rng = np.random.default_rng(4)
    creators = np.arange(ROW_COUNT // 2) // 10
    vectors = np.float32(rng.normal(dataset.base[creators], 0.002 * dataset.base.std()))
    options = {"k_range": f"100:{MAX_K}", "queries": dataset.learn_path}
    if not has_precise_lists:
        options |= {"max_excluded_ids": 0, "no_precise_lists": True, "bits_per_dimension": 5}
    attributes = {"creator": creators.tolist()}
    index = WrittenIndex(
        cluster, f"near{has_precise_lists:d}", vectors, attributes, "l2", **options
    )
    oracle = Oracle(index)
    for vector_count, k, options in [(1, 100, {}), (3, 300, {}), (3, 300, {"k_per_vector": 200})]:
        queries = dataset.queries[: 60 * vector_count].reshape(60, vector_count, -1)
        options |= {"group_by": "creator", "max_per_group": 2}
        results = index.search(queries, k, allow_below_target=True, **options)
        assert {result.is_below_target for result in results} == {not has_precise_lists}
        recalls = [
            np.isin(oracle.search(query, k, **options)[0], result.ids).mean()
            for query, result in zip(queries, results, strict=True)
        ]
        if has_precise_lists:
            assert_promise_holds(np.array(recalls), k)


def test_a_cap_that_leaves_mainly_distant_rows_keeps_the_promise(cluster, tmp_path):
    """Each topic has its own groups. Distant written rows fill the answer of the first batch."""
    rng = np.random.default_rng(6)
    centers, weights = 2 * rng.normal(size=(50, 16)), 1 / np.arange(1, 51)
    topics = rng.choice(50, 32_000, p=weights / weights.sum())
    vectors = np.float32(rng.normal(centers[topics]))
    sellers = (30 * topics + rng.integers(30, size=len(topics))).tolist()
    options = {
        "k_range": "1000:3000",
        "queries": write_matrix(tmp_path / "q.fbin", vectors[30_100:]),
    }
    attributes = {"seller": sellers[:20_000]}
    index = WrittenIndex(cluster, "topics", vectors[:20_000], attributes, "cosine", **options)
    index.upsert(
        list(range(20_000, 30_000)), vectors[20_000:30_000], {"seller": sellers[20_000:30_000]}
    )
    # The queries are in the largest topic.
    oracle, queries = Oracle(index), vectors[30_000:][topics[30_000:] == 0][:30, None]
    options = {"group_by": "seller", "max_per_group": 2}
    recalls = [
        np.isin(oracle.search(query, 1000, **options)[0], result.ids).mean()
        for query, result in zip(queries, index.search(queries, 1000, **options), strict=True)
    ]
    assert_promise_holds(np.array(recalls), 1000)


def test_a_cap_that_leaves_fewer_than_k_rows_returns_them_all(index, dataset):
    for group_by, conditions, group_count in [
        ("is_active", None, 2),
        ("topic", None, 40),
        ("topic", {"topic": {"$lt": 5}}, 5),
        ("topic", {"topic": -1}, 0),
    ]:
        options = {"group_by": group_by, "max_per_group": 1, "filter": conditions}
        for query in (dataset.queries[0], dataset.queries[:3]):
            (result,) = index.search([query], 100, allow_below_target=True, **options)
            groups = [index.rows[row_id][group_by] for row_id in result.ids.tolist()]
            assert len(groups) == len(set(groups)) == group_count


def test_written_values_add_only_their_own_groups_to_a_cap(cluster, dataset):
    index = build_index(cluster, "groups", dataset, "ip", row_count=ROW_COUNT // 2)
    client = cluster.connect()

    def search():
        query = dataset.queries[0]
        return client.search(
            "groups", query, 100, group_by="is_active", max_per_group=2, timeout=60
        )

    list_count = search().cost.lists_scanned
    client.update("groups", [7], {"is_active": [not index.rows[7]["is_active"]]})
    result = search()
    assert len(result.ids) == 4
    assert result.cost.lists_scanned <= 2 * list_count

    client.update("groups", [8, 9], {"topic": [1000, 1001], "is_active": [None, None]})
    assert {8, 9} < set(search().ids.tolist())
    result = client.search(
        "groups", dataset.queries[0], 100, group_by="topic", max_per_group=1, timeout=60
    )
    assert len(result.ids) == 42


def check_commands(cluster, index, dataset, directory, **options):
    """`search` returns the answers of the client, and `bench` their recall against the oracle."""
    k, vector_count = 200, options.pop("vectors_per_query")
    vectors = dataset.queries[: 10 * vector_count]
    queries = vectors.reshape(10, vector_count, -1)
    oracle = Oracle(index)
    excluded_ids = oracle.search(queries[0], 50)[0]
    np.save(directory / "seen.npy", excluded_ids)
    results = index.search(queries, k, exclude_ids=excluded_ids, **options)
    recalls = [
        np.isin(oracle.search(query, k, exclude_ids=excluded_ids, **options)[0], result.ids).mean()
        for query, result in zip(queries, results, strict=True)
    ]

    options |= {"vectors_per_query": vector_count, "exclude_ids": directory / "seen.npy", "k": k}
    options |= {"queries": write_matrix(directory / "queries.fbin", vectors), "timeout_ms": 60_000}
    output_path = directory / "results.jsonl"
    cluster.run("search", index.name, output=output_path, min_revision=index.revision, **options)
    rows = [json.loads(line) for line in output_path.read_text().splitlines()]
    assert [row["ids"] for row in rows] == [result.ids.tolist() for result in results]
    trace_path = directory / "trace.csv"
    trace_path.write_text(
        "offset_us,query_index,k\n" + "".join(f"{i * 50_000},{i},{k}\n" for i in range(10))
    )
    report = cluster.run_json("bench", index.name, trace=trace_path, **options)
    assert report["recall_query_count"] == 10
    assert report["recall_mean"] == pytest.approx(np.mean(recalls), abs=0.002)


@pytest.mark.parametrize(
    "options",
    [
        {"vectors_per_query": 1},
        {"vectors_per_query": 5, "k_per_vector": 30},
        {"vectors_per_query": 1, "group_by": "topic", "max_per_group": 3},
        {"vectors_per_query": 12, "group_by": "creator", "max_per_group": 2},
    ],
)
def test_commands_send_and_score_requests(cluster, index, dataset, tmp_path, options):
    check_commands(cluster, index, dataset, tmp_path, **options)


def test_commands_refuse_incomplete_requests(cluster, index, dataset):
    options = {"queries": dataset.query_path, "k": 10}
    for command, mode in [("search", {}), ("bench", {"rate": 1})]:
        error = cluster.run_failing(command, index.name, vectors_per_query=7, **options, **mode)
        assert "500 rows, which is not a multiple of --vectors-per-query 7" in error
        error = cluster.run_failing(command, index.name, group_by="topic", **options, **mode)
        assert "requires --max-per-group" in error


def test_the_async_client_sends_the_same_request(cluster, index, dataset):
    options = {"group_by": "creator", "max_per_group": 2, "k_per_vector": 50, "timeout": 60}

    async def search():
        async with flashvec.AsyncClient.from_config(cluster.config_path) as client:
            return await client.search("items", dataset.queries[:4], 100, **options)

    expected = index.client.search("items", dataset.queries[:4], 100, **options)
    assert np.array_equal(asyncio.run(search()).ids, expected.ids)


@pytest.mark.parametrize(
    ("shape", "options", "message"),
    [
        ((33, 32), {}, "vector_count from 1 to 32"),
        ((0, 32), {}, "vector_count from 1 to 32"),
        ((2, 16), {}, "query has dimension 16"),
        ((32,), {"group_by": "creator"}, "needs both group_by and"),
        ((32,), {"max_per_group": 3}, "needs both group_by and"),
        ((32,), {"group_by": "creator", "max_per_group": 0}, "max_per_group is 0"),
        ((32,), {"group_by": "color", "max_per_group": 3}, 'group_by names the attribute "color"'),
        ((2, 32), {"k_per_vector": MAX_K + 1}, "k_per_vector is 401"),
        ((32,), {"return_attributes": ["price", "price"]}, "twice"),
    ],
)
def test_invalid_requests_are_refused(index, shape, options, message):
    with pytest.raises(flashvec.InvalidArgumentError, match=message):
        index.client.search("items", np.ones(shape), 100, **options)
