"""A cluster whose object store loses its unsynced data on demand."""

import contextlib
import fcntl
import os
import struct

from harness import run_command, wait_until
from serving_faults.cluster import CONTROLLERS, NODES, WORKERS, IsolatedCluster

# From linux/ext4.h.
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


class PowerLossCluster(IsolatedCluster):
    """Keeps the store on an ext4 image, whose journal is committed only by fsync."""

    def __enter__(self):
        assert os.getpid() == 1, "PowerLossCluster must run under `unshare --pid --fork`"
        self.store_directory = self.directory / "store"
        self.store_directory.mkdir(parents=True)
        run_command("mkfs.ext4", "-q", self.directory / "store.img", "1g")
        self.mount_store()
        return super().__enter__()

    def mount_store(self):
        options = "loop,commit=3600,noauto_da_alloc"
        run_command("mount", "-o", options, self.directory / "store.img", self.store_directory)


@contextlib.contextmanager
def lose_power(cluster, name, generator):
    """As the fault ends, kills every process but etcd, and drops the store's unsynced data."""
    yield
    process_names = (*CONTROLLERS, *WORKERS, *NODES)
    for process_name in process_names:
        cluster.kill(process_name)
    descriptor = os.open(cluster.store_directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    wait_until(lambda: run_command("umount", cluster.store_directory, check=False).returncode == 0)
    cluster.mount_store()
    for process_name in process_names:
        cluster.start_process(process_name)
