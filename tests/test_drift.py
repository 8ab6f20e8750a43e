"""The live query sample, and the correction of drift with no operator action."""

import itertools
import time

import numpy as np
import pytest

import flashvec
from harness import generate_dataset, read_matrix, search_exactly, wait_until, write_matrix
from harness.recall import TARGET, assert_promise_holds, measure_recalls

FREQUENT_AUDITS = {"controller.min_audit_interval_s": 2, "controller.audit_worker_share": 0.5}
NO_AUDITS = {"node.queries_per_recall_audit": 0}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=2, workers=4, settings=FREQUENT_AUDITS)


def send_until_version_changes(client, queries, k, version, *, has_coarse_codes=False):
    """With `has_coarse_codes`, `version` may refuse queries for their recall, until it changes."""
    batches, refused_queries = itertools.cycle(np.array_split(queries, 50)), []

    def has_version_changed():
        versions = [version]
        for query in next(batches):
            try:
                versions.append(client.search("items", query, k=k, timeout=60).version)
            except flashvec.FailedPreconditionError as error:
                # The audit also gets the answers that are refused for their recall.
                if not (has_coarse_codes and "below the target" in str(error)):
                    raise
                refused_queries.append(query)
        return max(versions) > version

    wait_until(has_version_changed, timeout=300)
    if refused_queries:
        options = {"k": k, "timeout": 60, "allow_below_target": True}
        results = client.search_batch("items", np.array(refused_queries[-400:]), **options)
        # The sample of the correction varies, and one query may still be near the target.
        assert sum(result.is_below_target for result in results) <= 1 + len(results) // 100


def generate_region(random, count, axis, intrinsic_dimension):
    """Returns unit vectors around an axis. A higher `intrinsic_dimension` is harder."""
    vectors = np.zeros((count, 32), np.float32)
    vectors[:, :intrinsic_dimension] = random.normal(size=(count, intrinsic_dimension))
    vectors[:, axis] = intrinsic_dimension
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def generate_mix(random, easy_count, hard_count):
    easy, hard = (
        generate_region(random, easy_count, 30, 6),
        generate_region(random, hard_count, 31, 30),
    )
    return random.permutation(np.concatenate([easy, hard]))


def build_and_delete_input(cluster, directory, base, sample, metric="cosine", **options):
    write_matrix(directory / "base.fbin", base)
    write_matrix(directory / "sample.fbin", sample)
    options["queries"] = directory / "sample.fbin"
    cluster.build("items", directory / "base.fbin", metric, **options)
    (directory / "base.fbin").unlink()


def find_missed_topic(client, base, k, random):
    """Returns 5,400 similar queries that miss the target, although they are like the sample's."""

    def generate_topic(center, query_count):
        return np.float32(center + 0.002 * random.normal(size=(query_count, len(center))))

    centers = generate_mix(random, 0, 30)
    for _ in range(120):
        queries = np.concatenate([generate_topic(center, 4) for center in centers])
        means = measure_recalls(client, base, queries, k)[0].reshape(-1, 4).mean(axis=1)
        center = centers[means.argmin()]
        if means.min() < TARGET - 0.05:
            break
        # The mean of the hardest centers follows the gradient faster than the hardest alone.
        mean_center = centers[means.argsort()[:6]].mean(axis=0)
        step_sizes = np.geomspace(0.004, 0.03, len(centers))[:, np.newaxis]
        centers = mean_center + step_sizes * random.normal(size=centers.shape)
        centers[0] = center
    return generate_topic(center, 5400)


@pytest.fixture
def build_with_missed_topic(start_cluster, cluster, tmp_path):
    """Builds raw lists in `cluster`. Returns their rows, and the result of `find_missed_topic`."""

    def build_index(k, metric="cosine", build_count=1, **options):
        random = np.random.default_rng(1)
        base, sample = np.split(generate_mix(random, 0, 32_000), [30_000])
        if metric == "ip":
            base *= random.uniform(1, 1.02, (len(base), 1))
        options |= {"k_range": f"{k}:{k}", "encoding": "raw"}
        # Builds are deterministic, and no correction may interrupt the search for the topic.
        unaudited = start_cluster(nodes=2, workers=4, settings=NO_AUDITS)
        for destination in [unaudited] + [cluster] * build_count:
            build_and_delete_input(destination, tmp_path, base, sample, metric, **options)
        topic = find_missed_topic(unaudited.connect(), base, k, random)
        recalls, versions = measure_recalls(cluster.connect(), base, topic[:20], k)
        assert versions == {build_count}
        assert recalls.mean() < TARGET - 0.03
        return base, topic

    return build_index


