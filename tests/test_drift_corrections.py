"""Every shortfall that an audit detects is corrected, and a healthy index raises no alarm."""

import contextlib
import itertools
import time

import numpy as np
import pytest

import flashvec
from harness import generate_dataset, wait_until, write_matrix
from harness.data_families import ScoredIndex
from harness.recall import TARGET, assert_promise_holds, measure_recalls
from harness.written_index import WrittenIndex
from test_audit import read_audit_metric
from test_drift import (
    FREQUENT_AUDITS,
    build_and_delete_input,
    find_missed_topic,
    generate_mix,
    generate_region,
)
from test_query_samples import perturb_rows

K = 10


@pytest.mark.parametrize("has_query_sample", [True, False])
def test_topic_with_few_distinct_queries_is_corrected(start_cluster, tmp_path, has_query_sample):
    settings = FREQUENT_AUDITS | {"worker.threads": 3}
    cluster = start_cluster(nodes=1, workers=1, settings=settings)
    random = np.random.default_rng(1)
    base, sample = np.split(generate_mix(random, 0, 32_000), [30_000])
    options = {"k_range": "30:30", "encoding": "raw", "max_excluded_ids": 0}
    if has_query_sample:
        build_and_delete_input(cluster, tmp_path, base, sample, **options)
    else:
        write_matrix(tmp_path / "base.fbin", base)
        cluster.build("items", tmp_path / "base.fbin", "cosine", **options)
    cluster.kill("worker0")
    topic = find_missed_topic(cluster.connect(), base, 30, random)[:100]
    # The node forgets the queries of that search.
    cluster.kill("node0")
    cluster.start()
    client = cluster.connect()
    assert measure_recalls(client, base, topic, 30)[0].mean() < TARGET - 0.03
    wait_until(lambda: "misses its recall target" in cluster.run("status").stdout)
    wait_until(lambda: measure_recalls(client, base, topic, 30)[0].mean() >= TARGET, timeout=300)
    assert_promise_holds(measure_recalls(client, base, generate_mix(random, 0, 300), 30)[0], 30)
    assert ("recalibrates version 1" in cluster.read_log("controller0")) == has_query_sample

    client.delete("items", [len(base)])
    cluster.run("rebuild", "items")
    assert measure_recalls(client, base, topic, 30)[0].mean() >= TARGET


def test_five_queries_slightly_below_the_target_are_corrected_alone(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1, settings=FREQUENT_AUDITS)
    random = np.random.default_rng(1)
    base, sample, others = np.split(generate_mix(random, 0, 31_200), [30_000, 31_000])
    options = {"k_range": f"{K}:{K}", "encoding": "raw", "max_excluded_ids": 0}
    build_and_delete_input(cluster, tmp_path, base, sample, **options)

    def count_other_lists():
        results = cluster.connect().search_batch("items", others, K, timeout=60)
        return sum(result.cost.lists_scanned for result in results)

    cluster.kill("worker0")
    list_count = count_other_lists()
    recalls = measure_recalls(cluster.connect(), base, others, K)[0]
    queries = np.tile(others[np.isclose(recalls, 0.8)][:5], (10, 1))
    assert len(queries) == 50
    # The node forgets the other queries.
    cluster.kill("node0")
    cluster.start()
    client = cluster.connect()
    wait_until(lambda: measure_recalls(client, base, queries, K)[0].mean() >= TARGET, timeout=90)
    assert count_other_lists() < 1.2 * list_count


@pytest.mark.parametrize("no_precise_lists", [False, True])
def test_shortfall_that_queries_cannot_estimate_is_corrected_or_refused(
    start_cluster, no_precise_lists
):
    settings = FREQUENT_AUDITS | {"controller.rebuild_on_drift": False}
    cluster = start_cluster(nodes=1, workers=2, settings=settings)
    random = np.random.default_rng(1)
    rows, log, items = np.split(generate_mix(random, 0, 6020), [5000, 6000])
    # The gap behind the 10 variants of an item hides how dense they are.
    base = np.concatenate([rows, perturb_rows(random, np.repeat(items, 10, axis=0), 0.0003)])
    options = {"k_range": "1:1", "max_excluded_ids": 0, "no_precise_lists": no_precise_lists}
    index = ScoredIndex(cluster, "items", "cosine", base, {}, log, **options)
    queries = np.tile(perturb_rows(random, items, 0.05), (5, 1))
    nearest_ids = index.compute_distances(queries).argmin(axis=1)

    def count_silent_misses():
        results = index.client.search_batch(
            "items", queries, 1, timeout=60, allow_below_target=True
        )
        assert no_precise_lists or not any(result.is_below_target for result in results)
        pairs = zip(results, nearest_ids, strict=True)
        return sum(not result.is_below_target and result.ids[0] != id_ for result, id_ in pairs)

    # With precise lists, a query detects the variants itself and needs no audit.
    miss_count = count_silent_misses()
    assert miss_count > 30 if no_precise_lists else miss_count <= 10
    wait_until(lambda: count_silent_misses() <= 10, timeout=120)


