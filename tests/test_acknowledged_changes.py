"""An acknowledged command is never lost, repeated or ignored, and serving stays available."""

import contextlib
import shutil
import signal
import time

import grpc
import numpy as np
import pytest

import flashvec
from flashvec.v1 import admin_service_pb2 as admin_pb
from harness import generate_dataset, run_command, wait_until
from harness.command import make_command
from harness.served_index import ID_STRIDE, K, QueryLoad, ServedIndex
from serving_faults.proxied_cluster import ProxiedCluster

# kLeaseDuration in src/catalog/replication/lease_clock.h.
SERVING_LEASE_SECONDS = 4
SETTINGS = {"node.lease_ttl_s": 2, "controller.leader_ttl_s": 2, "etcd.request_timeout_s": 1}
UNSHARE_COMMAND = ("unshare", "--map-root-user", "--mount")
ROW_COUNT = 2000
# The even rows of each version, so that every answer without the denial has some.
DENIED_IDS = [
    version * ID_STRIDE + row for version in range(1, 5) for row in range(0, ROW_COUNT, 2)
]
# A serialized grpc.health.v1.HealthCheckResponse.
SERVING_RESPONSE = b"\x08\x01"


class ProbedIndex(ServedIndex):
    """Observes each node through new clients, which remember no epoch.

    A state is a pair of the version that answers and whether DENIED_IDS are omitted.
    """

    def read_state(self, node_name, query_index=0):
        """Returns None if the node does not answer."""
        with flashvec.Client(self._get_address(node_name), discover_nodes=False) as client:
            try:
                result = client.search(self.name, self.queries[query_index], K, timeout=1)
            except (flashvec.UnavailableError, flashvec.DeadlineExceededError):
                return None
        assert set(result.ids // ID_STRIDE) == {result.version}
        return result.version, not np.isin(result.ids, DENIED_IDS).any()

    def answers_all_queries(self, node_name):
        return all(self.read_state(node_name, index) for index in range(len(self.queries)))

    def is_healthy(self, node_name):
        options = [("grpc.enable_http_proxy", 0)]
        with grpc.insecure_channel(self._get_address(node_name), options) as channel:
            call = channel.unary_unary("/grpc.health.v1.Health/Check").future(b"", timeout=60)
            return call.exception() is None and call.result() == SERVING_RESPONSE

    def check_state(self, expected_state, node_names=None):
        """Fails on an answer from another state. Returns whether every node answered."""
        node_names = node_names or self.cluster.list_processes("node")
        states = {name: self.read_state(name) for name in node_names}
        assert set(states.values()) <= {expected_state, None}, f"{states}, not {expected_state}"
        return None not in states.values()

    def wait_for_state(self, expected_state, node_names=None):
        """Until they answer from `expected_state`, the nodes may only refuse."""
        node_names = node_names or self.cluster.list_processes("node")
        wait_until(lambda: self.check_state(expected_state, node_names))
        wait_until(lambda: all(map(self.is_healthy, node_names)))

    def deny_and_roll_back(self):
        """Returns the acknowledged state."""
        self.admin.deny_ids(self.name, DENIED_IDS)
        self.admin.rollback(self.name)
        return 1, True

    def try_command(self, method_name, *arguments, controller_name="controller0"):
        """Calls an AdminClient method without retries, and returns its error message or None."""
        address = self.cluster.read_config(controller_name)["controller"]["address"]
        with flashvec.AdminClient(address, failover_timeout=0) as admin:
            try:
                getattr(admin, method_name)(self.name, *arguments)
            except flashvec.FlashvecError as error:
                return f"{error.code}: {error}"
        return None

    def _get_address(self, node_name):
        return self.cluster.read_config(node_name)["node"]["grpc_address"]


def repeat_past_lease_expiry(check):
    deadline = time.monotonic() + SERVING_LEASE_SECONDS + 0.5
    while time.monotonic() < deadline:
        check()
        time.sleep(0.05)
    check()


def corrupt_newest_object(cluster, prefix):
    """Inverts one bit, and returns the object's key."""
    key = cluster.find_newest_object(prefix)
    contents = bytearray(cluster.store.open_input_stream(key).read())
    contents[len(contents) // 2] ^= 1
    with cluster.store.open_output_stream(key) as output:
        output.write(contents)
    return key


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), ROW_COUNT, dimension=16)


