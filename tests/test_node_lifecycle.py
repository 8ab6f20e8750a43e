"""Nodes that restart, lose data, join and leave."""

import functools
import os
import shutil
import signal
from pathlib import Path

import pytest

import flashvec
from harness import generate_dataset, wait_until
from harness.served_index import QUERY_COUNT, K, QueryLoad, ServedIndex

SETTINGS = {"node.lease_ttl_s": 2, "node.list_cache_mb": 0}


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return generate_dataset(tmp_path_factory.mktemp("dataset"), 10_000, dimension=16)


@pytest.fixture
def start_index(start_cluster, dataset):
    """Returns an index with one published version, whose answers have been recorded."""

    def start(nodes, settings=None):
        cluster = start_cluster(nodes=nodes, drive_size_mb=8, settings=SETTINGS | (settings or {}))
        index = ServedIndex(cluster, dataset)
        index.build_version()
        index.check_queries()
        return index

    return start


def list_drive_paths(cluster, node_name):
    drives = cluster.read_config(node_name)["node"]["drives"]
    return [cluster.directory / node_name / Path(drive) for drive in drives]


def flip_bits(path, page_stride):
    """Inverts one bit in every `page_stride`-th page of a drive that a node may be reading."""
    with open(path, "r+b") as drive:
        for offset in range(100, path.stat().st_size, page_stride * 4096):
            (byte,) = os.pread(drive.fileno(), 1, offset)
            os.pwrite(drive.fileno(), bytes([byte ^ 1]), offset)
        os.fsync(drive.fileno())


def are_shards_ready_on(index, replica_count, excluded_node=None):
    return all(
        len(shard.assigned_nodes) == replica_count
        and set(shard.ready_nodes) == set(shard.assigned_nodes)
        and excluded_node not in shard.assigned_nodes
        for shard in index.get_served_shards()
    )


def test_rolling_restart_refuses_nothing_and_reuses_the_drives(start_index):
    index = start_index(nodes=3)
    with QueryLoad(index) as load:
        for node_name in ("node0", "node1", "node2"):
            index.cluster.kill(node_name, signal.SIGTERM)
            drive_paths = list_drive_paths(index.cluster, node_name)
            write_times = [path.stat().st_mtime_ns for path in drive_paths]
            load.wait_for_answers(1)
            index.cluster.restart(node_name)
            index.wait_for_node_state(node_name, "READY")
            assert [path.stat().st_mtime_ns for path in drive_paths] == write_times


@pytest.mark.parametrize("damage", ["empty", "old", "bit_flips", "truncated", "corrupt_layout"])
def test_restarted_node_catches_up_before_it_answers(start_index, tmp_path, damage):
    index = start_index(nodes=2)
    cluster = index.cluster
    drive_paths = list_drive_paths(cluster, "node1")
    state_directory = cluster.directory / "node1" / "state"
    for path in drive_paths:
        shutil.copy(path, tmp_path)
    version = index.build_version()
    index.check_queries()
    cluster.kill("node1")

    for path in drive_paths:
        if damage == "empty":
            path.unlink()
        elif damage == "old":
            shutil.copy(tmp_path / path.name, path)
        elif damage == "bit_flips":
            flip_bits(path, page_stride=23)
        elif damage == "truncated":
            os.truncate(path, 10_000)
    if damage == "empty":
        shutil.rmtree(state_directory)
    elif damage == "corrupt_layout":
        for path in state_directory.iterdir():
            contents = path.read_bytes()
            path.write_bytes(contents[:20] + contents[:19:-1])

    with QueryLoad(index) as load:
        cluster.restart("node1")
        load.wait_for_answers(version)
    cluster.kill("node0")
    assert index.check_queries("node1") == version


def test_lists_damaged_under_load_are_served_by_another_replica_and_repaired(start_index):
    index = start_index(nodes=2)
    drive_paths = list_drive_paths(index.cluster, "node1")

    def read_first_pages():
        """They belong to lists that no query need read, so only a scrub repairs them all."""
        return [path.read_bytes()[:4096] for path in drive_paths]

    intact_pages = read_first_pages()
    for path in drive_paths:
        flip_bits(path, page_stride=1)
    with QueryLoad(index, ("node0", "node1")) as load:
        wait_until(lambda: read_first_pages() == intact_pages)
        index.wait_for_node_state("node1", "READY")
        load.wait_for_answers(1)
    index.cluster.kill("node0")
    assert index.check_queries("node1") == 1


