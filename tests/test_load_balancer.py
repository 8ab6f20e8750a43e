"""A client whose only address is that of a TCP load balancer."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

import flashvec
from harness import generate_dataset, wait_until
from serving_faults.proxied_cluster import TcpProxy
from test_readiness import build_index_with_unreadable_log


def test_client_leaves_a_backend_that_refuses_every_query(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, workers=1)
    dataset = generate_dataset(tmp_path, 2000)
    cluster.build("items", dataset.base_path, k_range="1:10")
    first_address, second_address, _ = cluster.read_config()["cluster"]["native_addresses"]
    query = dataset.queries[0]
    with (
        ThreadPoolExecutor() as executor,
        TcpProxy(first_address) as load_balancer,
        flashvec.Client(load_balancer.address, discover_nodes=False) as client,
    ):
        expected_ids = client.search("items", query, 10, timeout=60).ids.tolist()
        load_balancer.target = tuple(second_address.split(":"))
        # This keeps the connection open for 15 s after SIGTERM, which ends the lease after 4 s.
        executor.submit(client.search, "items", query, 10, timeout=60, min_epoch=1000)
        client.search("items", query, 10, timeout=60)
        os.kill(cluster.get_pid("node0"), signal.SIGTERM)
        while cluster.is_running("node0"):
            assert client.search("items", query, 10, timeout=24).ids.tolist() == expected_ids


def test_get_leaves_a_backend_that_refuses_every_call(start_cluster):
    cluster = start_cluster(nodes=2, workers=1)
    build_index_with_unreadable_log(cluster)
    cluster.kill("node0")
    cluster.restart("node0", wait=False)
    wait_until(lambda: "log/items" in str(cluster.get_status()["nodes"]))
    first_address, second_address = cluster.read_config()["cluster"]["native_addresses"]
    with (
        TcpProxy(first_address) as load_balancer,
        flashvec.Client(load_balancer.address, discover_nodes=False) as client,
    ):
        # This opens the connection to node0.
        with pytest.raises(flashvec.NotFoundError):
            client.get("absent", [7], timeout=60)
        load_balancer.target = tuple(second_address.split(":"))
        assert client.get("items", [7], timeout=5).found[0]