@pytest.fixture
def start_index(dataset, tmp_path):
    """Starts a cluster that serves version 2, with version 1 on standby."""
    with contextlib.ExitStack() as stack:

        def start_index(nodes=3, **options):
            options = {"workers": 1, "drives_per_node": 1, "settings": SETTINGS, **options}
            cluster = stack.enter_context(ProxiedCluster(tmp_path, nodes=nodes, **options))
            index = ProbedIndex(cluster, dataset)
            for _ in range(2):
                index.wait_for_state((index.build_version(), False))
            return index

        yield start_index


def test_commands_succeed_and_apply_while_a_node_is_cut_off_from_etcd(start_index):
    index = start_index()
    with index.cluster.disconnect_etcd("node2"):
        for arguments, state in (
            (("deny", index.name, *DENIED_IDS), (2, True)),
            (("rollback", index.name), (1, True)),
            (("publish", index.name, 2), (2, True)),
        ):
            index.cluster.run(*arguments)
            index.check_state(state, ["node2"])
            index.wait_for_state(state, ["node0", "node1"])
        index.admin.release(index.name)
        state = (index.build_version(), True)
        # A load balancer relies on the health check.
        wait_until(lambda: index.answers_all_queries("node2") == index.is_healthy("node2"))
    index.wait_for_state(state)


def test_commands_do_not_wait_for_a_node_that_cannot_load_its_shards(start_index):
    index = start_index(settings=SETTINGS | {"controller.publication_straggler_timeout_s": 3600})
    cluster = index.cluster
    with cluster.disconnect_store("node2"):
        cluster.kill("node2")
        cluster.restart("node2", wait=False)
        index.wait_for_node_state("node2", "LOADING")
        index.check_state(index.deny_and_roll_back())
        assert cluster.spawn("publish", index.name, 2).wait(timeout=120) == 0
        index.wait_for_state((2, True), ["node0", "node1"])
    index.wait_for_state((2, True))


def test_switches_succeed_in_a_new_term_while_store_requests_hang(start_index):
    index = start_index(settings=SETTINGS | {"store.s3_timeout_s": 600})
    with index.cluster.disconnect_store():
        index.admin.publish(index.name, 1)
        with index.cluster.disconnect_etcd("controller0"):
            wait_until(lambda: "leader" in (index.try_command("get_index") or ""))
        index.admin.rollback(index.name)
        index.wait_for_state((2, False))
        assert index.cluster.spawn("publish", index.name, 1).wait(timeout=120) == 0
        index.wait_for_state((1, False))


def test_commands_succeed_while_two_of_five_nodes_are_down(start_index):
    index = start_index(nodes=5, replicas=3)
    live_nodes = ["node0", "node1", "node2"]
    with QueryLoad(index, live_nodes):
        index.cluster.kill("node3")
        index.cluster.pause("node4")
        index.wait_for_state(index.deny_and_roll_back(), live_nodes)
        index.admin.publish(index.name, 2)
        index.cluster.resume("node4")
        index.wait_for_state((2, True), ["node4", *live_nodes])


@pytest.mark.parametrize("is_restarted", [False, True], ids=["resumed", "restarted"])
def test_node_that_missed_commands_refuses_until_it_has_caught_up(start_index, is_restarted):
    index = start_index(replicas=3)
    cluster, peers = index.cluster, ("node0", "node1")
    cluster.save_etcd_disks()
    with contextlib.ExitStack() as partition:
        partition.enter_context(cluster.disconnect_etcd("node2"))
        cluster.pause("node2")
        state = index.deny_and_roll_back()
        cluster.kill("controller0")
        for name in peers:
            cluster.pause(name)
        if is_restarted:
            cluster.kill("node2")
            cluster.restore_etcd_disks()
            partition.close()
            cluster.restart("etcd0", "node2", wait=False)
        else:
            cluster.resume("node2")
        repeat_past_lease_expiry(lambda: index.check_state(state, ["node2"]))
        assert index.read_state("node2") is None
        assert not index.is_healthy("node2")
    for name in peers:
        cluster.resume(name)
    cluster.restart("controller0", wait=False)
    index.wait_for_state(state)


