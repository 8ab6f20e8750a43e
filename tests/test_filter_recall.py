"""Recall under filters that are unlike those that a build samples."""

import itertools

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import search_exactly
from harness.data_families import ScoredIndex, estimate_recall
from harness.paging import measure_last_page_recalls
from harness.recall import TARGET, assert_promise_holds

ROW_COUNT = 60_000
BRAND_COUNT = 600
DIMENSION = 24
MAX_EXCLUDED_COUNT = 500


def write_input(directory, vectors, queries, **attributes):
    """Returns the path of the rows, and the options of a build with `queries` and `attributes`."""
    table = pa.table({"id": np.arange(len(vectors)), "embedding": list(vectors), **attributes})
    pq.write_table(table, directory / "items.parquet")
    np.save(directory / "queries.npy", queries)
    options = {"queries": directory / "queries.npy", "attribute_columns": ",".join(attributes)}
    return directory / "items.parquet", options


def generate_vectors(generator, centers, count, deviation):
    """Returns the vectors, and the index of the center of each."""
    indices = generator.integers(len(centers), size=count)
    return generator.normal(centers[indices], deviation).astype(np.float32), indices


class Items:
    """The rows of a brand or a category are similar, and prices are independent."""

    def __init__(self):
        generator = np.random.default_rng(7)
        centers = generator.standard_normal((BRAND_COUNT, DIMENSION))
        self.vectors, self.brands = generate_vectors(generator, centers, ROW_COUNT, 0.6)
        queries, _ = generate_vectors(generator, centers, 3200, 0.6)
        self.build_queries, self.queries = np.split(queries, [3000])
        self.prices = generator.integers(100, size=ROW_COUNT)
        self.categories = (self.vectors @ centers[:30].T).argmax(axis=1)

    def measure_recall(self, client, query, k, conditions, is_eligible):
        ids = np.flatnonzero(is_eligible)
        exact_rows, _ = search_exactly(self.vectors[ids], [query], k)
        result = client.search("items", query, k, filter=conditions, timeout=60)
        return np.isin(ids[exact_rows[0]], result.ids).mean()

    def list_nearest_brands(self, query):
        rows, _ = search_exactly(self.vectors, [query], 500)
        return np.unique(self.brands[rows]).tolist()


@pytest.fixture(scope="module")
def items():
    return Items()


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory, items):
    cluster = start_module_cluster(nodes=6, settings={"node.queries_per_recall_audit": 0})
    path, options = write_input(
        tmp_path_factory.mktemp("data"), items.vectors, items.build_queries,
        brand=items.brands, price=items.prices, category=items.categories,
    )  # fmt: skip
    cluster.build(
        "items", path, k_range="1:100", max_excluded_ids=MAX_EXCLUDED_COUNT, encoding="raw",
        copies=4, partition_vectors=4000, shards=3, shard_overlap=1, **options,
    )  # fmt: skip
    return cluster


@pytest.mark.parametrize("k", [1, 10, 100])
def test_excluding_the_nearest_brands_keeps_the_promise(cluster, items, k):
    client = cluster.connect()
    recalls = []
    for query in items.queries[:100]:
        brands = items.list_nearest_brands(query)
        conditions = {"brand": {"$nin": brands}}
        is_eligible = ~np.isin(items.brands, brands)
        recalls.append(items.measure_recall(client, query, k, conditions, is_eligible))
    assert_promise_holds(np.array(recalls), k)


@pytest.mark.parametrize("k", [1, 10])
def test_a_rare_value_keeps_the_promise(cluster, items, k):
    client = cluster.connect()
    recalls = [
        items.measure_recall(client, query, k, {"brand": brand}, items.brands == brand)
        for brand, query in enumerate(items.queries)
    ]
    assert_promise_holds(np.array(recalls), k)


