"""Metrics, alerts and `bench` report the true state after a change of the cluster."""

import json
import signal
import time
import urllib.request

import numpy as np
import pytest

from harness import generate_dataset, run_command, wait_until
from harness.datasets import search_exactly

BUILD_OPTIONS = {"k_range": "10:10", "recall_target": 0.8, "encoding": "raw"}


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), 2000, dimension=16)


@pytest.fixture
def cluster(start_cluster, dataset):
    cluster = start_cluster()
    cluster.build("items", dataset.base_path, queries=dataset.learn_path, **BUILD_OPTIONS)
    return cluster


def read_metric(cluster, name, process_name="controller0"):
    (section,) = cluster.read_config(process_name).values()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{section['http_address']}/metrics", timeout=60) as response:
        lines = response.read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"flashvec_{name}{{"))


def test_reshard_keeps_the_build_failure_and_the_age_of_the_vectors(cluster, dataset):
    timestamp = read_metric(cluster, "served_version_timestamp_seconds")
    cluster.run_failing("build", "items", input="/absent/base.fbin", metric="l2")
    wait_until(lambda: time.time() > timestamp + 1)
    cluster.run("reshard", "items", queries=dataset.learn_path)
    assert read_metric(cluster, "served_version") == 3
    assert read_metric(cluster, "build_failed") == 1
    assert read_metric(cluster, "served_version_timestamp_seconds") == timestamp

    cluster.build("items", dataset.base_path, queries=dataset.learn_path, **BUILD_OPTIONS)
    assert read_metric(cluster, "build_failed") == 0
    assert read_metric(cluster, "served_version_timestamp_seconds") > timestamp


def test_publish_and_drop_clear_the_build_failure(cluster, dataset):
    options = {"input": dataset.base_path, "metric": "l2", **BUILD_OPTIONS}
    cluster.run("build", "items", **options)
    cluster.run("rollback", "items")
    cluster.run_failing("build", "items", **options)
    assert read_metric(cluster, "build_failed") == 1
    cluster.run("publish", "items", 3)
    assert read_metric(cluster, "build_failed") == 0
    cluster.run("release", "items")
    cluster.run("recalibrate", "items", queries=dataset.learn_path)
    assert read_metric(cluster, "build_failed") == 0

    cluster.run_failing("build", "other", input="/absent/base.fbin", metric="l2")
    assert read_metric(cluster, "build_failed") == 1
    cluster.run("drop", "other")
    assert read_metric(cluster, "build_failed") == 0
    cluster.run("build", "other", model_tag="second", **options)
    assert read_metric(cluster, "build_failed") == 0


def test_shard_is_degraded_after_its_replica_was_removed(cluster):
    assert read_metric(cluster, "shards_degraded") == 0
    cluster.kill("node1", signal.SIGTERM)
    cluster.run("remove-node", "node1", force=True)
    assert read_metric(cluster, "shards_degraded") > 0


def test_bench_does_not_count_denied_ids_as_misses(cluster, dataset):
    nearest_ids, _ = search_exactly(dataset.base, dataset.queries, 6)
    cluster.connect_admin().deny_ids("items", np.unique(nearest_ids))
    options = {"queries": dataset.query_path, "k": 10, "zipf": 0, "timeout_ms": 60_000}
    assert (
        cluster.run_json("bench", "items", rate=200, duration_s=1, **options)["recall_mean"] > 0.6
    )


def test_bench_scores_only_answers_of_the_reported_version(cluster, dataset, tmp_path):
    ids_path = tmp_path / "ids.npy"
    np.save(ids_path, np.arange(2000, 4000, dtype=np.uint64))
    cluster.build(
        "items", dataset.base_path, ids=ids_path, queries=dataset.learn_path, **BUILD_OPTIONS
    )
    options = {"queries": dataset.learn_path, "k": 10, "zipf": 0, "timeout_ms": 60_000}
    bench = cluster.spawn("bench", "items", rate=100, duration_s=8, recall_queries=5000, **options)
    wait_until(
        lambda: any(read_metric(cluster, "queries_total", name) > 20 for name in ("node0", "node1"))
    )
    cluster.run("rollback", "items")
    output, errors = bench.communicate(timeout=600)
    assert bench.returncode == 0, errors
    report = json.loads(output)
    assert report["index"]["version"] == 2
    assert report["recall_mean"] > 0.6


def test_status_reports_the_etcd_of_the_development_environment_as_too_old(start_cluster):
    version = run_command("etcd", "--version").stdout.split()[2]
    cluster = start_cluster(nodes=1, workers=1)
    wait_until(lambda: f"is version {version}, which can lose" in cluster.run("status").stdout)


def test_status_reports_a_state_directory_that_cannot_be_written(start_cluster, dataset):
    cluster = start_cluster(nodes=3, workers=1)
    cluster.build("items", dataset.base_path, **BUILD_OPTIONS)
    state_directory = cluster.directory / "node2/state"
    moved_directory = state_directory.rename(state_directory.with_name("moved"))
    state_directory.touch()
    admin = cluster.connect_admin()
    client = cluster.connect("node2")
    for _ in range(3):
        denied_id = int(client.search("items", dataset.queries[0], 10, timeout=60).ids[0])
        admin.deny_ids("items", [denied_id])
        assert denied_id not in client.search("items", dataset.queries[0], 10, timeout=60).ids
    wait_until(lambda: "cannot save the catalog" in str(admin.get_status().nodes[2].errors))
    state_directory.unlink()
    moved_directory.rename(state_directory)
    wait_until(lambda: not admin.get_status().nodes[2].errors)
