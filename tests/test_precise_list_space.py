"""Precise lists on sharded fleets, and within the drive space of a version."""

import numpy as np
import pytest

import flashvec
from build_faults.stored_version import get_store_directory, parse_message
from harness import search_exactly, write_matrix
from harness.recall import assert_promise_holds
from test_drift import NO_AUDITS, build_and_delete_input
from test_filter_recall import generate_vectors, write_input

K = 10
OPTIONS = {"k_range": f"{K}:{K}", "max_excluded_ids": 0}
FILTER = {"brand": {"$nin": list(range(1, 1000, 2))}}


def generate_rows_and_log(dimension):
    return np.split(np.float32(np.random.default_rng(3).normal(size=(13_000, dimension))), [12_000])


def read_manifest(cluster, state, index="items"):
    key = cluster.get_versions_by_state(index)[state]["summary"]["manifest_key"]
    data = (get_store_directory(cluster) / key).read_bytes()
    return parse_message("flashvec.pb.VersionManifest", data)


def build_with_removed_rows(cluster, directory, dimension, removed_count):
    """Returns the nearest ids of a topic, which FILTER removes, and a check of its recall."""
    base, log = generate_rows_and_log(dimension)
    removed_ids = search_exactly(base, base[:1], removed_count, "cosine")[0][0]
    brands = 2 * (np.arange(len(base)) % 500)
    brands[removed_ids] += 1
    path, options = write_input(directory, base, log, brand=brands)
    cluster.build("items", path, "cosine", **(options | OPTIONS | {"partition_vectors": 2000}))
    queries = np.float32(np.random.default_rng(4).normal(base[0], 0.02, (50, dimension)))
    ids = np.setdiff1d(np.arange(len(base)), removed_ids)
    exact_ids = ids[search_exactly(base[ids], queries, K, "cosine")[0]]

    def check_recall(**search_options):
        results = cluster.connect().search_batch("items", queries, K, timeout=60, **search_options)
        pairs = zip(exact_ids, results, strict=True)
        recalls = np.array([np.isin(expected, result.ids).mean() for expected, result in pairs])
        assert_promise_holds(recalls, K)

    return removed_ids, check_recall


@pytest.mark.parametrize(("node_count", "dimension"), [(6, 48), (9, 32)])
def test_sharded_fleet_keeps_the_promise_behind_filtered_and_denied_rows(
    start_cluster, tmp_path, node_count, dimension
):
    cluster = start_cluster(nodes=node_count, settings=NO_AUDITS)
    removed_ids, check_recall = build_with_removed_rows(cluster, tmp_path, dimension, 3000)
    assert len(read_manifest(cluster, "serving").shards) > 1
    check_recall(filter=FILTER)
    cluster.connect_admin().deny_ids("items", removed_ids)
    check_recall()
    cluster.kill("node1")
    check_recall()


def test_precise_lists_remove_no_replica(start_cluster, tmp_path):
    cluster = start_cluster(nodes=5, settings=NO_AUDITS | {"controller.shards_per_node": 0})
    base, log = generate_rows_and_log(48)
    build_and_delete_input(cluster, tmp_path, base, log, partition_vectors=2000, **OPTIONS)
    manifest = read_manifest(cluster, "serving")
    assert manifest.codec.HasField("precise_list_encoding")
    assert [shard.min_replica_count for shard in manifest.shards] == [5]


def test_daily_builds_with_precise_lists_keep_a_standby_version_on_small_drives(
    start_cluster, tmp_path
):
    # A quarter of the drives is about twice the flash budget of one version.
    settings = NO_AUDITS | {"node.unload_grace_period_s": 1}
    cluster = start_cluster(nodes=6, drives_per_node=1, drive_size_mb=20, settings=settings)
    base, log = generate_rows_and_log(48)
    for shift in range(4):
        rows = np.roll(base, shift, axis=0)
        build_and_delete_input(cluster, tmp_path, rows, log, partition_vectors=2000, **OPTIONS)
    for state, version in (("standby", 3), ("serving", 4)):
        manifest = read_manifest(cluster, state)
        assert manifest.version == version
        assert manifest.codec.HasField("precise_list_encoding")


