"""Versions that are not served give their drive space to compactions before writes stop."""

import numpy as np

import flashvec
from harness import wait_until
from harness.exports import build_export


def test_canary_that_takes_the_drive_space_of_compactions_does_not_stop_the_writes(start_cluster):
    settings = {"node.write_memory_mb": 8}
    cluster = start_cluster(nodes=1, drives_per_node=2, drive_size_mb=10, settings=settings)
    ids = np.arange(10_000)
    vectors = np.random.default_rng(1).standard_normal((len(ids), 128), np.float32)
    queries_path = cluster.directory / "queries.npy"
    np.save(queries_path, np.random.default_rng(2).standard_normal((400, 128), np.float32))
    options = {"queries": queries_path, "k_range": "10:20"}
    # Versions of equal rows would share their shards.
    for version in (1, 2, 3):
        rows = ids[version:], vectors[version:]
        build_export(cluster, "items", *rows, no_publish=version == 3, **options)
    cluster.run("load", "items", 3)
    client = cluster.connect()

    def try_upsert():
        try:
            return client.upsert("items", ids[:500], vectors[:500]) > 0
        except flashvec.ResourceExhaustedError:
            return False

    # About twice the budget for one version.
    for _ in range(24):
        wait_until(try_upsert, 300)
    assert "too little drive space" in cluster.read_log("controller0")
    assert "canary" not in cluster.get_versions_by_state("items")
    assert cluster.get_versions_by_state("items")["standby"]["summary"]["input_version"] in (0, 1)
