"""Builds, recalibrations, reshards and rebuilds of one index that overlap in time."""

import numpy as np
import pytest

from harness import generate_dataset, wait_until, write_matrix
from test_drift import build_and_delete_input, find_missed_topic, generate_mix

OPTIONS = {"k_range": "10:10", "recall_target": 0.8, "encoding": "raw"}


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), 2000, dimension=16)


def list_version_states(cluster):
    versions = cluster.run_json("versions", "items")["versions"]
    return {version["version"]: version["state"] for version in versions}


def damage_loading_manifest(cluster):
    key = cluster.get_versions_by_state("items")["loading"]["summary"]["manifest_key"]
    manifest_path = cluster.directory / "store" / key
    manifest_path.write_bytes(manifest_path.read_bytes()[::-1])


def test_refused_build_keeps_its_version_beside_a_later_stored_build(start_cluster, dataset):
    cluster = start_cluster(nodes=1, workers=1, settings={"controller.stored_versions": 1})
    cluster.build("items", dataset.base_path, **OPTIONS)
    # The publication of version 2 waits for the node, and fails when that finds the damage.
    cluster.kill("node0")
    cluster.build("items", dataset.base_path, detach=True, **OPTIONS)
    wait_until(lambda: list_version_states(cluster).get(2) == "loading")
    cluster.build("items", dataset.base_path, no_publish=True, **OPTIONS)
    damage_loading_manifest(cluster)
    cluster.restart("node0", wait=False)
    assert "no replica can load it" in cluster.run_failing("attach", "items", 2)
    assert list_version_states(cluster) == {1: "serving", 2: "stored", 3: "stored"}

    cluster.build("items", dataset.base_path, **OPTIONS)
    wait_until(lambda: list_version_states(cluster) == {1: "standby", 3: "stored", 4: "serving"})


def test_waiting_build_can_be_cancelled_during_a_store_outage(start_cluster, dataset, tmp_path):
    cluster = start_cluster(nodes=1, workers=1)
    cluster.build("items", dataset.base_path, **OPTIONS)

    def list_build_states():
        return [build["state"] for build in cluster.run_json("builds")["builds"]]

    cluster.kill("node0")
    for _ in range(2):
        cluster.build("items", dataset.base_path, detach=True, **OPTIONS)
    wait_until(lambda: list_version_states(cluster).get(2) == "loading")
    wait_until(lambda: list_build_states()[2] == "waiting")
    store_path = cluster.directory / "store"
    unmounted_path = store_path.rename(tmp_path / "unmounted")
    cluster.restart("node0", wait=False)
    wait_until(lambda: cluster.run("unload", "items", 2, check=False).returncode == 0)
    wait_until(lambda: "retrying a step of a build" in cluster.read_log("controller0"))
    cancellation = cluster.spawn("cancel", "items", 3)
    wait_until(lambda: cancellation.poll() is not None or list_build_states()[2] == "cancelled")
    unmounted_path.rename(store_path)
    assert "was cancelled" in cluster.run_failing("attach", "items", 3)


def test_recalibration_of_an_expired_version_names_the_cause(start_cluster, dataset):
    cluster = start_cluster(nodes=1, workers=1, settings={"controller.stored_versions": 1})
    cluster.build("items", dataset.base_path, **OPTIONS)
    cluster.run("recalibrate", "items")
    cluster.run("load", "items", 1)
    cluster.build("items", dataset.base_path, no_publish=True, **OPTIONS)
    cluster.kill("worker0")
    cluster.run("recalibrate", "items", detach=True)
    wait_until(lambda: cluster.run_json("builds", "items")["builds"][-1].get("stages"))
    cluster.run("publish", "items", 1)
    wait_until(lambda: 2 not in list_version_states(cluster))
    cluster.restart("worker0")
    error = cluster.run_failing("attach", "items", 4)
    assert "FAILED_PRECONDITION" in error
    assert "version 2, which another version replaces" in error


@pytest.fixture
def rebuilding_cluster(start_cluster, tmp_path):
    """Build 2 rebuilds version 1 in many tasks, and the only worker is down.

    Builds take turns on that worker, so one with fewer tasks finishes first.
    """
    cluster = start_cluster(nodes=1, workers=1)
    dataset = generate_dataset(tmp_path, 6000, dimension=16)
    cluster.build("items", dataset.base_path, shards=3, partition_vectors=100, **OPTIONS)
    write_matrix(tmp_path / "subset.fbin", dataset.base[:2000])
    cluster.kill("worker0")
    cluster.run("rebuild", "items", detach=True)
    return cluster


def test_build_does_not_wait_for_an_earlier_rebuild(rebuilding_cluster, tmp_path):
    cluster = rebuilding_cluster
    cluster.build("items", tmp_path / "subset.fbin", allow_shrink=True, detach=True, **OPTIONS)
    cluster.restart("worker0")
    assert cluster.run_json("attach", "items", 3)["state"] == "published"
    assert "it rebuilds version 1" in cluster.run_failing("attach", "items", 2)
    assert list_version_states(cluster) == {1: "standby", 2: "stored", 3: "serving"}


def test_rebuild_does_not_undo_a_concurrent_reshard(rebuilding_cluster):
    cluster = rebuilding_cluster
    cluster.run("reshard", "items", shards=4, detach=True)
    cluster.restart("worker0")
    assert cluster.run_json("attach", "items", 3)["state"] == "published"
    error = cluster.run("attach", "items", 2, check=False).stderr
    assert len(cluster.get_versions_by_state("items")["serving"]["shards"]) == 4
    assert "it rebuilds version 1" in error


def test_refused_publication_of_a_correction_starts_no_rebuild(start_cluster, tmp_path):
    settings = {"controller.min_audit_interval_s": 5, "controller.task_lease_s": 300}
    cluster = start_cluster(nodes=1, workers=1, settings=settings | {"worker.threads": 4})
    random = np.random.default_rng(1)
    base, sample = np.split(generate_mix(random, 0, 32_000), [30_000])
    build_and_delete_input(cluster, tmp_path, base, sample, k_range="30:30", encoding="raw")
    client = cluster.connect()
    # No correction may interrupt the search for the topic.
    cluster.kill("worker0")
    topic = find_missed_topic(client, base, 30, random)
    client.search_batch("items", topic, k=30, timeout=60)
    cluster.restart("worker0")

    def wait_for_log_message(message):
        wait_until(lambda: message in cluster.read_log("controller0"), timeout=300)

    wait_for_log_message("misses its recall target")
    cluster.pause("worker0")
    wait_for_log_message("build 2 recalibrates version 1")
    cluster.pause("node0")
    cluster.resume("worker0")
    wait_until(lambda: list_version_states(cluster).get(2) == "loading", timeout=300)
    damage_loading_manifest(cluster)
    cluster.resume("node0")
    assert "no replica can load it" in cluster.run_failing("attach", "items", 2)
    wait_for_log_message("build 3 re")
    assert "build 3 recalibrates version 1" in cluster.read_log("controller0")
