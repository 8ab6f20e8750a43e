"""The clusters of the fault tests."""

import os
import subprocess
from pathlib import Path

from flashvec.v1 import admin_service_pb2 as admin_pb
from harness import Cluster, wait_until
from harness.command import ENVIRONMENT, make_command
from serving_faults.network import Network
from serving_faults.proxied_cluster import ProxiedCluster

NODES = ("node0", "node1", "node2", "node3")
ETCD_MEMBERS = ("etcd0", "etcd1", "etcd2")
CONTROLLERS = ("controller0", "controller1")
WORKERS = ("worker0", "worker1")
PROCESSES = (*ETCD_MEMBERS, *CONTROLLERS, *NODES, *WORKERS)

LEASE_SECONDS = 2
SETTINGS = {
    "node.lease_ttl_s": LEASE_SECONDS,
    # Extents are reused while queries of the old version may still be running.
    "node.unload_grace_period_s": 0.2,
    "controller.leader_ttl_s": LEASE_SECONDS,
    "controller.task_lease_s": LEASE_SECONDS,
    "controller.publication_straggler_timeout_s": 1,
    "controller.quarantine_duration_s": 1,
    "controller.garbage_collection_interval_s": 1,
    "etcd.request_timeout_s": 1,
}


class FaultCluster(Cluster):
    def __init__(self, directory, list_cache_mb, settings=None):
        super().__init__(
            directory,
            nodes=len(NODES),
            workers=len(WORKERS),
            controllers=len(CONTROLLERS),
            etcd_members=len(ETCD_MEMBERS),
            drives_per_node=4,
            drive_size_mb=16,
            drive_directory=Path(directory, "drives"),
            list_cache_mb=list_cache_mb,
            settings=SETTINGS | (settings or {}),
        )

    def get_drive_directory(self, node_name):
        return self.directory / "drives" / node_name

    def get_state_directory(self, node_name):
        return self.directory / node_name / "state"

    def start_process(self, process_name):
        self.restart(process_name, wait=False)

    def wait_until_healthy(self, admin):
        """Fails if a process has exited by itself. Returns when every replica is ready."""

        def is_healthy():
            pids = {name: self.get_pid(name) for name in PROCESSES}
            nodes = admin.get_status().nodes
            return len(nodes) == len(NODES) and all(
                node.state == admin_pb.NODE_STATE_READY and node.pid == pids[node.id]
                for node in nodes
            )

        wait_until(is_healthy)


class ProxiedFaultCluster(FaultCluster, ProxiedCluster):
    pass


class IsolatedCluster(FaultCluster):
    """Must be created in new network, mount and PID namespaces, and changes only those."""

    def __enter__(self):
        assert os.getpid() == 1, "IsolatedCluster must run under `unshare --pid --fork`"
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        for node_name in NODES:
            for path in (self.get_drive_directory(node_name), self.get_state_directory(node_name)):
                path.mkdir(parents=True)
                subprocess.run(
                    ["mount", "-t", "tmpfs", "-o", "size=128m", "none", path], check=True
                )
        self._group_ids = {name: 1000 + index for index, name in enumerate(PROCESSES)}
        # The first `cluster up` assigns the ports of all processes.
        self.start(self._settings, **self._options, only=[WORKERS[0]], timeout_s=0)
        self.kill(WORKERS[0])
        self.network = Network(self._group_ids, self._read_ports())
        for process_name in PROCESSES:
            self.start_process(process_name)
        self.start()
        return self

    def start_process(self, process_name, prefix=()):
        """`prefix` is a command that runs the rest of its arguments, such as `env`."""
        options = {"directory": self.directory, "only": process_name, "timeout_s": 0}
        command = [*prefix, *make_command("cluster", "up", **options)]
        # With `group=`, Python would call fork(), which deadlocks while a thread uses OpenBLAS.
        group_prefix = ["setpriv", f"--regid={self._group_ids[process_name]}", "--keep-groups"]
        subprocess.run([*group_prefix, *command], env=ENVIRONMENT, check=True, capture_output=True)

    def _read_ports(self):
        config = self.read_config()
        cluster, etcd_peers = config["cluster"], config["local_cluster"]["etcd_peer_addresses"]
        rows = [
            *zip(NODES, cluster["native_addresses"], cluster["grpc_addresses"], strict=True),
            *zip(ETCD_MEMBERS, config["etcd"]["endpoints"], etcd_peers, strict=True),
            *zip(CONTROLLERS, cluster["controllers"], strict=True),
            *zip(WORKERS, strict=True),
        ]
        return {name: [item.rpartition(":")[2] for item in addresses] for name, *addresses in rows}
