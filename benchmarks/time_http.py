"""Times one search after another through HTTP and through gRPC, on a local cluster without TLS.

python -m benchmarks.time_http CLUSTER_DIRECTORY INDEX QUERIES.npy
"""

import argparse
import http.client
import json
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

import grpc
import numpy as np

from flashvec.v1 import node_service_pb2, search_pb2

ROUND_COUNT = 3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("index")
    parser.add_argument("queries", type=Path)
    parser.add_argument("-k", type=int, default=2000)
    options = parser.parse_args()
    node = tomllib.loads((options.cluster_directory / "node0/config.toml").read_text())["node"]
    requests = [
        {"index": options.index, "query": query, "k": options.k, "timeout_us": 10**7}
        for query in np.load(options.queries).tolist()
    ]
    channel = grpc.insecure_channel(node["grpc_address"], [("grpc.enable_http_proxy", 0)])
    get_stats = channel.unary_unary("/flashvec.v1.NodeService/GetNodeStats")
    connection = http.client.HTTPConnection(node["http_address"])

    def search_over_http(body: bytes) -> bytes:
        connection.request("POST", f"/v1/indexes/{options.index}/search", body)
        response = connection.getresponse()
        if response.status != http.client.OK:
            raise RuntimeError(response.read())
        return response.read()

    def get_cpu_seconds() -> float:
        return node_service_pb2.NodeStats.FromString(get_stats(b"")).cpu_seconds

    def time_searches(name: str, search: Callable[[bytes], bytes], bodies: list[bytes]) -> None:
        start_cpu_seconds, start_time = get_cpu_seconds(), time.perf_counter()
        byte_count = sum(len(search(body)) for body in bodies)
        latency_ms = 1e3 * (time.perf_counter() - start_time) / len(bodies)
        cpu_ms = 1e3 * (get_cpu_seconds() - start_cpu_seconds) / len(bodies)
        print(
            f"{name}: {latency_ms:.2f} ms, {cpu_ms:.2f} CPU ms, {byte_count // len(bodies)} bytes"
        )

    json_bodies = [json.dumps(request).encode() for request in requests]
    messages = [search_pb2.SearchRequest(**request).SerializeToString() for request in requests]
    for _ in range(ROUND_COUNT):
        time_searches("gRPC", channel.unary_unary("/flashvec.v1.SearchService/Search"), messages)
        time_searches("HTTP", search_over_http, json_bodies)


if __name__ == "__main__":
    main()
