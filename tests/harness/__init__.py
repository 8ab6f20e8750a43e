"""Runs the flashvec binary and local clusters for tests."""

from harness.certificate import create_certificate
from harness.cluster import Cluster
from harness.command import BINARY, REPOSITORY, run_command, run_flashvec, wait_until
from harness.datasets import (
    Dataset,
    compute_recall,
    generate_dataset,
    read_matrix,
    search_exactly,
    write_matrix,
)

__all__ = [
    "BINARY",
    "REPOSITORY",
    "Cluster",
    "Dataset",
    "compute_recall",
    "create_certificate",
    "generate_dataset",
    "read_matrix",
    "run_command",
    "run_flashvec",
    "search_exactly",
    "wait_until",
    "write_matrix",
]
