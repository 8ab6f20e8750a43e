"""Open bugs that fail queries during one ordinary fault; see the README."""

import contextlib
import http.client
import os

import numpy as np
import pytest

import flashvec
from harness import wait_until
from harness.exports import build_export
from test_cloned_nodes import start_in_new_boot
from test_query_availability import draw_mixture
from test_readiness import search_index, send_request


@pytest.mark.xfail(
    reason="every query searches the upserts of every shard", raises=AssertionError, strict=True
)
def test_lost_shard_of_an_index_with_many_upserts_fails_only_its_own_queries(start_cluster):
    cluster = start_cluster(nodes=6, workers=2, settings={"controller.auto_compaction": False})
    vectors = draw_mixture(20_000 + 17_000, 16)
    options = {"shards": 3, "shard_overlap": 1, "k_range": "10:10", "max_excluded_ids": 0}
    build_export(cluster, "items", np.arange(20_000), vectors[:20_000], **options)
    client = cluster.connect()
    for ids in np.split(np.arange(20_000, len(vectors)), 2):
        client.upsert("items", ids, vectors[ids], timeout=60)
    lost_shard, intact_shard, _ = cluster.get_versions_by_state("items")["serving"]["shards"]
    client = cluster.connect(intact_shard["assigned_nodes"][0])
    client.search("items", vectors[0], 10, min_revision=2, timeout=60)
    for name in lost_shard["assigned_nodes"]:
        cluster.kill(name)

    def is_answered(query):
        with contextlib.suppress(flashvec.UnavailableError, flashvec.DeadlineExceededError):
            return len(client.search("items", query, 10, timeout=1).ids) == 10
        return False

    assert any(is_answered(query) for query in vectors[:64])


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for a mount namespace")
@pytest.mark.xfail(
    reason="a quorum needs one more node after a reboot", raises=AssertionError, strict=True
)
def test_two_of_three_nodes_answer_after_a_power_failure(start_cluster):
    settings = {"node.lease_ttl_s": 2, "controller.leader_ttl_s": 2}
    cluster = start_cluster(nodes=3, workers=1, replicas=3, settings=settings)
    build_export(cluster, "items", np.arange(1000), draw_mixture(1000, 16))
    for name in ("etcd0", "controller0", "worker0", "node0", "node1", "node2"):
        cluster.kill(name)
    start_in_new_boot(cluster, ["etcd0", "controller0", "node0", "node1"])
    wait_until(lambda: send_request(cluster, "/healthz")[0] == http.client.OK)
    # The leases of the killed processes expire after 2 s.
    wait_until(lambda: search_index(cluster, "items")[0] == http.client.OK, timeout=15)
