"""Replicas, build sizes and leadership count only the processes that can do their part."""

import contextlib
import signal
import time

import pytest

import flashvec
from build_faults.stored_version import parse_message
from harness import generate_dataset, wait_until
from harness.evicted_nodes import return_evicted_nodes
from harness.served_index import ServedIndex
from serving_faults.proxied_cluster import ProxiedCluster
from test_node_replacement import read_cluster_record

SETTINGS = {"node.lease_ttl_s": 2, "controller.leader_ttl_s": 2}
OPTIONS = {"workers": 1, "drives_per_node": 1}


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), 4000, dimension=16)


def list_assigned_nodes(index):
    return {name for shard in index.get_served_shards() for name in shard.assigned_nodes}


def advertise_wrong_host(cluster, node_name):
    """The node listens only on 127.0.0.1."""
    path = cluster.directory / node_name / "config.toml"
    path.write_text(path.read_text().replace("[node]", "[node]\nadvertised_host = '127.0.0.2'"))


def test_member_that_restarts_unreachable_is_never_ready(start_cluster, dataset):
    cluster = start_cluster(nodes=3, settings=SETTINGS, **OPTIONS)
    index = ServedIndex(cluster, dataset)
    index.build_version()
    cluster.kill("node2", signal.SIGTERM)
    advertise_wrong_host(cluster, "node2")
    log_size = len(cluster.read_log("node2"))
    cluster.restart("node2", wait=False)
    wait_until(lambda: "holds a serving lease" in cluster.read_log("node2")[log_size:])
    assert index.build_version() == index.check_queries("node0")
    node = index.get_node("node2")
    assert node.ready_shard_count == 0
    assert "does not answer the controller" in node.errors[0]


def test_added_nodes_that_cannot_be_reached_get_no_replica(start_cluster, dataset):
    cluster = start_cluster(nodes=3, settings=SETTINGS, **OPTIONS)
    index = ServedIndex(cluster, dataset)
    index.build_version()
    added_nodes = ["node3", "node4", "node5"]
    cluster.start(nodes=6, only=["node0"])
    for name in added_nodes:
        advertise_wrong_host(cluster, name)
    cluster.restart(*added_nodes, wait=False)
    wait_until(lambda: len(index.admin.get_status().nodes) == 6)

    version = index.build_version()
    assert list_assigned_nodes(index) == {"node0", "node1", "node2"}
    assert index.check_queries("node0") == version
    index.wait_for_node_state("node3", "DOWN")
    assert "does not answer the controller at 127.0.0.2" in index.get_node("node3").errors[0]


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
    index.wait_for_node_state("node3", "LOADING")
    wait_until(lambda: "cannot connect" in str(index.get_node("node3").errors))


def test_replaced_node_restores_the_majority_when_it_returns(start_cluster, dataset):
    settings = SETTINGS | {"controller.node_replacement_delay_s": 8}
    cluster = start_cluster(nodes=3, settings=settings, **OPTIONS)
    index = ServedIndex(cluster, dataset)
    index.build_version()
    cluster.kill("node2")
    wait_until(lambda: "node2" not in list_assigned_nodes(index))
    index.admin.deny_ids(index.name, [0])
    cluster.kill("node1")
    cluster.restart("node2")
    index.admin.deny_ids(index.name, [1])
    assert index.check_queries("node2") == 1


@pytest.mark.parametrize("have_stopped", [True, False])
def test_two_evicted_nodes_of_five_serve_when_they_return(start_cluster, dataset, have_stopped):
    index = return_evicted_nodes(start_cluster, dataset, have_stopped)
    for name in ("node3", "node4"):
        index.wait_for_node_state(name, "READY")
        assert index.check_queries(name) == 1
    if not have_stopped:
        assert "nodes node1, node2 did not" in index.cluster.run_failing("deny", index.name, 1)
        index.cluster.run("remove-node", "node1", force=True)
        index.cluster.run("remove-node", "node2", force=True)
    assert index.admin.deny_ids(index.name, [1]).denied_id_count == 2


def start_cluster_and_evict_node2(start_cluster, dataset, **wait_options):
    settings = SETTINGS | {"controller.node_replacement_delay_s": 8}
    cluster = start_cluster(nodes=3, replicas=3, settings=settings, **OPTIONS)
    index = ServedIndex(cluster, dataset)
    index.build_version()
    log_size = len(cluster.read_log("controller0"))
    cluster.kill("node2")
    line = "on nodes node0, node1\n"
    wait_until(lambda: line in cluster.read_log("controller0")[log_size:], 60, **wait_options)
    return cluster, index


def test_last_node_serves_without_a_controller_long_after_the_first_was_lost(
    start_cluster, dataset
):
    cluster, index = start_cluster_and_evict_node2(start_cluster, dataset)
    index.admin.deny_ids(index.name, [0])
    for name in ("controller0", "node1"):
        cluster.kill(name)
    # Longer than a serving lease.
    time.sleep(6)
    assert index.check_queries("node0") == 1


