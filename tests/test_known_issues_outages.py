"""Open bugs that fail queries during an outage; see the README."""

import contextlib
import time

import numpy as np
import pytest

import flashvec
from harness import wait_until
from harness.command import ENVIRONMENT
from harness.exports import build_export
from serving_faults.proxied_cluster import ProxiedCluster
from test_control_outage import fill_etcd
from test_query_availability import draw_mixture
from test_write_log import (
    MAX_STALENESS_SECONDS,
    OPTIONS,
    SETTINGS,
    build_index,
    find_deleted_ids,
    search_all,
)


@pytest.mark.xfail(
    reason="the id index is only in the store", raises=flashvec.UnavailableError, strict=True
)
def test_get_needs_no_store_if_the_version_takes_most_of_its_drive_space(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    ids, vectors = np.arange(2000), draw_mixture(2000, 64)
    build_export(cluster, "items", ids, vectors)
    list_bytes = int(cluster.get_versions_by_state("items")["serving"]["summary"]["list_bytes"])
    cluster.run("set-quota", "items", size_mb=round(1.5 * list_bytes / 2**20))
    build_export(cluster, "items", ids, vectors)
    client = cluster.connect()
    assert client.get("items", [7], timeout=60).found.all()
    (cluster.directory / "store").rename(cluster.directory / "unmounted")
    assert client.get("items", [7], timeout=60).found.all()


@pytest.mark.xfail(
    reason="the dead node may have acknowledged a write",
    raises=flashvec.UnavailableError,
    strict=True,
)
def test_node_serves_through_a_change_of_leader_without_the_store_and_a_node(tmp_path):
    with ProxiedCluster(tmp_path, nodes=2, settings=SETTINGS, **OPTIONS) as cluster:
        build_index(cluster)
        client = cluster.connect("node1")
        client.delete("items", [7], timeout=60)
        assert find_deleted_ids(client) == {7}
        with cluster.disconnect_store():
            for name in ("node0", "controller0"):
                cluster.kill(name)
            cluster.restart("controller0", wait=False)
            time.sleep(MAX_STALENESS_SECONDS)
            search_all(client, timeout=10)


@pytest.mark.xfail(
    reason="no node knows the address of another", raises=flashvec.UnavailableError, strict=True
)
def test_nodes_serve_after_all_have_moved_at_once_while_etcd_is_full(start_cluster, monkeypatch):
    monkeypatch.setitem(ENVIRONMENT, "ETCD_QUOTA_BACKEND_BYTES", str(8 << 20))
    names = ["node0", "node1", "node2"]
    cluster = start_cluster(nodes=len(names), **OPTIONS)
    build_index(cluster)
    fill_etcd(cluster)
    log_size = len(cluster.read_log("node0"))
    for name in names:
        cluster.kill(name)
        path = cluster.directory / name / "config.toml"
        address = cluster.read_config(name)["node"]["grpc_address"]
        new_address = address.replace("127.0.0.1", "127.0.0.2")
        path.write_text(path.read_text().replace(address, new_address))
    cluster.restart(*names, wait=False)
    wait_until(lambda: "listens on" in cluster.read_log("node0")[log_size:])
    # A node waits 3 s for all members before a quorum suffices.
    time.sleep(5)
    search_all(cluster.connect("node0"), timeout=10)


@pytest.mark.xfail(
    reason="other nodes load the upserts only once the lease of the shard's node has expired",
    raises=AssertionError,
    strict=True,
)
def test_lost_shard_of_an_index_with_many_upserts_never_fails_other_queries(start_cluster):
    settings = {"controller.auto_compaction": False, "node.lease_ttl_s": 600}
    cluster = start_cluster(nodes=3, workers=1, replicas=1, settings=settings)
    built_count, upserted_count = 20_000, 17_000
    vectors = draw_mixture(built_count + upserted_count, 16)
    options = {"shards": 3, "shard_overlap": 1, "k_range": "10:10", "max_excluded_ids": 0}
    build_export(cluster, "items", np.arange(built_count), vectors[:built_count], **options)
    for ids in np.split(np.arange(built_count, len(vectors)), 2):
        cluster.connect().upsert("items", ids, vectors[ids], timeout=60)
    lost_shard, intact_shard, _ = cluster.get_versions_by_state("items")["serving"]["shards"]
    client = cluster.connect(intact_shard["assigned_nodes"][0])
    client.search("items", vectors[0], 10, min_revision=2, timeout=60)
    cluster.kill(lost_shard["assigned_nodes"][0])
    answers = []
    for query in vectors[:16]:
        with contextlib.suppress(flashvec.UnavailableError):
            answers.append(client.search("items", query, 10, timeout=60))
    assert answers
