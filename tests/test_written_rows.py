"""Queries over upserted, updated and deleted rows, against an exact model."""

import numpy as np
import pytest

import flashvec
from harness import generate_dataset, search_exactly, wait_until, write_matrix
from harness.recall import assert_promise_holds
from harness.written_index import WrittenIndex

ROW_COUNT = 20_000
K = 200
NODE_NAMES = ["node0", "node1", "node2", "node3"]
FIRST_NEW_ID = 2**60
FILTERS = [
    None,
    {"is_active": True},
    {"price": {"$lt": 20}},
    {"price": {"$gte": 1000}},
    {"region": "r0"},
    {"region": "new"},
    {"region": {"$nin": ["r1", "new"]}, "is_active": False},
]


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("data"), 3 * ROW_COUNT, query_count=60)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    # Neither a recalibration nor a compaction may change the version.
    settings = {"node.queries_per_recall_audit": 0, "controller.auto_compaction": False}
    return start_module_cluster(nodes=len(NODE_NAMES), drive_profile="unlimited", settings=settings)


def build_index(cluster, name, dataset, attributes=None, metric="ip", **options):
    """Each node holds half of the shards."""
    options = {"k_range": f"{K}:{K}", "max_excluded_ids": K, "shard_overlap": 1} | options
    options |= {"queries": dataset.learn_path, "partition_vectors": 2000}
    return WrittenIndex(
        cluster, name, dataset.base[:ROW_COUNT], attributes or {}, metric, **options
    )


def assert_nodes_agree(cluster, index, queries, expected_results, node_names=NODE_NAMES, **options):
    for node_name in node_names:
        results = index.search(queries, K, cluster.connect(node_name), **options)
        for result, expected in zip(results, expected_results, strict=True):
            assert np.array_equal(result.ids, expected.ids)
            assert np.array_equal(result.distances, expected.distances)


def draw_attributes(generator, row_count):
    """Includes nulls, and values that the build has not seen."""
    return {
        "region": generator.choice(["r0", "r1", "r5", "new", None], row_count).tolist(),
        "price": generator.integers(-5, 1010, row_count).tolist(),
        "is_active": (generator.random(row_count) < 0.7).tolist(),
    }


