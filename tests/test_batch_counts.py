"""With a filter or removed rows, at least 99% of the queries take at most two batches of reads."""

import numpy as np
import pytest

from benchmarks.node_stats import fetch_node_stats
from harness import search_exactly
from harness.recall import assert_promise_holds
from test_default_tiers import BASE, BRANDS, LOG, QUERIES, ROW_COUNT
from test_drift import NO_AUDITS
from test_filter_recall import write_input

PRICES = np.random.default_rng(5).integers(1000, size=ROW_COUNT)
MAX_THIRD_BATCH_SHARE = 0.01


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=1, settings=NO_AUDITS)
    path, options = write_input(cluster.directory, BASE, LOG, brand=BRANDS, price=PRICES)
    cluster.build("items", path, k_range="1:1000", **options)
    return cluster


@pytest.fixture(scope="module")
def rankings():
    return search_exactly(BASE, QUERIES, ROW_COUNT)[0]


def check_queries(cluster, rankings, k, prepare_query):
    """`prepare_query` maps a ranking to its eligible rows and the options of its search."""

    def count_further_batches():
        return fetch_node_stats(cluster.directory).event_counts["repeated_scans"]

    client = cluster.connect()
    recalls, batch_counts = [], []
    for query, ranking in zip(QUERIES, rankings, strict=True):
        rows, options = prepare_query(ranking)
        count_before = count_further_batches()
        result = client.search("items", query, k, timeout=60, **options)
        batch_counts.append(1 + count_further_batches() - count_before)
        recalls.append(np.isin(rows[:k], result.ids).mean())
    assert_promise_holds(np.array(recalls), k)
    assert np.mean(np.array(batch_counts) > 2) <= MAX_THIRD_BATCH_SHARE


def filter_by_price(ranking):
    return ranking[PRICES[ranking] < 10], {"filter": {"price": {"$lt": 10}}}


def filter_by_brand(ranking):
    return ranking[BRANDS[ranking] < 10], {"filter": {"brand": {"$lt": 10}}}


def filter_out_nearest_brands(ranking):
    brands = np.unique(BRANDS[ranking[:100]])
    conditions = {"brand": {"$nin": brands.tolist()}}
    return ranking[~np.isin(BRANDS[ranking], brands)], {"filter": conditions}


def exclude_nearest_rows(ranking):
    return ranking[150:], {"exclude_ids": ranking[:150]}


def exclude_scattered_rows(ranking):
    return ranking[ranking % 5 > 0], {"exclude_ids": np.arange(0, ROW_COUNT, 5)}


@pytest.mark.parametrize("k", [10, 100])
@pytest.mark.parametrize(
    "prepare_query",
    [
        filter_by_price,
        filter_by_brand,
        filter_out_nearest_brands,
        exclude_nearest_rows,
        exclude_scattered_rows,
    ],
)
def test_filters_and_exclusions_take_two_batches(cluster, rankings, k, prepare_query):
    check_queries(cluster, rankings, k, prepare_query)


@pytest.mark.parametrize("k", [10, 100])
def test_queries_behind_denied_rows_take_two_batches(cluster, rankings, k):
    admin = cluster.connect_admin()
    denied_ids = []

    def deny_nearest_rows(ranking):
        if denied_ids:
            admin.allow_ids("items", denied_ids)
        denied_ids[:] = ranking[: 3 * k].tolist()
        admin.deny_ids("items", denied_ids)
        return ranking[3 * k :], {}

    try:
        check_queries(cluster, rankings, k, deny_nearest_rows)
    finally:
        admin.allow_ids("items", denied_ids)
