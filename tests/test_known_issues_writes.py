"""Open bugs that refuse writes and commands, or exceed their budget; see the README."""

import numpy as np
import pytest

import flashvec
from harness import wait_until
from harness.exports import build_export
from test_write_backpressure import (
    MANUAL_COMPACTION,
    build_index,
    read_memory_mb,
    search_rows,
    try_upsert,
)


@pytest.mark.xfail(
    reason="a change that the store lacks needs one node beyond a read quorum",
    raises=flashvec.FlashvecError,
    strict=True,
)
def test_two_of_three_nodes_acknowledge_a_denial_without_the_store(start_cluster):
    cluster = start_cluster(nodes=3, workers=1)
    build_index(cluster)
    cluster.kill("node2")
    (cluster.directory / "store").rename(cluster.directory / "unmounted")
    controllers = cluster.read_config()["cluster"]["controllers"]
    with flashvec.AdminClient(controllers, failover_timeout=0) as admin:
        assert admin.deny_ids("items", [1]).denied_id_count == 1


@pytest.mark.xfail(
    reason="a compaction needs drive space beside the served version",
    raises=AssertionError,
    strict=True,
)
def test_writes_continue_if_the_drives_hold_only_the_served_version(start_cluster):
    settings = {"node.write_memory_mb": 2}
    cluster = start_cluster(nodes=1, drives_per_node=1, drive_size_mb=8, settings=settings)
    ids = np.arange(10_000)
    vectors = np.random.default_rng(1).standard_normal((len(ids), 128), np.float32)
    options = {"k_range": "10:10", "max_excluded_ids": 0, "copies": 1}
    build_export(cluster, "items", ids, vectors, **options)
    client = cluster.connect()

    def is_upsert_refused():
        try:
            return not client.upsert("items", ids[:500], vectors[:500], timeout=60)
        except flashvec.ResourceExhaustedError:
            return True

    wait_until(is_upsert_refused, poll_interval=0)
    wait_until(
        lambda: not is_upsert_refused() or "was not published" in cluster.run("builds").stdout
    )
    assert not is_upsert_refused()


@pytest.mark.xfail(
    reason="a node must load the served version to answer", raises=AssertionError, strict=True
)
def test_restarted_node_stays_within_a_lowered_budget(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, settings=MANUAL_COMPACTION)
    build_index(cluster)
    client = cluster.connect()
    for call_number in range(8):
        try_upsert(client, call_number)
    cluster.kill("node0")
    path = cluster.directory / "node0/config.toml"
    path.write_text(path.read_text().replace("[node]", "[node]\nwrite_memory_mb = 1"))
    cluster.restart("node0")
    search_rows(cluster.connect(), min_revision=8)
    assert read_memory_mb(cluster, "node0") < 1.1
