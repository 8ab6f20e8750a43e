"""A node is replaced while its process still runs, or removed while another node is lost."""

import base64
import json
import shutil
import signal

import grpc
import pytest

import flashvec
from harness import BINARY, generate_dataset, run_command, wait_until
from harness.command import ENVIRONMENT
from harness.etcd_data import restart_etcd_empty, restart_etcd_from_snapshot, save_etcd_snapshot
from harness.node_copies import start_as_node1, start_copy
from harness.served_index import ServedIndex
from serving_faults.proxied_cluster import ProxiedCluster
from test_control_outage import fill_etcd, free_etcd_space

OPTIONS = {"workers": 1, "drives_per_node": 1, "settings": {"node.lease_ttl_s": 2}}


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), 2000, dimension=16)


def test_copy_of_one_of_two_nodes_votes_only_after_the_original_has_stopped(tmp_path, dataset):
    with ProxiedCluster(tmp_path, nodes=2, **OPTIONS) as cluster:
        index = ServedIndex(cluster, dataset)
        index.build_version()
        with cluster.disconnect_etcd("node1"):
            index.wait_for_node_state("node1", "DOWN")
            name = start_copy(cluster, 2)
            wait_until(lambda: index.get_node("node1").pid == cluster.get_pid(name))
            index.wait_for_node_state("node1", "READY")
            assert index.check_queries(name) == 1
            with pytest.raises(flashvec.FailedPreconditionError, match="remove-node node1"):
                index.admin.deny_ids(index.name, [0])
            cluster.kill("node1")
        cluster.kill(name)
        cluster.restart(name, wait=False)
        wait_until(lambda: index.get_node("node1").pid == cluster.get_pid(name))
        index.wait_for_node_state("node1", "READY")
        assert index.admin.deny_ids(index.name, [0]).denied_id_count == 1


def test_copy_of_one_of_three_nodes_ends_the_lease_of_the_original(tmp_path, dataset):
    with ProxiedCluster(tmp_path, nodes=3, **OPTIONS) as cluster:
        index = ServedIndex(cluster, dataset)
        index.build_version()
        with cluster.disconnect_etcd("node1"):
            index.wait_for_node_state("node1", "DOWN")
            name = start_copy(cluster, 3)
            wait_until(lambda: index.get_node("node1").pid == cluster.get_pid(name))
            cluster.kill(name)
            cluster.restart(name, wait=False)
            wait_until(lambda: index.get_node("node1").pid == cluster.get_pid(name))
            index.wait_for_node_state("node1", "READY")
            index.admin.deny_ids(index.name, [0])
            assert not is_serving(cluster, "node1")
        wait_until(lambda: "has taken over node.id node1" in cluster.read_log("node1"))
        assert index.get_node("node1").pid == cluster.get_pid(name)
        # The copy is now needed for the majority.
        cluster.kill("node2")
        assert index.admin.deny_ids(index.name, [1]).denied_id_count == 2


def test_removed_process_never_serves_again_beside_its_replacement(start_cluster, dataset):
    cluster = start_cluster(nodes=3, **OPTIONS)
    index = ServedIndex(cluster, dataset)
    index.build_version()
    cluster.start(nodes=4, only=["node0"])
    cluster.pause("node1")
    wait_until(lambda: cluster.run("remove-node", "node1", check=False).returncode == 0)
    start_as_node1(cluster, "node3")
    wait_until(lambda: len(index.admin.get_status().nodes) == 3)
    index.wait_for_node_state("node1", "READY")
    cluster.resume("node1")
    wait_until(lambda: "has taken over node.id node1" in cluster.read_log("node1"), timeout=60)
    # Either of two members serves alone.
    cluster.kill("node2", signal.SIGTERM)
    cluster.run("remove-node", "node2")
    index.admin.deny_ids(index.name, [0])
    assert index.get_node("node1").pid == cluster.get_pid("node3")
    assert not is_serving(cluster, "node1")


def test_copy_does_not_vote_after_a_restore_of_an_empty_etcd(start_cluster):
    cluster = start_cluster(nodes=2, **OPTIONS)
    address = cluster.read_config("node1")["node"]["grpc_address"].encode()
    wait_until(lambda: address in read_cluster_record(cluster))
    # An acknowledgement shows that the nodes have that record.
    cluster.run("drain", "node0", cancel=True)
    cluster.start(nodes=3, only=["node0"])
    cluster.pause("node1")
    restart_etcd_empty(cluster)
    cluster.get_status()
    shutil.copytree(cluster.directory / "node1/state", cluster.directory / "node2/state")
    start_as_node1(cluster, "node2")
    wait_until(lambda: "node.id node1 belongs to" in cluster.read_log("node2"), timeout=60)
    assert "node node1 did not answer" in cluster.run_failing("drain", "node0", cancel=True)
    cluster.kill("node2", signal.SIGTERM)
    assert "--force" in cluster.run_failing("remove-node", "node1")
    cluster.run("remove-node", "node1", force=True)
    wait_until(lambda: address not in read_cluster_record(cluster))
    cluster.restart("node2", wait=False)
    wait_until(lambda: [node["state"] for node in cluster.get_status()["nodes"]] == ["ready"] * 2)
    cluster.resume("node1")
    wait_until(lambda: "has taken over node.id node1" in cluster.read_log("node1"), timeout=60)