def test_successive_pages_of_a_filter_keep_the_promise(cluster, items):
    ids = np.flatnonzero(items.prices < 10)
    recalls = measure_last_page_recalls(
        cluster.connect(), items.vectors[ids], ids, items.queries[:40], "l2",
        k=10, page_count=51, filter={"price": {"$lt": 10}},
    )  # fmt: skip
    assert_promise_holds(recalls, 10)


@pytest.mark.parametrize("k", [1, 10])
def test_a_set_of_distant_brands_keeps_the_promise(cluster, items, k):
    client = cluster.connect()
    generator = np.random.default_rng(k)
    recalls = []
    for query in items.queries:
        brands = generator.choice(BRAND_COUNT, 3).tolist()
        is_eligible = np.isin(items.brands, brands)
        recalls.append(
            items.measure_recall(client, query, k, {"brand": {"$in": brands}}, is_eligible)
        )
    assert_promise_holds(np.array(recalls), k)


@pytest.mark.parametrize("k", [10, 100])
def test_excluding_the_nearest_of_few_categories_keeps_the_promise(cluster, items, k):
    client = cluster.connect()
    nearest_rows, _ = search_exactly(items.vectors, items.queries, 300)
    recalls = []
    for query, categories in zip(items.queries, items.categories[nearest_rows], strict=True):
        conditions = {"category": {"$nin": np.unique(categories).tolist()}}
        is_eligible = ~np.isin(items.categories, categories)
        recalls.append(items.measure_recall(client, query, k, conditions, is_eligible))
    assert_promise_holds(np.array(recalls), k)


def test_further_scans_give_the_same_answer_on_every_node(cluster, items):
    clients = [cluster.connect(f"node{index}") for index in range(6)]
    for query in items.queries[:20]:
        conditions = {"brand": {"$nin": items.list_nearest_brands(query)}}
        results = [
            client.search("items", query, 100, filter=conditions, timeout=60) for client in clients
        ]
        assert len({tuple(result.ids) for result in results}) == 1


def test_the_gate_passes_a_small_index_whose_first_scans_are_short(cluster, tmp_path):
    generator = np.random.default_rng(11)
    centers = generator.standard_normal((40, 32))
    vectors, queries = np.split(generate_vectors(generator, centers, 6000, 1)[0], 2)
    sizes = generator.choice(["s", "m", "l", "xl", "xxl"], 3000, p=[0.2, 0.45, 0.2, 0.1, 0.05])
    path, options = write_input(tmp_path, vectors, queries, size=sizes)
    cluster.build("small", path, "cosine", **options)
    result = cluster.connect().search("small", queries[0], 1000, filter={"size": "s"}, timeout=60)
    assert sorted(result.ids) == np.flatnonzero(sizes == "s").tolist()


def test_a_range_that_avoids_the_nearest_categories_keeps_the_promise(cluster, items):
    client = cluster.connect()
    generator = np.random.default_rng(1)
    queries = np.float32(generator.normal(np.repeat(items.queries, 3, axis=0), 0.1))
    nearest_rows, _ = search_exactly(items.vectors, queries, 100)
    recalls = []
    for query, categories in zip(queries, items.categories[nearest_rows], strict=True):
        bounds = [-1, *np.unique(categories).tolist(), 30]
        lower, upper = max(itertools.pairwise(bounds), key=lambda gap: gap[1] - gap[0])
        conditions = {"category": {"$gt": lower, "$lt": upper}}
        is_eligible = (items.categories > lower) & (items.categories < upper)
        recalls.append(items.measure_recall(client, query, 10, conditions, is_eligible))
    assert_promise_holds(np.array(recalls), 10)


