"""Records the history of one seeded fault schedule in DIRECTORY/history.jsonl.

`network` and `clocks` must run as root, under UNSHARE_COMMAND of launcher.py.
"""

import argparse
import contextlib
import random
import time
from pathlib import Path

from harness import BINARY, wait_until
from history.clients import Target
from history.events import History, get_time
from history.operations import RACING_OPERATORS, SINGLE_OPERATOR, connect_admin
from history.recorder import Recorder
from history.reference import record_reference_answers
from history.workload import Workload
from serving_faults.cluster import (
    LEASE_SECONDS,
    NODES,
    FaultCluster,
    IsolatedCluster,
    ProxiedFaultCluster,
)
from serving_faults.schedules import SCHEDULES


def run_round(cluster, recorder, fault_round, generator):
    """Holds the faults until leases have expired and the cluster has made progress despite them."""
    with contextlib.ExitStack() as stack:
        fault_round.start_faults(stack, cluster, generator)
        epoch = recorder.get_epoch()
        time.sleep(LEASE_SECONDS * generator.uniform(1, 2))
        if not fault_round.blocks_operator:
            wait_until(lambda: recorder.get_acknowledged_epoch() > epoch)
        assert recorder.wait_for_answers(["python 0"]), "no answer during the faults"
    print(f"{get_time():.3f} faults ended", flush=True)


def run_schedule(cluster, history, rounds, seed, roles):
    directory = cluster.directory / "workload"
    workload = Workload(BINARY, directory, str(directory), 4000, 16, (20, 200), len(NODES), 500)
    workload.write_files()
    target = Target([cluster.config_path], "items", workload)
    generator = random.Random(seed)
    with connect_admin(target) as admin, Recorder(target, history, seed, roles) as recorder:
        for fault_round in generator.sample(rounds, len(rounds)):
            run_round(cluster, recorder, fault_round, generator)
            cluster.wait_until_healthy(admin)
        recorder.record_recovery()
    print(f"{get_time():.3f} building the reference indexes", flush=True)
    record_reference_answers(target, history)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("schedule", choices=SCHEDULES)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    roles = SINGLE_OPERATOR
    if options.schedule == "catalog":
        roles = RACING_OPERATORS
        cluster = ProxiedFaultCluster(options.directory.resolve(), list_cache_mb=1)
    elif options.schedule == "processes":
        # A list cache would hold this small index, and hide the damage to the drives.
        cluster = FaultCluster(options.directory.resolve(), list_cache_mb=0)
    else:
        cluster = IsolatedCluster(options.directory.resolve(), list_cache_mb=1)
    history = History()
    with cluster:
        try:
            run_schedule(cluster, history, SCHEDULES[options.schedule], options.seed, roles)
        finally:
            history.write_file(options.directory / "history.jsonl")


if __name__ == "__main__":
    main()
