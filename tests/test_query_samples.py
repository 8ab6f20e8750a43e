"""Calibration measures the queries that will arrive, whatever the log and the live sample hold."""

import contextlib

import numpy as np
import pytest

import flashvec
from harness import generate_dataset, read_matrix, search_exactly, write_matrix
from harness.data_families import ScoredIndex, estimate_recall
from harness.recall import TARGET, assert_promise_holds, measure_recalls

K = 100
OPTIONS = {"k_range": f"{K}:{K}", "max_excluded_ids": K, "encoding": "raw"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, workers=4, settings={"node.queries_per_recall_audit": 0})


def generate_unit_vectors(seed, row_count):
    vectors = np.random.default_rng(seed).normal(size=(row_count, 32))
    return np.float32(vectors / np.linalg.norm(vectors, axis=1, keepdims=True))


def build_unit_vectors(cluster, directory, log):
    """Returns the indexed vectors."""
    base = generate_unit_vectors(0, 20_000)
    options = {**OPTIONS, "queries": write_matrix(directory / "log.fbin", log)}
    cluster.build("items", write_matrix(directory / "base.fbin", base), "cosine", **options)
    return base


def perturb_rows(random, rows, relative_change):
    scales = relative_change * np.linalg.norm(rows, axis=1, keepdims=True) / np.sqrt(rows.shape[1])
    return np.float32(rows + scales * random.normal(size=rows.shape))


def get_recall_report(cluster):
    return cluster.get_versions_by_state("items")["serving"]["summary"]["recall"]


def test_users_outside_a_log_of_recurring_users_reach_the_target(cluster, tmp_path):
    random = np.random.default_rng(3)
    logged_users, other_users = generate_unit_vectors(1, 1000), generate_unit_vectors(2, 400)
    log = perturb_rows(random, np.repeat(logged_users, 5, axis=0), 0.05)
    base = build_unit_vectors(cluster, tmp_path, log)
    client = cluster.connect()
    assert_promise_holds(measure_recalls(client, base, other_users, K)[0], K)

    next_log = perturb_rows(random, logged_users, 0.05)
    cluster.run("recalibrate", "items", queries=write_matrix(tmp_path / "next.fbin", next_log))
    assert_promise_holds(measure_recalls(client, base, other_users, K)[0], K)


def test_users_outside_a_log_of_very_few_users_reach_the_target(cluster, tmp_path):
    users = np.repeat(generate_unit_vectors(1, 20), 200, axis=0)
    base = build_unit_vectors(
        cluster, tmp_path, perturb_rows(np.random.default_rng(3), users, 0.02)
    )
    recalls = measure_recalls(cluster.connect(), base, generate_unit_vectors(2, 1500), K)[0]
    assert_promise_holds(recalls, K)


def test_frequent_query_reaches_the_target_on_two_pages(cluster, tmp_path):
    base = build_unit_vectors(cluster, tmp_path, generate_unit_vectors(1, 600))
    client, queries = cluster.connect(), generate_unit_vectors(2, 1500)
    default_query = queries[[measure_recalls(client, base, queries, K)[0].argmin()]]
    log = np.concatenate([queries, np.repeat(default_query, 90, axis=0)])
    cluster.run("recalibrate", "items", queries=write_matrix(tmp_path / "next.fbin", log))

    exact_ids = search_exactly(base, default_query, 2 * K, "ip")[0][0]
    previous_ids = []
    for _ in range(2):
        ids = client.search("items", default_query[0], K, exclude_ids=previous_ids, timeout=60).ids
        expected_ids = exact_ids[~np.isin(exact_ids, previous_ids)][:K]
        assert np.isin(ids, expected_ids).mean() >= TARGET - 0.01
        previous_ids = ids


def test_rebuild_on_the_live_sample_keeps_the_training_log(cluster, tmp_path):
    log, traffic = generate_unit_vectors(1, 2400), generate_unit_vectors(2, 400)
    base = build_unit_vectors(cluster, tmp_path, log)
    client = cluster.connect()
    client.search_batch("items", traffic, k=K, timeout=60)
    cluster.run("rebuild", "items")
    logged_recall, other_recall = (
        measure_recalls(client, base, queries, K)[0].mean() for queries in (log[:400], traffic)
    )
    assert logged_recall > other_recall + 0.02


