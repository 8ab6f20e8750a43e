"""A build with default options reads compact codes, and precise lists only where it must."""

import numpy as np
import pytest

import flashvec
from harness import search_exactly, write_matrix
from harness.paging import measure_last_page_recalls
from harness.recall import assert_promise_holds
from test_drift import NO_AUDITS
from test_filter_recall import write_input

ROW_COUNT = 20_000
DIMENSION = 96
CENTER_COUNT = 100
MAX_EXCLUDED_COUNT = 100_000


def generate_vectors(count, seed):
    """Returns the vectors, and the index of the center of each."""
    deviations = (1 + np.arange(DIMENSION)) ** -0.5
    centers = np.random.default_rng(0).normal(0, deviations, (CENTER_COUNT, DIMENSION))
    generator = np.random.default_rng(seed)
    indices = generator.integers(CENTER_COUNT, size=count)
    return np.float32(generator.normal(centers[indices], deviations)), indices


BASE, BRANDS = generate_vectors(ROW_COUNT, 1)
LOG, QUERIES = np.split(generate_vectors(3200, 2)[0], [3000])


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=2, settings=NO_AUDITS | {"controller.auto_compaction": False})


def build_index(cluster, index, base, **options):
    """Returns the summary of the version."""
    options["queries"] = write_matrix(cluster.directory / "log.fbin", LOG)
    path = write_matrix(cluster.directory / f"{index}.fbin", base)
    return cluster.build(index, path, **options)["summary"]


@pytest.fixture(scope="module")
def summary(cluster):
    return build_index(cluster, "items", BASE)


def get_results_by_k(summary):
    return {result["k"]: result for result in summary["recall"]["results"]}


def measure_recalls(cluster, index, base, k, excluded_count):
    """Each query excludes its nearest `excluded_count` rows."""
    client = cluster.connect()
    recalls = []
    for query, rows in zip(
        QUERIES, search_exactly(base, QUERIES, excluded_count + k)[0], strict=True
    ):
        result = client.search(index, query, k, exclude_ids=rows[:excluded_count], timeout=60)
        recalls.append(np.isin(rows[excluded_count:], result.ids).mean())
    return np.array(recalls)


def test_default_build_reads_about_the_bytes_of_a_narrow_one(cluster, summary):
    narrow = build_index(cluster, "narrow", BASE, k_range="1000:3000", max_excluded_ids=1000)
    raw = build_index(cluster, "raw", BASE, k_range="1:100", max_excluded_ids=0, encoding="raw")
    results = get_results_by_k(summary)
    for other, ks, max_ratio in [(narrow, (1000, 3000), 1.5), (raw, (1, 10, 100), 1)]:
        for k in ks:
            max_bytes = max_ratio * int(get_results_by_k(other)[k]["read_bytes_mean"])
            assert 0 < int(results[k]["read_bytes_mean"]) <= max_bytes, f"k={k}"
    # The id index may exceed the budget. Its pages are 90% full of ids and float16 components.
    min_id_index_bytes = (8 + 2 * DIMENSION) / 0.9 * ROW_COUNT
    assert 2 * (int(summary["list_bytes"]) - min_id_index_bytes) <= 1150 * ROW_COUNT
    assert " MB " in cluster.run("versions", "items").stdout


@pytest.mark.usefixtures("summary")
@pytest.mark.parametrize("k", [1, 7, 100, 1000])
@pytest.mark.parametrize("excluded_count", [0, 2, 30, 700, 10_000])
def test_promise_holds_behind_the_nearest_rows(cluster, k, excluded_count):
    assert_promise_holds(measure_recalls(cluster, "items", BASE, k, excluded_count), k)


def rank_by_several_vectors(vector_count):
    """Yields matrices of queries, each with all rows in the order of their smallest distance."""
    generator = np.random.default_rng(6)
    for _ in range(150):
        queries = QUERIES[generator.choice(len(QUERIES), vector_count, replace=False)]
        distances = (BASE**2).sum(axis=1) - 2 * queries @ BASE.T + (queries**2).sum(axis=1)[:, None]
        yield queries, distances.min(axis=0).argsort()


@pytest.mark.usefixtures("summary")
@pytest.mark.parametrize(("vector_count", "k"), [(32, 1), (32, 10), (8, 800)])
def test_promise_holds_behind_the_nearest_rows_of_several_vectors(cluster, vector_count, k):
    client = cluster.connect()
    recalls = []
    for queries, rows in rank_by_several_vectors(vector_count):
        result = client.search("items", queries, k, exclude_ids=rows[:3000], timeout=60)
        recalls.append(np.isin(rows[3000:][:k], result.ids).mean())
    assert_promise_holds(np.array(recalls), k)


