"""The recall on seeded families of data: as built, after writes and after a compaction.

FLASHVEC_DATA_FAMILIES=FIRST:END runs those seeds instead, and `-s` prints every measurement.
"""

import os

import numpy as np
import pytest

from harness.data_families import DataFamily, ScoredIndex, estimate_recall, misses_target

SEEDS = range(*map(int, os.environ.get("FLASHVEC_DATA_FAMILIES", "0:2").split(":")))
ROW_COUNT = 12_000
KS = (10, 37, 100)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    settings = {"controller.auto_compaction": False, "node.queries_per_recall_audit": 0}
    return start_module_cluster(nodes=1, workers=3, settings=settings)


def list_shortfalls(index, family, stage, region_queries=None):
    """Returns a description of each kind of request that misses the target."""
    queries, components = family.generate_queries(600)
    other_queries = queries[components != 0][:200]
    short_norm = float(np.quantile(index.attributes["norm"], 0.3))
    requests = {
        "all queries": (queries[:300], {}),
        "queries of one component": (queries[components == 0][:200], {}),
        "queries unlike the log": (-queries[:100, ::-1], {}),
        "a filter for another component": (
            other_queries,
            {"filter": {"component": 0}, "is_eligible": index.attributes["component"] == 0},
        ),
        "a filter for short rows": (
            queries[:200],
            {
                "filter": {"norm": {"$lt": short_norm}},
                "is_eligible": index.attributes["norm"] < short_norm,
            },
        ),
        "an independent filter": (
            queries[:200],
            {"filter": {"price": {"$lt": 20}}, "is_eligible": index.attributes["price"] < 20},
        ),
    }
    # New lists promise nothing for so small a region.
    if region_queries is not None:
        requests["queries whose neighbors were removed"] = (region_queries, {})
    if index.is_written.any():
        requests["the written rows"] = (queries, {"only_written": True})
    shortfalls = []
    for name, (request_queries, options) in requests.items():
        for k in KS:
            counts = index.count_hits(request_queries, k, **options)
            recall, standard_error = estimate_recall(*counts)
            description = f"{stage}, {name}, k={k}: {recall:.3f} ± {standard_error:.3f}"
            print(f"{description}; {index.mean_list_count:.1f} lists")
            if misses_target(*counts):
                shortfalls.append(description)
    return shortfalls


@pytest.mark.parametrize("seed", SEEDS)
def test_every_kind_of_request_reaches_the_target(cluster, seed):
    family, name = DataFamily(seed), f"family-{seed}"
    log = family.generate_queries(3000)[0]
    region_queries = family.generate_topic(log[0], 215, spread=0.2)
    log[:15], region_queries = np.split(region_queries, [15])
    rows = family.generate_rows(ROW_COUNT)
    index = ScoredIndex(cluster, name, family.metric, *rows, log, k_range=f"{KS[0]}:{KS[-1]}")
    shortfalls = list_shortfalls(index, family, "built")

    deleted_ids, moved_ids = np.array_split(index.find_neighbors(region_queries[:30], 30), 2)
    index.delete_rows(deleted_ids)
    index.move_rows(moved_ids, family.generate_rows(len(moved_ids))[0])
    index.insert_rows(*family.generate_rows(100))
    # A new topic often causes new training.
    if seed % 2 == 1:
        centers, attributes = family.generate_rows(40)
        index.insert_rows(family.generate_topic(centers[0], 40, spread=0.1), attributes)
    shortfalls += list_shortfalls(index, family, "written", region_queries)

    build = cluster.run_json("rebuild", name)
    print(build["warnings"])
    has_trained = any(stage["name"] == "train" for stage in build["stages"])
    shortfalls += list_shortfalls(
        index, family, "compacted", None if has_trained else region_queries
    )
    cluster.run("drop", name)
    assert not shortfalls


def test_filtered_queries_among_near_duplicates_reach_the_target(cluster):
    family = DataFamily(6)
    vectors, attributes = family.generate_rows(20_000)
    log, options = family.generate_queries(1500)[0], {"k_range": 100, "max_excluded_ids": 0}
    index = ScoredIndex(cluster, "near-duplicates", "l2", vectors, attributes, log, **options)
    is_eligible, condition = attributes["price"] < 90, {"price": {"$lt": 90}}
    for k in (1, 3):
        assert not misses_target(
            *index.count_hits(vectors[-300:], k, is_eligible, filter=condition)
        )


@pytest.mark.parametrize("noise", [0, 0.0003])
def test_duplicates_do_not_make_a_selective_filter_scan_the_precise_tier(cluster, noise):
    generator, family = np.random.default_rng(0), DataFamily(1)
    group_sizes = generator.choice([1, 2], 60_000, p=[0.9, 0.1])
    products = np.repeat(np.arange(60_000), group_sizes)[:60_000]
    vectors = family.generate_rows(60_000)[0][products]
    vectors += np.float32(noise * vectors.std() * generator.normal(size=vectors.shape))
    attributes = {"seller": generator.integers(1000, size=60_000)[products]}
    name, queries = f"sellers-{int(noise > 0)}", family.generate_queries(700)[0]
    options = {"k_range": "1:10", "max_excluded_ids": 0, "selective_attribute": "seller"}
    index = ScoredIndex(cluster, name, "l2", vectors, attributes, queries[200:], **options)
    request = {"filter": {"seller": 0}, "timeout": 60}
    for k in (1, 3):
        results = index.client.search_batch(name, queries[:200], k, **request)
        list_counts = [result.cost.lists_scanned for result in results]
        assert max(list_counts) <= 8 * np.median(list_counts)
        is_eligible = attributes["seller"] == 0
        assert not misses_target(*index.count_hits(queries[:200], k, is_eligible, **request))
    cluster.run("drop", name)
