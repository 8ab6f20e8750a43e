"""A node whose drives are unequal, reordered, lost, or on a full or stalled file system."""

import contextlib
import fcntl
import os
import re
import urllib.request
from pathlib import Path

import grpc
import pytest

from harness import generate_dataset, run_command, wait_until
from harness.cluster import format_settings
from harness.command import make_command

BUILD_OPTIONS = {"k_range": "10:10", "recall_target": 0.8, "encoding": "raw"}
FILE_SYSTEM_BYTES = 256 << 20
# From linux/fs.h.
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """Has one node, whose drives are on an ext4 image in the node's own mount namespace."""
    if os.geteuid() != 0:
        pytest.skip("needs root for a loop device")
    cluster = start_cluster(nodes=1, workers=1, drive_directory=tmp_path / "drives")
    cluster.kill("node0")
    image = tmp_path / "ext4.img"
    run_command("mkfs.ext4", "-q", "-m", "0", image, f"{FILE_SYSTEM_BYTES >> 10}k")
    script = 'mount -o loop "$0" "$1" && shift && exec "$@"'
    command = make_command("cluster", "up", directory=cluster.directory)
    mount_point = tmp_path / "drives/node0"
    run_command("unshare", "--mount", "sh", "-c", script, image, mount_point, *command)
    return cluster


@pytest.fixture
def root_descriptor(cluster, tmp_path):
    """The root directory of that file system."""
    descriptor = os.open(
        f"/proc/{cluster.get_pid('node0')}/root{tmp_path}/drives/node0", os.O_RDONLY
    )
    assert os.fstat(descriptor).st_dev != tmp_path.stat().st_dev
    yield descriptor
    os.close(descriptor)


def test_capacity_of_sparse_drives_follows_the_free_space(cluster, root_descriptor):
    def get_capacity():
        return int(cluster.get_status()["nodes"][0]["drive_capacity_bytes"])

    assert FILE_SYSTEM_BYTES * 0.75 < get_capacity() <= FILE_SYSTEM_BYTES
    other_path = Path(f"/proc/self/fd/{root_descriptor}/other")
    with other_path.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, FILE_SYSTEM_BYTES // 2)
    wait_until(lambda: get_capacity() <= FILE_SYSTEM_BYTES * 0.5)
    other_path.unlink()
    wait_until(lambda: get_capacity() > FILE_SYSTEM_BYTES * 0.75)


def test_stall_of_all_drives_during_loading_fails_none(cluster, root_descriptor, tmp_path):
    dataset = generate_dataset(tmp_path, 2000, dimension=16, query_count=5)
    cluster.build("items", dataset.base_path, no_publish=True, **BUILD_OPTIONS)
    fcntl.ioctl(root_descriptor, FIFREEZE)
    try:
        publication = cluster.spawn("publish", "items", 1)
        wait_until(lambda: "does not complete" in cluster.read_log("node0"))
    finally:
        fcntl.ioctl(root_descriptor, FITHAW)
    assert "out of service" not in cluster.read_log("node0")
    publication.wait()
    wait_until(lambda: cluster.run("publish", "items", 1, check=False).returncode == 0)
    assert len(cluster.search("items", dataset.query_path, 10)) == 5
    assert "out of service" not in cluster.read_log("node0")


def test_node_keeps_its_lists_and_capacity_when_small_drives_are_added(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1, drives_per_node=1, drive_size_mb=64)
    dataset = generate_dataset(tmp_path, 2000, dimension=16, query_count=5)
    cluster.build("items", dataset.base_path, **BUILD_OPTIONS)
    expected_ids = [row["ids"] for row in cluster.search("items", dataset.query_path, 10)]
    cluster.kill("node0")
    drives = cluster.read_config("node0")["node"]["drives"]
    for name in ("small0", "small1"):
        (tmp_path / name).write_bytes(bytes(4096))
        drives.append(str(tmp_path / name))
    settings = format_settings({"node.drives": drives, "node.drive_size_mb": 0})
    node = cluster.spawn("--config", cluster.directory / "node0/config.toml", *settings, "serve")

    def is_node_ready():
        info = cluster.get_status()["nodes"][0]
        assert "not enough drive space" not in str(info)
        return info["pid"] == node.pid and info["state"] == "ready"

    wait_until(is_node_ready)
    assert [row["ids"] for row in cluster.search("items", dataset.query_path, 10)] == expected_ids
    assert int(cluster.get_status()["nodes"][0]["drive_capacity_bytes"]) == (64 << 20) + 2 * 4096
    cluster.build("items", dataset.base_path, **BUILD_OPTIONS)
    assert {row["version"] for row in cluster.search("items", dataset.query_path, 10)} == {2}