@pytest.mark.parametrize("metric", ["cosine", "ip"])
def test_recalibration_restores_recall_after_queries_get_harder(
    cluster, build_with_missed_topic, tmp_path, metric
):
    base, topic = build_with_missed_topic(30, metric, build_count=2)
    # The next day's export.
    write_matrix(tmp_path / "base.fbin", base[::-1])
    client = cluster.connect()
    send_until_version_changes(client, topic[400:], 30, 2)
    assert_promise_holds(measure_recalls(client, base, topic[:400], 30)[0], 30)
    versions = cluster.get_versions_by_state("items")
    assert versions["serving"]["summary"]["build_version"] == 2
    assert versions["standby"]["version"] == 1


def build_with_distant_queries(cluster, directory, k, **options):
    """Returns the rows, and 5,400 queries that are over 10 times their radius away from them."""
    random = np.random.default_rng(1)
    base, sample = np.split(generate_mix(random, 0, 22_000), [20_000])
    options |= {"k_range": f"{k}:{k}", "max_excluded_ids": 0}
    build_and_delete_input(cluster, directory, base, sample, "l2", **options)
    return base, -generate_mix(random, 0, 5400)


@pytest.mark.parametrize("k", [1, 10])
def test_rebuild_restores_recall_when_the_codes_are_too_coarse(cluster, tmp_path, k):
    base, queries = build_with_distant_queries(cluster, tmp_path, k, no_precise_lists=True)
    client = cluster.connect()
    send_until_version_changes(client, queries[400:], k, 1, has_coarse_codes=True)
    assert_promise_holds(measure_recalls(client, base, queries[:400], k)[0], k)
    versions = cluster.get_versions_by_state("items")
    assert versions["serving"]["summary"]["build_version"] == versions["serving"]["version"]
    assert versions["standby"]["version"] == 1


def test_long_audit_of_another_index_does_not_delay_a_correction(start_cluster, tmp_path):
    settings = {"controller.min_audit_interval_s": 5, "controller.task_lease_s": 300}
    cluster = start_cluster(nodes=1, workers=1, settings=settings)
    _, queries = build_with_distant_queries(cluster, tmp_path, 10, no_precise_lists=True)
    cluster.build("other", tmp_path / "sample.fbin", k_range="10:10", max_excluded_ids=0)
    client = cluster.connect()
    # A correction needs 300 distinct queries.
    client.search_batch("items", -queries[:400], k=10, timeout=60)
    client.search_batch("items", queries[:100], k=10, timeout=60, allow_below_target=True)
    wait_until(lambda: "misses its recall target" in cluster.read_log("controller0"))
    cluster.pause("worker0")
    client.search("other", queries[0], k=10, timeout=60)
    wait_until(lambda: "recalibrates version 1" in cluster.read_log("controller0"), timeout=60)
    cluster.resume("worker0")


@pytest.mark.parametrize(("share", "k"), [(0.02, 100), (0.05, 1000)])
def test_small_kind_of_query_that_misses_the_target_is_corrected(
    cluster, build_with_missed_topic, share, k
):
    base, topic = build_with_missed_topic(k)
    client, random = cluster.connect(), np.random.default_rng(2)
    traffic = generate_mix(random, 0, 20_000)
    topic_count = round(len(traffic) * share)
    traffic[:topic_count] = topic[-topic_count:]
    send_until_version_changes(client, random.permutation(traffic), k, 1)
    assert measure_recalls(client, base, topic[:200], k)[0].mean() >= TARGET - 0.01
    assert_promise_holds(measure_recalls(client, base, generate_mix(random, 0, 1000), k)[0], k)