def test_random_writes_keep_every_answer_complete_and_identical_on_all_nodes(cluster, dataset):
    generator, queries = np.random.default_rng(0), dataset.queries
    ranks = np.argsort(np.argsort(dataset.base[:ROW_COUNT, 0]))
    attributes = {
        "region": [f"r{10 * rank // ROW_COUNT}" for rank in ranks],
        "price": generator.integers(1000, size=ROW_COUNT).tolist(),
        "is_active": (generator.random(ROW_COUNT) < 0.7).tolist(),
    }
    index = build_index(cluster, "random", dataset, attributes, selective_attribute="region")
    all_ids = [*range(ROW_COUNT), *range(FIRST_NEW_ID, FIRST_NEW_ID + ROW_COUNT // 2)]
    # The last two rounds exceed the rows that every node holds.
    for row_count in (30, 1000, 10_000, 10_000):

        def draw_ids(count):
            return generator.choice(all_ids, count, replace=False).tolist()

        vectors = generator.choice(dataset.base[ROW_COUNT:], row_count, replace=False)
        index.upsert(draw_ids(row_count), vectors, draw_attributes(generator, row_count))
        index.delete(draw_ids(row_count // 3))
        for name, values in draw_attributes(generator, row_count).items():
            index.update(draw_ids(row_count), {name: values})
        for conditions in FILTERS:
            results = index.check_answers(queries, K, filter=conditions)
            assert_nodes_agree(cluster, index, queries[:5], results[:5], filter=conditions)

    results = index.check_answers(queries, K)
    cluster.kill("node1")
    assert_nodes_agree(cluster, index, queries, results, ["node0", "node2"])
    index.delete(all_ids[::7])
    results = index.check_answers(queries, K)
    cluster.restart("node1")
    assert cluster.connect("node1").search("random", queries[0], K).revision == index.revision
    assert_nodes_agree(cluster, index, queries, results)


def test_replacing_every_row_adds_no_reads(cluster, dataset):
    index = build_index(cluster, "replaced", dataset)
    queries, new_vectors = dataset.queries, dataset.base[ROW_COUNT:]

    def measure_queries():
        """Includes repeated scans. The nodes' counters would also include hedged attempts."""
        return sum(result.cost.lists_scanned for result in index.check_answers(queries, K))

    initial_count = measure_queries()
    assert initial_count > 0
    for start, end in ((0, 1000), (1000, 10_000), (10_000, ROW_COUNT)):
        index.upsert(range(start, end), new_vectors[start:end])
        assert measure_queries() <= 1.3 * initial_count


def test_deep_pages_reach_the_built_rows_behind_written_ones(cluster, tmp_path):
    """Distant written rows fill the answer of the first batch."""
    rng, built_count, row_count = np.random.default_rng(1), 60_000, 90_000
    centers, weights = 2 * rng.normal(size=(100, 16)), 1 / np.arange(3, 103)
    topics = rng.choice(100, row_count + 5100, p=weights / weights.sum())
    vectors = np.float32(rng.normal(centers[topics]))
    queries, logged_queries = np.split(vectors[row_count:], [100])
    options = {"k_range": "10:3000", "queries": write_matrix(tmp_path / "q.fbin", logged_queries)}
    index = WrittenIndex(cluster, "pages", vectors[:built_count], {}, "l2", shards=1, **options)
    for ids in np.array_split(np.arange(built_count, row_count), 3):
        index.upsert(ids.tolist(), vectors[ids])

    def check_page(k, excluded_count):
        ids, recalls = np.array(sorted(index.rows)), []
        nearest_ids = ids[search_exactly(vectors[ids], queries, excluded_count + k, "l2")[0]]
        for query, ranked_ids in zip(queries, nearest_ids, strict=True):
            (result,) = index.search([query], k, exclude_ids=ranked_ids[:excluded_count])
            recalls.append(np.isin(ranked_ids[excluded_count:], result.ids).mean())
        assert_promise_holds(np.array(recalls), k)

    check_page(3000, 10_000)
    for topic in range(1, 100, 4):
        index.delete(np.flatnonzero(topics[:built_count] == topic).tolist())
    check_page(2000, 2000)


def test_new_topic_and_long_rows_are_found_unless_denied_or_excluded(cluster, dataset):
    index = build_index(cluster, "topic", dataset)
    generator, queries = np.random.default_rng(1), dataset.queries
    topic = -dataset.base[ROW_COUNT : 2 * ROW_COUNT]
    index.upsert(range(FIRST_NEW_ID, FIRST_NEW_ID + len(topic)), topic)
    index.check_answers(-queries, K)
    index.upsert(range(500), dataset.base[:500] * generator.lognormal(0, 2, (500, 1)))
    first_page = index.check_answers(queries, K)[0].ids.tolist()
    similar_queries = queries[0] + 0.02 * queries
    index.check_answers(similar_queries, K, exclude_ids=first_page)

    nearest_rows, _ = search_exactly(topic, -queries[:1], 3 * K, "ip")
    index.denied_ids = {FIRST_NEW_ID + int(row) for row in nearest_rows[0]}
    cluster.connect_admin().deny_ids("topic", sorted(index.denied_ids))
    index.upsert(sorted(index.denied_ids), 2 * topic[nearest_rows[0]])
    index.check_answers(-similar_queries, K)


@pytest.mark.parametrize(("metric", "offset"), [("l2", 0), ("cosine", 0), ("ip", 30)])
def test_raw_index_has_exact_distances_for_any_k(cluster, metric, offset, tmp_path):
    vectors = np.random.default_rng(2).normal(offset, 1, (7000, 12)).astype(np.float32)
    np.save(tmp_path / "queries.npy", vectors[6000:] - offset)
    options = {"encoding": "raw", "k_range": "1:1000", "queries": tmp_path / "queries.npy"}
    index = WrittenIndex(
        cluster, f"raw-{metric}", vectors[:3000], {}, metric, max_excluded_ids=0, **options
    )
    queries = vectors[5000:5200] - offset
    index.upsert(range(2000, 4000), vectors[3000:5000])
    index.check_answers(queries, 1)
    result = index.check_answers(queries, 30)[0]
    result_vectors = [index.rows[row_id]["vector"] for row_id in result.ids.tolist()]
    _, distances = search_exactly(result_vectors, queries[:1], 30, metric)
    assert result.distances == pytest.approx(distances[0], rel=1e-5, abs=1e-4)

    for deleted_ids in (range(100, 3900), range(100), range(4000)):
        index.delete(deleted_ids)
        index.check_answers(queries, 10)
        index.check_answers(queries[:10], 1000)


def test_standby_canary_and_other_model_see_the_writes(cluster, dataset):
    index = build_index(cluster, "versions", dataset, model_tag="old")
    queries, admin = dataset.queries, cluster.connect_admin()
    options = {"k_range": f"{K}:{K}", "max_excluded_ids": K, "queries": dataset.learn_path}
    cluster.build("versions", index.input_path, "ip", model_tag="new", **options)
    cluster.build("versions", index.input_path, "ip", model_tag="old", no_publish=True, **options)
    original_rows = dict(index.rows)
    index.upsert(range(19_000, 21_000), dataset.base[-2000:])
    admin.load_version("versions", 3)
    index.check_answers(queries, K, version=3)
    admin.publish("versions", 3)
    index.delete(range(2000))
    admin.rollback("versions", model_tag="old")
    assert index.check_answers(queries, K)[0].version == 1

    index.rows = {row_id: row for row_id, row in original_rows.items() if row_id >= 2000}
    assert index.check_answers(queries, K, model_tag="new")[0].version == 2


def test_memory_budget_refuses_writes_but_no_query(start_cluster, dataset):
    settings = {"node.write_memory_mb": 1, "controller.auto_compaction": False}
    cluster = start_cluster(nodes=1, replicas=1, settings=settings)
    index = build_index(cluster, "items", dataset)
    index.upsert(range(10_000), dataset.base[-10_000:])

    def find_refusal():
        try:
            index.delete([FIRST_NEW_ID])
        except flashvec.ResourceExhaustedError as error:
            return str(error)
        return None

    assert "node.write_memory_mb" in wait_until(find_refusal)
    index.check_answers(dataset.queries, K)
