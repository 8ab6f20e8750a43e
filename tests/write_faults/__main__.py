"""Records the history of one seeded fault schedule in DIRECTORY/history.pickle.

`network` must run as root, under UNSHARE_COMMAND of serving_faults/launcher.py.
"""

import argparse
import contextlib
import functools
import os
import pickle
import random
import time
from pathlib import Path

import numpy as np

import flashvec
from harness import wait_until
from harness.command import COMMAND_TIMEOUT_SECONDS
from history.events import Stall, get_time
from history.loops import LoopGroup
from history.operations import FAILOVER_TIMEOUT_SECONDS
from history.stalls import record_stall
from serving_faults import faults
from serving_faults.cluster import LEASE_SECONDS, NODES, FaultCluster, ProxiedFaultCluster
from serving_faults.schedules import STORE_OUTAGE
from write_faults.power_loss import PowerLossCluster
from write_faults.schedules import SCHEDULES, get_availability_end_times
from write_history.clients import INDEX, Operator, PassiveReader, Reader, Writer
from write_history.events import AvailabilityPeriod, History
from write_history.workload import DENIED_IDS, REQUESTS

CLUSTER_TYPES = {
    "processes": FaultCluster,
    "catalog": ProxiedFaultCluster,
    "network": PowerLossCluster,
}
SETTINGS = {"controller.compaction_min_changed_rows": 2000}
WRITER_COUNT = 3
OPERATOR_ACTIONS = {"build_export", "roll_back", "compact_index"}


def record_disk_sync(history, path):
    start_time = get_time()
    with path.open("ab", buffering=0) as file:
        file.write(b"0")
        os.fsync(file.fileno())
    history.disk_syncs.append(Stall(start_time, get_time()))


def wait_for_calls(calls, clients):
    """Waits until each of `clients` has added to `calls`."""
    first_index = len(calls)
    names = {client.name for client in clients}
    wait_until(lambda: names <= {call.client for call in calls[first_index:]})


def wait_for_operator_actions(history):
    """Waits until each has succeeded. The faults decide how many builds that takes."""

    def list_attempts():
        return [attempt for attempt in history.attempts if attempt.name in OPERATOR_ACTIONS]

    def wait_for_attempts(count):
        wait_until(lambda: len(list_attempts()) >= count, COMMAND_TIMEOUT_SECONDS)

    # The running action may fail from the faults, and a rollback needs a build before it.
    max_count = len(list_attempts()) + 2 * len(OPERATOR_ACTIONS)
    while True:
        attempts = list_attempts()
        if {attempt.name for attempt in attempts if attempt.code == "OK"} == OPERATOR_ACTIONS:
            return
        assert len(attempts) < max_count, attempts
        wait_for_attempts(len(attempts) + 1)


def read_all_rows(history, readers):
    revision = max(write.revision for write in history.writes)
    for reader in readers:
        for request_index in range(len(REQUESTS)):
            wait_until(functools.partial(reader.send_search, request_index, revision))


def run_schedule(cluster, admin, history, rounds, seed):
    def create_client(client_type, name, node_name=None):
        generator = np.random.default_rng([seed, *name.encode()])
        return client_type(name, cluster.connect(node_name), history, generator)

    operator = Operator(admin, history, cluster.directory)
    operator.build_export()
    admin.deny_ids(INDEX, DENIED_IDS)
    writers = [create_client(Writer, f"writer {number}") for number in range(WRITER_COUNT)]
    node_readers = [create_client(PassiveReader, name, name) for name in NODES]
    cluster_clients = [*writers, create_client(Reader, "reader")]
    cluster_client_names = tuple(client.name for client in cluster_clients)
    clients = [*cluster_clients, *node_readers]
    generator = random.Random(seed)
    with LoopGroup() as loops:
        loops.start_loop(operator.run_step, 2)
        for client in clients:
            loops.start_loop(client.run_step, 0.03)
        for fault_round in generator.sample(rounds, len(rounds)):
            start_time = get_time()
            with contextlib.ExitStack() as stack:
                fault_round.start_faults(stack, cluster, generator)
                time.sleep(LEASE_SECONDS * generator.uniform(1, 2))
                if not fault_round.blocks_operator and STORE_OUTAGE not in fault_round.faults:
                    wait_for_calls(history.writes, writers)
                    wait_for_calls(history.searches, writers)
                fault_end_time = get_time()
            cluster.wait_until_healthy(admin)
            wait_for_calls(history.writes, writers)
            wait_for_calls(history.searches, clients)
            end_times = get_availability_end_times(
                fault_round, start_time, fault_end_time, get_time()
            )
            history.periods += [
                AvailabilityPeriod(name, cluster_client_names, start_time, end_time)
                for name, end_time in end_times.items()
            ]
        wait_for_operator_actions(history)

    # Afterwards, only the store has the rows.
    for node_name in NODES:
        with faults.wipe_disk(cluster, node_name, generator):
            cluster.wait_until_healthy(admin)
    read_all_rows(history, node_readers)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("schedule", choices=SCHEDULES)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    history = History()
    cluster_type = CLUSTER_TYPES[options.schedule]
    with cluster_type(options.directory.resolve(), list_cache_mb=0, settings=SETTINGS) as cluster:
        controllers = cluster.read_config()["cluster"]["controllers"]
        try:
            with (
                flashvec.AdminClient(
                    controllers, failover_timeout=FAILOVER_TIMEOUT_SECONDS
                ) as admin,
                LoopGroup() as stall_loops,
            ):
                stall_loops.start_loop(functools.partial(record_stall, history.stalls.append), 0)
                sync_path = cluster.directory / "sync-probe"
                stall_loops.start_loop(functools.partial(record_disk_sync, history, sync_path), 0.1)
                run_schedule(cluster, admin, history, SCHEDULES[options.schedule], options.seed)
        finally:
            (options.directory / "history.pickle").write_bytes(pickle.dumps(history))


if __name__ == "__main__":
    main()
