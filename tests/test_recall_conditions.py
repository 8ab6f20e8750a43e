"""The recall promise with ties, exclusions, denials and uneven traffic."""

import numpy as np
import pytest

import flashvec
from benchmarks.check_recall import INDEX, search_queries
from benchmarks.exact_search import ExactSearch
from harness import generate_dataset, read_matrix, write_matrix
from harness.recall import TARGET, assert_promise_holds


class CheckedIndex:
    """An index on its own cluster, with exact neighbors of `queries` up to `depth`."""

    def __init__(self, cluster, directory, base, log, queries, metric, depth, **options):
        self.cluster, self.queries = cluster, np.float32(queries)
        base_path = write_matrix(directory / "rows.fbin", base)
        log_path = write_matrix(directory / "log.fbin", log)
        self.build = cluster.build(INDEX, base_path, metric, queries=log_path, **options)
        self.exact = ExactSearch(np.float32(base), self.queries, metric, depth, directory)
        self.no_ids = self.exact.neighbors[:, :0]

    def search(self, k, excluded_ids=None):
        excluded_ids = self.no_ids if excluded_ids is None else excluded_ids
        address = self.cluster.read_config("node0")["node"]["grpc_address"]
        return search_queries(address, self.queries, k, excluded_ids)

    def score_answers(self, k, answers, ineligible_ids):
        pairs = enumerate(zip(answers.ids, ineligible_ids, strict=True))
        return np.array([self.exact.compute_recall(i, k, *pair) for i, pair in pairs])

    def measure_recalls(self, k, excluded_ids=None):
        excluded_ids = self.no_ids if excluded_ids is None else excluded_ids
        return self.score_answers(k, self.search(k, excluded_ids), excluded_ids)

    def assert_gate_is_accurate(self, k):
        recalls = self.measure_recalls(k)
        (gate,) = (row for row in self.build["summary"]["recall"]["results"] if row["k"] == k)
        gate_error = (gate["recall_mean"] - gate["recall_mean_lower"]) / 1.96
        error = np.hypot(gate_error, recalls.std() / np.sqrt(len(recalls)))
        assert abs(recalls.mean() - gate["recall_mean"]) <= 3 * error + 1e-3
        assert_promise_holds(recalls, k)


@pytest.fixture
def build_index(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=4)
    return lambda *arguments, **options: CheckedIndex(cluster, tmp_path, *arguments, **options)


def generate_splits(directory, row_count):
    dataset = generate_dataset(directory, row_count, query_count=400)
    return dataset.base, read_matrix(dataset.learn_path), dataset.queries