@pytest.mark.usefixtures("summary")
@pytest.mark.parametrize("near_count", [0, 15_000])
def test_promise_holds_with_the_most_excluded_ids(cluster, near_count):
    k, client = 100, cluster.connect()
    absent_ids = np.arange(ROW_COUNT, ROW_COUNT + MAX_EXCLUDED_COUNT + 1)
    recalls = []
    for query, rows in zip(QUERIES, search_exactly(BASE, QUERIES, near_count + k)[0], strict=True):
        excluded_ids = np.concatenate([rows[:near_count], absent_ids])[:MAX_EXCLUDED_COUNT]
        result = client.search("items", query, k, exclude_ids=excluded_ids, timeout=60)
        recalls.append(np.isin(rows[near_count:], result.ids).mean())
    assert_promise_holds(np.array(recalls), k)
    with pytest.raises(flashvec.InvalidArgumentError, match="exclude_ids has 100001 ids"):
        client.search("items", QUERIES[0], k, exclude_ids=absent_ids)


@pytest.mark.usefixtures("summary")
@pytest.mark.parametrize(("k", "page_count"), [(1, 8), (20, 2), (20, 12), (500, 4)])
def test_promise_holds_on_later_pages(cluster, k, page_count):
    recalls = measure_last_page_recalls(
        cluster.connect(), BASE, np.arange(ROW_COUNT), QUERIES, "l2", k=k, page_count=page_count
    )
    assert_promise_holds(recalls, k)


@pytest.mark.parametrize("upserts", ["variants", "groups"])
def test_small_k_among_close_variants_reads_precise_lists_in_every_later_version(cluster, upserts):
    index, noise = upserts, np.random.default_rng(3).normal(0, 0.002, (8000, DIMENSION))
    # The last 300 rows are variants of built items, or whole new groups, which may need new lists.
    items = (
        np.repeat(BASE[:800], 10, axis=0) if upserts == "groups" else np.tile(BASE[:800], (10, 1))
    )
    base = np.float32(items + noise)
    results = get_results_by_k(build_index(cluster, index, base[:7700], k_range="1:1000"))
    assert results[1]["uses_precise_lists"]
    assert not results[1000]["uses_precise_lists"]
    assert_promise_holds(measure_recalls(cluster, index, base[:7700], 1, 0), 1)
    cluster.connect().upsert(index, np.arange(7700, 8000), base[7700:])
    build = cluster.run_json("rebuild", index)
    assert upserts == "groups" or "train" not in [stage["name"] for stage in build["stages"]]
    assert get_results_by_k(build["summary"])[1]["uses_precise_lists"]
    for command in ("verify", "recalibrate", "reshard"):
        cluster.run(command, index)
        for excluded_count in (0, 100):
            assert_promise_holds(measure_recalls(cluster, index, base, 1, excluded_count), 1)


def test_filter_that_removes_the_nearest_brands_is_never_refused(cluster):
    path, options = write_input(cluster.directory, BASE, LOG, brand=BRANDS)
    cluster.build("brands", path, **options)
    client = cluster.connect()
    rankings, _ = search_exactly(BASE, QUERIES, ROW_COUNT)
    for k, near_count in [(1, 3), (1, 300), (10, 300)]:
        recalls = []
        for query, rows in zip(QUERIES, rankings, strict=True):
            brands = np.unique(BRANDS[rows[:near_count]])
            conditions = {"brand": {"$nin": brands.tolist()}}
            result = client.search("brands", query, k, filter=conditions, timeout=60)
            recalls.append(np.isin(rows[~np.isin(BRANDS[rows], brands)][:k], result.ids).mean())
        assert_promise_holds(np.array(recalls), k)
    recalls = []
    for queries, rows in rank_by_several_vectors(16):
        brands = np.unique(BRANDS[rows[:1000]])
        conditions = {"brand": {"$nin": brands.tolist()}}
        result = client.search("brands", queries, 10, filter=conditions, timeout=60)
        recalls.append(np.isin(rows[~np.isin(BRANDS[rows], brands)][:10], result.ids).mean())
    assert_promise_holds(np.array(recalls), 10)
