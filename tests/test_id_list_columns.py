"""Every command matches the column of an id list with the id column of the index."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

IDS = np.arange(200)
VECTORS = np.random.default_rng(1).normal(size=(len(IDS), 4)).astype(np.float32)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=1, workers=1)
    table = pa.table({"id": IDS, "sku": IDS[::-1], "embedding": list(VECTORS)})
    pq.write_table(table, cluster.directory / "items.parquet")
    np.save(cluster.directory / "query.npy", VECTORS[:1])
    for column in ("id", "sku"):
        (cluster.directory / f"{column}.csv").write_text(f"{column}\n7\n")
        build_index(cluster, f"by-{column}", column)
    return cluster


def build_index(cluster, index, id_column, **options):
    options |= {"input": cluster.directory / "items.parquet", "metric": "l2", "k_range": "1:1"}
    cluster.run("build", index, id_column=id_column, **options)


def run_with_ids(cluster, command, index, column):
    path = cluster.directory / f"{column}.csv"
    if command != "search":
        return cluster.run(command, index, ids=path, check=False)
    options = {"queries": cluster.directory / "query.npy", "k": 1, "timeout_ms": 60_000}
    return cluster.run(command, index, exclude_ids=path, check=False, **options)


def assert_id_column_is_refused(cluster, command, index):
    refusal = run_with_ids(cluster, command, index, "id")
    assert refusal.returncode != 0
    assert "--id-column id" in refusal.stderr
    process = run_with_ids(cluster, command, index, "sku")
    assert process.returncode == 0, process.stderr


@pytest.mark.parametrize("command", ["delete", "deny", "get", "search"])
def test_list_with_only_the_unused_id_column_is_refused(cluster, command):
    assert_id_column_is_refused(cluster, command, "by-sku")


def test_reads_match_the_id_column_without_a_controller(cluster):
    cluster.kill("controller0")
    try:
        for command in ("get", "search"):
            assert_id_column_is_refused(cluster, command, "by-sku")
            process = run_with_ids(cluster, command, "by-id", "id")
            assert process.returncode == 0, process.stderr
    finally:
        cluster.start()


@pytest.mark.parametrize("state", ["stored", "unpublished"])
def test_denial_matches_the_id_column_while_no_version_is_served(cluster, state):
    build_index(cluster, state, "sku", no_publish=state == "stored")
    if state == "unpublished":
        cluster.run("unpublish", state)
    assert_id_column_is_refused(cluster, "deny", state)


def test_denial_matches_the_id_column_of_a_running_first_build(cluster):
    cluster.kill("worker0")
    try:
        for column in ("id", "sku"):
            build_index(cluster, f"running-{column}", column, detach=True)
        assert_id_column_is_refused(cluster, "deny", "running-sku")
        process = run_with_ids(cluster, "deny", "running-id", "id")
        assert process.returncode == 0, process.stderr
    finally:
        cluster.start()
