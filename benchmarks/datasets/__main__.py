"""Builds a benchmark dataset: base, query and learn vectors, and exact ground truth."""

import argparse
import importlib
import os
import sys
import tempfile
from pathlib import Path

# Must precede the import of NumPy. Single-threaded BLAS calls on fixed-size blocks make the output
# independent of --jobs.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
os.environ["OMP_NUM_THREADS"] = "1"

from benchmarks.datasets.context import BuildContext, DatasetError
from benchmarks.datasets.splits import GROUND_TRUTH_NEIGHBOR_COUNT, write_dataset

# Each is a module with a function build_splits. Only sift needs OpenCV, and only rec implicit.
DATASETS = ("sift", "text", "rec")


def parse_arguments() -> argparse.Namespace:
    """Parse and validate the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", choices=DATASETS)
    parser.add_argument("--output-directory", type=Path, required=True, metavar="DIR")
    parser.add_argument(
        "--count", type=int, metavar="N", help="maximum number of base vectors (default: all)"
    )
    parser.add_argument(
        "--jobs",
        type=int,
        default=min(len(os.sched_getaffinity(0)), 8),
        metavar="N",
        help="number of parallel workers, up to 1 GB of memory each (default: %(default)s)",
    )
    parser.add_argument(
        "--cache-directory",
        type=Path,
        metavar="DIR",
        help="keep downloaded packages in DIR and reuse them (default: delete them on exit)",
    )
    arguments = parser.parse_args()
    if arguments.count is not None and arguments.count < GROUND_TRUTH_NEIGHBOR_COUNT:
        parser.error(
            f"--count must be at least {GROUND_TRUTH_NEIGHBOR_COUNT}, got {arguments.count}"
        )
    if arguments.jobs < 1:
        parser.error(f"--jobs must be at least 1, got {arguments.jobs}")
    return arguments


def main() -> None:
    """Build the dataset named on the command line."""
    arguments = parse_arguments()
    dataset = importlib.import_module(f"benchmarks.datasets.{arguments.dataset}")
    output_directory = arguments.output_directory.resolve()
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=output_directory) as temporary_name:
            temporary_directory = Path(temporary_name)
            download_directory = (arguments.cache_directory or temporary_directory).resolve()
            download_directory.mkdir(parents=True, exist_ok=True)
            context = BuildContext(download_directory, temporary_directory, arguments.jobs)
            splits = dataset.build_splits(context)
        write_dataset(splits, arguments.count, output_directory, arguments.jobs)
    except (DatasetError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
