"""Open bugs of the readiness of nodes and replicas; see the README."""

import contextlib
import http.client
import json
import subprocess

import pytest

from harness import wait_until
from harness.exports import build_export
from harness.runbook import SmallIndex
from test_model_changes import IDS, embed

VECTORS = embed(1, IDS)


def send_request(cluster, path, body=None):
    """Returns the HTTP status and the text of node0's response, or (0, "") without one."""
    address = cluster.read_config()["cluster"]["native_addresses"][0]
    connection = http.client.HTTPConnection(address, timeout=120)
    with contextlib.suppress(ConnectionError), contextlib.closing(connection):
        headers = {"Content-Type": "application/json"}
        connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
    return 0, ""


def search_index(cluster, index):
    body = {"query": VECTORS[0].tolist(), "k": 10, "timeout_us": 1_000_000}
    return send_request(cluster, f"/v1/indexes/{index}/search", body)


def build_index_with_unreadable_log(cluster):
    """Running nodes keep the writes of the index `items`, but no other node can load them."""
    index = SmallIndex(cluster)
    for row_id in range(3):
        index.delete_row(row_id)
    for node in cluster.get_status()["nodes"]:
        cluster.connect(node["id"]).get("items", [0], min_revision=3, timeout=60)
    path = index.list_segment_paths()[1]
    path.write_bytes(bytes(path.stat().st_size))


@pytest.mark.xfail(
    reason="the probe ignores the age of the writes", raises=AssertionError, strict=True
)
def test_node_that_refuses_its_only_index_as_stale_is_not_ready(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    build_export(cluster, "items", IDS, VECTORS)
    cluster.run("delete", "items", 0)
    cluster.kill("controller0")
    (cluster.directory / "store").rename(cluster.directory / "unmounted")
    wait_until(lambda: "s behind" in search_index(cluster, "items")[1])
    status, reason = send_request(cluster, "/readyz")
    assert (status, "behind" in reason) == (http.client.SERVICE_UNAVAILABLE, True)


@pytest.mark.xfail(reason="the probe requires every index", raises=AssertionError, strict=True)
def test_one_damaged_index_does_not_fail_the_readiness_probe(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    build_export(cluster, "intact", IDS, VECTORS)
    build_index_with_unreadable_log(cluster)
    cluster.kill("node0")
    cluster.restart("node0", wait=False)
    wait_until(lambda: search_index(cluster, "intact")[0] == http.client.OK)
    wait_until(lambda: "log/items" in str(cluster.get_status()["nodes"]))
    assert send_request(cluster, "/readyz") == (http.client.OK, "ok")


@pytest.mark.xfail(
    reason="a replica counts as ready without its writes", raises=pytest.fail.Exception, strict=True
)
def test_drain_waits_until_the_new_replica_has_replayed_the_log(start_cluster):
    cluster = start_cluster(nodes=2, workers=1)
    build_index_with_unreadable_log(cluster)
    cluster.start(nodes=3, timeout_s=0)
    wait_until(lambda: len(cluster.get_status()["nodes"]) == 3)
    drain = cluster.spawn("drain", "node0")
    with pytest.raises(subprocess.TimeoutExpired):
        assert drain.wait(120) == 0, drain.stderr.read()
