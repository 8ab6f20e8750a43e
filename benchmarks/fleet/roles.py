"""Starts the processes of a host's roles, and preempts its workers."""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from . import monitor, store
from .host import Host, wait_for_listener

ETCD_PORT, ETCD_PEER_PORT, CONTROLLER_PORT, NATIVE_PORT, GRPC_PORT = range(5341, 5346)
DRIVE_COUNT = 12
FIRST_WORKER_GROUP_ID = 53_000
# Longer than a task's lease.
PREEMPTION_S = 15


def write_config(host: Host) -> None:
    sections: dict[str, dict[str, object]] = {
        "cluster": {"controllers": [f"{host.controller}:{CONTROLLER_PORT}"]},
        "etcd": {"endpoints": [f"{host.controller}:{ETCD_PORT}"]},
        "store": {
            "uri": f"s3://{store.BUCKET}/store",
            "s3_endpoint": store.get_endpoint(host),
            "s3_region": "us-east-1",
            "s3_access_key": store.ACCESS_KEY,
            "s3_secret_key": store.SECRET_KEY,
        },
        "security": {"allow_insecure": True},
        # A node that a benchmark stops stays down, and its replicas are not recreated.
        "controller": {"node_replacement_delay_s": 86_400},
    }
    host.config_path.write_text(
        "".join(
            f"{section}.{key} = {json.dumps(value)}\n"
            for section, settings in sections.items()
            for key, value in settings.items()
        )
    )


def create_role_command(
    host: Host, role: str, settings: dict[str, object], options: argparse.Namespace
) -> list[str]:
    assignments = [f"{key}={json.dumps(value)}" for key, value in settings.items()] + options.set
    return host.create_command(role, *(f"--set={assignment}" for assignment in assignments))


def start_controller(host: Host, options: argparse.Namespace) -> None:
    client_url, peer_url = (f"http://{host.address}:{port}" for port in (ETCD_PORT, ETCD_PEER_PORT))
    host.start_process("etcd", [
        "etcd", "--data-dir=etcd", "--log-level=warn", f"--initial-cluster=default={peer_url}",
        f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}",
        f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}",
    ])  # fmt: skip
    wait_for_listener(host.name, ETCD_PORT)
    settings: dict[str, object] = {"controller.address": f"{host.address}:{CONTROLLER_PORT}"}
    host.start_process("controller", create_role_command(host, "controller", settings, options))


def start_node(host: Host, options: argparse.Namespace) -> None:
    """Starts a reference node: all of its threads share one core."""
    drive_directory = options.drive_directory or host.directory / "drives"
    settings = {
        "node.id": host.name,
        "node.native_address": f"{host.address}:{NATIVE_PORT}",
        "node.grpc_address": f"{host.address}:{GRPC_PORT}",
        "node.state_directory": str(host.directory / "state"),
        "node.drives": [str(drive_directory / str(index)) for index in range(DRIVE_COUNT)],
        "node.drive_size_mb": options.drive_size_mb,
        "node.drive_profile": "reference",
        "node.list_cache_mb": 0,
    }
    command = create_role_command(host, "serve", settings, options)
    wait_for_listener(host.controller, ETCD_PORT)
    host.start_process("node", ["taskset", "--cpu-list", options.node_cpu, *command])
    wait_for_listener(host.name, NATIVE_PORT)


def get_group_id(process_name: str) -> int:
    """The firewall identifies a worker's packets by this id."""
    return FIRST_WORKER_GROUP_ID + int(process_name.removeprefix("worker"))


def start_worker(host: Host, process_name: str, options: argparse.Namespace) -> None:
    settings: dict[str, object] = {"worker.id": f"{host.name}-{process_name}"}
    command = create_role_command(host, "worker", settings, options)
    set_group = ["setpriv", f"--regid={get_group_id(process_name)}", "--keep-groups"]
    # The gateway must not wait for a core.
    host.start_process(process_name, ["nice", *set_group, *command])


def start_monitor(host: Host, options: argparse.Namespace) -> None:
    cpus = os.sched_getaffinity(0) - {options.node_cpu} or {options.node_cpu}
    set_cpus = ["taskset", "--cpu-list", ",".join(map(str, cpus))]
    host.start_process("monitor", [*set_cpus, sys.executable, monitor.__file__, host.directory])


def start_roles(host: Host, options: argparse.Namespace) -> None:
    """On every host: start the processes of its roles that are not running."""
    write_config(host)
    start_monitor(host, options)
    if host.name in host.stores:
        store.start_server(host)
    if host.name in (host.controller, *host.workers, *host.nodes, *host.generators):
        store.start_gateway(host)
    if host.name == host.controller:
        start_controller(host, options)
    if host.name in host.nodes:
        start_node(host, options)
    if host.name in host.workers:
        for index in range(options.workers_per_host):
            start_worker(host, f"worker{index}", options)


def stop_processes(host: Host, options: argparse.Namespace) -> None:
    """On any host: kill the processes that `start` started."""
    for process_name in host.list_processes(options.prefix):
        host.kill_process(process_name)


@contextlib.contextmanager
def kill_worker(host: Host, process_name: str) -> Iterator[None]:
    host.kill_process(process_name)
    yield


@contextlib.contextmanager
def pause_worker(host: Host, process_name: str) -> Iterator[None]:
    host.signal_process(process_name, signal.SIGSTOP)
    yield
    host.signal_process(process_name, signal.SIGCONT)


@contextlib.contextmanager
def cut_off_worker(host: Host, process_name: str) -> Iterator[None]:
    table = f"table inet flashvec_{process_name}"
    rules = f"""{table} {{
      chain output {{
        type filter hook output priority 0
        meta skgid {get_group_id(process_name)} drop
      }}
    }}
    """
    subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)
    yield
    subprocess.run(["nft", f"delete {table}"], check=True)


def preempt_workers(host: Host, options: argparse.Namespace) -> None:
    """On the workers: kill, pause or cut off workers at random, and print a line for each fault."""
    end_time = time.monotonic() + options.duration_s

    def preempt_repeatedly(process_name: str) -> None:
        while True:
            delay_s = random.expovariate(options.share_per_minute / 60)
            if time.monotonic() + delay_s > end_time:
                return
            time.sleep(delay_s)
            fault = random.choice((kill_worker, pause_worker, cut_off_worker))
            print(f"{time.time():.0f} {fault.__name__} {host.name}-{process_name}", flush=True)
            with fault(host, process_name):
                time.sleep(PREEMPTION_S)
            start_worker(host, process_name, options)

    process_names = host.list_processes("worker")
    with ThreadPoolExecutor(len(process_names)) as executor:
        list(executor.map(preempt_repeatedly, process_names))
