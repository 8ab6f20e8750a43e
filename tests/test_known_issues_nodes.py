"""Open bugs of nodes and local clusters; see the README's known issues."""

import json
import shutil
import socket

import pytest

from harness import run_flashvec


@pytest.mark.xfail(reason="sparse drives report space that the file system lacks", strict=True)
def test_capacity_of_sparse_drives_does_not_exceed_their_file_system(start_cluster, tmp_path):
    file_system_bytes = shutil.disk_usage(tmp_path).total
    cluster = start_cluster(nodes=1, workers=0, drive_size_mb=file_system_bytes // 4 >> 20)
    assert int(cluster.get_status()["nodes"][0]["drive_capacity_bytes"]) <= file_system_bytes


@pytest.mark.xfail(reason="the data of etcd records the peer ports of its members", strict=True)
def test_cluster_with_three_etcd_members_starts_after_a_peer_port_was_taken(start_cluster):
    cluster = start_cluster(nodes=1, workers=0, etcd_members=3)
    cluster.stop()
    host, port = cluster.read_config()["local_cluster"]["etcd_peer_addresses"][0].split(":")
    with socket.create_server((host, int(port))):
        cluster.start()
        assert cluster.is_running("etcd0")


@pytest.mark.xfail(reason="the default fan-out exponent of plan exceeds 1", strict=True)
def test_plan_of_a_large_fleet_does_not_diverge(tmp_path):
    index = {"vector_count": 1e8, "dimension": 64, "node_count": 10, "replicated_list_bytes": 1e11}
    costs = {"lists": 100, "reads": 60, "bytes_read": 1e6, "cpu_ms": 3, "nodes": 3}
    measurement = {"index": index, "k_mean": 1000} | {
        f"{name}_per_query": value for name, value in costs.items()
    }
    path = tmp_path / "measurement.json"
    path.write_text(json.dumps(measurement))

    def count_servers(rate):
        options = {"measurement": path, "vectors": 10**8, "cores": 1, "rate": rate}
        return json.loads(run_flashvec("--json", "plan", **options).stdout)["servers"]

    assert count_servers(10_000) < 10 * count_servers(3000)
