"""Records the history of one seeded fault schedule in DIRECTORY/history.pickle.

`network` must run as root, under UNSHARE_COMMAND of serving_faults/launcher.py.
"""

import argparse
import contextlib
import functools
import pickle
import random
import time
from pathlib import Path

import numpy as np

import flashvec
from harness import wait_until
from history.loops import LoopGroup
from history.operations import FAILOVER_TIMEOUT_SECONDS
from serving_faults import faults
from serving_faults.cluster import LEASE_SECONDS, NODES, FaultCluster, ProxiedFaultCluster
from serving_faults.schedules import STORE_OUTAGE
from write_faults.power_loss import PowerLossCluster
from write_faults.schedules import SCHEDULES
from write_history.clients import INDEX, Operator, PassiveReader, Reader, Writer
from write_history.events import History
from write_history.workload import DENIED_IDS, REQUESTS

CLUSTER_TYPES = {
    "processes": FaultCluster,
    "catalog": ProxiedFaultCluster,
    "network": PowerLossCluster,
}
SETTINGS = {"controller.compaction_min_changed_rows": 2000}
WRITER_COUNT = 3


def wait_for_calls(calls, clients):
    """Waits until each of `clients` has added to `calls`."""
    first_index = len(calls)
    names = {client.name for client in clients}
    wait_until(lambda: names <= {call.client for call in calls[first_index:]})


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
    clients = [*writers, *node_readers, create_client(Reader, "reader")]
    generator = random.Random(seed)
    with LoopGroup() as loops:
        loops.start_loop(operator.run_step, 2)
        for client in clients:
            loops.start_loop(client.run_step, 0.03)
        for fault_round in generator.sample(rounds, len(rounds)):
            with contextlib.ExitStack() as stack:
                fault_round.start_faults(stack, cluster, generator)
                time.sleep(LEASE_SECONDS * generator.uniform(1, 2))
                if not fault_round.blocks_operator and STORE_OUTAGE not in fault_round.faults:
                    wait_for_calls(history.writes, writers)
                    wait_for_calls(history.searches, writers)
            cluster.wait_until_healthy(admin)
            wait_for_calls(history.writes, writers)
            wait_for_calls(history.searches, clients)
        wait_until(lambda: set(history.actions) == {"build_export", "roll_back", "compact_index"})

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
            with flashvec.AdminClient(
                controllers, failover_timeout=FAILOVER_TIMEOUT_SECONDS
            ) as admin:
                run_schedule(cluster, admin, history, SCHEDULES[options.schedule], options.seed)
        finally:
            (options.directory / "history.pickle").write_bytes(pickle.dumps(history))


if __name__ == "__main__":
    main()
