"""Probes, `status`, metrics and `drain` agree with what the nodes can answer."""

import contextlib
import http.client
import json

from harness import wait_until
from harness.exports import build_export
from harness.runbook import SmallIndex
from test_model_changes import IDS, embed

VECTORS = embed(1, IDS)


def send_request(cluster, path, body=None, node_index=0):
    address = cluster.read_config()["cluster"]["native_addresses"][node_index]
    return send_request_to(address, path, body)


def send_request_to(address, path, body=None):
    """Returns the HTTP status and the text of the response, or (0, "") without one."""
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


def list_ready_nodes(cluster):
    """Returns the ready replicas of the shards of the only version of `items`."""
    (index,) = (index for index in cluster.get_status()["indexes"] if index["name"] == "items")
    (version,) = index["versions"]
    return sorted({node for shard in version["shards"] for node in shard["ready_nodes"]})


def build_index_with_unreadable_log(cluster):
    """Running nodes keep the writes of the index `items`, but no other node can load them."""
    index = SmallIndex(cluster)
    for row_id in range(3):
        index.delete_row(row_id)
    for node in cluster.get_status()["nodes"]:
        cluster.connect(node["id"]).get("items", [0], min_revision=3, timeout=60)
    path = index.list_segment_paths()[1]
    path.write_bytes(bytes(path.stat().st_size))


def test_node_that_refuses_its_only_index_as_stale_is_not_ready(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    build_export(cluster, "items", IDS, VECTORS)
    cluster.run("delete", "items", 0)
    cluster.kill("controller0")
    (cluster.directory / "store").rename(cluster.directory / "unmounted")
    wait_until(lambda: "s behind" in search_index(cluster, "items")[1])
    status, reason = send_request(cluster, "/readyz")
    assert (status, "behind" in reason) == (http.client.SERVICE_UNAVAILABLE, True)

    def has_registered_error():
        return (
            "s behind"
            in cluster.run_etcdctl("get", "/flashvec/serving/nodes/node0", "-w=fields").stdout
        )

    wait_until(has_registered_error)
    (cluster.directory / "unmounted").rename(cluster.directory / "store")
    wait_until(lambda: not has_registered_error())
    wait_until(lambda: send_request(cluster, "/readyz")[0] == http.client.OK)


def test_one_damaged_index_does_not_fail_the_readiness_probe(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    build_export(cluster, "intact", IDS, VECTORS)
    build_index_with_unreadable_log(cluster)
    cluster.kill("node0")
    cluster.restart("node0", wait=False)
    wait_until(lambda: search_index(cluster, "intact")[0] == http.client.OK)
    wait_until(lambda: "log/items" in str(cluster.get_status()["nodes"]))
    assert send_request(cluster, "/readyz") == (http.client.OK, "ok\n")
    assert list_ready_nodes(cluster) == []
    assert "\nflashvec_write_stale_versions 1\n" in send_request(cluster, "/metrics")[1]


def test_drain_waits_until_the_new_replica_has_replayed_the_log(start_cluster):
    cluster = start_cluster(nodes=2, workers=1)
    build_index_with_unreadable_log(cluster)
    cluster.start(nodes=3, timeout_s=0)
    wait_until(lambda: len(cluster.get_status()["nodes"]) == 3)
    result = cluster.run("drain", "node0", check=False)
    assert result.returncode != 0
    assert "log/items" in result.stderr
    assert list_ready_nodes(cluster) == ["node0", "node1"]
    status, reason = send_request(cluster, "/readyz", node_index=2)
    assert (status, "log/items" in reason) == (http.client.SERVICE_UNAVAILABLE, True)


def test_controller_with_a_wrong_store_is_not_ready(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=0, controllers=2)

    def probe_controller(name):
        return send_request_to(cluster.read_config(name)["controller"]["http_address"], "/readyz")

    cluster.kill("controller1")
    with (cluster.directory / "controller1/config.toml").open("a") as config:
        config.write(f'\n[store]\nuri = "{tmp_path}"\n')
    cluster.restart("controller1", wait=False)
    wait_until(lambda: probe_controller("controller0")[0] == http.client.OK)
    wait_until(lambda: "store.uri" in probe_controller("controller1")[1])
    assert probe_controller("controller1")[0] == http.client.SERVICE_UNAVAILABLE