def test_copy_that_starts_while_etcd_is_empty_acknowledges_no_denial(start_cluster, dataset):
    cluster = start_cluster(nodes=2, **OPTIONS)
    ServedIndex(cluster, dataset).build_version()
    cluster.start(nodes=3, only=["node0"])
    cluster.kill("controller0")
    # With two members, its lease outlasts the pause.
    cluster.pause("node1")
    restart_etcd_empty(cluster)
    shutil.copytree(cluster.directory / "node1/state", cluster.directory / "node2/state")
    start_as_node1(cluster, "node2")
    command = ("get", "/flashvec/", "--prefix", "--keys-only")
    wait_until(lambda: "node1" in cluster.run_etcdctl(*command, check=False).stdout)
    cluster.restart("controller0")
    assert "remove-node node1 --force" in cluster.run_failing("deny", "items", 0)
    # The original still has the vote.
    cluster.resume("node1")
    wait_until(lambda: "node.id node1 is in use" in cluster.read_log("node2"))
    cluster.run("deny", "items", 0)


@pytest.fixture
def full_etcd_cluster(start_cluster, dataset, monkeypatch):
    """node1 has shut down, node2 has a copy of its state directory, and etcd is full."""
    monkeypatch.setitem(ENVIRONMENT, "ETCD_QUOTA_BACKEND_BYTES", str(8 << 20))
    cluster = start_cluster(nodes=2, **OPTIONS)
    ServedIndex(cluster, dataset).build_version()
    cluster.start(nodes=3, only=["node0"])
    cluster.kill("node1", signal.SIGTERM)
    shutil.copytree(cluster.directory / "node1/state", cluster.directory / "node2/state")
    fill_etcd(cluster)
    return cluster


def restart_node1_until_leased(cluster):
    log_size = len(cluster.read_log("node1"))
    cluster.restart("node1", wait=False)
    wait_until(lambda: "holds a serving lease" in cluster.read_log("node1")[log_size:])


def start_copy_until_vote_is_decided(cluster):
    start_as_node1(cluster, "node2")
    messages = ("node.id node1 belongs to", "holds a serving lease")
    wait_until(lambda: any(message in cluster.read_log("node2") for message in messages))


def test_copy_gets_no_vote_beside_a_restart_that_a_full_etcd_did_not_record(full_etcd_cluster):
    cluster = full_etcd_cluster
    restart_node1_until_leased(cluster)
    # With two members, its lease outlasts the pause.
    cluster.pause("node1")
    start_copy_until_vote_is_decided(cluster)
    free_etcd_space(cluster)
    wait_until(lambda: len(cluster.get_status()["nodes"]) == 2)
    assert "node1" in cluster.run_failing("deny", "items", 0)
    cluster.resume("node1")
    wait_until(lambda: "node.id node1 is in use" in cluster.read_log("node2"))
    wait_until(lambda: cluster.run("deny", "items", 0, check=False).returncode == 0)


def test_copy_that_starts_first_while_etcd_is_full_holds_no_lease(full_etcd_cluster):
    cluster = full_etcd_cluster
    start_copy_until_vote_is_decided(cluster)
    restart_node1_until_leased(cluster)
    assert not is_serving(cluster, "node2")
    cluster.kill("node1")
    restart_node1_until_leased(cluster)


def test_replacement_that_starts_while_etcd_is_full_votes_after_a_forced_removal(full_etcd_cluster):
    cluster = full_etcd_cluster
    start_copy_until_vote_is_decided(cluster)
    free_etcd_space(cluster)
    wait_until(lambda: [node["state"] for node in cluster.get_status()["nodes"]] == ["ready"] * 2)
    assert "remove-node node1 --force" in cluster.run_failing("deny", "items", 0)
    cluster.run("remove-node", "node1", force=True)
    cluster.run("deny", "items", 0)


def test_copy_gets_no_vote_from_a_shutdown_in_an_etcd_snapshot(start_cluster):
    cluster = start_cluster(nodes=2, **OPTIONS)
    cluster.start(nodes=3, only=["node0"])
    cluster.kill("node1", signal.SIGTERM)
    save_etcd_snapshot(cluster)
    shutil.copytree(cluster.directory / "node1/state", cluster.directory / "node2/state")
    cluster.restart("node1")
    cluster.run("drain", "node0", cancel=True)
    cluster.pause("node1")
    restart_etcd_from_snapshot(cluster)
    start_as_node1(cluster, "node2")
    wait_until(lambda: "node.id node1 belongs to" in cluster.read_log("node2"))
    assert "node node1 did not answer" in cluster.run_failing("drain", "node0", cancel=True)