def test_controller_reports_only_a_finished_eviction(start_cluster, dataset):
    cluster, index = start_cluster_and_evict_node2(start_cluster, dataset, poll_interval=0.001)
    for name in ("controller0", "node1"):
        cluster.kill(name)
    # Longer than a serving lease. Before the eviction has finished, node0 needs a second node.
    time.sleep(6)
    assert index.check_queries("node0") == 1


def test_node_can_be_retired_after_another_was_lost(start_cluster, dataset):
    settings = SETTINGS | {"controller.node_replacement_delay_s": 8}
    cluster = start_cluster(nodes=3, settings=settings, replicas=1, **OPTIONS)
    index = ServedIndex(cluster, dataset)
    index.build_version()
    log_size = len(cluster.read_log("controller0"))
    cluster.kill("node2")
    wait_until(lambda: "node2" not in list_assigned_nodes(index))
    cluster.run("drain", "node1")
    wait_until(lambda: "on nodes node0, node1\n" in cluster.read_log("controller0")[log_size:], 30)
    index.admin.deny_ids(index.name, [0])
    cluster.kill("node1", signal.SIGTERM)
    cluster.run("remove-node", "node1")
    assert index.admin.deny_ids(index.name, [1]).denied_id_count == 2


def test_replacement_delay_continues_across_changes_of_leader(start_cluster, dataset):
    settings = SETTINGS | {"controller.node_replacement_delay_s": 10}
    cluster = start_cluster(nodes=3, settings=settings, **OPTIONS)
    index = ServedIndex(cluster, dataset)
    index.build_version()
    cluster.kill("node2")

    def is_replaced_in_short_term():
        cluster.kill("controller0", signal.SIGTERM)
        cluster.restart("controller0")
        with contextlib.suppress(AssertionError):
            return wait_until(lambda: "node2" not in list_assigned_nodes(index), timeout=4)

    wait_until(is_replaced_in_short_term, timeout=90)


def test_standby_replaces_a_leader_that_is_cut_off_from_the_store(tmp_path, dataset):
    with ProxiedCluster(tmp_path, controllers=2, **OPTIONS) as cluster:
        index = ServedIndex(cluster, dataset)
        index.build_version()

        def is_leader(name):
            address = cluster.read_config(name)["controller"]["address"]
            with (
                contextlib.suppress(flashvec.UnavailableError),
                flashvec.AdminClient(address, failover_timeout=0) as admin,
            ):
                return bool(admin.get_status().nodes)
            return False

        standby, leader = sorted(cluster.list_processes("controller"), key=is_leader)
        with cluster.disconnect_store(leader):
            wait_until(lambda: is_leader(standby), timeout=90)
            assert index.admin.deny_ids(index.name, [0]).denied_id_count == 1


def test_new_version_has_two_replicas_during_a_refused_drain(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, workers=1, drives_per_node=1)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()
    cluster.kill("node1")
    index.wait_for_node_state("node1", "DOWN")
    cluster.run("drain", "node2", detach=True)
    index.build_version()
    if any(len(shard.assigned_nodes) < 2 for shard in index.get_served_shards()):
        pytest.fail("a served shard has fewer than controller.replicas = 2 replicas")
    assert all(len(shard.ready_nodes) == 2 for shard in index.get_served_shards())
    cluster.restart("node1", wait=False)
    index.wait_for_node_state("node2", "DRAINED")
    assert list_assigned_nodes(index) == {"node0", "node1"}


@pytest.mark.parametrize("is_leader_change_early", [False, True])
def test_replicas_stay_after_a_change_of_leader_during_a_total_outage(
    start_cluster, tmp_path, is_leader_change_early
):
    delay_s = 20
    settings = {"node.lease_ttl_s": 2, "controller.node_replacement_delay_s": delay_s}
    cluster = start_cluster(nodes=3, workers=1, drives_per_node=1, settings=settings)
    index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
    index.build_version()

    def has_replica_on_node2():
        return any("node2" in shard.assigned_nodes for shard in index.get_served_shards())

    def read_down_seconds():
        return parse_message("flashvec.pb.ClusterRecord", read_cluster_record(cluster)).down_seconds

    def restart_controller():
        # After SIGTERM, the next term starts without waiting for `controller.leader_ttl_s`.
        cluster.kill("controller0", signal.SIGTERM if is_leader_change_early else signal.SIGKILL)
        cluster.restart("controller0", wait=False)

    assert has_replica_on_node2()
    for name in ("node0", "node1", "node2"):
        cluster.kill(name)
    wait_until(lambda: "node2" in read_down_seconds())
    if is_leader_change_early:
        restart_controller()
    # The duration of the outage.
    time.sleep(1.2 * delay_s)
    if not is_leader_change_early:
        restart_controller()
    cluster.restart("node0", "node1", wait=False)
    wait_until(lambda: cluster.run("status", check=False).returncode == 0)
    for name in ("node0", "node1"):
        index.wait_for_node_state(name, "READY")
    deadline = time.monotonic() + delay_s / 2
    # A further leader would start from this value.
    wait_until(lambda: read_down_seconds()["node2"] > 0)
    assert read_down_seconds()["node2"] < delay_s
    wait_until(lambda: not has_replica_on_node2() or time.monotonic() > deadline)
    if not has_replica_on_node2():
        pytest.fail("node2 was replaced within node_replacement_delay_s of the first node's return")
