"""Reads the counters of a node of a local cluster without tokens."""

import tomllib
from pathlib import Path

import grpc

from flashvec.v1.node_service_pb2 import NodeStats


def fetch_node_stats(directory: Path, node_name: str = "node0") -> NodeStats:
    address = tomllib.loads((directory / node_name / "config.toml").read_text())["node"][
        "grpc_address"
    ]
    with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
        return NodeStats.FromString(
            channel.unary_unary("/flashvec.v1.NodeService/GetNodeStats")(b"")
        )
