"""Open bugs while etcd's quota is exhausted; see "Known issues" in README.md."""

import pytest

import flashvec
from harness import generate_dataset
from harness.command import ENVIRONMENT
from harness.served_index import ServedIndex
from test_control_outage import fill_etcd
from test_full_etcd import restart_node


@pytest.mark.xfail(
    reason="sync messages go only to the processes that etcd lists",
    raises=flashvec.FlashvecError,
    strict=True,
)
def test_nodes_serve_after_a_rolling_restart(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setitem(ENVIRONMENT, "ETCD_QUOTA_BACKEND_BYTES", str(8 << 20))
    cluster = start_cluster(nodes=3, workers=1, drives_per_node=1)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()
    fill_etcd(cluster)
    assert restart_node(cluster, "node0", timeout_s=60)
    assert restart_node(cluster, "node1", timeout_s=60)
    restart_node(cluster, "node2", timeout_s=10)
    assert index.check_queries("node2") == 1
