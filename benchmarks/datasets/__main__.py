"""Builds a benchmark dataset: base, query and learn vectors, and exact ground truth."""

import argparse
import importlib
import os
import sys
from functools import partial
from pathlib import Path

# Must precede the import of NumPy. Single-threaded BLAS calls on fixed-size blocks make the output
# independent of --jobs.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
os.environ["OMP_NUM_THREADS"] = "1"

from benchmarks.datasets.context import (
    DatasetError,
    add_context_arguments,
    open_context,
    parse_integer,
)
from benchmarks.datasets.splits import GROUND_TRUTH_NEIGHBOR_COUNT, write_dataset

# Each is a module with a function build_splits. Only sift needs OpenCV, and only rec implicit.
DATASETS = ("sift", "text", "rec")


def parse_arguments() -> argparse.Namespace:
    """Parse and validate the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", choices=DATASETS)
    parser.add_argument("--output-directory", type=Path, required=True, metavar="DIR")
    parser.add_argument(
        "--count",
        type=partial(parse_integer, GROUND_TRUTH_NEIGHBOR_COUNT),
        metavar="N",
        help="maximum number of base vectors (default: all)",
    )
    add_context_arguments(parser)
    return parser.parse_args()


def main() -> None:
    """Build the dataset named on the command line."""
    arguments = parse_arguments()
    dataset = importlib.import_module(f"benchmarks.datasets.{arguments.dataset}")
    output_directory = arguments.output_directory.resolve()
    try:
        with open_context(arguments, output_directory) as context:
            splits = dataset.build_splits(context)
        write_dataset(splits, arguments.count, output_directory, arguments.jobs)
    except (DatasetError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
