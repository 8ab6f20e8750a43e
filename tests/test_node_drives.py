"""A node whose drives are unequal, or on a file system that fills up or stalls."""

import fcntl
import os
from pathlib import Path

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