@pytest.mark.parametrize(
    ("command", "new_state"),
    [(("deny_ids", DENIED_IDS), (2, True)), (("rollback",), (1, False))],
    ids=["deny", "rollback"],
)
def test_command_fails_and_serving_continues_with_one_of_two_nodes(start_index, command, new_state):
    index = start_index(nodes=2)
    with QueryLoad(index, ["node0"]):
        index.cluster.pause("node1")
        error = index.try_command(*command)
        assert error and "node1" in error
        allowed_states = {(2, False), new_state} if "unknown" in error else {(2, False)}
        assert wait_until(lambda: index.read_state("node0")) in allowed_states
        index.cluster.resume("node1")
        # Any acknowledged command also settles the outcome of the failed one.
        index.admin.deny_ids(index.name, [0])
        state = wait_until(lambda: index.read_state("node1"))
        assert state in allowed_states
        index.wait_for_state(state)


@pytest.mark.parametrize("node_count", [2, 3])
def test_nodes_serve_without_etcd_controller_store_and_one_node(start_index, node_count):
    index = start_index(nodes=node_count)
    cluster = index.cluster
    with QueryLoad(index, cluster.list_processes("node")[1:]) as load, cluster.disconnect_store():
        cluster.kill_processes("controller", "etcd")
        repeat_past_lease_expiry(lambda: load.wait_for_answers(2))
        cluster.kill("node0")
        repeat_past_lease_expiry(lambda: load.wait_for_answers(2))


@pytest.mark.parametrize(
    ("command", "restarted_roles"),
    [(("rollback", "items"), ("controller", "node")), (("publish", "items", 1), ("controller",))],
    ids=["rollback_and_node_restart", "publish"],
)
def test_switch_without_the_store_survives_the_loss_of_etcd(start_index, command, restarted_roles):
    index = start_index()
    cluster = index.cluster
    with cluster.disconnect_store():
        cluster.run(*command)
        cluster.kill_processes(*restarted_roles)
        cluster.wipe_etcd_disks()
    cluster.start(timeout_s=0)
    index.wait_for_state((1, False))
    index.admin.deny_ids(index.name, DENIED_IDS)
    index.wait_for_state((1, True))


@pytest.mark.parametrize("has_empty_member", [False, True], ids=["old_disk", "empty_member"])
def test_restarted_nodes_do_not_serve_an_old_catalog_from_etcd(start_index, has_empty_member):
    index = start_index(etcd_members=3 if has_empty_member else 1)
    cluster = index.cluster
    if has_empty_member:
        cluster.kill("etcd0")
    else:
        cluster.save_etcd_disks()
    state = index.deny_and_roll_back()
    cluster.kill_processes("controller", "node", "etcd")
    if has_empty_member:
        # It forms a quorum with etcd0, which lacks the commands.
        shutil.rmtree(cluster.directory / "etcd1" / "data")
        cluster.restart("etcd1", wait=False)
    else:
        cluster.restore_etcd_disks()
    cluster.restart("etcd0", wait=False)
    wait_until(lambda: cluster.run_etcdctl("get", "key", check=False).returncode == 0)
    cluster.restart(*cluster.list_processes("node"), wait=False)
    repeat_past_lease_expiry(lambda: index.check_state(state))
    cluster.restart("controller0", wait=False)
    index.wait_for_state(state)


def test_retry_of_a_publication_after_a_failover_does_not_undo_a_rollback(start_index):
    index = start_index(controllers=2)
    cluster = index.cluster
    version = index.build_version(publish=False)
    leader = "controller1" if index.try_command("get_index") else "controller0"
    with contextlib.ExitStack() as partition:
        with cluster.disconnect_store(*cluster.list_processes("node")):
            publication = cluster.spawn("publish", index.name, version)
            wait_until(lambda: index.get_version_states()[version] == "LOADING")
            # Delays the retry until after the rollback.
            publication.send_signal(signal.SIGSTOP)
            partition.enter_context(cluster.disconnect_etcd(leader))
        wait_until(lambda: index.get_version_states()[version] == "SERVING")
        index.admin.rollback(index.name)
        publication.send_signal(signal.SIGCONT)
        _, error_output = publication.communicate(timeout=120)
    assert publication.returncode == 0, error_output
    index.wait_for_state((2, False))


