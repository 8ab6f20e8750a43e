"""One query stays within the limit of unread replies of the nodes that it calls."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.node_stats import fetch_node_stats
from harness import wait_until
from harness.exports import build_export
from serving_faults.proxied_cluster import TcpProxy

ROW_COUNT = 10_000
NODE_NAMES = ("node0", "node1")
# Three quarters of ConnectionLimits::max_pending_output_bytes.
MAX_UNREAD_REPLY_BYTES = 48 << 20


class SamePortProxy(TcpProxy):
    """Listens on 127.0.0.1, at the port of its target."""

    allow_reuse_address = True

    def __init__(self, target_address):
        self._port = int(target_address.rpartition(":")[2])
        super().__init__(target_address)

    def server_bind(self):
        self.server_address = ("127.0.0.1", self._port)
        super().server_bind()


def open_node_proxy(cluster, node_name):
    """Restarts the node, whose native port is then reachable only through the returned proxy."""
    cluster.kill(node_name)
    path = cluster.directory / node_name / "config.toml"
    address = cluster.read_config(node_name)["node"]["native_address"]
    hidden_address = address.replace("127.0.0.1", "127.0.0.2")
    text = path.read_text().replace(address, hidden_address)
    path.write_text(text.replace("[node]", "[node]\nadvertised_host = '127.0.0.1'"))
    proxy = SamePortProxy(hidden_address)
    cluster.restart(node_name)
    return proxy


def wait_until_scans_pause(cluster):
    def count_scanned_lists():
        all_stats = [fetch_node_stats(cluster.directory, name) for name in NODE_NAMES]
        return [stats.event_counts["lists_scanned"] for stats in all_stats]

    def have_scans_paused():
        list_counts = count_scanned_lists()
        time.sleep(2)
        return all(list_counts) and list_counts == count_scanned_lists()

    wait_until(have_scans_paused)


def test_query_is_answered_although_its_node_reads_the_responses_late(start_cluster):
    cluster = start_cluster(nodes=2, workers=1, replicas=1, drive_profile="unlimited")
    vectors = np.random.default_rng(1).standard_normal((ROW_COUNT, 4), np.float32)
    attributes = {"url": [f"{row_id:0250d}" for row_id in range(ROW_COUNT)]}
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(open_node_proxy(cluster, name)) for name in NODE_NAMES]
        build_export(
            cluster, "items", range(ROW_COUNT), vectors, attributes, k_range="10:10000", shards=2,
            shard_overlap=1, partition_vectors=1000, max_excluded_ids=0,
        )  # fmt: skip
        # The other node creates every requested response before the coordinator has read the first.
        for proxy in proxies:
            proxy.bytes_per_second = 500_000
        future = stack.enter_context(ThreadPoolExecutor()).submit(
            cluster.connect("node0").search, "items", vectors[:32], 10, k_per_vector=10_000,
            group_by="url", max_per_group=1, timeout=120,
        )  # fmt: skip
        wait_until_scans_pause(cluster)
        for proxy in proxies:
            proxy.bytes_per_second = None
        assert len(future.result().ids) == 10
        assert sum(proxy.byte_count for proxy in proxies) > 1.2 * MAX_UNREAD_REPLY_BYTES