# The second filter reads value lists.
@pytest.mark.parametrize(("seed", "price_count", "price_limit"), [(2, 10, 5), (4, 100, 12)])
def test_a_filter_keeps_the_promise_in_a_small_region_of_the_log(
    start_cluster, tmp_path, seed, price_count, price_limit
):
    generator = np.random.default_rng(seed)

    def generate_mix(easy_count, hard_count):
        vectors = generator.standard_normal((easy_count + hard_count, 32), np.float32)
        vectors[:easy_count, 6:] = 0
        vectors[:easy_count, 30], vectors[easy_count:, 31] = 6, 30
        return generator.permutation(vectors)

    vectors, queries = generate_mix(20_000, 20_000), generate_mix(0, 200)
    prices = generator.integers(price_count, size=len(vectors))
    path, options = write_input(tmp_path, vectors, generate_mix(1880, 120), price=prices)
    cluster = start_cluster(settings={"node.queries_per_recall_audit": 0})
    cluster.build("items", path, "cosine", k_range="10:100", max_excluded_ids=0, **options)
    results = cluster.connect().search_batch(
        "items", queries, 10, filter={"price": {"$lt": price_limit}}, timeout=60
    )
    ids = np.flatnonzero(prices < price_limit)
    exact_ids = ids[search_exactly(vectors[ids], queries, 10, "cosine")[0]]
    recalls = [
        np.isin(result.ids, row).mean() for result, row in zip(results, exact_ids, strict=True)
    ]
    assert_promise_holds(np.array(recalls), 10)


def test_a_filter_for_another_kind_of_row_keeps_the_promise(start_cluster):
    generator = np.random.default_rng(1)
    # The codes of each kind have no bits for the dimensions in which the other varies.
    deviations = np.array([[2] * 6 + [0.06] * 26, [0.06] * 16 + [1] * 16])

    def generate_kinds(count, first_share):
        kinds = np.int64(generator.random(count) > first_share)
        return np.float32(generator.normal(0, deviations[kinds])), kinds

    vectors, kinds = generate_kinds(12_000, first_share=0.5)
    log, queries = generate_kinds(2000, first_share=0.3)[0], generate_kinds(200, first_share=1)[0]
    cluster = start_cluster(nodes=1, workers=3, settings={"node.queries_per_recall_audit": 0})
    index = ScoredIndex(cluster, "items", "l2", vectors, {"kind": kinds}, log, k_range="10:1000")
    for k in (10, 100):
        hit_counts, _ = index.count_hits(queries, k, kinds == 1, filter={"kind": 1})
        assert_promise_holds(hit_counts / k, k)


def test_updates_that_remove_popular_rows_from_a_filter_keep_its_recall(start_cluster):
    settings = {"controller.auto_compaction": False, "node.queries_per_recall_audit": 0}
    cluster, random = start_cluster(nodes=2, workers=2, settings=settings), np.random.default_rng(1)
    base = np.float32(random.normal(size=(30_000, 32)) * random.lognormal(0, 0.2, (30_000, 1)))
    log, queries = np.split(np.float32(random.normal(size=(3200, 32))), [3000])
    stocks = np.int64(random.random(len(base)) < 0.3)
    options = {"k_range": "10:1000", "max_excluded_ids": 0}
    index = ScoredIndex(cluster, "items", "ip", base, {"stock": stocks.copy()}, log, **options)

    def measure_recall(k):
        return estimate_recall(*index.count_hits(queries, k, stocks == 1, filter={"stock": 1}))[0]

    measure_recall(1000)
    list_count = index.mean_list_count
    logged_results = np.argpartition(index.compute_distances(log[:1000]), 100)[:, :100]
    popular_ids = np.argsort(-np.bincount(logged_results.ravel()), kind="stable")
    for ids in np.split(popular_ids[:4800], 4):
        stocks[ids] = 0
        index.client.update("items", ids, {"stock": stocks[ids]})
        assert min(measure_recall(100), measure_recall(1000)) >= TARGET

    # These updates add as many matches to those of the build as they remove.
    ids = random.choice(len(base), 1500, replace=False)
    stocks[:] = index.attributes["stock"]
    stocks[ids] = random.permutation(stocks[ids])
    ids = np.union1d(ids, popular_ids[:4800])
    index.client.update("items", ids, {"stock": stocks[ids]})
    assert measure_recall(1000) >= TARGET
    assert index.mean_list_count < 1.1 * list_count
