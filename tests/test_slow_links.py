"""A large write crosses each slow link once."""

import contextlib
import time

import numpy as np

import flashvec
from harness import wait_until
from harness.exports import build_export
from serving_faults.proxied_cluster import TcpProxy, open_controller_proxy

SETTINGS = {"controller.auto_compaction": False}


def build_index(cluster, dimension):
    """Returns the vectors for 10,000 upserts."""
    random = np.random.default_rng(1)
    vectors = (random.normal(size=(10_000, 8)) @ random.normal(size=(8, dimension))).astype("f4")
    build_export(cluster, "items", range(500), vectors[:500])
    cluster.connect().delete("items", [0], timeout=60)
    return vectors


def test_client_uploads_a_large_write_to_one_node(start_cluster):
    cluster = start_cluster(nodes=3, workers=1, settings=SETTINGS)
    vectors = build_index(cluster, dimension=512)
    with contextlib.ExitStack() as stack:
        addresses = cluster.read_config()["cluster"]["native_addresses"]
        proxies = [stack.enter_context(TcpProxy(address)) for address in addresses]
        for proxy in proxies:
            # The upload outlasts the 4 s after which a silent connection is closed.
            proxy.bytes_per_second = vectors.nbytes / 6
        addresses = [proxy.address for proxy in proxies]
        client = stack.enter_context(flashvec.Client(addresses, discover_nodes=False))
        assert client.upsert("items", np.arange(len(vectors)), vectors, timeout=120) == 2
        # On a loaded machine, the node may be silent for long enough to cause one hedge.
        assert sum(proxy.byte_count for proxy in proxies) < 2 * vectors.nbytes


def test_leader_sends_a_large_segment_once(start_cluster):
    cluster = start_cluster(nodes=2, workers=1, settings=SETTINGS)
    with open_controller_proxy(cluster, "node0") as proxy:
        vectors = build_index(cluster, dimension=128)
        # The transfer outlasts the timeout of a poll.
        proxy.bytes_per_second = vectors.nbytes / 5
        cluster.connect("node1").upsert("items", np.arange(len(vectors)), vectors, timeout=60)

        def is_transfer_over():
            byte_count = proxy.byte_count
            assert byte_count < 3 * vectors.nbytes
            time.sleep(1)
            return byte_count > vectors.nbytes and proxy.byte_count - byte_count < 10_000

        wait_until(is_transfer_over)
        assert cluster.connect("node0").get("items", [9999], min_revision=2, timeout=60).found[0]
