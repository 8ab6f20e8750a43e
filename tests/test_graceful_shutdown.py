"""SIGTERM of a node that has admitted queries, or waits for the store."""

import os
import signal
import socket
import time

import grpc

from flashvec._connection import Credentials
from flashvec.v1.search_pb2 import SearchRequest
from harness import generate_dataset, wait_until
from harness.served_index import ServedIndex
from serving_faults.proxied_cluster import ProxiedCluster

SEARCH_METHOD = "/flashvec.v1.SearchService/Search"
TIMEOUT_SECONDS = 16
# Shorter than one attempt of a stalled S3 request.
SHUTDOWN_TIMEOUT_SECONDS = 15
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
SETTINGS, GOAWAY = 4, 7


def test_node_finishes_a_call_that_runs_for_seconds_after_sigterm(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1)
    dataset = generate_dataset(tmp_path)
    cluster.build("items", dataset.base_path, k_range="1:10")
    address = cluster.read_config("node0")["node"]["grpc_address"]
    with Credentials(None, None, False).open_channel(address) as channel:
        search = channel.unary_unary(SEARCH_METHOD, SearchRequest.SerializeToString)
        fields = {"index": "items", "query": dataset.queries[0], "k": 10}
        assert search(SearchRequest(**fields), timeout=60)
        # The node waits for `min_epoch` during a quarter of the timeout, at any CPU speed.
        call = search.future(SearchRequest(**fields, min_epoch=1000), timeout=TIMEOUT_SECONDS)
        assert search(SearchRequest(**fields), timeout=60)
        os.kill(cluster.get_pid("node0"), signal.SIGTERM)
        assert call.code() == grpc.StatusCode.UNAVAILABLE
        assert "behind the client" in call.details()


def test_stopping_node_does_not_renew_its_serving_lease(start_cluster, tmp_path):
    """Every change waits for the lease of a node that the leader cannot reach."""
    cluster = start_cluster(nodes=3, workers=1)
    dataset = generate_dataset(tmp_path, 2000)
    cluster.build("items", dataset.base_path, k_range="1:10")
    address = cluster.read_config("node0")["node"]["grpc_address"]
    with Credentials(None, None, False).open_channel(address) as channel:
        search = channel.unary_unary(SEARCH_METHOD, SearchRequest.SerializeToString)
        fields = {"index": "items", "query": dataset.queries[0], "k": 10}
        assert search(SearchRequest(**fields), timeout=60)
        # Keeps the node running for 15 s, after which it reports its last reason to refuse.
        call = search.future(SearchRequest(**fields, min_epoch=1000), timeout=60)
        assert search(SearchRequest(**fields), timeout=60)
        os.kill(cluster.get_pid("node0"), signal.SIGTERM)
        assert "serving lease" in call.details()


def test_first_goaway_admits_the_calls_that_are_in_flight(start_cluster):
    cluster = start_cluster(nodes=1, workers=0)
    host, port = cluster.read_config("node0")["node"]["grpc_address"].rsplit(":", 1)

    def read_until_frame(stream, frame_type):
        while True:
            header = stream.read(9)
            payload = stream.read(int.from_bytes(header[:3]))
            if header[3] == frame_type:
                return payload

    connection = socket.create_connection((host, int(port)), timeout=60)
    with connection, connection.makefile("rb") as stream:
        connection.sendall(HTTP2_PREFACE + bytes([0, 0, 0, SETTINGS]) + bytes(5))
        read_until_frame(stream, SETTINGS)
        os.kill(cluster.get_pid("node0"), signal.SIGTERM)
        last_stream_id = int.from_bytes(read_until_frame(stream, GOAWAY)[:4])
        assert last_stream_id == 2**31 - 1


def test_loading_node_exits_after_sigterm_during_a_store_outage(tmp_path):
    with ProxiedCluster(tmp_path, nodes=3, workers=1, drives_per_node=1) as cluster:
        index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
        index.build_version()
        version = index.build_version(publish=False)
        with cluster.disconnect_store("node1"):
            cluster.spawn("publish", index.name, version)
            wait_until(lambda: index.get_version_states()[version] != "STORED")
            # The duration of the outage before SIGTERM, in which node1 requests the manifest.
            time.sleep(3)
            os.kill(cluster.get_pid("node1"), signal.SIGTERM)
            wait_until(lambda: not cluster.is_running("node1"), timeout=SHUTDOWN_TIMEOUT_SECONDS)
