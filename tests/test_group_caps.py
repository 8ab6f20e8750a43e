"""Capped searches whose cap leaves fewer than k rows among the nearest 250,000."""

import collections

import numpy as np
import pytest

from harness.exports import build_export

ROW_COUNT = 270_000
K = 10
MAX_PER_GROUP = 2
IDS = np.arange(ROW_COUNT)
VECTORS = np.random.default_rng(0).standard_normal((ROW_COUNT, 4), np.float32)
COUNTRIES = np.array(["br", "de", "fr"], object)[IDS % 3]
TIERS = 10 * (IDS % 3)


@pytest.fixture(scope="module")
def client(start_module_cluster):
    cluster = start_module_cluster(settings={"controller.auto_compaction": False})
    options = {"k_range": f"{K}:{K}", "max_excluded_ids": 0, "shards": 1}
    # These shorten the build.
    options |= {"copies": 1, "list_bytes": 16384, "no_precise_lists": True}
    attributes = {"country": COUNTRIES, "tier": TIERS, "seller": IDS % 1000}
    build_export(cluster, "capped", IDS, VECTORS, attributes, **options)
    return cluster.connect()


def search_exactly(queries, groups, is_eligible):
    distances = ((VECTORS[:, None] - np.atleast_2d(queries)) ** 2).sum(2).min(1)
    row_counts, ids = collections.Counter(), []
    for row_id in np.argsort(distances):
        row_counts[groups[row_id]] += is_eligible[row_id]
        is_capped = groups[row_id] is not None and row_counts[groups[row_id]] > MAX_PER_GROUP
        if is_eligible[row_id] and not is_capped:
            ids.append(row_id)
    return ids[:K]


def check_searches(client, name, groups, is_eligible=IDS >= 0, max_list_count=100, **options):
    options |= {"group_by": name, "max_per_group": MAX_PER_GROUP, "return_attributes": name}
    hits = []
    for queries in (VECTORS[0], VECTORS[1], VECTORS[2:5]):
        result = client.search("capped", queries, K, timeout=60, **options)
        expected_ids = search_exactly(queries, groups, is_eligible)
        assert result.attributes[name].tolist() == groups[result.ids].tolist()
        assert collections.Counter(groups[result.ids]) == collections.Counter(groups[expected_ids])
        assert np.all(np.diff(result.distances) >= 0)
        assert result.cost.lists_scanned <= max_list_count
        hits.extend(np.isin(expected_ids, result.ids))
    assert np.mean(hits) >= 0.9


def test_groups_without_rows_do_not_fail_a_search(client):
    check_searches(client, "tier", TIERS)
    check_searches(client, "tier", TIERS, TIERS > 0, filter={"tier": {"$gt": 0}})
    sellers = IDS % 1000
    options = {"filter": {"seller": {"$in": [0, 1]}}, "max_list_count": 400}
    check_searches(client, "seller", sellers, sellers < 2, **options)


def test_updates_to_new_values_do_not_fail_a_search(client):
    countries = COUNTRIES.copy()
    check_searches(client, "country", countries)
    client.update("capped", [ROW_COUNT], {"country": ["it"]})
    check_searches(client, "country", countries)

    countries[[100, 101, 102, 103]] = ["it", None, None, None]
    client.update("capped", [100, 101, 102, 103], {"country": ["it", None, None, None]})
    check_searches(client, "country", countries)
