"""Runs one step of the multi-machine benchmark on this host; see README.md."""

import argparse
import os
import socket
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

# NumPy reads this when it is imported. `generate` runs a process on each core instead.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
# Every request goes to a host of the benchmark.
os.environ["no_proxy"] = os.environ["NO_PROXY"] = "*"

from . import answers, build, dataset, load, roles
from .host import Host


def parse_count(text: str) -> int:
    """Accepts a form such as 2e9. Ground truth has 32-bit ids."""
    count = int(float(text))
    if not 0 < count < 2**32:
        raise argparse.ArgumentTypeError(f"{text} is not between 1 and 2^32 - 1")
    return count


def add_host_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--host", default=socket.gethostname(), help="this host, as in the lists")
    parser.add_argument("--directory", type=Path, required=True, help="for data and logs")
    parser.add_argument("--controller", required=True, help="also runs etcd and the store's master")
    for role in ("stores", "workers", "nodes", "generators"):
        parser.add_argument(
            f"--{role}", type=lambda text: text.split(","), default=[], metavar="HOST,..."
        )
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE")


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("benchmarks.fleet", description=__doc__)
    add_host_arguments(parser)
    parser.add_argument("--index", default="items", help="one for each size that is served at once")
    parser.add_argument("--dataset", choices=("preset", "tower"), default="preset")
    parser.add_argument("--norm-sigma", type=float, default=0, help="of the items of tower")
    steps = parser.add_subparsers(required=True, metavar="STEP")

    def add_step(
        name: str, run_step: Callable[[Host, argparse.Namespace], None]
    ) -> argparse.ArgumentParser:
        step = steps.add_parser(name, help=run_step.__doc__, description=run_step.__doc__)
        step.set_defaults(run_step=run_step)
        return step

    start = add_step("start", roles.start_roles)
    start.add_argument("--workers-per-host", type=int, default=len(os.sched_getaffinity(0)))
    start.add_argument("--drive-size-mb", type=int, default=1024, help="of each of 12 drives")
    start.add_argument("--node-cpu", type=int, default=max(os.sched_getaffinity(0)))
    start.add_argument("--drive-directory", type=Path)

    add_step("upload-model", dataset.upload_model).add_argument("model", type=Path)
    generate = add_step("generate", dataset.generate_input)
    restore = add_step("restore-input", dataset.restore_input)
    merge = add_step("merge-neighbors", dataset.merge_ground_truth)

    preempt = add_step("preempt", roles.preempt_workers)
    preempt.add_argument("--share-per-minute", type=float, default=0.05)
    preempt.add_argument("--duration-s", type=float, required=True)
    build_step = add_step("build", build.run_build)
    build_step.add_argument("arguments", nargs="*", help="for `flashvec build`, after --")
    ids = add_step("check-ids", build.check_ids)

    load_step = add_step("load", load.send_load)
    load_step.add_argument("--rate", type=float, required=True, help="of all generators together")
    load_step.add_argument("--duration-s", type=float, default=60)
    load_step.add_argument("--control", action="store_true", help="the nodes do not search")
    load_step.add_argument("--lead-time-s", type=float, default=8, help="to load routing tables")
    load_step.add_argument("arguments", nargs="*", help="for `flashvec bench`, after --")
    write = add_step("write", load.send_writes)
    write.add_argument("--rate", type=float, required=True, help="in rows per second")
    write.add_argument("--duration-s", type=float, required=True)
    report = add_step("report", load.print_report)
    report.add_argument("--wait-s", type=float, default=10, help="for unfinished generators")
    check = add_step("check-answers", answers.check_answers)
    check.add_argument("--duration-s", type=float, required=True)
    recall = add_step("measure-recall", answers.print_recall)

    stop = add_step("stop", roles.stop_processes)
    stop.add_argument("prefix", nargs="?", default="", help="of their names, such as node")

    for step in (generate, restore, merge, build_step, ids, load_step, write, check, recall):
        step.add_argument("--vectors", type=parse_count, required=True)
    for step in (load_step, report):
        step.add_argument("--name", required=True, help="unique to the run")
    return parser


def main() -> None:
    options = create_parser().parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    host = Host(
        options.host,
        options.directory.resolve(),
        options.controller,
        options.stores,
        options.workers,
        options.nodes,
        options.generators,
        options.dataset,
        options.norm_sigma,
        options.index,
    )
    try:
        options.run_step(host, options)
    except subprocess.CalledProcessError as error:
        sys.exit(error.returncode)


if __name__ == "__main__":
    main()
