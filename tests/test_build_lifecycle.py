"""What happens around a build: ordering, the shrink guard, cancellation and garbage collection."""

import json

import pytest

from build_faults.stored_version import list_build_keys, read_stored_version
from harness import generate_dataset, wait_until, write_matrix

OPTIONS = {"metric": "l2", "k_range": "10:20"}


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("input"), 30_000, dimension=16)


@pytest.fixture
def write_rows(dataset, tmp_path):
    def write(row_count):
        path = tmp_path / f"{row_count}.fbin"
        write_matrix(path, dataset.base[:row_count])
        return path

    return write


def get_served_version(cluster, dataset):
    return cluster.search("items", dataset.query_path, 10, limit=1)[0]["version"]


def start_build(cluster, input_path, **options):
    build = cluster.run_json("build", "items", input=input_path, detach=True, **OPTIONS, **options)
    return build["version"]


def test_concurrent_builds_publish_in_order(start_cluster, dataset, write_rows):
    cluster = start_cluster(nodes=1, workers=0)
    # The earlier build has many more tasks, so the later ones are built first.
    earlier = start_build(cluster, dataset.base_path, partition_vectors=500)
    refused = start_build(cluster, write_rows(1000))
    later = start_build(cluster, write_rows(2000), allow_shrink=True)
    cluster.start(workers=2)

    assert cluster.run_json("attach", "items", later)["state"] == "published"
    assert cluster.run_json("attach", "items", earlier)["state"] == "published"
    assert "over 5% fewer than the 30000 of the served" in cluster.run_failing(
        "attach", "items", refused
    )
    assert get_served_version(cluster, dataset) == later
    cluster.run("rollback", "items")
    wait_until(lambda: get_served_version(cluster, dataset) == earlier)


def test_smaller_snapshot_needs_allow_shrink(start_cluster, dataset, write_rows):
    cluster = start_cluster(nodes=1)
    cluster.build("items", write_rows(2000), **OPTIONS)
    served = cluster.build("items", write_rows(1900), **OPTIONS)
    error = cluster.run_failing("build", "items", input=write_rows(1804), **OPTIONS)
    assert "1804" in error
    assert "partial export" in error
    assert get_served_version(cluster, dataset) == served["version"]

    smaller = cluster.build("items", write_rows(1804), allow_shrink=True, **OPTIONS)
    wait_until(lambda: get_served_version(cluster, dataset) == smaller["version"])


def test_build_warns_about_input_that_it_does_not_use(start_cluster, dataset, tmp_path):
    cluster = start_cluster(nodes=1)
    input_directory = tmp_path / "input"
    input_directory.mkdir()
    rows = [{"id": 7 + index, "v": row.tolist()} for index, row in enumerate(dataset.base[:500])]
    for name in ("0.jsonl", "_SUCCESS"):
        (input_directory / name).write_text("\n".join(map(json.dumps, rows)))

    process = cluster.run(
        "build", "items", input=input_directory, queries=dataset.query_path, **OPTIONS
    )
    (few_queries,) = cluster.run_json("attach", "items")["warnings"]
    assert "200 distinct valid queries" in few_queries
    assert process.stderr.count("warning: ") == 1

    options = {"queries": dataset.learn_path, "k_range": "10:20"}
    assert cluster.build("items", input_directory / "0.jsonl", **options)["warnings"] == []


def test_build_reports_its_use_of_the_store_and_the_workers(start_cluster, dataset):
    cluster = start_cluster(nodes=1)
    build = cluster.build(
        "items", dataset.base_path, copies=1, no_precise_lists=True, max_excluded_ids=0, **OPTIONS
    )
    # An input this small is its own training sample, which is one of these copies. The id index
    # is another.
    assert 3 < build["peak_store_bytes"] / dataset.base.nbytes < 5
    assert 0 < build["worker_busy_share"] <= 1
    assert all(stage["recomputed_task_count"] == 0 for stage in build["stages"])


def test_cancelled_build_does_not_delay_the_next(start_cluster, write_rows):
    cluster = start_cluster(nodes=1, workers=0)
    cancelled, published = (start_build(cluster, write_rows(1000)) for _ in range(2))
    cluster.run("cancel", "items", cancelled)
    cluster.start(workers=1)

    assert cluster.run_json("attach", "items")["version"] == published
    assert "was cancelled" in cluster.run_failing("attach", "items", cancelled)
    assert "cannot be cancelled" in cluster.run_failing("cancel", "items", published)


def test_lists_outlive_their_version_while_a_recalibration_shares_them(
    start_cluster, dataset, write_rows
):
    settings = {"controller.stored_versions": 1, "controller.garbage_collection_interval_s": 0.5}
    cluster = start_cluster(nodes=1, settings=settings)
    input_path = write_rows(3000)
    original = read_stored_version(cluster, cluster.build("items", input_path, **OPTIONS))
    # The second recalibration makes the original version expire.
    for _ in range(2):
        build = cluster.run_json("recalibrate", "items", queries=dataset.learn_path)
        recalibrated = read_stored_version(cluster, build)
        assert recalibrated.partition_bytes == original.partition_bytes
    expired_keys = original.keys - recalibrated.keys
    assert expired_keys
    wait_until(lambda: expired_keys.isdisjoint(list_build_keys(cluster)))
    cluster.run("verify", "items")

    # The served version, the rollback version and one stored version remain.
    builds = [cluster.build("items", input_path, **OPTIONS) for _ in range(3)]
    retained_keys = set().union(*(read_stored_version(cluster, build).keys for build in builds))
    wait_until(lambda: list_build_keys(cluster) == retained_keys)


def test_build_succeeds_after_the_version_that_it_is_compared_with_is_deleted(
    start_cluster, write_rows
):
    cluster = start_cluster(
        nodes=1, workers=1, settings={"controller.garbage_collection_interval_s": 0.5}
    )
    input_path = write_rows(1000)
    old_build = cluster.build("items", input_path, model_tag="old", **OPTIONS)
    old_keys = read_stored_version(cluster, old_build).keys
    cluster.kill("worker0")
    start_build(cluster, input_path, model_tag="new")
    cluster.run("unpublish", "items", model_tag="old", delete_versions=True)
    # Garbage collection would retain them until the build ends.
    for key in old_keys:
        (cluster.directory / "store" / key).unlink()

    cluster.start()
    retained_keys = read_stored_version(cluster, cluster.run_json("attach", "items")).keys
    wait_until(lambda: list_build_keys(cluster) == retained_keys)


def test_running_build_retains_the_version_that_it_is_compared_with(start_cluster, write_rows):
    cluster = start_cluster(
        nodes=1, workers=1, settings={"controller.garbage_collection_interval_s": 0.2}
    )
    input_path = write_rows(2000)
    for _ in range(2):
        cluster.build("items", input_path, model_tag="first", **OPTIONS)
    standby_manifest, served_manifest = (
        cluster.directory / "store" / version["summary"]["manifest_key"]
        for version in cluster.run_json("versions", "items")["versions"]
    )
    cluster.kill("worker0")
    version = start_build(cluster, input_path, model_tag="second")
    cluster.run("unpublish", "items", model_tag="first", delete_versions=True)
    # The collector scans the later builds first.
    wait_until(lambda: not standby_manifest.exists())
    assert served_manifest.exists()
    cluster.run("cancel", "items", version)
    wait_until(lambda: not served_manifest.exists())