@pytest.fixture(scope="module")
def narrow_index(start_module_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("narrow")
    cluster = start_module_cluster(nodes=1, workers=4)
    options = {"k_range": "100:300", "max_excluded_ids": 300}
    return CheckedIndex(
        cluster, directory, *generate_splits(directory, 40_000), "ip", 1000, **options
    )


def test_gate_checks_results_that_tie_with_thousands_of_copies(build_index):
    vectors = np.random.default_rng(1).normal(size=(22_400, 16))
    base = np.vstack([vectors[:20_000], np.repeat(vectors[:10], 1500, axis=0)])
    options = {"k_range": "1000:1000"}
    index = build_index(base, vectors[20_000:-400], vectors[-400:], "cosine", 1000, **options)
    index.assert_gate_is_accurate(1000)


def test_gate_is_accurate_for_inner_products_far_from_the_origin(build_index, tmp_path):
    base, log, queries = generate_splits(tmp_path, 20_000)
    index = build_index(base + 100_000, log, queries, "ip", 1000, k_range="1000:1000")
    index.assert_gate_is_accurate(1000)


def test_default_limit_of_exclusions_keeps_the_promise(build_index, tmp_path):
    base, log, queries = generate_splits(tmp_path, 30_000)
    index = build_index(base, log, queries[:150], "ip", 11_000, k_range="10:1000")
    # Two replicas fit the flash budget.
    assert index.build["summary"]["list_bytes"] <= 1150 / 2 * len(base)
    for k, excluded_count in ((10, 10_000), (50, 700), (1000, 10_000)):
        assert_promise_holds(index.measure_recalls(k, index.exact.neighbors[:, :excluded_count]), k)


def test_declared_limit_of_exclusions_keeps_the_promise_and_is_enforced(narrow_index):
    nearest_ids = narrow_index.exact.neighbors
    for k in (100, 173):
        assert_promise_holds(narrow_index.measure_recalls(k, nearest_ids[:, :300]), k)
        assert_promise_holds(narrow_index.measure_recalls(k, narrow_index.search(k).ids), k)
    # The raw encoding would need 4 copies of 128 bytes. The id index adds an id and 32 float16.
    assert narrow_index.build["summary"]["list_bytes"] < (400 + 8 + 2 * 32) * 40_000
    client = narrow_index.cluster.connect()
    with pytest.raises(flashvec.InvalidArgumentError, match="300, the --max-excluded-ids"):
        client.search(
            INDEX, narrow_index.queries[0], 100, exclude_ids=nearest_ids[0, :301], timeout=60
        )


def test_queries_that_read_the_most_lists_reach_the_target(narrow_index):
    answers = narrow_index.search(300)
    recalls = narrow_index.score_answers(300, answers, narrow_index.no_ids)
    for fifth in np.array_split(np.argsort(answers.list_counts, kind="stable"), 5):
        assert_promise_holds(recalls[fifth], 300)


def test_k_below_the_range_is_answered_and_list_counts_grow_with_k(narrow_index):
    assert_promise_holds(narrow_index.measure_recalls(50), 50)
    list_counts = [narrow_index.search(k).list_counts.mean() for k in (1, 50, 100, 101, 200, 300)]
    assert list_counts == sorted(list_counts)


def test_only_denied_ids_near_a_query_raise_its_list_count(build_index, tmp_path):
    index = build_index(*generate_splits(tmp_path, 20_000), "ip", 1000, k_range="300:300")
    expected_counts = index.search(300).list_counts
    absent_ids = write_matrix(tmp_path / "absent.u64bin", np.arange(100_000, 140_000))
    index.cluster.run("deny", INDEX, ids=absent_ids)
    assert np.array_equal(index.search(300).list_counts, expected_counts)

    denied_ids = np.arange(0, 20_000, 5)
    index.cluster.run("deny", INDEX, ids=write_matrix(tmp_path / "fifth.u64bin", denied_ids))
    answers = index.search(300)
    assert not np.isin(answers.ids, denied_ids).any()
    assert_promise_holds(index.score_answers(300, answers, [denied_ids] * len(answers.ids)), 300)
    assert answers.list_counts.mean() > expected_counts.mean()


def test_gate_refuses_codes_that_are_too_coarse_for_the_denylist(build_index, tmp_path):
    generator = np.random.default_rng(1)
    base, queries = generator.normal(size=(10_000, 16)), 0.003 * generator.normal(size=(700, 16))
    options = {
        "k_range": "10:10",
        "max_excluded_ids": 0,
        "bits_per_dimension": 5,
        "no_precise_lists": True,
    }
    index = build_index(base, queries[100:], queries[:100], "l2", 10, **options)
    central_ids = np.argsort(np.linalg.norm(base, axis=1))[:5000]
    index.cluster.run("deny", INDEX, ids=write_matrix(tmp_path / "central.u64bin", central_ids))
    error = index.cluster.run_failing("recalibrate", INDEX, queries=tmp_path / "log.fbin")
    assert "the codes are too coarse for the denylist at k=10" in error


def test_repeats_in_a_query_log_count_by_their_weight(build_index, tmp_path):
    base, log, _ = generate_splits(tmp_path, 20_000)
    log = log[:1500]
    index = build_index(base, log, log, "ip", 300, k_range="300:300")
    # The 10 queries with the lowest recall become half of the traffic.
    weights = np.ones(len(log), int)
    weights[np.argsort(index.measure_recalls(300))[:10]] = 150
    log_path = write_matrix(tmp_path / "weighted.fbin", np.repeat(log, weights, axis=0))
    index.cluster.run("recalibrate", INDEX, queries=log_path)
    assert np.average(index.measure_recalls(300), weights=weights) >= TARGET
