"""Prints ScaNN's CPU time for single queries at k = 2,000 on an inner-product dataset.

The first run builds one index for each of CONFIGURATIONS in --directory, and finds the fewest
leaves that meet each criterion. Every run times the fastest setting of each index, and prints the
best one for each criterion.
"""

import argparse
import bisect
import json
import multiprocessing
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import scann

from benchmarks.datasets.matrix_file import read_matrix
from benchmarks.exact_search import ExactSearch


class Configuration(NamedTuple):
    leaf_row_count: int
    block_dimension: int  # Of a 4-bit code.
    uses_soar: bool
    is_anisotropic: bool


K = 2000
QUERY_COUNT = 500
CONFIGURATIONS = (
    Configuration(300, 2, uses_soar=True, is_anisotropic=False),
    Configuration(1000, 2, uses_soar=True, is_anisotropic=False),
    Configuration(1000, 1, uses_soar=True, is_anisotropic=False),
    Configuration(1000, 2, uses_soar=True, is_anisotropic=True),
    Configuration(500, 2, uses_soar=False, is_anisotropic=True),
)
REORDER_FACTORS = (1.25, 2, 3)
CRITERIA: dict[str, Callable[[np.ndarray], bool]] = {
    "mean recall of 0.90": lambda recalls: bool(recalls.mean() >= 0.9),
    "and at most 1% below 0.80": lambda recalls: bool(
        recalls.mean() >= 0.9 and np.mean(recalls < 0.8) <= 0.01
    ),
}


def build_searcher(base: np.ndarray, configuration: Configuration) -> Any:
    leaf_count = len(base) // configuration.leaf_row_count
    threshold = 0.2 * float(np.linalg.norm(base[:10_000], axis=1).mean())
    return (
        scann.scann_ops_pybind.builder(base, K, "dot_product")
        .tree(
            leaf_count,
            num_leaves_to_search=1,
            training_sample_size=min(len(base), 50 * leaf_count),
            quantize_centroids=True,
            spherical=not configuration.is_anisotropic,
            avq=2.5 if configuration.is_anisotropic else None,
            min_partition_size=10,
            soar_lambda=1.5 if configuration.uses_soar else None,
            overretrieve_factor=1.5 if configuration.uses_soar else None,
        )
        .score_ah(
            configuration.block_dimension, threshold if configuration.is_anisotropic else np.nan
        )
        .reorder(K, quantize=True)
        .build()
    )


def tune_searcher(searcher: Any, queries: np.ndarray, neighbors: np.ndarray) -> Iterator[Any]:
    def compute_recalls(leaf_count: int, reorder_count: int) -> np.ndarray:
        results, _ = searcher.search_batched(queries, K, reorder_count, leaf_count)
        return np.array([np.isin(*pair).mean() for pair in zip(neighbors, results, strict=True)])

    def find_setting(criterion: str, reorder_count: int) -> Iterator[Any]:
        leaf_counts = [round(8 * 1.05**step) for step in range(150)]
        index = bisect.bisect_left(
            leaf_counts,
            True,
            key=lambda count: CRITERIA[criterion](compute_recalls(count, reorder_count)),
        )
        if index < len(leaf_counts):
            recall = compute_recalls(leaf_counts[index], reorder_count).mean()
            arguments = [reorder_count, leaf_counts[index]]
            cpu_ms = time_queries(searcher, queries, arguments)
            yield {"criterion": criterion, "arguments": arguments, "recall": recall, "ms": cpu_ms}

    for criterion in CRITERIA:
        for factor in REORDER_FACTORS:
            yield from find_setting(criterion, round(factor * K))


def time_queries(searcher: Any, queries: np.ndarray, arguments: list[int]) -> float:
    start_time = time.process_time()
    for query in queries:
        searcher.search(query, K, *arguments)
    return 1000 * (time.process_time() - start_time) / len(queries)


def tune_index(
    dataset: Path, directory: Path, neighbors: np.ndarray, configuration: Configuration
) -> list[Any]:
    """Builds and stores an index, and returns its fastest setting for each criterion it meets."""
    path = directory.resolve() / "-".join(map(str, configuration))
    path.mkdir(exist_ok=True)
    searcher = build_searcher(read_matrix(dataset / "base.fbin"), configuration)
    searcher.serialize(str(path))
    queries = read_matrix(dataset / "query.fbin")[:QUERY_COUNT]
    settings = sorted(tune_searcher(searcher, queries, neighbors), key=lambda item: -item["ms"])
    return list({item["criterion"]: item | {"index": path.name} for item in settings}.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("--directory", type=Path, required=True)
    options = parser.parse_args()
    queries = read_matrix(options.dataset / "query.fbin")[:QUERY_COUNT]
    settings_path = options.directory / "settings.json"
    if not settings_path.exists():
        options.directory.mkdir(parents=True, exist_ok=True)
        base = read_matrix(options.dataset / "base.fbin")
        neighbors = ExactSearch(base, queries, "ip", K, options.directory).neighbors
        tune = partial(tune_index, options.dataset, options.directory, neighbors)
        with multiprocessing.get_context("spawn").Pool(len(CONFIGURATIONS)) as pool:
            results = pool.map(tune, CONFIGURATIONS)
        settings_path.write_text(json.dumps([setting for result in results for setting in result]))
    settings = json.loads(settings_path.read_text())
    for setting in settings:
        searcher = scann.scann_ops_pybind.load_searcher(str(options.directory / setting["index"]))
        setting["ms"] = time_queries(searcher, queries, setting["arguments"])
    for criterion in CRITERIA:
        candidates = [setting for setting in settings if setting["criterion"] == criterion]
        print(json.dumps(min(candidates, key=lambda setting: setting["ms"])))


if __name__ == "__main__":
    main()
