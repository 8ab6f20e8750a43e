"""One machine: its configuration, its process and its firewall."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import uuid

from harness import BINARY
from harness.minio import ACCESS_KEY, MINIO_ENVIRONMENT, SECRET_KEY, open_bucket
from serving_faults.cluster import CONTROLLERS, ETCD_MEMBERS
from serving_faults.network import add_table

NODES = tuple(f"node{index}" for index in range(9))
ZONES = [NODES[index::3] for index in range(3)]
WORKERS = tuple(f"worker{index}" for index in range(6))
STORE = "store"
CLIENTS = ("client0", "client1")
PROCESSES = (*NODES, *ETCD_MEMBERS, *CONTROLLERS, STORE, *WORKERS, *CLIENTS)

PORTS = range(5351, 5357)
NATIVE_PORT, GRPC_PORT, CONTROLLER_PORT, ETCD_PORT, ETCD_PEER_PORT, STORE_PORT = PORTS
DRIVE_COUNT = 4
# Far smaller than the indexes, and enough for the cache replicas of a hot region.
LIST_CACHE_MB = 4


class Host:
    """Has the methods of a cluster that serving_faults.faults calls, for the process `name` alone.

    `options` are those of `run`, whose `hosts` are in the order of PROCESSES.
    """

    def __init__(self, options):
        self.options = options
        self.name = PROCESSES[options.hosts.index(options.host)]
        self.directory = options.directory.resolve()
        credential_directory = options.credentials.resolve()
        self.config_paths = [self.directory / "cluster.toml", credential_directory / "tokens.toml"]
        self.network = self
        self.process = None
        self._hostnames = dict(zip(PROCESSES, options.hosts, strict=True))
        self._certificate_path = str(credential_directory / "public.crt")
        self._key_path = str(credential_directory / "private.key")
        self._store_endpoint = f"https://{self._hostnames[STORE]}:{STORE_PORT}"
        self._write_config()

    def open_bucket(self, prefix):
        return open_bucket(self._store_endpoint, prefix, tls_ca_file_path=self._certificate_path)

    def get_drive_directory(self, name):
        return self.directory / "drives"

    def get_state_directory(self, name):
        return self.directory / "state"

    def create_flashvec_command(self, *arguments):
        return [BINARY, *map(str, arguments), *(f"--config={path}" for path in self.config_paths)]

    def start_process(self, name):
        with (self.directory / "log").open("ab") as log:
            self.process = subprocess.Popen(
                self._create_command(), stdout=log, stderr=log, env=os.environ | MINIO_ENVIRONMENT
            )

    def kill(self, name, signal_number=signal.SIGKILL):
        self.check_process()
        self.process.send_signal(signal_number)
        self.process.wait()

    def pause(self, name):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self, name):
        self.process.send_signal(signal.SIGCONT)

    def check_process(self):
        assert self.process.poll() is None, f"{self.name} exited with {self.process.returncode}"

    def get_endpoint_names(self):
        return PROCESSES

    @contextlib.contextmanager
    def drop_packets(self, links, percent=100):
        """Drops this share of the cluster's packets of each (sender, receiver) in `links`."""
        addresses = {name: socket.gethostbyname(self._hostnames[name]) for name in PROCESSES}
        rules = [
            f"ip saddr {addresses[sender]} ip daddr {addresses[receiver]} "
            f"tcp {field} {PORTS[0]}-{PORTS[-1]} numgen random mod 100 <= {percent - 1} drop"
            for sender, receiver in links
            for field in ("sport", "dport")
        ]
        tables = {hook: f"flashvec_{uuid.uuid4().hex}" for hook in ("input", "output")}
        with contextlib.ExitStack() as stack:
            for hook, table in tables.items():
                add_table(table, hook, rules)
                stack.callback(subprocess.run, ["nft", "delete", "table", "ip", table], check=True)
            yield

    def _list_addresses(self, names, port):
        return [f"{self._hostnames[name]}:{port}" for name in names]

    def _write_config(self):
        drive_directory = self.get_drive_directory(self.name)
        drive_directory.mkdir(parents=True, exist_ok=True)
        settings = {
            "cluster.controllers": self._list_addresses(CONTROLLERS, CONTROLLER_PORT),
            "cluster.native_addresses": self._list_addresses(NODES, NATIVE_PORT),
            "cluster.grpc_addresses": self._list_addresses(NODES, GRPC_PORT),
            "etcd.endpoints": self._list_addresses(ETCD_MEMBERS, ETCD_PORT),
            "store.uri": "s3://bucket/store",
            "store.s3_endpoint": self._store_endpoint,
            "store.s3_region": "us-east-1",
            "store.s3_access_key": ACCESS_KEY,
            "store.s3_secret_key": SECRET_KEY,
            "store.s3_ca_file": self._certificate_path,
            "security.tls_ca_file": self._certificate_path,
            "security.tls_certificate_file": self._certificate_path,
            "security.tls_key_file": self._key_path,
            "controller.address": f"0.0.0.0:{CONTROLLER_PORT}",
            # A correction of drift would publish a version that no history has a reference for.
            "controller.min_audit_interval_s": 3600,
            "worker.id": self.name,
            "worker.threads": len(os.sched_getaffinity(0)),
        }
        if self.name in NODES:
            settings |= {
                "node.id": self.name,
                "node.zone": f"zone{NODES.index(self.name) % len(ZONES)}",
                "node.advertised_host": self._hostnames[self.name],
                "node.native_address": f"0.0.0.0:{NATIVE_PORT}",
                "node.grpc_address": f"0.0.0.0:{GRPC_PORT}",
                "node.threads": 2,
                "node.state_directory": str(self.get_state_directory(self.name)),
                "node.drives": [str(drive_directory / str(index)) for index in range(DRIVE_COUNT)],
                "node.drive_size_mb": self.options.drive_size_mb,
                "node.drive_profile": "reference",
                "node.list_cache_mb": LIST_CACHE_MB,
            }
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in settings.items()]
        self.config_paths[0].write_text("".join(lines))

    def _create_command(self):
        state_directory = self.get_state_directory(self.name)
        if self.name == STORE:
            (state_directory / "bucket").mkdir(parents=True, exist_ok=True)
            return [
                "minio", "server", "--quiet", f"--address=:{STORE_PORT}",
                f"--certs-dir={os.path.dirname(self._certificate_path)}", state_directory,
            ]  # fmt: skip
        if self.name in ETCD_MEMBERS:
            addresses = self._list_addresses(ETCD_MEMBERS, ETCD_PEER_PORT)
            members = map("{}=http://{}".format, ETCD_MEMBERS, addresses)
            hostname = self._hostnames[self.name]
            return [
                "etcd", f"--name={self.name}", f"--data-dir={state_directory}",
                f"--initial-cluster={','.join(members)}", "--logger=zap", "--log-level=error",
                f"--listen-client-urls=https://0.0.0.0:{ETCD_PORT}",
                f"--advertise-client-urls=https://{hostname}:{ETCD_PORT}",
                f"--listen-peer-urls=http://0.0.0.0:{ETCD_PEER_PORT}",
                f"--initial-advertise-peer-urls=http://{hostname}:{ETCD_PEER_PORT}",
                f"--cert-file={self._certificate_path}", f"--key-file={self._key_path}",
            ]  # fmt: skip
        return self.create_flashvec_command("serve" if self.name in NODES else self.name[:-1])