def test_request_ids_apply_once_also_after_the_loss_of_etcd(start_index):
    index = start_index()
    cluster = index.cluster

    def run_commands():
        cluster.run("deny", index.name, *DENIED_IDS, request_id="first")
        cluster.run("rollback", index.name, request_id="second")

    run_commands()
    index.wait_for_state((1, True))
    index.admin.allow_ids(index.name, DENIED_IDS)
    index.admin.publish(index.name, 2)
    cluster.kill("controller0")
    cluster.wipe_etcd_disks()
    cluster.start()
    run_commands()
    index.wait_for_state((2, False))


@pytest.mark.parametrize("has_node_state", [True, False], ids=["intact_nodes", "wiped_nodes"])
def test_corrupt_newest_backup_does_not_shrink_the_denylist(start_index, has_node_state):
    index = start_index()
    cluster = index.cluster
    index.admin.deny_ids(index.name, [0])
    index.admin.deny_ids(index.name, DENIED_IDS)
    cluster.kill_processes("controller", "node")
    cluster.wipe_etcd_disks()
    backup_key = corrupt_newest_object(cluster, "catalog/indexes/items")

    if has_node_state:
        cluster.start(timeout_s=0)
        assert index.admin.get_index(index.name).denied_id_count == len(DENIED_IDS) + 1
        index.wait_for_state((2, True))
        return

    def is_backup_reported():
        error = index.try_command("get_index")
        assert error, "the controller has restored an older backup"
        return backup_key in error

    for name in cluster.list_processes("node"):
        shutil.rmtree(cluster.directory / name / "state")
    cluster.start(timeout_s=0)
    wait_until(is_backup_reported)
    repeat_past_lease_expiry(lambda: index.check_state((2, True)))


def test_denial_while_nodes_are_cut_off_from_the_store_causes_no_outage(start_index):
    index = start_index()
    node_names = index.cluster.list_processes("node")
    with QueryLoad(index, node_names) as load, index.cluster.disconnect_store(*node_names):
        error = index.try_command("deny_ids", DENIED_IDS)
        load.wait_for_answers(2)
        assert error is None or any(name in error for name in node_names)
        if error is None:
            index.check_state((2, True))
    if error is None or "unknown" not in error:
        index.admin.deny_ids(index.name, [0])
        index.wait_for_state((2, error is None))


def test_node_with_full_drives_does_not_block_a_publication(start_index, tmp_path):
    if run_command(*UNSHARE_COMMAND, "true", check=False).returncode != 0:
        pytest.skip("needs user and mount namespaces")
    index = start_index(drive_directory=tmp_path / "drives")
    # A fourth node has its sparse drive on a file system of one page.
    (tmp_path / "drives/node3").mkdir()
    script = 'mount -t tmpfs -o size=4k none "$0" && exec "$@"'
    command = make_command("cluster", "up", directory=tmp_path, nodes=4, timeout_s=0)
    run_command(*UNSHARE_COMMAND, "sh", "-c", script, tmp_path / "drives/node3", *command)
    wait_until(lambda: len(index.admin.get_status().nodes) == 4)
    version = index.build_version()
    assert "No space left" in index.cluster.read_log("node3")
    index.check_state((version, False))
    index.wait_for_state((version, False), ["node0", "node1", "node2"])


@pytest.mark.parametrize("node_count", [4, 5])
def test_rollback_to_a_version_with_an_unavailable_shard_is_refused(start_index, node_count):
    index = start_index(nodes=node_count)
    for _ in range(2):
        version = index.build_version(shard_count=1)
    replicas = {
        info.state: set(info.shards[0].assigned_nodes)
        for info in index.admin.get_index(index.name).versions
        if info.shards
    }
    dead_nodes = replicas[admin_pb.VERSION_STATE_STANDBY]
    assert replicas[admin_pb.VERSION_STATE_SERVING] - dead_nodes
    for name in dead_nodes:
        index.cluster.kill(name)
    # The leases of the dead nodes have not expired yet.
    error = index.try_command("rollback")
    assert error and any(name in error for name in dead_nodes)
    live_nodes = set(index.cluster.list_processes("node")) - dead_nodes
    repeat_past_lease_expiry(lambda: index.wait_for_state((version, False), live_nodes))
