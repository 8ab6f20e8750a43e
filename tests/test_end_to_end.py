"""The main job through the command line: build, publish, search, export and benchmark."""

import csv
import json
import re
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from benchmarks.datasets.matrix_file import write_matrices
from harness import (
    compute_recall,
    generate_dataset,
    read_matrix,
    run_flashvec,
    search_exactly,
    write_matrix,
)

ROW_COUNT = 30_000
NODE_NAMES = ("node0", "node1", "node2")
# These tests run on loaded machines, where a deadline of milliseconds would refuse queries.
RELAXED_SERVICE_LEVEL = {"slo_mean_ms": 30_000, "slo_tail_ms": 30_000}


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), ROW_COUNT)


@pytest.fixture(scope="module")
def ids():
    """Includes values that a float64 or an int64 cannot hold."""
    values = np.arange(ROW_COUNT, dtype=np.uint64) * np.uint64(3) + np.uint64(1)
    values[:5] = np.array([0, 2**32 + 1, 2**53 + 1, 2**63, 2**64 - 1], np.uint64)
    return values


@pytest.fixture(scope="module")
def cluster(start_module_cluster, dataset, ids):
    cluster = start_module_cluster(
        nodes=len(NODE_NAMES), list_cache_mb=0, settings={"node.queries_per_recall_audit": 0}
    )
    ids_path = write_matrix(dataset.base_path.with_name("ids.u64bin"), ids)
    build = cluster.build(
        "items", dataset.base_path, ids=ids_path, queries=dataset.learn_path, k_range="100:3000"
    )
    assert (build["version"], build["vector_count"]) == (1, ROW_COUNT)
    assert build["cpu_seconds"] > 0
    return cluster


def run_bench(cluster, dataset, **options):
    options = {"queries": dataset.query_path, **RELAXED_SERVICE_LEVEL, **options}
    return cluster.run_json("bench", "items", **options)


@pytest.mark.parametrize("k", [100, 1000, 3000])
def test_search_holds_the_recall_target(cluster, dataset, ids, k):
    rows = cluster.search("items", dataset.query_path, k)
    assert [row["query_index"] for row in rows] == list(range(len(dataset.queries)))
    for row in rows:
        assert row["version"] == 1
        assert len(set(row["ids"])) == len(row["distances"]) == k
        assert row["distances"] == sorted(row["distances"])
    exact_rows, _ = search_exactly(dataset.base, dataset.queries, k)
    # The promise is about the distribution; the mean of 200 queries varies by about 0.005.
    assert compute_recall([row["ids"] for row in rows], ids[exact_rows]) >= 0.89


def test_front_ends_and_output_formats_agree(cluster, dataset, tmp_path):
    expected_rows = cluster.search("items", dataset.query_path, 500, limit=20)
    assert len(expected_rows) == 20
    assert (
        cluster.search("items", dataset.query_path, 500, limit=20, front_end="grpc")
        == expected_rows
    )

    output = tmp_path / "results.parquet"
    cluster.run("search", "items", queries=dataset.query_path, k=500, limit=20, output=output)
    for row, expected in zip(pq.read_table(output).to_pylist(), expected_rows, strict=True):
        assert (row["ids"], row["version"], row["error"]) == (expected["ids"], 1, None)
        assert row["is_retryable"] is None
        assert np.array_equal(np.float32(row["distances"]), np.float32(expected["distances"]))


def test_search_details_give_the_time_and_epoch_of_each_row(cluster, dataset, tmp_path):
    start_time_us = time.time() * 1e6
    options = {"limit": 3, "details": True}
    output = tmp_path / "results.parquet"
    cluster.run("search", "items", queries=dataset.query_path, k=500, output=output, **options)
    rows = cluster.search("items", dataset.query_path, 500, **options)
    for row in rows + pq.read_table(output).to_pylist():
        assert (row["epoch"], row["denylist_revision"]) == (1, 0)
        assert start_time_us < row["start_time_us"] < time.time() * 1e6 - row["latency_us"]


def test_search_does_not_overwrite_its_queries(cluster, tmp_path):
    path = tmp_path / "queries.jsonl"
    path.write_text('{"query": [1]}')
    error = cluster.run_failing("search", "items", queries=path, k=500, output=path)
    assert "--output would overwrite --queries" in error
    assert path.read_text() == '{"query": [1]}'


def test_export_ids_refuses_the_extension_of_another_format(cluster, tmp_path):
    error = cluster.run_failing("export-ids", "items", output=tmp_path / "ids.npy")
    assert "must end in .u64bin" in error


