"""The live query sample, and the correction of drift with no operator action."""

import itertools
import time

import numpy as np

from harness import generate_dataset, read_matrix, wait_until, write_matrix
from harness.recall import TARGET, assert_promise_holds, measure_recalls


def send_until_version_changes(client, queries, k, version):
    batches = itertools.cycle(np.array_split(queries, 50))

    def has_version_changed():
        return client.search_batch("items", next(batches), k=k, timeout=60)[0].version > version

    wait_until(has_version_changed, timeout=300)


def test_recalibration_restores_recall_after_queries_get_harder(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=4, settings={"node.queries_per_recall_audit": 20})
    dataset = generate_dataset(tmp_path / "usual", 60_000, dimension=64)
    hard = generate_dataset(tmp_path / "hard", 1, dimension=64, query_count=400, query_hardness=1)
    client = cluster.connect()
    for _ in range(2):
        options = {"queries": dataset.learn_path, "k_range": "30:30", "encoding": "raw"}
        cluster.build("items", dataset.base_path, "ip", **options)
    recalls, versions = measure_recalls(client, dataset.base, hard.queries, 30)
    assert versions == {2}
    assert recalls.mean() < TARGET - 0.02

    send_until_version_changes(client, read_matrix(hard.learn_path), 30, 2)
    recalls, versions = measure_recalls(client, dataset.base, hard.queries, 30)
    assert_promise_holds(recalls, 30)
    versions = cluster.get_versions_by_state("items")
    assert versions["serving"]["summary"]["build_version"] == 2
    assert versions["standby"]["version"] == 1


def test_rebuild_restores_recall_when_the_codes_are_too_coarse(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=4, settings={"node.queries_per_recall_audit": 10})
    vectors = np.random.default_rng(1).normal(size=(25_000, 32)).astype(np.float32)
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    base, traffic, queries = np.split(vectors, [20_000, 24_600])
    write_matrix(tmp_path / "base.fbin", base)
    # A query that equals an item finds it with the coarsest codes.
    write_matrix(tmp_path / "log.fbin", base[:2000])
    options = {"queries": tmp_path / "log.fbin", "k_range": "1:1"}
    cluster.build("items", tmp_path / "base.fbin", "cosine", **options)

    client = cluster.connect()
    send_until_version_changes(client, traffic, 1, 1)
    assert_promise_holds(measure_recalls(client, base, queries, 1)[0], 1)
    versions = cluster.get_versions_by_state("items")
    assert versions["serving"]["summary"]["build_version"] == versions["serving"]["version"]
    assert versions["standby"]["version"] == 1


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
    # A node samples at most one query in 5 ms.
    for query in read_matrix(dataset.learn_path)[:400]:
        client.search("items", query, k=10, timeout=60)
        time.sleep(0.006)
    assert warning not in build_and_describe("a")
    recall = cluster.get_versions_by_state("items")["serving"]["summary"]["recall"]
    assert not recall["is_verified_on_base_vectors_only"]
    assert warning in build_and_describe("b")
