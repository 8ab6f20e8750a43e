"""Traffic that moves to a region that the log lacks keeps its recall while audits run."""

import numpy as np
import pytest

from harness import search_exactly, wait_until, write_matrix
from harness.recall import TARGET, assert_promise_holds, measure_recalls
from test_audit import read_audit_metric
from test_drift import FREQUENT_AUDITS, build_and_delete_input, generate_mix


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=2, workers=4, settings=FREQUENT_AUDITS)


def assert_recall_holds_throughout(cluster, base, queries, traffic, k):
    """Measures `queries` before, during and after `traffic`, and waits for an audit that agrees."""
    client = cluster.connect()
    exact_ids, _ = search_exactly(base, queries, k, "ip")

    def assert_recall_holds():
        pairs = zip(client.search_batch("items", queries, k=k, timeout=60), exact_ids, strict=True)
        recalls = np.array([np.isin(result.ids, ids).mean() for result, ids in pairs])
        assert recalls.mean() >= TARGET - 0.01
        assert_promise_holds(recalls, k)

    for batch in np.array_split(traffic, 2):
        assert_recall_holds()
        client.search_batch("items", batch, k=k, timeout=60)

    def has_audit_reached_target():
        assert_recall_holds()
        return (read_audit_metric(cluster, "audited_recall", "items") or 0) >= TARGET

    wait_until(has_audit_reached_target)


@pytest.mark.parametrize("metric", ["cosine", "ip"])
def test_recall_holds_after_queries_get_harder(cluster, tmp_path, metric):
    random = np.random.default_rng(1)
    base, queries = generate_mix(random, 30_000, 30_000), generate_mix(random, 0, 400)
    if metric == "ip":
        base *= random.uniform(1, 1.02, (len(base), 1))
    for _ in range(2):
        sample = generate_mix(random, 2000, 0)
        build_and_delete_input(
            cluster, tmp_path, base, sample, metric, k_range="30:30", encoding="raw"
        )
    # The next day's export.
    write_matrix(tmp_path / "base.fbin", base[::-1])
    assert_recall_holds_throughout(cluster, base, queries, generate_mix(random, 0, 5000), 30)
    versions = cluster.get_versions_by_state("items")
    assert versions["serving"]["summary"]["build_version"] == 2
    assert versions["standby"]["version"] == 1


@pytest.mark.parametrize("k", [1, 10])
def test_recall_holds_when_the_log_needs_only_coarse_codes(cluster, tmp_path, k):
    random = np.random.default_rng(1)
    base = generate_mix(random, 10_000, 10_000)
    # At k = 1, a query that equals an item finds it with the coarsest codes.
    sample = base[:2000] if k == 1 else generate_mix(random, 2000, 0)
    build_and_delete_input(cluster, tmp_path, base, sample, k_range=f"{k}:{k}", max_excluded_ids=0)
    traffic, queries = generate_mix(random, 0, 5000), generate_mix(random, 0, 400)
    assert_recall_holds_throughout(cluster, base, queries, traffic, k)


@pytest.mark.parametrize(("share", "k"), [(0.02, 100), (0.05, 1000)])
def test_small_kind_of_query_reaches_the_target(cluster, tmp_path, share, k):
    random = np.random.default_rng(1)
    base, hard_queries = generate_mix(random, 30_000, 30_000), generate_mix(random, 0, 200)
    options = {"k_range": f"{k}:{k}", "encoding": "raw"}
    build_and_delete_input(cluster, tmp_path, base, generate_mix(random, 2000, 0), **options)
    hard_count = round(20_000 * share)
    traffic = generate_mix(random, 20_000 - hard_count, hard_count)
    assert_recall_holds_throughout(cluster, base, hard_queries, traffic, k)
    easy_queries = generate_mix(random, 200, 0)
    assert_promise_holds(measure_recalls(cluster.connect(), base, easy_queries, k)[0], k)


def test_recall_holds_after_a_region_is_denied_and_allow_restores_its_rows(cluster, tmp_path):
    random = np.random.default_rng(1)
    base, sample = generate_mix(random, 3000, 10_000), generate_mix(random, 2000, 0)
    build_and_delete_input(cluster, tmp_path, base, sample, k_range="10:10", max_excluded_ids=0)
    denied_ids = np.flatnonzero(base[:, 30])
    queries, traffic = np.split(generate_mix(random, 5000, 0), [400])
    admin = cluster.connect_admin()
    admin.deny_ids("items", denied_ids)
    eligible_base = base.copy()
    eligible_base[denied_ids] = 0
    assert_recall_holds_throughout(cluster, eligible_base, queries, traffic, 10)

    admin.allow_ids("items", denied_ids)
    nearest_id = search_exactly(base, queries[:1], 1)[0][0, 0]
    assert nearest_id in denied_ids
    assert nearest_id in cluster.connect().search("items", queries[0], k=10, timeout=60).ids
