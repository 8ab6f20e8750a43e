"""A compaction keeps the recall where writes are concentrated, and keeps its limit of reads."""

import numpy as np
import pytest

from harness.data_families import ScoredIndex, estimate_recall, misses_target
from harness.recall import TARGET

MAX_READ_GROWTH = 1.25


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    settings = {"controller.auto_compaction": False, "node.queries_per_recall_audit": 0}
    return start_module_cluster(nodes=1, workers=3, settings=settings)


def generate_vectors(random, count, dimension=48):
    return np.float32(random.normal(size=(count, dimension)) * np.arange(1, dimension + 1) ** -0.2)


def rebuild_index(cluster, index, *options):
    """Returns whether the rebuild trained new lists."""
    stages = cluster.run_json("rebuild", index.name, *options)["stages"]
    return any(stage["name"] == "train" for stage in stages)


def measure_recall(index, queries, k, **options):
    return estimate_recall(*index.count_hits(queries, k, **options))[0]


def measure_list_count(index, queries, k):
    index.count_hits(queries, k)
    return index.mean_list_count


@pytest.mark.parametrize(("metric", "write"), [("ip", "delete"), ("l2", "move")])
def test_queries_whose_neighbors_were_removed_reach_the_target(cluster, metric, write):
    random = np.random.default_rng(1)
    base, log, queries = (generate_vectors(random, count) for count in (20_000, 3000, 300))
    region = log[0] + 0.2 * generate_vectors(random, 230)
    # One such query among the gate's 100 would take most of the allowed growth of so few reads.
    log[:10] = region[:10]
    index = ScoredIndex(cluster, write, metric, base, {}, log, k_range="10:30", max_excluded_ids=0)
    trained_list_count = measure_list_count(index, queries, 10)
    ids = index.find_neighbors(region[:30], 50)
    if write == "delete":
        index.delete_rows(ids)
    else:
        index.move_rows(ids, generate_vectors(random, len(ids)))
    # The second compaction has none of those writes.
    for _ in range(2):
        assert not rebuild_index(cluster, index)
        for k in (10, 30):
            assert measure_recall(index, region[30:], k) >= TARGET
        assert measure_list_count(index, queries, 10) <= MAX_READ_GROWTH * trained_list_count
        # One row is no evidence against the lists.
        index.insert_rows(generate_vectors(random, 1), {})


def test_a_small_upserted_topic_reaches_the_target_in_every_later_version(cluster):
    random = np.random.default_rng(6)
    base, log, queries = (generate_vectors(random, count) for count in (15_000, 3000, 5000))
    index = ScoredIndex(cluster, "topic", "ip", base, {}, log, k_range=100, max_excluded_ids=0)
    trained_list_count = measure_list_count(index, queries[:500], 100)
    index.insert_rows(generate_vectors(random, 1) + 0.1 * generate_vectors(random, 200), {})
    for command in (["rebuild"], ["recalibrate"], ["rebuild", "--retrain"]):
        cluster.run(*command, index.name)
        hit_counts, neighbor_counts = index.count_hits(queries, 100, only_written=True)
        assert 0 < np.mean(neighbor_counts > 0) < 0.02
        assert estimate_recall(hit_counts, neighbor_counts)[0] >= TARGET, command
        if command == ["rebuild"]:
            assert index.mean_list_count <= MAX_READ_GROWTH * trained_list_count


def test_the_recall_of_written_rows_does_not_multiply_the_reads(cluster):
    random = np.random.default_rng(1)
    items, log, queries = (generate_vectors(random, count) for count in (800, 3000, 500))
    # The variants of a new item compete for the room in the same lists.
    vectors = np.float32(random.normal(np.repeat(items, 10, axis=0), 0.01))
    options = {"k_range": "50:300", "max_excluded_ids": 0}
    index = ScoredIndex(cluster, "variants", "l2", vectors[:7700], {}, log, **options)
    trained_list_counts = {k: measure_list_count(index, queries, k) for k in (50, 300)}
    index.insert_rows(vectors[7700:], {})
    has_trained = rebuild_index(cluster, index)
    for k, trained_list_count in trained_list_counts.items():
        assert not misses_target(*index.count_hits(queries, k, only_written=True))
        assert has_trained or index.mean_list_count <= MAX_READ_GROWTH * trained_list_count


def test_a_group_of_removed_rows_counts_as_a_whole_and_outlasts_new_training(cluster):
    random = np.random.default_rng(1)
    base, log = (generate_vectors(random, count) for count in (20_000, 3000))
    region = log[0] + 0.2 * generate_vectors(random, 110)
    index = ScoredIndex(cluster, "group", "l2", base, {}, np.r_[region[:10], log], k_range="10:200")
    # These form several regions, of which none has a quarter of k = 100.
    index.delete_rows(index.find_neighbors(log[:1], 150))
    for options in ([], ["--retrain"]):
        rebuild_index(cluster, index, *options)
        for k in (10, 100):
            assert measure_recall(index, region[10:], k) >= TARGET, (options, k)


@pytest.mark.parametrize("metric", ["ip", "l2"])
def test_queries_behind_small_groups_of_removed_rows_reach_the_target(cluster, metric):
    random = np.random.default_rng(3)
    base, log, centers, queries = (generate_vectors(random, n) for n in (20_000, 3000, 12, 300))
    index = ScoredIndex(cluster, f"small-{metric}", metric, base, {}, log, k_range="10:30")
    trained_list_count = measure_list_count(index, queries, 10)
    # No query of the log is near these groups.
    index.delete_rows(index.find_neighbors(centers[:6], 15))
    index.delete_rows(index.find_neighbors(centers[6:], 40))
    assert not rebuild_index(cluster, index)
    assert measure_list_count(index, queries, 10) <= MAX_READ_GROWTH * trained_list_count
    for group_centers in np.split(centers, 2):
        near_queries = np.repeat(group_centers, 50, axis=0) + 0.2 * generate_vectors(random, 300)
        assert measure_recall(index, near_queries, 10) >= TARGET


def test_small_groups_of_removed_rows_outlast_new_training(cluster):
    random = np.random.default_rng(3)
    base, log, centers = (generate_vectors(random, count) for count in (20_000, 3000, 12))
    index = ScoredIndex(cluster, "small-retrained", "ip", base, {}, log, k_range="10:30")
    index.delete_rows(index.find_neighbors(centers, 30))
    assert rebuild_index(cluster, index, "--retrain")
    queries = np.repeat(centers, 50, axis=0) + 0.2 * generate_vectors(random, 600)
    assert measure_recall(index, queries, 10) >= TARGET


def test_small_group_among_many_removed_rows_reaches_the_target(cluster):
    random = np.random.default_rng(3)
    base, log, centers = (generate_vectors(random, count) for count in (20_000, 3000, 12))
    index = ScoredIndex(cluster, "small-among-many", "ip", base, {}, log, k_range="10:30")
    index.delete_rows(np.union1d(index.find_neighbors(centers, 12), np.arange(600)))
    rebuild_index(cluster, index)
    queries = np.repeat(centers, 50, axis=0) + 0.2 * generate_vectors(random, 600)
    assert measure_recall(index, queries, 10) >= TARGET