@pytest.mark.parametrize("is_dropped", [True, False])
def test_live_sample_is_not_used_in_another_space(cluster, tmp_path, is_dropped):
    old = generate_dataset(tmp_path, 3000)
    cluster.build("items", old.base_path, "l2", k_range="10:10")
    cluster.connect().search_batch("items", read_matrix(old.learn_path)[:500], k=10, timeout=60)
    new_path = write_matrix(tmp_path / "new.fbin", -old.base[:, ::-1])
    if is_dropped:
        cluster.run("drop", "items")
        cluster.build("items", new_path, "l2", k_range="10:10")
    else:
        cluster.build("items", new_path, "l2", k_range="10:10", allow_space_change=True)
        cluster.run("reshard", "items")
    assert get_recall_report(cluster)["is_verified_on_base_vectors_only"]


def test_version_without_a_live_sample_is_recalibrated_on_its_own_queries(cluster, tmp_path):
    dataset = generate_dataset(tmp_path, 3000)
    cluster.build("items", dataset.base_path, "l2", **OPTIONS)
    cluster.run("recalibrate", "items", queries=dataset.learn_path)
    build_options = {"input": dataset.base_path, "metric": "l2", **OPTIONS}
    for command in ("reshard", "recalibrate", "rebuild", "build"):
        cluster.run(command, "items", **(build_options if command == "build" else {}))
        assert not get_recall_report(cluster)["is_verified_on_base_vectors_only"], command


def test_log_of_the_previous_model_is_refused_by_every_later_calibration(cluster, tmp_path):
    old, new = (
        generate_dataset(tmp_path / str(seed), 3000, dimension=64, seed=seed) for seed in (1, 2)
    )
    cluster.build("items", old.base_path, "ip", queries=old.learn_path, model_tag="old", **OPTIONS)
    for _ in range(2):
        cluster.build(
            "items", new.base_path, "ip", queries=new.learn_path, model_tag="new", **OPTIONS
        )
    build_options = {"input": new.base_path, "metric": "ip", **OPTIONS}
    for command, options in (("recalibrate", {}), ("rebuild", {}), ("build", build_options)):
        error = cluster.run_failing(
            command, "items", model_tag="new", queries=old.learn_path, **options
        )
        assert "which is in another space" in error
    cluster.run("recalibrate", "items", model_tag="new", queries=new.learn_path)


def test_one_very_long_row_does_not_raise_the_reads_under_inner_product(cluster, tmp_path):
    dataset = generate_dataset(tmp_path, 20_000)
    base, read_counts = np.array(dataset.base), []
    for scale in (1, 1e7):
        base[0] *= scale
        base_path = write_matrix(tmp_path / "rows.fbin", base)
        cluster.build("items", base_path, "ip", queries=dataset.learn_path, **OPTIONS)
        read_counts.append(get_recall_report(cluster)["results"][0]["reads_mean"])
    assert read_counts[1] < 2 * read_counts[0]


@pytest.mark.parametrize(("metric", "scale"), [("l2", 1e10), ("ip", 1e-44)])
def test_few_queries_with_an_extreme_norm_are_omitted(cluster, tmp_path, metric, scale):
    dataset = generate_dataset(tmp_path, 15_000)
    log = np.array(read_matrix(dataset.learn_path)[:2000])
    log[:80] *= scale
    options = {"k_range": "1000:1000", "max_excluded_ids": 0}
    options["queries"] = write_matrix(tmp_path / "log.fbin", log)
    build = cluster.build("items", dataset.base_path, metric, **options)
    assert any("omits 80 sample queries" in warning for warning in build["warnings"])
    # The raw encoding would need 4 copies of 128 bytes.
    assert build["summary"]["list_bytes"] < 400 * len(dataset.base)


@pytest.mark.parametrize(
    ("distinct_count", "repeat_count", "scale"), [(2, 200, 2000), (40, 1, 2000), (1, 200, 2e4)]
)
def test_extreme_norms_are_omitted_if_they_are_few_of_the_queries_or_of_the_requests(
    cluster, tmp_path, distinct_count, repeat_count, scale
):
    base = generate_unit_vectors(1, 3000)
    base_path = write_matrix(tmp_path / "base.fbin", base)
    cluster.build("items", base_path, "l2", **OPTIONS)
    usual = np.repeat(generate_unit_vectors(2, 400), 5, axis=0)
    extreme = scale * generate_unit_vectors(3, distinct_count)
    traffic = np.concatenate([usual, np.repeat(extreme, repeat_count, axis=0)])
    client = cluster.connect()
    for query in np.random.default_rng(4).permutation(traffic):
        client.search("items", query, k=K, timeout=60)
    warnings = cluster.build("items", base_path, "l2", **OPTIONS)["warnings"]
    assert any("norm is extreme" in warning for warning in warnings)
    # All rows have norm 1, so l2 ranks as ip does.
    assert measure_recalls(client, base, extreme, K)[0].min() >= TARGET


