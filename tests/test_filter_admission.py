"""The estimate of a filtered query's time, by which a node refuses it."""

import re

import grpc
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import flashvec
from flashvec._filters import convert_filter
from flashvec.v1.search_pb2 import SearchRequest
from harness import wait_until

ITEMS = np.random.default_rng(0).standard_normal((20_000, 64), np.float32)
LOCATIONS = np.random.default_rng(1).standard_normal((5000, 2), np.float32)
K = 100
# Fewer than K rows match, so a query reads most of the index, which has over 20 MB.
FILTER = {"price": 7}


def write_rows(path, vectors):
    ids = np.arange(len(vectors))
    pq.write_table(pa.table({"id": ids, "embedding": list(vectors), "price": ids % 1000}), path)
    return path


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    tmp_path = tmp_path_factory.mktemp("data")
    settings = {"node.queries_per_recall_audit": 0, "node.list_cache_mb": 0, "node.threads": 1}
    cluster = start_module_cluster(nodes=1, settings=settings | {"node.drive_profile": "reference"})
    cluster.build(
        "items", write_rows(tmp_path / "items.parquet", ITEMS), attribute_columns="price",
        k_range=f"{K}:{K}", max_excluded_ids=0, encoding="raw", copies=4,
    )  # fmt: skip
    cluster.build(
        "locations", write_rows(tmp_path / "locations.parquet", LOCATIONS),
        k_range="1:1", max_excluded_ids=0,
    )  # fmt: skip
    return cluster


def test_small_queries_on_another_index_do_not_get_a_filter_refused(cluster):
    client = cluster.connect()
    # Each reads about one list, so its time per byte is mostly the latency of the drive.
    for location in LOCATIONS[:3000]:
        client.search("locations", location, 1, timeout=60)

    def is_filter_answered():
        try:
            client.search("items", ITEMS[0], K, filter=FILTER, timeout=0.5)
        except (flashvec.ResourceExhaustedError, flashvec.DeadlineExceededError):
            return False
        return True

    wait_until(is_filter_answered)


def test_filter_too_costly_for_its_timeout_is_refused(cluster):
    # Only the node has the short timeout, so its error arrives however late.
    request = SearchRequest(
        index="items",
        query=ITEMS[0],
        k=K,
        filter=convert_filter(FILTER),
        timeout_us=1000,
    )
    token = cluster.read_config().get("security", {}).get("query_token", "")
    address = cluster.read_config("node0")["node"]["grpc_address"]

    def is_refused():
        with (
            grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel,
            pytest.raises(grpc.RpcError) as error,
        ):
            channel.unary_unary("/flashvec.v1.SearchService/Search")(
                request.SerializeToString(),
                timeout=60,
                metadata=[("authorization", f"Bearer {token}")],
            )
        return error.value.code() == grpc.StatusCode.RESOURCE_EXHAUSTED and re.search(
            "the filter needs .* raise the timeout", error.value.details()
        )

    wait_until(is_refused)