def test_recall_returns_after_a_region_is_denied_and_allow_restores_its_rows(cluster, tmp_path):
    random = np.random.default_rng(1)
    base, sample = generate_mix(random, 3000, 10_000), generate_mix(random, 2000, 0)
    build_and_delete_input(
        cluster, tmp_path, base, sample, k_range="10:10", max_excluded_ids=0, no_precise_lists=True
    )
    center = generate_mix(random, 0, 1)
    denied_ids = search_exactly(base, center, 3000)[0][0]
    queries, traffic = np.split(np.float32(random.normal(center, 0.0002, (5000, 32))), [400])
    client, admin = cluster.connect(), cluster.connect_admin()
    admin.deny_ids("items", denied_ids)
    eligible_base = base.copy()
    eligible_base[denied_ids] = 0
    recalls, _ = measure_recalls(client, eligible_base, queries[:100], 10, allow_below_target=True)
    assert recalls.mean() < TARGET - 0.02

    send_until_version_changes(client, traffic, 10, 1, has_coarse_codes=True)
    assert_promise_holds(measure_recalls(client, eligible_base, queries, 10)[0], 10)
    admin.allow_ids("items", denied_ids)
    nearest_id = search_exactly(base, queries[:1], 1)[0][0, 0]
    assert nearest_id in denied_ids
    assert nearest_id in client.search("items", queries[0], k=10, timeout=60).ids


def build_with_missed_k_below_range(cluster, directory, **options):
    """Builds for k = 300. Returns the rows, and queries and traffic with a low recall at k = 10."""
    random = np.random.default_rng(1)
    # The log lacks a region whose items have 20 variants, which codes for k = 300 need not rank.
    variants = random.normal(np.repeat(generate_mix(random, 0, 250), 20, axis=0), 0.0001)
    variants /= np.linalg.norm(variants, axis=1, keepdims=True)
    base, log = np.split(generate_region(random, 6000, 30, 30), [5000])
    base = np.concatenate([base, np.float32(variants)])
    build_and_delete_input(
        cluster, directory, base, log, k_range="300:300", max_excluded_ids=0, **options
    )
    client = cluster.connect()
    queries, traffic = np.split(generate_mix(random, 0, 5400), [400])
    recalls, _ = measure_recalls(client, base, queries, 10, allow_below_target=True)
    assert recalls.mean() < TARGET - 0.02
    return base, queries, traffic


def test_correction_keeps_answering_a_k_below_the_range(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=4, settings=FREQUENT_AUDITS)
    base, queries, traffic = build_with_missed_k_below_range(
        cluster, tmp_path, no_precise_lists=True
    )
    client = cluster.connect()
    send_until_version_changes(client, traffic, 10, 1, has_coarse_codes=True)
    assert_promise_holds(measure_recalls(client, base, queries, 10)[0], 10)


@pytest.mark.parametrize(
    ("may_rebuild", "options"),
    [
        (False, {"no_precise_lists": True}),
        (True, {"bits_per_dimension": 5, "no_precise_lists": True}),
    ],
)
def test_correction_that_cannot_add_bits_refuses_the_missed_k_below_the_range(
    start_cluster, tmp_path, may_rebuild, options
):
    settings = FREQUENT_AUDITS | {"controller.rebuild_on_drift": may_rebuild}
    cluster = start_cluster(nodes=1, workers=4, settings=settings)
    base, queries, traffic = build_with_missed_k_below_range(cluster, tmp_path, **options)
    client = cluster.connect()
    with pytest.raises(flashvec.InvalidArgumentError, match="--k-range"):
        send_until_version_changes(client, traffic, 10, 1, has_coarse_codes=True)
    recalls, versions = measure_recalls(client, base, queries, 300)
    assert min(versions) > 1
    assert_promise_holds(recalls, 300)


def test_k_below_the_range_that_a_small_share_misses_is_corrected_or_refused(
    start_cluster, tmp_path
):
    settings = FREQUENT_AUDITS | {"controller.rebuild_on_drift": False}
    cluster = start_cluster(nodes=1, workers=4, settings=settings)
    base, queries, traffic = build_with_missed_k_below_range(
        cluster, tmp_path, no_precise_lists=True
    )
    usual = generate_region(np.random.default_rng(2), 4500, 30, 30)
    batches = itertools.cycle(zip(np.split(usual, 50), np.split(traffic[:500], 50), strict=True))
    client = cluster.connect()

    def has_version_changed():
        usual_batch, missed_batch = next(batches)
        client.search_batch("items", missed_batch, k=10, timeout=60, allow_below_target=True)
        return client.search_batch("items", usual_batch, k=300, timeout=60)[0].version > 1

    try:
        wait_until(has_version_changed, timeout=120)
        assert_promise_holds(measure_recalls(client, base, queries, 10)[0], 10)
    except flashvec.InvalidArgumentError as error:
        if "--k-range" not in str(error):
            raise


