"""Each fault is a context manager that takes a cluster, a process name and a random.Random."""

import contextlib
import os
import re
import shutil
import signal
import time
from datetime import datetime
from pathlib import Path

from harness import wait_until
from harness.wall_clock import DAY_SECONDS, create_wall_clock_environment
from serving_faults.cluster import CONTROLLERS, ETCD_MEMBERS, NODES

PAGE_BYTES = 4096


@contextlib.contextmanager
def kill_process(cluster, name, generator):
    cluster.kill(name)
    yield
    cluster.start_process(name)


@contextlib.contextmanager
def terminate_process(cluster, name, generator):
    cluster.kill(name, signal.SIGTERM)
    yield
    cluster.start_process(name)


@contextlib.contextmanager
def pause_process(cluster, name, generator):
    cluster.pause(name)
    yield
    cluster.resume(name)


@contextlib.contextmanager
def lose_etcd_quorum(cluster, name, generator):
    other_name = generator.choice([member for member in ETCD_MEMBERS if member != name])
    with kill_process(cluster, name, generator), pause_process(cluster, other_name, generator):
        yield


@contextlib.contextmanager
def wipe_etcd(cluster, name, generator):
    """Every member loses its data as the fault ends, with the commands acknowledged until then."""
    yield
    cluster.wipe_etcd_disks()
    cluster.restart(*ETCD_MEMBERS, wait=False)


@contextlib.contextmanager
def restore_old_etcd(cluster, name, generator):
    """Undoes the writes that etcd makes during the fault."""
    cluster.save_etcd_disks()
    yield
    cluster.restore_etcd_disks()
    cluster.restart(*ETCD_MEMBERS, wait=False)


@contextlib.contextmanager
def restart_all_on_old_etcd(cluster, name, generator):
    with restore_old_etcd(cluster, name, generator):
        yield
        cluster.kill_processes("controller", "node")
    cluster.restart(*NODES, *CONTROLLERS, wait=False)


@contextlib.contextmanager
def lose_newest_backup(cluster, name, generator):
    """Deletes the newest catalog object as the fault ends, and forces a change of leader."""
    yield
    cluster.kill_processes("controller")
    cluster.store.delete_file(cluster.find_newest_object("catalog/indexes/items"))
    cluster.restart(*CONTROLLERS, wait=False)


def disconnect_etcd(cluster, name, generator):
    return cluster.disconnect_etcd(name)


def disconnect_store(cluster, name, generator):
    return cluster.disconnect_store(name)


def list_disk_files(cluster, node_name):
    directories = (cluster.get_drive_directory(node_name), cluster.get_state_directory(node_name))
    return [path for directory in directories for path in directory.rglob("*") if path.is_file()]


@contextlib.contextmanager
def wipe_disk(cluster, name, generator):
    with kill_process(cluster, name, generator):
        for path in list_disk_files(cluster, name):
            path.unlink()
    yield


@contextlib.contextmanager
def restore_old_disk(cluster, name, generator):
    """Undoes the writes that the node makes during the fault, to the drives or to all files."""
    with pause_process(cluster, name, generator):
        contents = {path: path.read_bytes() for path in list_disk_files(cluster, name)}
    if generator.random() < 0.5:
        drive_directory = cluster.get_drive_directory(name)
        contents = {path: data for path, data in contents.items() if path.parent == drive_directory}
    yield
    with kill_process(cluster, name, generator):
        for path, data in contents.items():
            path.write_bytes(data)


@contextlib.contextmanager
def flip_bits(cluster, name, generator):
    """Inverts a bit in a tenth of the pages of a running node's drives."""
    for path in cluster.get_drive_directory(name).iterdir():
        with path.open("r+b", buffering=0) as drive:
            for page_offset in range(0, path.stat().st_size, PAGE_BYTES):
                if generator.random() < 0.1:
                    offset = page_offset + generator.randrange(PAGE_BYTES)
                    (byte,) = os.pread(drive.fileno(), 1, offset)
                    os.pwrite(drive.fileno(), bytes([byte ^ 1 << generator.randrange(8)]), offset)
            os.fsync(drive.fileno())
    yield


@contextlib.contextmanager
def fill_disk(cluster, name, generator):
    """The node loses its sparse drive files, and every write of a list or of its state fails."""
    directories = (cluster.get_drive_directory(name), cluster.get_state_directory(name))
    with kill_process(cluster, name, generator):
        for path in list_disk_files(cluster, name)[::2]:
            path.unlink()
        for directory in directories:
            assert directory.is_mount(), f"{directory} must be a file system of its own"
            with (directory / "filler").open("wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(directory).free)
    yield
    for directory in directories:
        (directory / "filler").unlink()


def read_log_times(cluster, name):
    """Returns the wall-clock time of each line in the process's log, in seconds since 1970."""
    timestamps = re.findall(r"^\[([-\d]+ [:.\d]+)\]", cluster.read_log(name), re.MULTILINE)
    return [datetime.fromisoformat(timestamp).timestamp() for timestamp in timestamps]


@contextlib.contextmanager
def skew_clocks(cluster, name, generator):
    """Restarts the process with both its wall clock and its monotonic clock offset."""
    wall_offset = generator.choice((2, -2)) * DAY_SECONDS
    monotonic_offset = generator.randrange(10**7)
    environment = create_wall_clock_environment(cluster.directory, offset_s=wall_offset)
    prefix = [
        "unshare", "--time", f"--monotonic={monotonic_offset}", f"--boottime={monotonic_offset}",
        "--fork", "env", *(f"{variable}={value}" for variable, value in environment.items()),
    ]  # fmt: skip
    cluster.kill(name)
    line_count = len(read_log_times(cluster, name))
    start_time = time.time()
    cluster.start_process(name, prefix)
    yield
    # Both offsets must have been in effect in the process itself.
    for log_time in wait_until(lambda: read_log_times(cluster, name)[line_count:]):
        assert start_time - 1 <= log_time - wall_offset <= time.time() + 1
    offsets = Path(f"/proc/{cluster.get_pid(name)}/timens_offsets").read_text().split()
    assert offsets[:2] == ["monotonic", str(monotonic_offset)]
    cluster.kill(name)
    cluster.start_process(name)


def list_links_from(name, receivers):
    return [(name, receiver) for receiver in receivers if receiver != name]


def reverse_links(links):
    return [(receiver, sender) for sender, receiver in links]


def cut_links(cluster, links, percent=100):
    return cluster.network.drop_packets(links + reverse_links(links), percent)


def partition_from_all(cluster, name, generator):
    return cut_links(cluster, list_links_from(name, cluster.network.get_endpoint_names()))


def partition_from_etcd(cluster, name, generator):
    """The process misses every change of the catalog, and still has clients and peers."""
    return cut_links(cluster, list_links_from(name, ETCD_MEMBERS))


def partition_from_nodes(cluster, name, generator):
    """The node keeps its lease, so only the data path can detect the fault."""
    return cut_links(cluster, list_links_from(name, NODES))


def partition_one_way(cluster, name, generator):
    links = list_links_from(name, set(cluster.network.get_endpoint_names()) - {"client"})
    return cluster.network.drop_packets(generator.choice((links, reverse_links(links))))


def lose_packets(cluster, name, generator):
    links = list_links_from(name, cluster.network.get_endpoint_names())
    return cut_links(cluster, links, percent=20)
