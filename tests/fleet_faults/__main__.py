"""Records two histories of 23 machines under faults; see docs/internals/contributing.md.

`prepare` writes the credentials. `run`, on all machines at about the same time, starts the
machine's process and injects its faults. On the two clients it writes DIRECTORY/history.jsonl and
exits. On the others it runs until it is interrupted, and fails if the process exits by itself.
"""

import argparse
import contextlib
import gc
import secrets
import socket
import time
from dataclasses import replace
from pathlib import Path

import pyarrow.fs

from fleet_faults.host import CLIENTS, NODES, Host
from fleet_faults.load import send_load
from fleet_faults.schedule import inject_faults, list_rounds
from harness import BINARY, create_certificate, wait_until
from history.clients import Target
from history.events import FaultPeriod, History, Operation
from history.operations import RACING_OPERATORS, SINGLE_OPERATOR, connect_admin
from history.recorder import Recorder
from history.reference import record_reference_answers
from history.workload import Workload

SETUP_TIMEOUT_SECONDS = 1800
# From the time when both clients are ready to the first fault.
LEAD_SECONDS = 8
# Each denial needs reference answers of its own.
ACTION_INTERVAL_SECONDS = 3


def prepare_credentials(options):
    create_certificate(options.credentials, [f"DNS:{hostname}" for hostname in options.hosts])
    roles = ("query", "admin", "cluster")
    lines = [f'security.{role}_token = "{secrets.token_hex()}"\n' for role in roles]
    (options.credentials / "tokens.toml").write_text("".join(lines))


def wait_for_start_time(host):
    """Returns the Unix time of the first fault, once both clients have published an index."""
    bucket = host.open_bucket("ready")

    def read_start_time():
        time.sleep(1)
        with contextlib.suppress(OSError):
            return max(float(bucket.open_input_file(name).read()) for name in CLIENTS)

    return wait_until(read_start_time, SETUP_TIMEOUT_SECONDS) + LEAD_SECONDS


def create_workload(host, options):
    """Returns the workload and the operators' roles of the client `host`.

    The first rebuilds an index whose queries have several homes. The second races commands on a
    smaller one, whose queries need several shards.
    """
    directory, location = host.directory / "workload", f"s3://bucket/{host.name}"
    workload = Workload(
        BINARY, directory, location, options.vectors, dimension=64, k_range=(1000, 3000),
        shard_count=3, shard_overlap=2, excluded_neighbor_count=10,
    )  # fmt: skip
    if host.name == CLIENTS[0]:
        return workload, SINGLE_OPERATOR
    return (
        replace(workload, row_count=options.vectors // 4, shard_count=len(NODES), shard_overlap=1),
        [replace(role, action_interval=ACTION_INTERVAL_SECONDS) for role in RACING_OPERATORS],
    )


def record_history(host, history, options):
    workload, roles = create_workload(host, options)
    workload.write_files()
    target = Target(host.config_paths, host.name, workload)
    with connect_admin(target) as admin:
        wait_until(lambda: len(admin.get_status().nodes) == len(NODES), SETUP_TIMEOUT_SECONDS)
    bucket = host.open_bucket(host.name)
    for path in (workload.directory / "learn.fbin", *workload.directory.glob("*.parquet")):
        pyarrow.fs.copy_files(str(path), path.name, destination_filesystem=bucket)
    with (
        Recorder(target, history, options.seed, roles) as recorder,
        send_load(host, "learn.fbin", 0.25, "--front-end=grpc"),
        # Makes the regions of the recorded queries hot, so that cache replicas answer them.
        send_load(host, workload.queries_path.name, 0.25, "--hot-items=1"),
    ):
        assert not any(operation.error for operation in history.get_events(Operation)[:1])
        with host.open_bucket("ready").open_output_stream(host.name) as output:
            output.write(str(time.time()).encode())
        first_start_time = wait_for_start_time(host)
        for offset, fault_round in list_rounds(options.seed):
            start_time = first_start_time + offset
            end_time = start_time + fault_round.get_duration()
            description = f"{offset:03} s: {fault_round.describe_faults()}"
            # A period begins before its faults, whose machines have other clocks.
            period = (start_time - 1, end_time - 1, fault_round.max_failure_share)
            history.add_event(FaultPeriod(description, *period))
        print(f"The schedule runs from {first_start_time:.0f} to {end_time:.0f}", flush=True)
        inject_faults(host, first_start_time, options.seed)
        time.sleep(options.extra_s)
        recorder.record_recovery()
    print(f"{time.time():.0f} building the reference indexes", flush=True)
    # A build chooses its lists for the available drive space, so a reference needs the same space.
    with connect_admin(target) as admin:
        admin.drop_index(target.index)
    record_reference_answers(target, history)


def run_host(options):
    host = Host(options)
    if host.name in CLIENTS:
        # A full collection traverses every event, and stalls the clients' threads meanwhile.
        gc.disable()
        history = History()
        try:
            record_history(host, history, options)
        finally:
            history.write_file(host.directory / "history.jsonl")
        return
    host.start_process(host.name)
    try:
        inject_faults(host, wait_for_start_time(host), options.seed)
        host.process.wait()
        host.check_process()
    finally:
        host.process.kill()


def main():
    parser = argparse.ArgumentParser(
        "python -m fleet_faults", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True)
    parser.add_argument("--credentials", type=Path, required=True, help="a directory")
    commands = parser.add_subparsers(required=True)
    commands.add_parser("prepare").set_defaults(run=prepare_credentials)
    run = commands.add_parser("run")
    run.set_defaults(run=run_host)
    run.add_argument("directory", type=Path)
    run.add_argument("--host", default=socket.gethostname(), help="this machine, as in --hosts")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--vectors", type=int, default=1_000_000, help="of the larger index")
    run.add_argument("--drive-size-mb", type=int, default=256, help="of each of 4 drives")
    run.add_argument("--rate", type=float, default=4000, help="unrecorded queries per second")
    run.add_argument("--extra-s", type=float, default=0, help="for your own faults, at the end")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