def test_distinct_queries_with_an_extreme_norm_do_not_fail_a_correction(start_cluster, tmp_path):
    settings = FREQUENT_AUDITS | {"controller.rebuild_on_drift": False}
    cluster = start_cluster(nodes=1, workers=4, settings=settings)
    random = np.random.default_rng(1)
    base, log = np.split(generate_mix(random, 0, 6000), [5000])
    options = {"k_range": "10:10", "max_excluded_ids": 0, "no_precise_lists": True}
    build_and_delete_input(cluster, tmp_path, base, log, "l2", **options)
    client = cluster.connect()
    # The extreme queries are 4% of the requests, and a far larger share of the audited ones.
    usual_queries = generate_mix(random, 0, 12_000)
    extreme_queries = 5e3 * generate_mix(random, 0, 500)
    for query_index, query in enumerate([*usual_queries, *extreme_queries]):
        is_extreme = query_index >= len(usual_queries)
        client.search("items", query, k=10, timeout=60, allow_below_target=is_extreme)
        # A node samples every request only up to 1,000 per second.
        time.sleep(0.001)
    wait_until(lambda: client.search("items", log[0], k=10, timeout=60).version > 1, timeout=120)
    assert_promise_holds(measure_recalls(client, base, generate_mix(random, 0, 200), 10)[0], 10)
    # A correction omits extreme queries before its build, so only a requested build reports them.
    warnings = cluster.run_json("recalibrate", "items")["warnings"]
    assert any("norm is extreme" in warning for warning in warnings)


def build_with_variants(cluster, directory, variant_count):
    """Returns traffic whose every 25th query is near one row's variants, and its recall."""
    random = np.random.default_rng(1)
    centers = random.normal(size=(100, 16))
    rows = random.normal(centers[random.integers(100, size=17_000)], 0.6)
    base, log, traffic = np.split(np.float32(rows), [10_000, 12_000])
    variants = np.float32(random.normal(np.repeat(base[:1], variant_count, axis=0), 0.0005))
    options = {
        "k_range": "300:300",
        "max_excluded_ids": 0,
        "bits_per_dimension": 8,
        "no_precise_lists": True,
    }
    build_and_delete_input(
        cluster, directory, np.concatenate([base, variants]), log, "l2", **options
    )
    traffic[::25] = random.normal(base[0], 0.3)
    client = cluster.connect()
    ids = client.search("items", traffic[0], k=10, timeout=60, allow_below_target=True).ids
    nearest_ids = len(base) + np.linalg.norm(variants - traffic[0], axis=1).argsort()[:10]
    return traffic, np.isin(ids, nearest_ids).mean()


def test_variants_with_a_list_of_their_own_need_no_correction(cluster, tmp_path):
    traffic, recall = build_with_variants(cluster, tmp_path, 200)
    assert recall >= TARGET
    results = cluster.connect().search_batch("items", traffic[:50], k=10, timeout=60)
    assert all(len(result.ids) == 10 for result in results)


def test_correction_for_one_hard_query_keeps_answering_a_k_below_the_range(cluster, tmp_path):
    # The codes cannot rank 60 variants of one row, which are too few for a list of their own.
    traffic, recall = build_with_variants(cluster, tmp_path, 60)
    assert recall < TARGET - 0.1
    client = cluster.connect()
    send_until_version_changes(client, traffic, 10, 1, has_coarse_codes=True)
    assert len(client.search("items", traffic[1], k=10, timeout=60).ids) == 10


def test_drift_is_corrected_while_takedowns_keep_arriving(cluster, build_with_missed_topic):
    base, topic = build_with_missed_topic(100, max_excluded_ids=0)
    batches = itertools.cycle(np.split(topic[400:], 25))
    client, admin = cluster.connect(), cluster.connect_admin()
    first_ids = itertools.count(len(base), 1000)

    def deny_ids_and_check_version():
        admin.deny_ids("items", next(first_ids) + np.arange(1000))
        results = client.search_batch("items", next(batches), k=100, timeout=60)
        return results[-1].version > 1

    wait_until(deny_ids_and_check_version, timeout=61)
    assert_promise_holds(measure_recalls(client, base, topic[:400], 100)[0], 100)


