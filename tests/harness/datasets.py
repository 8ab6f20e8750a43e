"""Small datasets, and brute-force search as the oracle."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.datasets.matrix_file import read_matrix, write_matrix
from harness.command import run_flashvec

__all__ = ["read_matrix", "write_matrix"]


@dataclass(frozen=True)
class Dataset:
    base_path: Path
    # A sample of the query log, for `build --queries`.
    learn_path: Path
    # Queries that the build does not see.
    query_path: Path

    @property
    def base(self):
        return read_matrix(self.base_path)

    @property
    def queries(self):
        return read_matrix(self.query_path)


def generate_dataset(directory, row_count=20_000, *, dimension=32, query_count=200, **options):
    """Writes recommender-like embeddings. `options` are flags of `flashvec generate`."""
    directory.mkdir(parents=True, exist_ok=True)
    dataset = Dataset(directory / "base.fbin", directory / "learn.fbin", directory / "query.fbin")
    for path, kind, first_row, count in (
        (dataset.base_path, "items", 0, row_count),
        (dataset.learn_path, "queries", query_count, 5000),
        (dataset.query_path, "queries", 0, query_count),
    ):
        flags = {"kind": kind, "first_row": first_row, "count": count, "dimension": dimension}
        run_flashvec("generate", output=path, threads=2, **(flags | options))
    return dataset


def search_exactly(base, queries, k, metric="l2"):
    """Returns the row indices and the distances of the k nearest rows, both [query_count, k]."""
    base, queries = np.asarray(base, np.float64), np.asarray(queries, np.float64)
    products = queries @ base.T
    squared_base_norms, squared_query_norms = (base**2).sum(1), (queries**2).sum(1)[:, None]
    if metric == "l2":
        distances = squared_query_norms + squared_base_norms - 2 * products
    elif metric == "cosine":
        distances = 1 - products / np.sqrt(squared_query_norms * squared_base_norms)
    else:
        distances = -products
    rows = np.argsort(distances, axis=1, kind="stable")[:, :k]
    return rows, np.take_along_axis(distances, rows, axis=1)


def compute_recall(answers, exact_ids):
    """Returns the mean share of each row of `exact_ids` that its answer, a list of ids, has."""
    pairs = zip(answers, exact_ids, strict=True)
    return np.mean(
        [len(set(map(int, ids)) & set(exact.tolist())) / len(exact) for ids, exact in pairs]
    )
