"""What all dataset builders share."""

import multiprocessing
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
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
