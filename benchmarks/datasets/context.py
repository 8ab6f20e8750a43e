"""What all dataset builders share."""

import argparse
import contextlib
import multiprocessing
import os
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

# Matrix products run on blocks of this many rows, whatever the number of jobs.
BASE_BLOCK_SIZE = 8192
START_TIME = time.monotonic()


class DatasetError(Exception):
    """A failure that is reported without a traceback."""


@dataclass(frozen=True)
class BuildContext:
    """Directories and parallelism shared by all dataset builders."""

    download_directory: Path
    temporary_directory: Path
    job_count: int


def log_progress(message: str) -> None:
    """Print message to stderr with the elapsed time."""
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", file=sys.stderr, flush=True)


def create_process_pool(job_count: int) -> ProcessPoolExecutor:
    """Return a pool of job_count worker processes that do not inherit the parent's heap."""
    return ProcessPoolExecutor(job_count, mp_context=multiprocessing.get_context("spawn"))


def parse_integer(minimum: int, text: str) -> int:
    """Parse a command-line value that must be at least minimum."""
    if not text.isdecimal() or int(text) < minimum:
        raise argparse.ArgumentTypeError(f"must be an integer of at least {minimum}, got {text}")
    return int(text)


def add_jobs_argument(parser: argparse.ArgumentParser) -> None:
    """Add --jobs to parser."""
    parser.add_argument(
        "--jobs",
        type=partial(parse_integer, 1),
        default=min(len(os.sched_getaffinity(0)), 8),
        metavar="N",
        help="number of parallel workers, up to 1 GB of memory each (default: %(default)s)",
    )


def add_context_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options that open_context reads to parser."""
    add_jobs_argument(parser)
    parser.add_argument(
        "--cache-directory",
        type=Path,
        metavar="DIR",
        help="keep downloaded packages in DIR and reuse them (default: delete them on exit)",
    )


@contextlib.contextmanager
def open_context(arguments: argparse.Namespace, output_directory: Path) -> Iterator[BuildContext]:
    """Create output_directory, and yield a context with a temporary directory inside it."""
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=output_directory.resolve()) as temporary_name:
        temporary_directory = Path(temporary_name)
        download_directory = (arguments.cache_directory or temporary_directory).resolve()
        download_directory.mkdir(parents=True, exist_ok=True)
        yield BuildContext(download_directory, temporary_directory, arguments.jobs)
