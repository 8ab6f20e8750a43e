"""A cluster whose processes can be cut off from etcd and from the store, without privileges."""

import contextlib
import functools
import json
import select
import shutil
import socket
import socketserver
import threading
import time

import pyarrow.fs

from harness import Cluster, run_command
from harness.minio import open_bucket, run_minio


class ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as upstream:
            destinations = {self.request: upstream, upstream: self.request}
            for connection in destinations:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                for source in select.select(destinations, [], [])[0]:
                    if not self.server.forwarding_event.is_set():
                        self.server.forwarding_event.wait()
                        return
                    if not (data := source.recv(1 << 16)):
                        return
                    if self.server.refuses_uploads and data.startswith(b"PUT "):
                        return
                    self.server.byte_count += len(data)
                    if self.server.bytes_per_second:
                        time.sleep(len(data) / self.server.bytes_per_second)
                    destinations[source].sendall(data)


class TcpProxy(socketserver.ThreadingTCPServer):
    """A connection that is used while `forwarding_event` is clear stalls, and closes afterwards."""

    daemon_threads = True
    refuses_uploads = False
    # Limits each connection.
    bytes_per_second = None
    # Of both directions.
    byte_count = 0

    def __init__(self, target_address, host="127.0.0.1", port=0):
        super().__init__((host, port), ProxyHandler)
        self.target = tuple(target_address.split(":"))
        self.address = f"{host}:{self.server_address[1]}"
        self.forwarding_event = threading.Event()
        self.forwarding_event.set()
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def server_close(self):
        self.forwarding_event.set()
        self.shutdown()
        super().server_close()


@contextlib.contextmanager
def stop_forwarding(proxies):
    for proxy in proxies:
        proxy.forwarding_event.clear()
    try:
        yield
    finally:
        for proxy in proxies:
            proxy.forwarding_event.set()


@contextlib.contextmanager
def open_controller_proxy(cluster, node_name):
    """Restarts the node, which then reaches the only controller through the returned proxy."""
    with TcpProxy(cluster.read_config()["cluster"]["controllers"][0]) as proxy:
        cluster.kill(node_name)
        with (cluster.directory / node_name / "config.toml").open("a") as config:
            config.write(f'\n[cluster]\ncontrollers = ["{proxy.address}"]\n')
        cluster.restart(node_name)
        yield proxy


class ProxiedCluster(Cluster):
    """Each node and controller has its own proxies to etcd and to an S3 store.

    `store` is a pyarrow file system with the store's objects.
    """

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            self._settings = self._settings | stack.enter_context(run_minio(self.directory / "s3"))
            # The first `cluster up` assigns the ports and writes the files of all processes.
            self.start(self._settings, **self._options, only=["etcd0"], timeout_s=0)
            store_address = self._settings["store.s3_endpoint"].removeprefix("http://")
            addresses = [store_address, *self.read_config()["etcd"]["endpoints"]]
            self._store_proxies, self._etcd_proxies = {}, {}
            for name in self.list_processes("node", "controller"):
                store, *members = (stack.enter_context(TcpProxy(address)) for address in addresses)
                self._store_proxies[name], self._etcd_proxies[name] = store, members
                endpoints = json.dumps([member.address for member in members])
                with (self.directory / name / "config.toml").open("a") as config:
                    config.write(f"\n[etcd]\nendpoints = {endpoints}\n")
                    config.write(f'[store]\ns3_endpoint = "http://{store.address}"\n')
            super().__enter__()
            self._servers = stack.pop_all()
        return self

    def __exit__(self, *exception):
        with self._servers:
            super().__exit__(*exception)

    @functools.cached_property
    def store(self):
        return open_bucket(self._settings["store.s3_endpoint"], "store")

    def find_newest_object(self, prefix):
        return max(info.path for info in self.store.get_file_info(pyarrow.fs.FileSelector(prefix)))

    def list_processes(self, *roles):
        return [path.name for role in roles for path in sorted(self.directory.glob(f"{role}[0-9]"))]

    def kill_processes(self, *roles):
        for name in filter(self.is_running, self.list_processes(*roles)):
            self.kill(name)

    def disconnect_etcd(self, name):
        return stop_forwarding(self._etcd_proxies[name])

    def disconnect_store(self, *names):
        """By default, from all nodes and controllers."""
        return stop_forwarding([self._store_proxies[name] for name in names or self._store_proxies])

    def refuse_store_uploads(self, name):
        self._store_proxies[name].refuses_uploads = True

    def save_etcd_disks(self):
        members = self.list_processes("etcd")
        for name in members:
            self.pause(name)
        for name in members:
            run_command("cp", "-a", "--sparse=always", "data", "saved", cwd=self.directory / name)
        for name in members:
            self.resume(name)

    def wipe_etcd_disks(self):
        """Leaves every member stopped."""
        self.kill_processes("etcd")
        for name in self.list_processes("etcd"):
            shutil.rmtree(self.directory / name / "data")

    def restore_etcd_disks(self):
        """Leaves every member stopped, with its data as of `save_etcd_disks`."""
        self.wipe_etcd_disks()
        for name in self.list_processes("etcd"):
            (self.directory / name / "saved").rename(self.directory / name / "data")
