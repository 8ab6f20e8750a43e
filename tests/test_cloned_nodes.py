"""A block-level clone of a node has the inputs of a rebooted machine, and hides no change."""

import os
import shutil
import time
import uuid

import pytest

import flashvec
from harness import generate_dataset, run_command, wait_until
from harness.command import make_command
from harness.served_index import ServedIndex
from serving_faults.proxied_cluster import ProxiedCluster

OPTIONS = {
    "nodes": 3,
    "workers": 1,
    "drives_per_node": 1,
    "settings": {"node.lease_ttl_s": 2, "controller.leader_ttl_s": 2},
}


@pytest.fixture
def index(tmp_path):
    if os.geteuid() != 0:
        pytest.skip("needs root for mount namespaces and loop devices")
    with ProxiedCluster(tmp_path / "cluster", **OPTIONS) as cluster:
        index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
        index.build_version()
        yield index


def start_in_new_boot(cluster, process_names, state_image=None):
    """Starts processes with a new boot id. `state_image` is the first one's state directory."""
    boot_id_path = cluster.directory / str(uuid.uuid4())
    boot_id_path.write_text(boot_id_path.name)
    command = make_command(
        "cluster", "up", directory=cluster.directory, only=process_names, timeout_s=0
    )
    if state_image:
        script = 'mount -o loop,X-mount.mkdir "$0" "$1" && shift && exec "$@"'
        state_directory = cluster.directory / process_names[0] / "state"
        command = ["sh", "-c", script, state_image, state_directory, *command]
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    run_command("unshare", "--mount", "sh", "-c", script, boot_id_path, *command)


def wait_until_ready(index, node_id, process_name):
    wait_until(lambda: index.get_node(node_id).pid == index.cluster.get_pid(process_name))
    index.wait_for_node_state(node_id, "READY")


def search_ids(index, node_name):
    """Returns an empty list if the node refuses the query."""
    try:
        return index.check_query(index.cluster.connect(node_name), 0, timeout=1).ids.tolist()
    except (flashvec.UnavailableError, flashvec.DeadlineExceededError):
        return []


def test_original_that_is_cut_off_with_a_peer_serves_no_denied_id(index, tmp_path):
    cluster = index.cluster
    denied_id = wait_until(lambda: search_ids(index, "node1"))[0]
    cluster.start(nodes=4, only=["node0"])
    cluster.kill("node1")
    image = tmp_path / "original.img"
    run_command("mkfs.ext4", "-q", "-d", cluster.directory / "node1/state", image, "32m")
    start_in_new_boot(cluster, ["node1"], image)
    wait_until_ready(index, "node1", "node1")
    cluster.run("drain", "node0", cancel=True)

    config_path = cluster.directory / "node3/config.toml"
    config_path.write_text(config_path.read_text().replace("'node3'", "'node1'"))
    # The two sides never run at the same time, as if they were partitioned.
    with cluster.disconnect_etcd("node1"), cluster.disconnect_etcd("node2"):
        for name in ("node1", "node2"):
            cluster.pause(name)
        start_in_new_boot(cluster, ["node3"], shutil.copy(image, tmp_path / "clone.img"))
        wait_until_ready(index, "node1", "node3")
        denial = cluster.run("deny", index.name, denied_id, check=False)
        for name in ("controller0", "node0", "node3"):
            cluster.kill(name)
        log_path = cluster.directory / "node1/log"
        log_offset, served_ids = log_path.stat().st_size, []
        for name in ("node1", "node2"):
            cluster.resume(name)

        def has_answered_or_detected_clone():
            # A message that was buffered during the pause can tell the original of its clone.
            is_detected = b"node.id node1 belongs to" in log_path.read_bytes()[log_offset:]
            served_ids.extend(search_ids(index, "node1"))
            return served_ids or is_detected

        wait_until(has_answered_or_detected_clone)
        # A stale answer could follow the detection, so keep querying for longer than a lease.
        deadline = time.monotonic() + 20
        while not served_ids and time.monotonic() < deadline:
            served_ids.extend(search_ids(index, "node1"))
    assert denial.returncode != 0 or denied_id not in served_ids
    assert "node node1 is indistinguishable from a clone" in denial.stderr


def test_two_of_three_nodes_serve_after_a_power_failure_and_vote_once_forced(index):
    cluster = index.cluster
    process_names = ["etcd0", "controller0", "node0", "node1", "node2"]
    for name in process_names:
        cluster.kill(name)
    start_in_new_boot(cluster, process_names)
    wait_until(lambda: cluster.run("deny", index.name, 0, check=False).returncode == 0)
    index.check_queries()

    for name in process_names:
        cluster.kill(name)
    start_in_new_boot(cluster, process_names[:-1])
    wait_until(lambda: cluster.run("status", check=False).returncode == 0)
    for name in ("node0", "node1"):
        wait_until_ready(index, name, name)
        index.check_queries(name)
    assert "remove-node NODE --force" in cluster.run_failing("deny", index.name, 1)
    cluster.run("remove-node", "node2", force=True)
    assert index.admin.deny_ids(index.name, [1]).denied_id_count == 2


def test_rebooted_node_serves_beside_a_dead_one_and_votes_once_it_is_forced(index):
    cluster = index.cluster
    for name in ("node1", "node2"):
        cluster.kill(name)
    start_in_new_boot(cluster, ["node1"])
    wait_until_ready(index, "node1", "node1")
    index.check_queries("node1")
    assert "nothing was changed" in cluster.run_failing("deny", index.name, 0)
    cluster.run("remove-node", "node1", force=True)
    assert index.admin.deny_ids(index.name, [0]).denied_id_count == 1
