"""Prints ScaNN's CPU time for single queries at k = 2,000 on an inner-product dataset.

The first run builds one index for each of CONFIGURATIONS in --directory, and finds the fewest
leaves that meet each criterion. Later runs time only the fastest setting of each.
"""

import argparse
import bisect
import json
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import scann

from benchmarks.datasets.matrix_file import read_matrix
from benchmarks.exact_search import ExactSearch

K = 2000
QUERY_COUNT = 500
# The rows of a leaf, and the dimensions of a 4-bit code.
CONFIGURATIONS = ((300, 2), (1000, 2), (1000, 1))
REORDER_FACTORS = (1.25, 2, 3)
CRITERIA: dict[str, Callable[[np.ndarray], bool]] = {
    "mean recall of 0.90": lambda recalls: bool(recalls.mean() >= 0.9),
    "and at most 1% below 0.80": lambda recalls: bool(
        recalls.mean() >= 0.9 and np.mean(recalls < 0.8) <= 0.01
    ),
}


def build_searcher(base: np.ndarray, leaf_row_count: int, block_dimension: int) -> Any:
    leaf_count = len(base) // leaf_row_count
    return (
        scann.scann_ops_pybind.builder(base, K, "dot_product")
        .tree(
            leaf_count,
            num_leaves_to_search=1,
            training_sample_size=min(len(base), 50 * leaf_count),
            quantize_centroids=True,
            spherical=True,
            min_partition_size=10,
            soar_lambda=1.5,
            overretrieve_factor=1.5,
        )
        .score_ah(block_dimension)
        .reorder(K, quantize=True)
        .build()
    )


def tune_searcher(searcher: Any, queries: np.ndarray, neighbors: np.ndarray) -> Iterator[Any]:
    def compute_recalls(leaf_count: int, reorder_count: int) -> np.ndarray:
        results, _ = searcher.search_batched(queries, K, reorder_count, leaf_count)
        return np.array([np.isin(*pair).mean() for pair in zip(neighbors, results, strict=True)])

    def find_setting(criterion: str, reorder_count: int) -> Iterator[Any]:
        leaf_counts = [round(8 * 1.05**step) for step in range(127)]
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
        settings = []
        for configuration in CONFIGURATIONS:
            path = options.directory.resolve() / "-".join(map(str, configuration))
            path.mkdir(exist_ok=True)
            searcher = build_searcher(base, *configuration)
            searcher.serialize(str(path))
            for setting in tune_searcher(searcher, queries, neighbors):
                settings.append(setting | {"index": path.name})
        settings_path.write_text(json.dumps(settings))
    for criterion in CRITERIA:
        settings = json.loads(settings_path.read_text())
        candidates = [setting for setting in settings if setting["criterion"] == criterion]
        best = min(candidates, key=lambda setting: setting["ms"])
        searcher = scann.scann_ops_pybind.load_searcher(str(options.directory / best["index"]))
        print(json.dumps(best | {"ms": time_queries(searcher, queries, best["arguments"])}))


if __name__ == "__main__":
    main()