def test_drift_is_corrected_again_after_its_correction_was_undone(cluster, build_with_missed_topic):
    _, topic = build_with_missed_topic(30, max_excluded_ids=0)
    client, admin = cluster.connect(), cluster.connect_admin()
    send_until_version_changes(client, topic, 30, 1)
    # This usually precedes the controller's next check of the served version.
    admin.publish("items", 1)
    send_until_version_changes(client, topic, 30, 1)


def test_mild_drift_of_generated_queries_is_corrected(cluster, tmp_path):
    usual = generate_dataset(tmp_path / "usual", 30_000, dimension=64)
    hard = generate_dataset(tmp_path / "hard", 1, dimension=64, query_count=6000, query_hardness=1)
    options = {"k_range": "300:300", "max_excluded_ids": 0, "encoding": "raw"}
    cluster.build("items", usual.base_path, "ip", queries=usual.learn_path, **options)
    client = cluster.connect()
    recalls, _ = measure_recalls(client, usual.base, hard.queries, 300)

    # The traffic narrows to the most queries whose mean recall is 0.02 below the target.
    order = np.argsort(recalls, kind="stable")
    means = np.cumsum(recalls[order]) / np.arange(1, len(order) + 1)
    # The correction gets only a sample of them, slightly more than the 300 that it needs.
    traffic = hard.queries[np.sort(order[means < TARGET - 0.02])[:330]]
    assert len(traffic) > 300
    send_until_version_changes(client, traffic, 300, 1)
    wait_until(
        lambda: measure_recalls(client, usual.base, traffic, 300)[0].mean() >= TARGET - 0.01,
        timeout=61,
    )


def test_burst_does_not_replace_the_live_sample(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=4, settings=NO_AUDITS)
    random = np.random.default_rng(1)
    base = generate_mix(random, 20_000, 20_000)
    write_matrix(tmp_path / "base.fbin", base)
    options = {"k_range": "100:100", "encoding": "raw"}
    cluster.build("items", tmp_path / "base.fbin", "cosine", **options)

    client = cluster.connect()
    client.search_batch("items", generate_region(random, 3000, 31, 30), k=100, timeout=60)
    burst = base[0] + 0.01 * generate_region(random, 8000, 30, 6)
    client.search_batch("items", burst, k=100, timeout=60)
    cluster.build("items", tmp_path / "base.fbin", "cosine", **options)
    assert_promise_holds(
        measure_recalls(client, base, generate_region(random, 200, 31, 30), 100)[0], 100
    )


def test_rebuild_command_repeats_the_settings_without_the_input(cluster, tmp_path):
    base, sample = np.split(generate_region(np.random.default_rng(1), 3000, 31, 6), [2400])
    build_and_delete_input(cluster, tmp_path, base, sample, k_range="5:9", encoding="raw", copies=2)
    cluster.run("rebuild", "items", queries=tmp_path / "sample.fbin")
    versions = cluster.get_versions_by_state("items")
    assert versions["serving"]["summary"]["build_version"] == 2
    for field in ("list_bytes", "vector_count", "min_k", "recall"):
        assert versions["serving"]["summary"][field] == versions["standby"]["summary"][field]
    cluster.run("verify", "items")


def test_build_without_queries_uses_the_live_sample_of_its_model_tag(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=4)
    dataset = generate_dataset(tmp_path, 3000)
    warning = "base vectors only"

    def build_and_describe(model_tag):
        options = {"input": dataset.base_path, "metric": "l2", "k_range": "10:10"}
        process = cluster.run("build", "items", model_tag=model_tag, **options)
        return process.stdout + process.stderr

    assert warning in build_and_describe("a")
    assert warning in cluster.run("status").stdout
    client = cluster.connect()
    client.search_batch("items", read_matrix(dataset.learn_path)[:400], k=10, timeout=60)
    assert warning not in build_and_describe("a")
    recall = cluster.get_versions_by_state("items")["serving"]["summary"]["recall"]
    assert not recall["is_verified_on_base_vectors_only"]
    assert warning in build_and_describe("b")
