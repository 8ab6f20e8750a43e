"""Nodes restart while etcd's quota is exhausted."""

import contextlib
import shutil
import signal
import time

import pytest

import flashvec
from harness import generate_dataset, wait_until
from harness.command import ENVIRONMENT
from harness.node_copies import start_as_node1
from harness.served_index import QueryLoad, ServedIndex
from test_control_outage import fill_etcd, free_etcd_space
from test_node_replacement import is_serving


def restart_node(cluster, name, timeout_s):
    """Returns whether the new process gets a serving lease within `timeout_s`."""
    cluster.kill(name, signal.SIGTERM)
    log_size = len(cluster.read_log(name))
    cluster.restart(name, wait=False)
    deadline = time.monotonic() + timeout_s

    def has_lease():
        return "holds a serving lease" in cluster.read_log(name)[log_size:] and is_serving(
            cluster, name
        )

    wait_until(lambda: has_lease() or time.monotonic() > deadline, timeout_s + 60)
    return has_lease()


def test_later_copy_gets_no_vote_beside_an_unrecorded_restart(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setitem(ENVIRONMENT, "ETCD_QUOTA_BACKEND_BYTES", str(8 << 20))
    cluster = start_cluster(nodes=2, workers=1, drives_per_node=1)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()
    cluster.start(nodes=3, only=["node0"])
    cluster.pause("node1")
    shutil.copytree(cluster.directory / "node1/state", cluster.directory / "node2/state")
    cluster.resume("node1")
    fill_etcd(cluster)
    assert restart_node(cluster, "node1", timeout_s=60)
    # With two members, its lease outlasts the pause.
    cluster.pause("node1")
    free_etcd_space(cluster)
    start_as_node1(cluster, "node2")
    wait_until(lambda: "holds a serving lease" in cluster.read_log("node2"))
    wait_until(lambda: [node["state"] for node in cluster.get_status()["nodes"]] == ["ready"] * 2)
    with pytest.raises(flashvec.FailedPreconditionError):
        index.admin.deny_ids(index.name, [0])

    # The copy's record has replaced the evidence in etcd, and passes it to the next process.
    cluster.kill("node2", signal.SIGTERM)
    shutil.rmtree(cluster.directory / "node2/state")
    cluster.restart("node2", wait=False)
    wait_until(lambda: index.get_node("node1").pid == cluster.get_pid("node2"))
    index.wait_for_node_state("node1", "READY")
    with pytest.raises(flashvec.FailedPreconditionError, match="remove-node node1 --force"):
        index.admin.deny_ids(index.name, [0])

    # A restart in the member's state directory shows that the unrecorded process has stopped.
    cluster.kill("node2", signal.SIGTERM)
    cluster.kill("node1")
    cluster.restart("node1", wait=False)
    wait_until(lambda: index.get_node("node1").pid == cluster.get_pid("node1"))
    index.wait_for_node_state("node1", "READY")
    assert index.admin.deny_ids(index.name, [0]).denied_id_count == 1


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


def test_nodes_serve_after_a_rolling_restart_with_new_addresses(
    start_cluster, tmp_path, monkeypatch
):
    monkeypatch.setitem(ENVIRONMENT, "ETCD_QUOTA_BACKEND_BYTES", str(8 << 20))
    names = ["node0", "node1", "node2"]
    cluster = start_cluster(nodes=len(names), workers=1, drives_per_node=1)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()
    fill_etcd(cluster)
    for name in names:
        path = cluster.directory / name / "config.toml"
        address = cluster.read_config(name)["node"]["grpc_address"]
        path.write_text(
            path.read_text().replace(address, address.replace("127.0.0.1", "127.0.0.2"))
        )
        assert restart_node(cluster, name, timeout_s=60)
    # A node whose lease came only from the last restarted peer would lose it.
    time.sleep(5)
    for name in names:
        assert index.check_queries(name) == 1


def test_restarted_nodes_route_queries_to_each_other(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setitem(ENVIRONMENT, "ETCD_QUOTA_BACKEND_BYTES", str(8 << 20))
    names = [f"node{number}" for number in range(5)]
    cluster = start_cluster(nodes=len(names), workers=1, drives_per_node=1)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 4000, dimension=16))
    index.build_version(shard_overlap=1)
    assert all(len(shard.assigned_nodes) < len(names) for shard in index.get_served_shards())
    fill_etcd(cluster)
    for name, entry_name in zip(names, names[-1:] + names[:-1], strict=True):
        with QueryLoad(index, [entry_name]) as load:
            assert restart_node(cluster, name, timeout_s=60)
            load.wait_for_answers(1)

    # No process knows another's incarnation after a restart of all.
    for name in ["controller0", *names]:
        cluster.kill(name)
    cluster.restart(*names, wait=False)

    def is_answering(name):
        with contextlib.suppress(flashvec.UnavailableError):
            return index.check_queries(name) == 1

    wait_until(lambda: all(map(is_answering, names)))
    free_etcd_space(cluster)
    cluster.restart("controller0")
    for name in names:
        index.wait_for_node_state(name, "READY")
    assert index.admin.deny_ids(index.name, [0]).denied_id_count == 1
