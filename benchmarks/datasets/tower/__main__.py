"""Trains a two-tower model, or builds a dataset of any size from one."""

import argparse
import os
import sys
from functools import partial
from pathlib import Path

# Must precede the import of NumPy, so that the output does not depend on --jobs.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from benchmarks.datasets.context import (
    DatasetError,
    add_context_arguments,
    add_jobs_argument,
    create_process_pool,
    log_progress,
    open_context,
    parse_integer,
)
from benchmarks.datasets.splits import (
    GROUND_TRUTH_NEIGHBOR_COUNT,
    QUERY_COUNT,
    Splits,
    write_dataset,
)
from benchmarks.datasets.tower.generation import (
    BLOCK_ROW_COUNT,
    TowerOptions,
    generate_rows,
    load_generator,
)
from benchmarks.datasets.tower.model import OUTPUT_DIMENSION

TASK_ROW_COUNT = 16 * BLOCK_ROW_COUNT
ROWS_PER_LOGGED_QUERY = 50
MIN_LOGGED_QUERY_COUNT = 131_072


def run_training(arguments: argparse.Namespace) -> None:
    """Train a model and atomically write it to arguments.model."""
    # Only training needs SciPy.
    from benchmarks.datasets.tower.training import load_corpus, train_model

    with open_context(arguments, arguments.model.parent) as context:
        corpus = load_corpus(context)
        log_progress(f"loaded {len(corpus.lengths)} passages with {len(corpus.word_ids)} words")
        arrays = train_model(
            corpus, arguments.metric, arguments.step_count, arguments.seed, arguments.jobs
        )
        temporary_path = context.temporary_directory / "model.npz"
        np.savez_compressed(temporary_path, **arrays)
        temporary_path.replace(arguments.model)
    log_progress(f"wrote {arguments.model}")


def run_generation(arguments: argparse.Namespace) -> None:
    """Write the splits and the ground truth to arguments.output_directory."""
    options = TowerOptions(
        arguments.model, arguments.seed, arguments.keep_mean, arguments.norm_sigma
    )
    is_inner_product = load_generator(options, "queries").metric == "ip"
    logged_query_count = max(arguments.count // ROWS_PER_LOGGED_QUERY, MIN_LOGGED_QUERY_COUNT)
    with create_process_pool(arguments.jobs) as pool:

        def generate_split(kind: str, row_count: int) -> np.ndarray:
            vectors = np.empty((row_count, OUTPUT_DIMENSION), np.float32)
            rows = range(row_count)
            ranges = [rows[start : start + TASK_ROW_COUNT] for start in rows[::TASK_ROW_COUNT]]
            blocks = pool.map(partial(generate_rows, options, kind), ranges)
            for block_rows, block in zip(ranges, blocks, strict=True):
                vectors[block_rows.start : block_rows.stop] = block
            return vectors

        items = generate_split("items", arguments.count)
        queries = generate_split("queries", QUERY_COUNT + logged_query_count)
    splits = Splits(items, queries[:QUERY_COUNT], queries[QUERY_COUNT:], is_inner_product)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    write_dataset(splits, None, arguments.output_directory, arguments.jobs)


def parse_arguments() -> argparse.Namespace:
    """Parse and validate the command line."""
    parser = argparse.ArgumentParser("benchmarks.datasets.tower", description=__doc__)
    commands = parser.add_subparsers(required=True)
    train = commands.add_parser("train", help="train a model and write it to a file")
    generate = commands.add_parser("generate", help="write a dataset and its ground truth")
    for command, run_command in ((train, run_training), (generate, run_generation)):
        command.set_defaults(run_command=run_command)
        command.add_argument("model", type=Path, help="the model file, such as tower.npz")
        command.add_argument("--seed", type=partial(parse_integer, 0), default=1)
    add_context_arguments(train)
    train.add_argument("--metric", choices=("ip", "cosine"), required=True)
    train.add_argument("--step-count", type=partial(parse_integer, 1), default=400)
    add_jobs_argument(generate)
    generate.add_argument("--output-directory", type=Path, required=True, metavar="DIR")
    generate.add_argument(
        "--count",
        type=partial(parse_integer, GROUND_TRUTH_NEIGHBOR_COUNT),
        required=True,
        help="number of base vectors",
    )
    generate.add_argument(
        "--keep-mean", action="store_true", help="under ip, do not subtract the mean of the items"
    )
    generate.add_argument(
        "--norm-sigma",
        type=float,
        default=0.0,
        help="under ip, scale each item by an untrained log-normal factor that models popularity",
    )
    return parser.parse_args()


def main() -> None:
    """Run the command named on the command line."""
    arguments = parse_arguments()
    try:
        arguments.run_command(arguments)
    except (DatasetError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