def test_remove_node_does_not_trust_a_shutdown_in_an_etcd_snapshot(start_cluster):
    settings = {"node.lease_ttl_s": 2, "controller.leader_ttl_s": 2}
    cluster = start_cluster(nodes=2, workers=0, drives_per_node=1, settings=settings)
    for name in ("node1", "controller0"):
        cluster.kill(name, signal.SIGTERM)
    save_etcd_snapshot(cluster)
    log_size = len(cluster.read_log("node1"))
    cluster.restart("node1", wait=False)
    wait_until(lambda: "holds a serving lease" in cluster.read_log("node1")[log_size:])
    # With two members, its lease outlasts the pause.
    cluster.pause("node1")
    restart_etcd_from_snapshot(cluster)
    cluster.restart("controller0", wait=False)
    wait_until(lambda: cluster.run("status", check=False).returncode == 0)
    assert "shutdown precedes the leader's term" in cluster.run_failing("remove-node", "node1")
    cluster.kill("node1")
    cluster.run("remove-node", "node1", force=True)


def test_removed_process_does_not_take_its_id_back_after_a_snapshot(start_cluster):
    cluster = start_cluster(nodes=3, **OPTIONS)
    cluster.start(nodes=4, only=["node0"])
    save_etcd_snapshot(cluster)
    cluster.kill("node1", signal.SIGTERM)
    cluster.restart("node1")
    cluster.pause("node1")
    restart_etcd_from_snapshot(cluster)
    wait_until(lambda: cluster.run("remove-node", "node1", check=False).returncode == 0)
    start_as_node1(cluster, "node3")
    wait_until(lambda: "holds a serving lease" in cluster.read_log("node3"))
    cluster.resume("node1")
    wait_until(lambda: "has taken over" in cluster.read_log("node1") + cluster.read_log("node3"))
    assert "has taken over" not in cluster.read_log("node3")


@pytest.mark.parametrize("has_shut_down", [True, False])
def test_late_node_joins_a_cluster_that_has_moved_to_new_hosts(
    start_cluster, tmp_path, has_shut_down
):
    cluster = start_cluster(nodes=2, **OPTIONS)
    cluster.stop()
    # Another PID namespace stands for the old hosts, and its end kills the remaining processes.
    # The delay covers a periodic update of the cluster record.
    script = '"$0" cluster up --directory "$1" && sleep 6'
    if has_shut_down:
        script += ' && "$0" cluster down --directory "$1"'
    unshare = ("unshare", "--map-root-user", "--pid", "--mount-proc", "--kill-child")
    run_command(*unshare, "sh", "-c", script, BINARY, cluster.directory)
    shutil.rmtree(cluster.directory / "etcd0/data")
    for name in ("node0", "node1"):
        state_directory = cluster.directory / name / "state"
        shutil.copytree(state_directory.rename(tmp_path / name), state_directory)
    cluster.restart("etcd0", "controller0", "node0")
    cluster.restart("node1")
    assert is_serving(cluster, "node1")
    if not has_shut_down:
        for name in ("node0", "node1"):
            message = cluster.run_failing("drain", "node0", cancel=True)
            assert f"remove-node {name} --force" in message
            cluster.run("remove-node", name, force=True)
    cluster.run("drain", "node0", cancel=True)


def read_cluster_record(cluster):
    output = cluster.run_etcdctl("get", "/flashvec/serving/cluster", "-w=json").stdout
    return base64.b64decode(json.loads(output)["kvs"][0]["value"])


def is_serving(cluster, name):
    address = cluster.read_config(name)["node"]["grpc_address"]
    with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
        # A HealthCheckResponse with the status SERVING.
        return channel.unary_unary("/grpc.health.v1.Health/Check")(b"", timeout=60) == b"\x08\x01"


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_node_can_be_removed_without_drain_after_another_was_lost(
    start_cluster, dataset, stop_signal
):
    cluster = start_cluster(nodes=3, **OPTIONS)
    index = ServedIndex(cluster, dataset)
    index.build_version()
    cluster.kill("node2")
    cluster.kill("node1", stop_signal)
    index.wait_for_node_state("node1", "DOWN")
    cluster.run("remove-node", "node1", force=stop_signal == signal.SIGKILL)
    assert index.admin.deny_ids(index.name, [0]).denied_id_count == 1
    cluster.restart("node2")
    index.wait_for_node_state("node2", "READY")


def test_etcd_snapshot_does_not_bring_back_a_removed_node(start_cluster):
    cluster = start_cluster(nodes=3, **OPTIONS)
    save_etcd_snapshot(cluster)
    cluster.kill("node2", signal.SIGTERM)
    cluster.run("remove-node", "node2")
    wait_until(lambda: b"node2" not in read_cluster_record(cluster))
    restart_etcd_from_snapshot(cluster)
    assert [node["id"] for node in cluster.get_status()["nodes"]] == ["node0", "node1"]