@pytest.fixture
def served_cluster(start_cluster, tmp_path):
    """Returns a cluster whose only node has 12 drives, and a function that returns its answers."""
    cluster = start_cluster(nodes=1, workers=1, drives_per_node=12, drive_size_mb=64)
    dataset = generate_dataset(tmp_path, 20_000, dimension=64, query_count=20)
    cluster.build("items", dataset.base_path, copies=1, **BUILD_OPTIONS)
    return cluster, lambda: [row["ids"] for row in cluster.search("items", dataset.query_path, 10)]


def list_drive_paths(cluster):
    return [Path(path) for path in cluster.read_config("node0")["node"]["drives"]]


def read_drive_metric(cluster, name):
    address = cluster.read_config("node0")["node"]["http_address"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics") as response:
        text = response.read().decode()
    return list(map(float, re.findall(rf"^flashvec_drive_{name}{{.* (\S+)$", text, re.MULTILINE)))


def test_reordered_drives_are_recognized_and_only_a_dead_one_is_downloaded(served_cluster):
    cluster, search = served_cluster
    expected_ids = search()
    allocated_bytes = read_drive_metric(cluster, "allocated_bytes")
    assert min(allocated_bytes) > 0
    paths = list_drive_paths(cluster)

    def rotate_drives():
        cluster.kill("node0")
        temporary_paths = [path.rename(path.with_suffix(".renamed")) for path in paths]
        for source, target in zip(temporary_paths, paths[1:] + paths[:1], strict=True):
            source.rename(target)

    rotate_drives()
    cluster.restart("node0")
    assert search() == expected_ids
    assert sum(read_drive_metric(cluster, "written_bytes_total")) == 0

    rotate_drives()
    paths[5].unlink()
    paths[5].symlink_to("missing")
    cluster.restart("node0")
    assert search() == expected_ids
    assert not paths[5].exists()
    written_bytes = sum(read_drive_metric(cluster, "written_bytes_total"))
    assert allocated_bytes[3] <= written_bytes < sum(allocated_bytes) / 4
    wait_until(lambda: cluster.get_status()["nodes"][0]["failed_drives"] == [5])
    assert cluster.get_status()["nodes"][0]["errors"] == [
        f"drive {paths[5]}: the symbolic link is dangling"
    ]


def test_files_of_unmounted_drives_are_not_created(cluster):
    cluster.kill("node0")
    # These are from the node's first start, before the file system was mounted over them.
    for path in list_drive_paths(cluster):
        path.unlink()
    node = cluster.spawn("--config", cluster.directory / "node0/config.toml", "serve")
    assert "drives/node0 is not mounted" in node.communicate(timeout=60)[1]
    assert not any(path.exists() for path in list_drive_paths(cluster))


def test_node_with_empty_drives_is_healthy_only_after_its_download(served_cluster):
    cluster, search = served_cluster
    expected_ids = search()
    cluster.kill("node0")
    first_page = list_drive_paths(cluster)[0].read_bytes()[:4096]
    for path in list_drive_paths(cluster):
        path.unlink()
    object_paths = filter(Path.is_file, (cluster.directory / "store").rglob("*"))
    list_paths = []
    for path in object_paths:
        # The garbage collector deletes other objects meanwhile.
        with contextlib.suppress(FileNotFoundError):
            if first_page in path.read_bytes():
                list_paths.append(path)
    hidden_paths = [path.rename(f"{path}.hidden") for path in list_paths]
    assert hidden_paths
    cluster.restart("node0", wait=False)

    def is_healthy():
        address = cluster.read_config("node0")["node"]["grpc_address"]
        with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
            # A HealthCheckResponse with the status SERVING.
            return channel.unary_unary("/grpc.health.v1.Health/Check")(b"", 60) == b"\x08\x01"

    wait_until(lambda: "cannot load shard" in str(cluster.get_status()["nodes"][0]["errors"]))
    assert not is_healthy()
    for hidden_path, path in zip(hidden_paths, list_paths, strict=True):
        hidden_path.rename(path)
    wait_until(is_healthy)
    assert search() == expected_ids
