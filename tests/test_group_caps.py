"""Capped searches whose cap leaves fewer than k rows among the nearest 250,000."""

import collections

import numpy as np
import pytest

from harness import write_matrix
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


def test_one_round_below_the_target_does_not_refuse_the_search(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, settings={"node.queries_per_recall_audit": 0})
    model = np.random.default_rng(0)
    centers, basis = model.normal(size=(64, 12)), model.normal(size=(12, 32)) / 12**0.5

    def draw_vectors(row_count, seed):
        random = np.random.default_rng(seed)
        latent = random.choice(centers, row_count) + 0.6 * random.normal(size=(row_count, 12))
        return np.float32(latent @ basis + 0.05 * random.normal(size=(row_count, 32)))

    noise = 0.01 * np.random.default_rng(5).normal(size=(40_000, 32))
    rows = np.float32(draw_vectors(2000, 1).repeat(20, 0) + noise)
    topics = np.argmin([((rows - center) ** 2).sum(1) for center in draw_vectors(20, 9)], axis=0)
    queries, logged_queries = np.split(draw_vectors(1600, 2), [100])
    write_matrix(log_path := cluster.directory / "log.fbin", logged_queries)
    options = {"k_range": "100:100", "max_excluded_ids": 0, "no_precise_lists": True}
    ids = np.arange(len(rows))
    build_export(
        cluster, "items", ids, rows, {"topic": topics}, queries=log_path, encoding=None, **options
    )
    client, options = cluster.connect(), {"group_by": "topic", "max_per_group": 2, "timeout": 60}
    results = client.search_batch("items", queries, 100, **options)
    hits = []
    for query, result in zip(queries, results, strict=True):
        order = np.argsort(((rows - query) ** 2).sum(1))
        expected_ids = np.concatenate([order[topics[order] == topic][:2] for topic in range(20)])
        hits.append(np.isin(expected_ids, result.ids).mean())
    assert np.mean(hits) >= 0.9

    # The single search could exceed the depth limit, so this request keeps its rounds.
    results = client.search_batch("items", queries, 100, allow_below_target=True, **options)
    assert all(len(result.ids) == 40 for result in results)
    assert any(result.is_below_target for result in results)
