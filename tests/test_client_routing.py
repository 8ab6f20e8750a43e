"""The C++ and Python clients send queries to their home, and hot spots to cache replicas."""

import grpc
import numpy as np
import pytest

from flashvec.v1.node_service_pb2 import NodeStats
from harness import generate_dataset, wait_until

CLUSTER_SIZE = 5
# These tests run on loaded machines, where a deadline of milliseconds would refuse queries.
BENCH_OPTIONS = {"slo_tail_ms": 30_000, "recall_queries": 0, "duration_s": 2}
HOT_SPOT = {"hot_items": 1, "hot_share": 1, "hot_start_s": 0, "hot_ramp_s": 0}


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), 60_000, dimension=8)


def start_index(start_cluster, dataset, k=10, metric="l2", **options):
    cluster = start_cluster(nodes=CLUSTER_SIZE, **options)
    cluster.build(
        "items",
        dataset.base_path,
        metric,
        k_range=f"{k}:{k}",
        shards=CLUSTER_SIZE,
        skipped_share=0.3,
    )
    return cluster


def run_bench(cluster, dataset, k=10, **options):
    options["k"] = f"{k}:{k}"
    return cluster.run_json(
        "bench", "items", queries=dataset.query_path, **BENCH_OPTIONS, **options
    )


def count_forwarded_queries(cluster):
    count = 0
    for address in cluster.read_config()["cluster"]["grpc_addresses"]:
        with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
            response = channel.unary_unary("/flashvec.v1.NodeService/GetNodeStats")(b"", timeout=60)
        count += dict(NodeStats.FromString(response).event_counts)["forwarded_queries"]
    return count


@pytest.mark.parametrize("metric", ["l2", "cosine"])
def test_routed_queries_need_fewer_nodes_for_the_same_answers(start_cluster, dataset, metric):
    # A forwarded cosine query must not be normalized twice.
    cluster = start_index(start_cluster, dataset, metric=metric, list_cache_mb=0)

    def count_nodes(front_end):
        report = run_bench(cluster, dataset, rate=100, zipf=0, front_end=front_end)
        return report["nodes_per_query"]

    # A descheduled node's queries go to other nodes.
    wait_until(lambda: count_nodes("native") < count_nodes("grpc") - 0.25)
    native_rows, grpc_rows = (
        cluster.search("items", dataset.query_path, 10, front_end=front_end)
        for front_end in ("native", "grpc")
    )
    assert native_rows == grpc_rows

    client = cluster.connect()

    def is_python_client_routing():
        initial_count = count_forwarded_queries(cluster)
        client.search_batch("items", dataset.queries, 10, timeout=60)
        return count_forwarded_queries(cluster) - initial_count < 0.1 * len(dataset.queries)

    wait_until(is_python_client_routing)


def test_hot_spot_is_copied_to_other_nodes(start_cluster, dataset):
    # One burst of these queries is a hot spot, even if the load generator is starved.
    load = {"k": 3000, "saturate": True, "concurrency": 200, "timeout_ms": 60_000}
    cluster = start_index(start_cluster, dataset, k=load["k"], list_cache_mb=16)

    def is_spread():
        report = run_bench(cluster, dataset, **load, **HOT_SPOT)
        assert report["refused_by_code"].keys() <= {"RESOURCE_EXHAUSTED"}
        return report["event_counts"]["regions_copied"] >= CLUSTER_SIZE - 2

    wait_until(is_spread)


def test_lasting_hot_spot_gets_another_replica(start_cluster, dataset):
    settings = {"controller.load_averaging_time_s": 2, "controller.min_balanced_lists_per_s": 1}
    cluster = start_index(start_cluster, dataset, list_cache_mb=0, settings=settings)
    admin = cluster.connect_admin()

    def has_extra_replica():
        run_bench(cluster, dataset, rate=100, **HOT_SPOT)
        (version,) = admin.get_index("items").versions
        return any(len(shard.ready_nodes) > 2 for shard in version.shards)

    wait_until(has_extra_replica)


def test_oversized_search_is_invalid_on_both_front_ends(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1)
    np.save(tmp_path / "query.npy", np.ones((1, 8), np.float32))
    np.save(tmp_path / "ids.npy", np.arange(3_000_000))
    options = {"queries": tmp_path / "query.npy", "exclude_ids": tmp_path / "ids.npy", "k": 1}
    for front_end in ("native", "grpc"):
        output = tmp_path / f"{front_end}.jsonl"
        error = cluster.run_failing(
            "search", "items", front_end=front_end, output=output, **options
        )
        assert "INVALID_ARGUMENT" in error
        assert "3000000 exclude_ids" in error