def test_export_ids_and_verify_read_back_every_id(cluster, ids, tmp_path):
    cluster.run("export-ids", "items", output=tmp_path / "ids.u64bin")
    assert np.array_equal(np.sort(read_matrix(tmp_path / "ids.u64bin")[:, 0]), np.sort(ids))
    assert cluster.run_json("verify", "items")["vector_count"] == ROW_COUNT


def test_status_lists_every_process(cluster):
    status = cluster.get_status()
    assert [(node["id"], node["pid"], node["state"]) for node in status["nodes"]] == [
        (name, cluster.get_pid(name), "ready") for name in NODE_NAMES
    ]
    assert [(worker["id"], worker["pid"]) for worker in status["workers"]] == [
        (name, cluster.get_pid(name)) for name in ("worker0", "worker1")
    ]
    assert "Index items" in cluster.run("status").stdout
    assert "Recall on" in cluster.run("versions", "items").stdout
    assert "published" in cluster.run("builds").stdout


def read_storage_bytes(cluster):
    """Returns the bytes that the kernel has read from block devices for the nodes."""
    texts = (Path(f"/proc/{cluster.get_pid(name)}/io").read_text() for name in NODE_NAMES)
    return sum(
        int(dict(line.split(": ") for line in text.splitlines())["read_bytes"]) for text in texts
    )


def test_bench_bytes_agree_with_the_kernel(cluster, dataset):
    bytes_before = read_storage_bytes(cluster)
    report = run_bench(cluster, dataset, rate=100, duration_s=3, recall_queries=0)
    kernel_bytes = read_storage_bytes(cluster) - bytes_before
    assert report["refused"] == 0
    assert report["bytes_read_per_query"] > 0
    if kernel_bytes == 0:
        pytest.skip("the temporary directory is not on a block device")
    assert report["bytes_read_per_query"] * report["answered"] == pytest.approx(
        kernel_bytes, rel=0.02
    )


def test_bench_replays_a_trace_and_scores_like_brute_force(cluster, dataset, ids, tmp_path):
    trace = tmp_path / "trace.csv"
    # Query 0 is repeated, and must count once.
    query_indices = [*range(50), *[0] * 50]
    lines = (f"{20_000 * row},{index},1000\n" for row, index in enumerate(query_indices))
    trace.write_text("offset_us,query_index,k\n" + "".join(lines))
    answers = [row["ids"] for row in cluster.search("items", dataset.query_path, 1000, limit=50)]
    exact_rows, distances = search_exactly(dataset.base, dataset.queries[:50], 1000)

    report = run_bench(cluster, dataset, trace=trace, trace_speed=2, timeline=tmp_path / "time.csv")
    assert (report["answered"], report["recall_query_count"]) == (100, 50)
    assert report["duration_s"] == pytest.approx(0.99)
    assert report["recall_mean"] == pytest.approx(
        compute_recall(answers, ids[exact_rows]), abs=1e-3
    )
    timeline = csv.DictReader((tmp_path / "time.csv").read_text().splitlines())
    assert [row["answered"] for row in timeline] == ["100"]

    # A ground truth file may cover only the first queries.
    write_matrices(tmp_path / "truth.bin", ids[exact_rows[:10]], np.float32(distances[:10]))
    report = run_bench(
        cluster, dataset, trace=trace, trace_speed=2, groundtruth=tmp_path / "truth.bin"
    )
    assert report["recall_query_count"] == 10
    assert report["recall_mean"] == pytest.approx(
        compute_recall(answers[:10], ids[exact_rows[:10]])
    )


def test_bench_does_not_score_hot_spot_vectors(cluster, dataset):
    hot_spot = {"hot_items": 1, "hot_share": 1, "hot_start_s": 0, "hot_ramp_s": 0}
    report = run_bench(cluster, dataset, rate=50, duration_s=1, recall_queries=10, **hot_spot)
    assert report["answered"] > 0
    assert (report["recall_query_count"], report["recall_mean"]) == (0, None)
    assert report["meets_service_level"]


def test_bench_counts_refusals_as_misses(cluster, dataset):
    report = run_bench(cluster, dataset, rate=50, duration_s=1, timeout_ms=0.001, recall_queries=0)
    assert (report["answered"], report["goodput_qps"]) == (0, 0)
    assert report["refused"] == sum(report["refused_by_code"].values()) > 0
    assert not report["meets_service_level"]


