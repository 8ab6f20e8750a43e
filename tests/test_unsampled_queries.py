"""Queries unlike the calibration sample reach the recall target before any audit."""

import numpy as np
import pytest

from harness import compute_recall, generate_dataset, search_exactly
from harness.data_families import ScoredIndex, misses_target
from harness.recall import TARGET, assert_promise_holds, measure_recalls
from test_displaced_results import generate_clustered_vectors
from test_drift import NO_AUDITS, build_and_delete_input, generate_mix
from test_filter_recall import write_input
from test_query_samples import perturb_rows


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, workers=2, settings=NO_AUDITS)


def get_max_mean_reads(cluster):
    report = cluster.get_versions_by_state("items")["serving"]["summary"]["recall"]
    return max(row["reads_mean"] for row in report["results"])


@pytest.mark.parametrize("metric", ["l2", "cosine", "ip"])
def test_region_that_the_log_lacks_reaches_the_target(cluster, tmp_path, metric):
    random = np.random.default_rng(1)
    base, log = generate_mix(random, 10_000, 10_000), generate_mix(random, 2000, 0)
    options = {"k_range": "1:100", "max_excluded_ids": 0}
    build_and_delete_input(cluster, tmp_path, base, log, metric, **options)
    client = cluster.connect()
    for k in (1, 10, 100):
        assert_promise_holds(measure_recalls(client, base, generate_mix(random, 0, 200), k)[0], k)

    # The log's own region keeps about the minimum of 8 lists. One missed query at k = 1 raises the
    # count of about every sixth build, so the lower limit is for the median of three.
    read_counts = [get_max_mean_reads(cluster)]
    for _ in range(2):
        log = generate_mix(random, 2000, 0)
        build_and_delete_input(cluster, tmp_path, base, log, metric, **options)
        read_counts.append(get_max_mean_reads(cluster))
    assert read_counts[0] < 12
    assert np.median(read_counts) < 11


def measure_rare_region(cluster, directory, logged_count):
    """Returns its recalls at k = 10 without and with a filter. The log has 2,000 queries."""
    random = np.random.default_rng(1)
    base, queries = generate_mix(random, 20_000, 20_000), generate_mix(random, 0, 300)
    log = generate_mix(random, 2000 - logged_count, logged_count)
    prices = random.integers(10, size=len(base))
    path, options = write_input(directory, base, log, price=prices)
    cluster.build("items", path, "cosine", k_range="10:100", max_excluded_ids=0, **options)
    client = cluster.connect()
    results = client.search_batch("items", queries, 10, filter={"price": {"$lt": 5}}, timeout=60)
    exact_ids, _ = search_exactly(base * (prices < 5)[:, None], queries, 10, "ip")
    pairs = zip(results, exact_ids, strict=True)
    filtered_recalls = np.array([np.isin(result.ids, ids).mean() for result, ids in pairs])
    return measure_recalls(client, base, queries, 10)[0], filtered_recalls


@pytest.mark.parametrize("logged_count", [10, 30, 40, 60])
def test_region_with_few_queries_in_the_log_reaches_the_target(cluster, tmp_path, logged_count):
    for recalls in measure_rare_region(cluster, tmp_path, logged_count):
        assert_promise_holds(recalls, 10)


def test_log_of_a_similar_model_does_not_lower_the_recall_of_real_queries(cluster, tmp_path):
    own, other = (
        generate_dataset(tmp_path / str(seed), 50_000, dimension=64, query_count=500, seed=seed)
        for seed in (1, 2)
    )
    options = {"k_range": "300:300", "max_excluded_ids": 0}
    cluster.build("items", own.base_path, "ip", queries=other.learn_path, **options)
    assert_promise_holds(measure_recalls(cluster.connect(), own.base, own.queries, 300)[0], 300)


def test_negated_queries_reach_the_target(cluster, tmp_path):
    dataset = generate_dataset(tmp_path, 50_000, dimension=64, query_count=1000)
    options = {"k_range": "10:300", "max_excluded_ids": 0}
    cluster.build("items", dataset.base_path, "ip", queries=dataset.learn_path, **options)
    recalls, _ = measure_recalls(cluster.connect(), dataset.base, -dataset.queries, 10)
    assert_promise_holds(recalls, 10)


def test_users_without_a_gap_between_them_do_not_leak_into_the_gate(cluster, tmp_path):
    random = np.random.default_rng(1)
    vectors = np.float32(random.normal(size=(20_500, 96)))
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    base, other_users, logged_users = np.split(vectors, [20_000, 20_400])
    log = perturb_rows(random, np.repeat(logged_users, 30, axis=0), 1.0)
    build_and_delete_input(cluster, tmp_path, base, log, k_range="100:100", max_excluded_ids=0)
    assert_promise_holds(measure_recalls(cluster.connect(), base, other_users, 100)[0], 100)


