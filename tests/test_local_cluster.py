"""`flashvec cluster up` and `down`."""

import os
import signal

from harness import run_flashvec

PROCESS_NAMES = ("etcd0", "controller0", "node0", "node1", "worker0", "worker1")


def list_started(result):
    return [process["name"] for process in result["processes"] if process["started"]]


def test_up_restarts_only_dead_processes_and_adds_new_ones(start_cluster):
    cluster = start_cluster()
    pids = {name: cluster.get_pid(name) for name in PROCESS_NAMES}
    assert list_started(cluster.start()) == []

    cluster.kill("node1")
    cluster.kill("worker0")
    assert list_started(cluster.start(nodes=3)) == ["node1", "node2", "worker0"]
    changed_names = [name for name in PROCESS_NAMES if cluster.get_pid(name) != pids[name]]
    assert changed_names == ["node1", "worker0"]
    assert [node["state"] for node in cluster.get_status()["nodes"]] == ["ready"] * 3

    process = run_flashvec("cluster", "up", directory=cluster.directory, nodes=2, check=False)
    assert process.returncode == 1
    assert "cannot shrink" in process.stderr


def test_added_nodes_get_the_stored_zone_and_drive_counts(start_cluster):
    cluster = start_cluster(nodes=1, workers=0, zones=3, drives_per_node=2)
    cluster.start(nodes=2)
    cluster.start(drives_per_node=4)
    cluster.start(nodes=3)
    nodes = [cluster.read_config(f"node{number}")["node"] for number in range(3)]
    assert [node.get("zone") for node in nodes] == ["zone0", "zone1", "zone2"]
    assert [len(node["drives"]) for node in nodes] == [2, 2, 4]


def test_roles_stop_gracefully_and_down_stops_paused_processes(start_cluster):
    cluster = start_cluster()
    for name in ("worker0", "node0", "controller0"):
        cluster.kill(name, signal.SIGTERM)
        assert "shutting down" in cluster.read_log(name)
    cluster.pause("node1")
    cluster.stop()
    assert not any(map(cluster.is_running, PROCESS_NAMES))
    assert list_started(cluster.start()) == list(PROCESS_NAMES)


def test_drives_are_sparse_and_nodes_are_pinned(start_cluster):
    cpu = min(os.sched_getaffinity(0))
    cluster = start_cluster(nodes=1, workers=0, node_cpus=cpu)
    assert os.sched_getaffinity(cluster.get_pid("node0")) == {cpu}
    drives = [os.stat(path) for path in cluster.read_config("node0")["node"]["drives"]]
    assert len(drives) == 12
    assert all(drive.st_size >= 2**30 and drive.st_blocks * 512 < 2**20 for drive in drives)


def test_failed_start_reports_the_cause_and_leaves_nothing_running(tmp_path):
    (tmp_path / "file").touch()
    options = {"directory": tmp_path / "cluster", "workers": 1, "check": False}
    process = run_flashvec("cluster", "up", "--set=node.thread=2", **options)
    assert process.returncode == 1
    assert "unknown key node.thread" in process.stderr

    process = run_flashvec("cluster", "up", drive_directory=tmp_path / "file", **options)
    assert process.returncode == 1
    assert "has exited" in process.stderr
    assert str(tmp_path / "file") in process.stderr
    stopped = run_flashvec("cluster", "down", directory=tmp_path / "cluster")
    assert stopped.stdout == "Stopped 0 processes.\n"


def test_commands_name_missing_configuration():
    assert "FLASHVEC_CONFIG" in run_flashvec("status", check=False).stderr
    assert "store.uri" in run_flashvec("serve", "--set=node.id=a", check=False).stderr