def test_bench_merge_reproduces_a_saved_run(cluster, dataset, tmp_path):
    path = tmp_path / "0.run"
    expected_count = run_bench(cluster, dataset, rate=50, duration_s=1, recall_queries=0)[
        "answered"
    ]
    report = run_bench(
        cluster, dataset, rate=50, duration_s=1, warmup_s=1, recall_queries=20, save_run=path
    )
    assert report["answered"] == expected_count, "the warm-up must not be measured"
    merged = run_flashvec("bench-merge", "--json", path, **RELAXED_SERVICE_LEVEL)
    assert json.loads(merged.stdout) == report
    assert "--generator-index 0" in cluster.run_failing("bench-merge", path, path)


def test_bench_refuses_a_start_time_in_the_past(cluster, dataset):
    options = {"queries": dataset.query_path, "rate": 1, "recall_queries": 0, "start_time": 1}
    assert "--start-time passed" in cluster.run_failing("bench", "items", **options)


def test_goodput_search_feeds_the_capacity_plan(cluster, dataset, tmp_path):
    report = run_bench(cluster, dataset, find_goodput=True, duration_s=0.5, recall_queries=0)
    assert report["trials"][-1]["held"]
    assert report["goodput_qps"] == report["answered_qps"] > 0

    (tmp_path / "bench.json").write_text(json.dumps(report))
    options = {
        "measurement": tmp_path / "bench.json",
        "vectors": ROW_COUNT,
        "rate": 1e4,
        "cores": 1,
    }
    same_fleet = json.loads(run_flashvec("plan", "--json", servers=3, **options).stdout)
    assert same_fleet["reads_per_query"] == pytest.approx(report["reads_per_query"])
    assert same_fleet["nodes_per_query"] == pytest.approx(report["nodes_per_query"])
    plan = json.loads(run_flashvec("plan", "--json", **options).stdout)
    assert plan["servers"] > plan["servers_by_resource"][plan["binding_resource"]]
    assert plan["goodput_qps"] >= 1e4


def test_bad_queries_name_their_cause(cluster, dataset, tmp_path):
    short_path = write_matrix(tmp_path / "short.fbin", np.ones((2, 5)))
    for index, path, k, cause in (
        ("items", short_path, 100, "INVALID_ARGUMENT.*dimension"),
        ("items", dataset.query_path, 3001, "INVALID_ARGUMENT.*3001"),
        ("missing", dataset.query_path, 100, "NOT_FOUND.*missing"),
    ):
        options = {"queries": path, "k": k, "limit": 2}
        output = tmp_path / "results.jsonl"
        assert re.search(cause, cluster.run_failing("search", index, output=output, **options))
        rows = [json.loads(line) for line in output.read_text().splitlines()]
        assert [sorted(row) for row in rows] == [["error", "is_retryable", "query_index"]] * 2
        assert not any(row["is_retryable"] for row in rows)
        assert re.search(cause, cluster.run_failing("bench", index, rate=1, **options))


def write_bad_inputs(directory):
    """Returns the options of failing builds, each with a pattern of its error."""
    vectors = np.random.default_rng(0).normal(size=(1000, 8))
    valid = write_matrix(directory / "valid.fbin", vectors)
    narrow = write_matrix(directory / "narrow.fbin", vectors[:, :4])
    truncated = directory / "truncated.fbin"
    truncated.write_bytes(valid.read_bytes()[:-5])
    vectors[3, 2] = np.nan
    repeated_ids = write_matrix(directory / "repeated.u64bin", [*range(999), 777])
    return [
        ({"input": write_matrix(directory / "nan.fbin", vectors)}, r"nan\.fbin.*row 3"),
        ({"input": truncated}, r"truncated\.fbin"),
        ({"input": [valid, narrow]}, "dimension"),
        ({"input": valid, "queries": narrow}, "dimension"),
        ({"input": valid, "ids": repeated_ids}, "777"),
        ({"input": valid, "ids": write_matrix(directory / "few.u64bin", [1, 2])}, r"few\.u64bin"),
        ({"input": directory / "absent.fbin"}, r"NOT_FOUND.*absent\.fbin"),
        ({"input": valid, "metric": "hamming"}, "hamming"),
        ({"input": valid, "k_range": "9:1"}, "--k-range"),
        ({"input": valid, "recall_target": "nan"}, "--recall-target"),
    ]


def test_bad_input_names_its_cause_and_publishes_nothing(cluster, dataset, tmp_path):
    for options, cause in write_bad_inputs(tmp_path):
        error = cluster.run_failing("build", "bad", **({"metric": "l2"} | options))
        assert re.search(cause, error), options
    assert cluster.run_json("versions", "bad")["versions"] == []
    assert "../escape" in cluster.run_failing(
        "build", "../escape", input=dataset.base_path, metric="l2"
    )