def test_k_below_the_range_is_refused_only_where_it_misses_the_target(cluster, tmp_path):
    random = np.random.default_rng(1)
    vectors = np.float32(random.normal(size=(2500, 32)))
    # The codes for k = 1,000 need not rank the 20 variants of an item.
    base = perturb_rows(random, np.repeat(vectors[:1000], 20, axis=0), 0.01)
    base /= np.linalg.norm(base, axis=1, keepdims=True)
    log_path, queries = write_matrix(tmp_path / "log.fbin", vectors[1000:2000]), vectors[2000:]
    options = {
        "k_range": "1000:1000",
        "max_excluded_ids": 0,
        "bits_per_dimension": 5,
        "queries": log_path,
    }
    cluster.build("items", write_matrix(tmp_path / "base.fbin", base), "cosine", **options)
    client = cluster.connect()
    with pytest.raises(flashvec.InvalidArgumentError, match="--k-range that includes k"):
        client.search("items", queries[0], 1, timeout=60)
    assert_promise_holds(measure_recalls(client, base, queries, 500)[0], 500)


def measure_recalls_below_the_range(cluster, spreads, **options):
    """Returns the mean recall of each k that is answered, for items with 10 variants each."""
    recalls = []
    for number, spread in enumerate(spreads):
        random = np.random.default_rng(1)
        items, log, queries = np.split(np.float32(random.normal(size=(6000, 32))), [2000, 3000])
        base = perturb_rows(random, np.repeat(items, 10, axis=0), spread)
        options["k_range"] = "1000:1000"
        index = ScoredIndex(cluster, f"variants{number}", "cosine", base, {}, log, **options)
        for k in (1, 3, 10):
            with contextlib.suppress(flashvec.InvalidArgumentError):
                recalls.append(estimate_recall(*index.count_hits(queries, k))[0])
    return recalls


def test_k_below_the_range_reaches_the_target_although_the_gate_has_few_queries(cluster):
    recalls = measure_recalls_below_the_range(cluster, (0.03, 0.1))
    assert len(recalls) >= 4
    assert min(recalls) >= TARGET


def test_k_below_the_range_reaches_the_target_without_a_precise_tier(cluster):
    recalls = measure_recalls_below_the_range(cluster, (0.03, 0.06, 0.1, 0.15), max_excluded_ids=0)
    assert len(recalls) >= 8
    assert min(recalls) >= TARGET


def test_unproven_k_below_the_range_is_refused_without_precise_lists(cluster):
    options = {"max_excluded_ids": 0, "no_precise_lists": True}
    assert min(measure_recalls_below_the_range(cluster, (0.03,), **options)) >= TARGET
    cluster.run("recalibrate", "variants0")
    with pytest.raises(flashvec.InvalidArgumentError, match="--k-range that includes k"):
        cluster.connect().search("variants0", np.ones(32, np.float32), 1, timeout=60)


def test_k_below_the_range_accepts_only_the_exclusions_that_keep_the_target(cluster, tmp_path):
    base = generate_unit_vectors(0, 10_000)
    options = {"k_range": "1000:1000", "max_excluded_ids": 1000, "bits_per_dimension": 6}
    cluster.build("items", write_matrix(tmp_path / "base.fbin", base), "cosine", **options)
    client, excluded_ids = cluster.connect(), np.arange(1000)
    with pytest.raises(flashvec.InvalidArgumentError, match="exclude_ids has 1000 ids; at k = 10"):
        client.search("items", base[0], 10, exclude_ids=excluded_ids, timeout=60)
    for k, count in ((10, 3), (1000, 1000)):
        result = client.search("items", base[0], k, exclude_ids=excluded_ids[:count], timeout=60)
        assert len(result.ids) == k
