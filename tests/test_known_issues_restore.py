"""Open bugs of node identity after a restore of etcd; see "Known issues" in README.md."""

import shutil
import signal

import pytest

from harness import BINARY, run_command, wait_until
from harness.etcd_data import restart_etcd_from_snapshot, save_etcd_snapshot
from harness.node_copies import start_as_node1

OPTIONS = {"workers": 0, "drives_per_node": 1, "settings": {"node.lease_ttl_s": 2}}


@pytest.mark.xfail(reason="the restored record does not show the shutdown", strict=False)
def test_late_node_joins_a_cluster_that_has_moved_to_new_hosts(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, **OPTIONS)
    cluster.stop()
    # Another PID namespace stands for the old hosts. The cluster record is updated every 5 s.
    script = '"$0" cluster up --directory "$1" && sleep 6; "$0" cluster down --directory "$1"'
    unshare = ("unshare", "--map-root-user", "--pid", "--mount-proc", "--kill-child")
    run_command(*unshare, "sh", "-c", script, BINARY, cluster.directory)
    shutil.rmtree(cluster.directory / "etcd0/data")
    for name in ("node0", "node1"):
        state_directory = cluster.directory / name / "state"
        shutil.copytree(state_directory.rename(tmp_path / name), state_directory)
    cluster.restart("etcd0", "controller0", "node0")
    cluster.restart("node1", wait=False)

    def has_joined():
        assert "belongs to the member" not in cluster.read_log("node1")
        return cluster.get_pid("node1") in (node["pid"] for node in cluster.get_status()["nodes"])

    wait_until(has_joined)


@pytest.mark.xfail(reason="remove-node records the snapshot's earlier process", strict=False)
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