def test_correction_keeps_answering_a_k_whose_requests_reach_the_target(start_cluster, tmp_path):
    settings = FREQUENT_AUDITS | {"controller.rebuild_on_drift": False}
    cluster = start_cluster(nodes=1, workers=4, settings=settings)
    random = np.random.default_rng(1)
    # The log lacks a region whose items have 20 variants. Its queries request only k = 1.
    variants = random.normal(np.repeat(generate_mix(random, 0, 250), 20, axis=0), 0.0001)
    variants /= np.linalg.norm(variants, axis=1, keepdims=True)
    base, log, usual = np.split(generate_region(random, 10_600, 30, 30), [5000, 6000])
    base = np.concatenate([base, np.float32(variants)])
    options = {"k_range": "300:300", "max_excluded_ids": 0, "no_precise_lists": True}
    build_and_delete_input(cluster, tmp_path, base, log, **options)
    hard = generate_mix(random, 0, 400)
    batches = itertools.cycle(zip(np.split(usual, 50), np.split(hard, 50), strict=True))
    client = cluster.connect()
    assert measure_recalls(client, base, usual[::46], 5)[0].mean() >= TARGET

    def has_version_changed():
        usual_batch, hard_batch = next(batches)
        # The refusal of k = 1 is correct.
        with contextlib.suppress(flashvec.InvalidArgumentError):
            client.search_batch("items", hard_batch, k=1, timeout=60, allow_below_target=True)
        client.search_batch("items", usual_batch[::46], k=5, timeout=60)
        return client.search_batch("items", usual_batch, k=300, timeout=60)[0].version > 1

    wait_until(has_version_changed, timeout=80)
    assert len(client.search("items", usual[0], k=5, timeout=60).ids) == 5


@pytest.mark.parametrize("obstacle", ["as_of_revision", "rollback", "compactions"])
def test_coarse_codes_are_rebuilt(start_cluster, tmp_path, obstacle):
    settings = FREQUENT_AUDITS | {
        "controller.compaction_min_changed_rows": 1,
        "controller.compaction_changed_share": 0.001,
    }
    cluster = start_cluster(nodes=1, workers=3, settings=settings)
    random = np.random.default_rng(1)
    base, sample = np.split(generate_mix(random, 0, 9000), [8000])
    options = {"k_range": f"{K}:{K}", "max_excluded_ids": 0, "no_precise_lists": True}
    if obstacle == "as_of_revision":
        options["as_of_revision"] = 0
    for _ in range(2 if obstacle == "rollback" else 1):
        build_and_delete_input(cluster, tmp_path, base, sample, "l2", **options)
    if obstacle == "rollback":
        cluster.run("rollback", "items")
    client = cluster.connect()
    queries = -generate_mix(random, 0, 1000)
    batches = itertools.cycle(np.split(queries, 10))
    absent_ids = itertools.count(len(base), 10)

    def is_answered():
        if obstacle == "compactions":
            client.delete("items", next(absent_ids) + np.arange(10))
        results = client.search_batch(
            "items", next(batches), K, timeout=60, allow_below_target=True
        )
        return not any(result.is_below_target for result in results)

    assert not is_answered()
    wait_until(is_answered, timeout=300)
    assert_promise_holds(measure_recalls(client, base, -generate_mix(random, 0, 300), K)[0], K)
    serving = cluster.get_versions_by_state("items")["serving"]
    assert serving["summary"]["input_version"] == 1
    assert serving["is_publication_held"] == (obstacle == "rollback")


def test_audit_keeps_its_answers_across_a_compaction(start_cluster, tmp_path):
    settings = FREQUENT_AUDITS | {"controller.compaction_min_changed_rows": 1}
    cluster = start_cluster(nodes=1, workers=1, settings=settings)
    dataset = generate_dataset(tmp_path, 2000, query_count=100)
    index = WrittenIndex(cluster, "items", dataset.base, {}, "l2", k_range=f"{K}:{K}")

    def wait_for_audited_count(count):
        wait_until(lambda: (read_audit_metric(cluster, "audited_queries", "items") or 0) >= count)

    index.search(dataset.queries, K)
    wait_for_audited_count(75)
    index.delete(range(300))
    wait_until(lambda: cluster.get_versions_by_state("items")["serving"]["version"] > 1)
    index.search(dataset.queries, K)
    wait_for_audited_count(150)


def test_searches_with_several_vectors_raise_no_alarm_among_written_rows(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=2, settings=FREQUENT_AUDITS)
    dataset = generate_dataset(tmp_path, 6600, query_count=800)
    options = {"queries": dataset.learn_path, "k_range": "10:100"}
    index = WrittenIndex(cluster, "items", dataset.base[:6000], {}, "l2", **options)
    index.upsert(range(6000, 6600), dataset.base[6000:])
    for vectors in dataset.queries.reshape(100, 8, -1):
        index.client.search("items", vectors, 50, timeout=60)
    wait_until(lambda: (read_audit_metric(cluster, "audited_queries", "items") or 0) >= 75)
    assert read_audit_metric(cluster, "audited_written_row_recall", "items") >= TARGET
    assert "misses its recall target" not in cluster.read_log("controller0")


def test_few_live_queries_do_not_replace_a_larger_stored_sample(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=2, settings={"node.queries_per_recall_audit": 0})
    random = np.random.default_rng(1)
    base, sample, traffic = np.split(generate_mix(random, 0, 44_400), [40_000, 44_000])
    build_and_delete_input(cluster, tmp_path, base, sample, k_range=f"{K}:{K}", encoding="raw")
    count = cluster.get_versions_by_state("items")["serving"]["summary"]["recall"]["query_count"]
    client = cluster.connect()
    for query in traffic:
        client.search("items", query, K, timeout=60)
        # A node samples every request only up to 1,000 per second.
        time.sleep(0.002)
    rebuild = cluster.run_json("rebuild", "items", retrain=True)
    assert rebuild["summary"]["recall"]["query_count"] >= 0.9 * count
