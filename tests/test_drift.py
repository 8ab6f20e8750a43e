"""The live query sample, and the correction of drift with no operator action."""

import itertools

import numpy as np
import pytest

from harness import generate_dataset, read_matrix, wait_until, write_matrix
from harness.recall import TARGET, assert_promise_holds, measure_recalls

FREQUENT_AUDITS = {"controller.min_audit_interval_s": 2, "controller.audit_worker_share": 0.5}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=2, workers=4, settings=FREQUENT_AUDITS)


def send_until_version_changes(client, queries, k, version):
    batches = itertools.cycle(np.array_split(queries, 50))

    def has_version_changed():
        return client.search_batch("items", next(batches), k=k, timeout=60)[0].version > version

    wait_until(has_version_changed, timeout=300)


def generate_region(random, count, axis, intrinsic_dimension):
    """Returns unit vectors around an axis. A higher `intrinsic_dimension` needs more lists."""
    vectors = np.zeros((count, 32), np.float32)
    vectors[:, :intrinsic_dimension] = random.normal(size=(count, intrinsic_dimension))
    vectors[:, axis] = 2 * np.sqrt(intrinsic_dimension)
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def build_and_delete_input(cluster, directory, base, sample, **options):
    write_matrix(directory / "base.fbin", base)
    write_matrix(directory / "sample.fbin", sample)
    options["queries"] = directory / "sample.fbin"
    cluster.build("items", directory / "base.fbin", "cosine", **options)
    (directory / "base.fbin").unlink()


def test_recalibration_restores_recall_after_queries_get_harder(cluster, tmp_path):
    dataset = generate_dataset(tmp_path / "usual", 60_000, dimension=64)
    hard = generate_dataset(tmp_path / "hard", 1, dimension=64, query_count=400, query_hardness=1)
    client = cluster.connect()
    for _ in range(2):
        options = {"queries": dataset.learn_path, "k_range": "30:30", "encoding": "raw"}
        cluster.build("items", dataset.base_path, "ip", **options)
    base = np.array(dataset.base)
    # The next day's export.
    write_matrix(dataset.base_path, base[::-1])
    recalls, versions = measure_recalls(client, base, hard.queries, 30)
    assert versions == {2}
    assert recalls.mean() < TARGET - 0.02

    send_until_version_changes(client, read_matrix(hard.learn_path), 30, 2)
    assert_promise_holds(measure_recalls(client, base, hard.queries, 30)[0], 30)
    versions = cluster.get_versions_by_state("items")
    assert versions["serving"]["summary"]["build_version"] == 2
    assert versions["standby"]["version"] == 1


def test_rebuild_restores_recall_when_the_codes_are_too_coarse(cluster, tmp_path):
    vectors = np.random.default_rng(1).normal(size=(25_000, 32)).astype(np.float32)
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    base, traffic, queries = np.split(vectors, [20_000, 24_600])
    # A query that equals an item finds it with the coarsest codes.
    build_and_delete_input(cluster, tmp_path, base, base[:2000], k_range="1:1")

    client = cluster.connect()
    send_until_version_changes(client, traffic, 1, 1)
    assert_promise_holds(measure_recalls(client, base, queries, 1)[0], 1)
    versions = cluster.get_versions_by_state("items")
    assert versions["serving"]["summary"]["build_version"] == versions["serving"]["version"]
    assert versions["standby"]["version"] == 1


def test_burst_does_not_replace_the_live_sample(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=4, settings={"node.queries_per_recall_audit": 0})
    random = np.random.default_rng(1)
    base = np.concatenate(
        [generate_region(random, 20_000, 30, 6), generate_region(random, 20_000, 31, 30)]
    )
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
