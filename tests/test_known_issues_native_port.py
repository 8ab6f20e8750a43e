"""An open bug of node availability; see the README."""

import pytest

from harness import generate_dataset, wait_until
from harness.served_index import ServedIndex
from test_node_availability import OPTIONS, SETTINGS, list_assigned_nodes


@pytest.mark.xfail(reason="the leader tests only the gRPC port", raises=AssertionError, strict=True)
def test_added_nodes_with_an_unreachable_native_port_get_no_replica(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, settings=SETTINGS, **OPTIONS)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 6000))
    added_nodes = ["node3", "node4", "node5"]
    cluster.start(nodes=6, only=["node0"])
    for name in added_nodes:
        path = cluster.directory / name / "config.toml"
        address = cluster.read_config(name)["node"]["native_address"]
        text = path.read_text().replace(address, address.replace("127.0.0.1", "127.0.0.2"))
        path.write_text(text.replace("[node]", "[node]\nadvertised_host = '127.0.0.1'"))
    cluster.restart(*added_nodes, wait=False)
    wait_until(
        lambda: all("holds a serving lease" in cluster.read_log(name) for name in added_nodes)
    )
    index.build_version(shard_overlap=1)
    assert list_assigned_nodes(index) == {"node0", "node1", "node2"}
