"""Checks the availability in each round of faults, one of which lasts for over a minute.

Must run as root, under UNSHARE_COMMAND of launcher.py. No limit depends on speed.
"""

import argparse
import collections
import contextlib
import random
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import flashvec
from harness import generate_dataset, wait_until
from harness.served_index import QUERY_TIMEOUT_SECONDS, K, QueryLoad, ServedIndex
from serving_faults import faults
from serving_faults.cluster import CONTROLLERS, ETCD_MEMBERS, NODES, IsolatedCluster
from serving_faults.interactive_client import InteractiveClient

QUERY_INTERVAL_SECONDS = 0.05
# Of the interactive queries of a round. A stall of the whole machine can expire all leases at once.
MAX_UNAVAILABLE_SHARE = 0.01
TOLERATED_UNAVAILABLE_COUNT = 10
# One burst fits into a client's retry budget of 256, but a node's share of all bursts does not.
BURST_QUERY_COUNT = 120
BURST_COUNT = 20


@dataclass(frozen=True)
class Round:
    # Maps each fault to its targets.
    targets: dict
    min_seconds: float = 2


def partition_from_lease_grantors(cluster, name, generator):
    """The node stays registered in etcd, but loses its serving lease and refuses every query."""
    return faults.cut_links(cluster, faults.list_links_from(name, NODES + CONTROLLERS))


# No other node fails, so that no round depends on how fast node0 has recovered from the last.
ROUNDS = [
    Round({faults.kill_process: ["worker0"], faults.pause_process: ["worker1"]}),
    Round({faults.terminate_process: ["node0", "controller0", "etcd0"]}),
    Round({faults.kill_process: ["node0", *CONTROLLERS, *ETCD_MEMBERS]}),
    Round({faults.pause_process: ["node0", "controller1"]}),
    Round({faults.partition_from_all: ["node0"]}),
    Round({partition_from_lease_grantors: ["node0"]}, min_seconds=75),
]


def check_round(cluster, fault_round, interactive_clients, wait_for_batch_answers):
    code_counts = collections.Counter()
    with contextlib.ExitStack() as stack:
        for fault, names in fault_round.targets.items():
            for name in names:
                print(fault.__name__, name, flush=True)
                stack.enter_context(fault(cluster, name, random.Random(1)))
        end_time = time.monotonic() + fault_round.min_seconds
        while time.monotonic() < end_time:
            time.sleep(QUERY_INTERVAL_SECONDS)
            code_counts[interactive_clients[0].send_query()] += 1
        for client in interactive_clients:
            client.wait_until_all_queries_are_answered()
        wait_for_batch_answers()
    print(code_counts, flush=True)
    limit = TOLERATED_UNAVAILABLE_COUNT + MAX_UNAVAILABLE_SHARE * code_counts.total()
    assert code_counts["UNAVAILABLE"] <= limit, code_counts


def check_bursts_beside_a_refusing_node(cluster, index):
    """A client that tries the node with each burst uses up its retry budget, as a slow one does."""
    addresses = [cluster.read_config(name)["node"]["grpc_address"] for name in NODES[:2]]
    queries = np.resize(index.queries, (BURST_QUERY_COUNT, index.queries.shape[1]))
    node_client = cluster.connect("node0")

    def is_node_refusing():
        try:
            node_client.search(index.name, queries[0], K, timeout=1)
        except flashvec.FlashvecError as error:
            return "serving lease" in str(error)
        return False

    with flashvec.Client(addresses, discover_nodes=False) as client:
        index.check_query(client, 0)
        with partition_from_lease_grantors(cluster, "node0", None):
            wait_until(is_node_refusing)
            for _ in range(BURST_COUNT):
                client.search_batch(
                    index.name, queries, K, concurrency=len(queries), timeout=QUERY_TIMEOUT_SECONDS
                )
                time.sleep(0.15)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory.resolve()
    dataset = generate_dataset(directory / "dataset", 4000, dimension=16)
    with IsolatedCluster(directory, list_cache_mb=0) as cluster, contextlib.ExitStack() as stack:
        indexes = [ServedIndex(cluster, dataset, name) for name in ("default", "sharded")]
        indexes[0].build_version(base_options={})
        indexes[1].build_version(shard_count=4)
        # Each of them fails on any error.
        loads = [stack.enter_context(QueryLoad(index, [None])) for index in indexes]
        interactive_clients = [InteractiveClient(index) for index in indexes]

        def wait_for_batch_answers():
            for load in loads:
                load.wait_for_answers(version=1)

        for fault_round in ROUNDS:
            check_round(cluster, fault_round, interactive_clients, wait_for_batch_answers)
            cluster.wait_until_healthy(indexes[0].admin)
        check_bursts_beside_a_refusing_node(cluster, indexes[0])


if __name__ == "__main__":
    main()
