"""Records and checks a history of any cluster. Needs the package and PYTHONPATH=.:tests.

1. `prepare` writes the input files. Copy them to --input-location if that is another location.
2. `record` creates an index, and queries and changes it for --duration-s. Inject faults meanwhile,
   and end them in time. It then builds the reference indexes and writes the history.
3. `check` prints a summary and the violations, and exits with 1 if there are any.
"""

import argparse
import collections
import gc
import json
import sys
import time
from pathlib import Path

from history.checker import Checker, summarize_history
from history.clients import Target
from history.events import History
from history.operations import RACING_OPERATORS, SINGLE_OPERATOR
from history.recorder import Recorder
from history.reference import record_reference_answers
from history.workload import Workload, read_workload, write_workload

PRINTED_VIOLATIONS_PER_PROMISE = 5


def prepare_workload(options: argparse.Namespace) -> None:
    directory = options.directory.resolve()
    workload = Workload(
        binary=options.binary,
        directory=directory,
        input_location=options.input_location or str(directory),
        row_count=options.vectors,
        dimension=options.dimension,
        k_range=options.k_range,
        shard_count=options.shards,
    )
    write_workload(workload)


def record_history(options: argparse.Namespace) -> None:
    target = Target(options.config, options.index, read_workload(options.directory))
    history = History()
    roles = RACING_OPERATORS if options.racing_operators else SINGLE_OPERATOR
    # A full collection traverses every event, and stalls the clients' threads meanwhile.
    gc.disable()
    try:
        with Recorder(target, history, options.seed, roles) as recorder:
            print(f"Recording for {options.duration_s:g} s", file=sys.stderr)
            time.sleep(options.duration_s)
            recorder.record_recovery()
        record_reference_answers(target, history)
    finally:
        history.write_file(options.history)


def check_history(options: argparse.Namespace) -> None:
    history = History.read_file(options.history)
    counts: collections.Counter[str] = collections.Counter()
    for violation in Checker(history, options.deadline_tolerance_s).find_violations():
        counts[violation.promise] += 1
        if counts[violation.promise] <= PRINTED_VIOLATIONS_PER_PROMISE:
            print(f"{violation.promise}: {violation.description}", file=sys.stderr)
    print(json.dumps(summarize_history(history) | {"violations": counts}, indent=2, sort_keys=True))
    sys.exit(1 if counts else 0)


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m history", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    commands = parser.add_subparsers(required=True)

    prepare = commands.add_parser("prepare")
    prepare.set_defaults(run=prepare_workload)
    prepare.add_argument("directory", type=Path)
    prepare.add_argument("--input-location", help="where workers read it, such as s3://bucket/path")
    prepare.add_argument("--vectors", type=int, default=1_000_000, help="in each snapshot")
    prepare.add_argument("--dimension", type=int, default=64)
    prepare.add_argument("--k-range", type=int, nargs=2, default=(1000, 3000))
    prepare.add_argument("--shards", type=int, required=True, help="usually the number of nodes")
    prepare.add_argument("--binary", type=Path, default="flashvec")

    record = commands.add_parser("record")
    record.set_defaults(run=record_history)
    record.add_argument("directory", type=Path)
    record.add_argument("history", type=Path, help="the output, a .jsonl file")
    record.add_argument("--config", type=Path, action="append", required=True)
    record.add_argument("--index", required=True, help="a name that the cluster has never used")
    record.add_argument("--duration-s", type=float, default=300)
    record.add_argument("--seed", type=int, default=1)
    record.add_argument(
        "--racing-operators", action="store_true", help="instead of one that also builds"
    )

    check = commands.add_parser("check")
    check.set_defaults(run=check_history)
    check.add_argument("history", type=Path)
    check.add_argument("--deadline-tolerance-s", type=float, default=0.1)

    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
