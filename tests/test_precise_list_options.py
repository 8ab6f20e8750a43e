"""Only drive space and --no-precise-lists decide the precise lists, and `build` reports them."""

import numpy as np
import pytest

from harness import search_exactly, write_matrix
from harness.recall import assert_promise_holds, measure_recalls
from test_drift import NO_AUDITS, build_with_distant_queries
from test_filter_calibration import measure_range_recalls
from test_filter_recall import write_input
from test_precise_list_space import OPTIONS, K
from test_precise_lists import build_gaussian_index, generate_rows_and_log, measure_denied_recalls


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=2, settings=NO_AUDITS)


@pytest.mark.parametrize("options", [{"copies": 8}, {"bits_per_dimension": 6}], ids=str)
def test_lists_of_an_explicit_size_keep_the_promise_after_denials(cluster, tmp_path, options):
    base = build_gaussian_index(cluster, tmp_path, **options)
    assert_promise_holds(measure_denied_recalls(cluster, base), K)


def test_explicit_copies_keep_the_promise_far_from_all_rows(cluster, tmp_path):
    base, queries = build_with_distant_queries(cluster, tmp_path, K, copies=8)
    assert_promise_holds(measure_recalls(cluster.connect(), base, queries[:200], K)[0], K)


def test_filter_that_removes_1000_times_k_nearest_rows_keeps_the_promise(cluster, tmp_path):
    generator = np.random.default_rng(6)
    vectors = np.float32(generator.normal(size=(13_000, 64)))
    base, log = np.split(vectors / np.linalg.norm(vectors, axis=1, keepdims=True), [12_000])
    prices = np.arange(len(base)) % 99
    prices[search_exactly(base, base[:1], 1000, "ip")[0]] = 99
    path, options = write_input(tmp_path, base, log, price=prices)
    cluster.build("items", path, "cosine", **options, **OPTIONS)
    queries = np.float32(generator.normal(base[0], 0.0003, (200, 64)))
    recalls = measure_range_recalls(cluster.connect(), base, queries, 1, "price", prices, 0, 99)
    assert_promise_holds(recalls, 1)


def test_build_reports_its_precision_and_rebuild_keeps_the_omission(cluster, tmp_path):
    base, log = generate_rows_and_log()
    log_path = write_matrix(tmp_path / "log.fbin", log)
    options = OPTIONS | {"metric": "l2", "queries": log_path}
    options["input"] = write_matrix(tmp_path / "base.fbin", base[:3000])
    assert "are answered from raw vectors" in cluster.run("build", "precise", **options).stdout
    output = cluster.run("build", "items", no_precise_lists=True, **options).stdout
    assert "bits per dimension cannot rank their results" in output
    recall = cluster.run_json("rebuild", "items", queries=log_path)["summary"]["recall"]
    assert not recall["has_raw_lists"]
    assert 0 < recall["max_bits_per_dimension"] < 9


def test_build_warns_if_precise_lists_exceed_the_flash_budget(cluster, tmp_path):
    base = np.float32(np.random.default_rng(1).normal(size=(3000, 128)))
    path = write_matrix(tmp_path / "base.fbin", base)
    build = cluster.build("items", path, copies=6, bits_per_dimension=6, **OPTIONS)
    assert build["summary"]["recall"]["has_raw_lists"]
    assert any("beyond the flash budget of 1150" in warning for warning in build["warnings"])