def test_queries_nearer_to_the_rows_than_a_noisy_log_keep_the_tail_rule(cluster, tmp_path):
    rows = generate_dataset(tmp_path / "rows", 30_000, dimension=64, seed=3).base
    rows = rows / np.linalg.norm(rows, axis=1, keepdims=True)
    base, log, queries = np.split(rows, [27_700, 29_700])
    log = perturb_rows(np.random.default_rng(1), log, 0.85)
    build_and_delete_input(cluster, tmp_path, base, log, k_range="1000:1000", max_excluded_ids=0)
    recalls, _ = measure_recalls(cluster.connect(), base, queries, 1000)
    assert recalls.mean() >= TARGET
    assert np.mean(recalls < TARGET - 0.1) <= 0.01


def test_queries_without_the_noise_of_their_log_keep_the_tail_rule(cluster, tmp_path):
    generator = np.random.default_rng(1)
    vectors = generate_clustered_vectors(generator, 25_000, 64, 20, 0.7, 0.3)
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    base, log, queries = np.split(vectors, [20_000, 23_000])
    log = np.float32(generator.normal(log, 0.85 / np.sqrt(64)))
    build_and_delete_input(cluster, tmp_path, base, log, k_range="1000:1000", max_excluded_ids=0)
    assert_promise_holds(measure_recalls(cluster.connect(), base, queries, 1000)[0], 1000)


@pytest.mark.parametrize("offset", [0, 1000])
def test_queries_near_the_mean_of_the_rows_reach_the_target(cluster, tmp_path, offset):
    random = np.random.default_rng(1)
    base, log = np.split(np.float32(random.normal(offset, 1, (31_500, 8))), [30_000])
    mean = base.mean(axis=0, dtype=np.float64)
    build_and_delete_input(cluster, tmp_path, base, log, "l2")
    client, queries = cluster.connect(), np.float32(random.normal(mean, 0.02, (50, 8)))
    for k in (10, 100):
        answers = [result.ids for result in client.search_batch("items", queries, k, timeout=60)]
        assert compute_recall(answers, search_exactly(base, queries, k)[0]) >= TARGET, f"k={k}"


def test_means_of_several_queries_reach_the_target(cluster, tmp_path):
    random = np.random.default_rng(1)
    topics = random.normal(size=(300, 32))
    rows = topics[random.integers(300, size=28_000)] + 2 * random.normal(size=(28_000, 32))
    rows /= np.linalg.norm(rows, axis=1, keepdims=True)
    base, log, queries = np.split(np.float32(rows), [24_000, 27_000])
    # All queries share their first component, which a mean keeps while its others shrink. A mean
    # therefore needs the short rows, which few single queries do. Uncorrected, it reaches 0.85.
    norms = random.uniform(0.4, 1, size=len(base))
    base *= norms[:, np.newaxis]
    base[:, 0] = random.normal(1 - norms, 0.03)
    log[:, 0] = queries[:, 0] = 0.3
    options = {"k_range": "100:100", "max_excluded_ids": 0, "allow_unrelated_queries": True}
    build_and_delete_input(cluster, tmp_path, base, log, "ip", **options)
    client, list_counts = cluster.connect(), {}
    for pool_size in (1, 2, 4, 8, 20, 200):
        means = queries[random.integers(len(queries), size=(200, pool_size))].mean(axis=1)
        results = client.search_batch("items", means, 100, timeout=60)
        expected_ids = np.argpartition(-means @ base.T, 100)[:, :100]
        recall = compute_recall([result.ids for result in results], expected_ids)
        assert recall >= TARGET, f"pool_size={pool_size}"
        list_counts[pool_size] = np.mean([result.cost.lists_scanned for result in results])
    assert list_counts[1] < list_counts[8] / 1.5


@pytest.mark.parametrize(
    "options", [{"k_range": "10:100", "max_excluded_ids": 0, "encoding": "raw"}, {}]
)
def test_kind_that_the_log_lacks_reaches_the_target_beside_shorter_rows(cluster, options):
    random = np.random.default_rng(1)
    deviations = np.array([[1] * 24 + [0.03] * 24, [0.03] * 24 + [0.55] * 24])
    base, log, queries = (
        np.float32(random.normal(0, deviations[kinds]))
        for kinds in (random.integers(2, size=30_000), [1] * 1500, [0] * 200)
    )
    stocks = random.integers(2, size=len(base))
    index = ScoredIndex(cluster, "items", "l2", base, {"stock": stocks}, log, **options)
    assert not misses_target(*index.count_hits(queries, 10))
    assert not misses_target(*index.count_hits(queries, 10, stocks == 1, filter={"stock": 1}))