def test_lists_of_a_failing_drive_move_to_the_other_drives(start_index):
    index = start_index(nodes=2)
    drive_path = list_drive_paths(index.cluster, "node1")[3]

    def has_drive_failed():
        # Reads past the end fail. A repair extends the file again.
        os.truncate(drive_path, 0)
        return index.get_node("node1").failed_drives == [3]

    with QueryLoad(index, ("node0", "node1")):
        wait_until(has_drive_failed)
        index.wait_for_node_state("node1", "READY")
    os.truncate(drive_path, 0)
    index.cluster.kill("node0")
    assert index.check_queries("node1") == 1
    assert drive_path.stat().st_size == 0


def test_one_dead_node_does_not_block_publication(start_index):
    index = start_index(nodes=3)
    index.cluster.kill("node2")
    with QueryLoad(index) as load:
        load.wait_for_answers(index.build_version())
        index.cluster.restart("node2")
        wait_until(lambda: any("node2" in shard.ready_nodes for shard in index.get_served_shards()))
    assert index.check_queries("node2") == 2


def test_pausing_both_replicas_of_a_shard_gives_an_explicit_error(start_index):
    index = start_index(nodes=3)
    (shard,) = [shard for shard in index.get_served_shards() if "node0" not in shard.ready_nodes]
    client = index.cluster.connect("node0")
    index.cluster.pause(shard.ready_nodes[0])
    assert index.check_queries("node0") == 1

    index.cluster.pause(shard.ready_nodes[1])
    error_count = 0
    for query in index.queries:
        try:
            assert len(client.search(index.name, query, K, timeout=0.2).ids) == K
        except (flashvec.DeadlineExceededError, flashvec.UnavailableError):
            error_count += 1
    assert error_count > 0

    for node_name in shard.ready_nodes:
        index.cluster.resume(node_name)
    wait_until(lambda: are_shards_ready_on(index, 2))
    assert index.check_queries("node0") == 1


def test_adding_and_draining_nodes_moves_replicas_under_load(start_index):
    index = start_index(nodes=3, settings={"node.unload_grace_period_s": 1})
    with QueryLoad(index, ("node1", "node2")) as load:
        index.cluster.start(nodes=4)
        wait_until(lambda: index.get_node("node3").ready_shard_count > 0)

        index.cluster.run("drain", "node0")
        assert are_shards_ready_on(index, 2, excluded_node="node0")
        assert "is running" in index.cluster.run_failing("remove-node", "node0")
        index.cluster.kill("node0", signal.SIGTERM)
        index.cluster.run("remove-node", "node0")
        load.wait_for_answers(1)
    assert [node.id for node in index.admin.get_status().nodes] == ["node1", "node2", "node3"]
    assert index.check_queries("node3") == 1


def test_removing_a_crashed_one_of_two_nodes_needs_force_and_unblocks_commands(start_index):
    index = start_index(nodes=2)
    cluster = index.cluster
    index.build_version()
    cluster.kill("node1")
    index.wait_for_node_state("node1", "DOWN")
    assert "--force" in cluster.run_failing("remove-node", "node1")
    cluster.run("remove-node", "node1", force=True)
    index.admin.rollback(index.name)
    cluster.restart("node1")
    assert index.check_queries("node0") == index.check_queries("node1") == 1


def test_retry_of_a_forced_removal_does_not_remove_the_node_that_has_rejoined(start_cluster):
    cluster = start_cluster(nodes=3, workers=0)
    for name in ("node1", "node2"):
        cluster.kill(name)

    def get_states():
        return {node["id"]: node["state"] for node in cluster.get_status()["nodes"]}

    wait_until(lambda: list(get_states().values()).count("down") == 2)
    cluster.run("remove-node", "node1", force=True, request_id="removal")
    cluster.start()
    cluster.run("remove-node", "node1", force=True, request_id="removal")
    assert get_states()["node1"] == "ready"
    assert "other arguments" in cluster.run_failing("remove-node", "node0", request_id="removal")


def test_replicas_of_lost_nodes_are_recreated(start_index):
    index = start_index(nodes=4, settings={"controller.node_replacement_delay_s": 1})
    with QueryLoad(index, ("node2", "node3")) as load:
        for node_name in ("node0", "node1"):
            index.cluster.kill(node_name)
            wait_until(functools.partial(are_shards_ready_on, index, 2, excluded_node=node_name))
            load.wait_for_answers(1)


def test_persistently_hot_shard_gets_another_replica(start_index):
    settings = {"controller.load_averaging_time_s": 2, "controller.min_balanced_lists_per_s": 1}
    index = start_index(nodes=6, settings=settings)
    client = index.cluster.connect()

    def has_extra_replica():
        for _ in range(QUERY_COUNT):
            index.check_query(client, 0)
        return any(len(shard.ready_nodes) > 2 for shard in index.get_served_shards())

    wait_until(has_extra_replica)