def run_daily_builds(start_cluster, directory, drive_size_mb, indexes, nodes=6, replicas=3):
    """Builds each of `indexes` in turn. All must be published."""
    settings = NO_AUDITS | {"node.unload_grace_period_s": 1, "controller.shards_per_node": 0}
    cluster = start_cluster(
        nodes=nodes,
        replicas=replicas,
        drives_per_node=1,
        drive_size_mb=drive_size_mb,
        settings=settings,
    )
    generator = np.random.default_rng(1)
    points, _ = generate_vectors(generator, generator.normal(size=(100, 16)), 6100, 0.6)
    vectors = np.float32(generator.normal(points @ generator.normal(size=(16, 128)) / 4, 0.1))
    base, log = np.split(vectors, [5500])
    options = {"k_range": "300:300", "max_excluded_ids": 300}
    options["queries"] = write_matrix(directory / "log.fbin", log)
    for shift, index in enumerate(indexes):
        base_path = write_matrix(directory / f"{shift}.fbin", base[shift:])
        cluster.build(index, base_path, "l2", **options)
    return cluster


def test_daily_builds_of_three_indexes_fit_small_drives(start_cluster, tmp_path):
    cluster = run_daily_builds(start_cluster, tmp_path, 5, "abcabca")
    assert cluster.get_versions_by_state("a")["serving"]["version"] == 3


def read_precise_code_words(cluster, index):
    return read_manifest(cluster, "serving", index).codec.precise_list_code_words


def test_daily_builds_of_five_indexes_with_precise_lists_fit_the_drives(start_cluster, tmp_path):
    cluster = run_daily_builds(start_cluster, tmp_path, 9, 2 * "abcde" + "a")
    assert cluster.get_versions_by_state("a")["standby"]["version"] == 2


def test_daily_builds_of_four_unsharded_indexes_reduce_precise_lists_until_they_fit(
    start_cluster, tmp_path
):
    # The drives hold nine versions without precise lists, or seven with them.
    indexes = 3 * "abc" + "d" + "abcd" + "a"
    cluster = run_daily_builds(start_cluster, tmp_path, 16, indexes, nodes=3)
    for index in "abcd":
        assert "standby" in cluster.get_versions_by_state(index)
    reduced_word_count = read_precise_code_words(cluster, "a")
    for index in "cd":
        cluster.connect_admin().drop_index(index)
    cluster.run("rebuild", "a", queries=tmp_path / "log.fbin")
    assert read_precise_code_words(cluster, "a") > reduced_word_count


def test_version_with_precise_lists_is_refused_once_the_drives_are_full(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, drives_per_node=1, drive_size_mb=16, settings=NO_AUDITS)
    base, log = generate_rows_and_log(32)
    # Each build is sized for up to a quarter of the drive, which is still empty.
    indexes = ["items", *"abcde"]
    log_path = write_matrix(tmp_path / "log.fbin", log)
    for shift, index in enumerate(indexes):
        base_path = write_matrix(tmp_path / f"{index}.fbin", np.roll(base, shift, axis=0))
        cluster.build(index, base_path, "cosine", queries=log_path, no_publish=True, **OPTIONS)
    admin = cluster.connect_admin()

    def publish_indexes():
        for index in indexes:
            admin.publish(index, 1)

    with pytest.raises(flashvec.ResourceExhaustedError, match="too little drive space"):
        publish_indexes()
    assert read_manifest(cluster, "serving").codec.HasField("precise_list_encoding")
    assert 0 in cluster.connect().search("items", base[0], k=K, timeout=60).ids


@pytest.mark.parametrize("indexes", [2 * "abc" + "d", 3 * "abc"])
def test_added_index_fits_beside_precise_lists_with_two_replicas(start_cluster, tmp_path, indexes):
    run_daily_builds(start_cluster, tmp_path, 16, indexes, nodes=2, replicas=2)
