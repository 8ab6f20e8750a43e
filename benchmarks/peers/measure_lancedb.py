"""Measures LanceDB under the upserts of check_writes: their rate, and the queries' recall and CPU.

Each index type gets the fastest of its settings that has a mean recall of 0.90 before the writes.
"""

import argparse
import time
from pathlib import Path

import lancedb
import numpy as np
import pyarrow as pa
from lancedb.index import BTree, IvfFlat, IvfSq

from benchmarks.datasets.matrix_file import read_matrix
from benchmarks.exact_search import ExactSearch

K = 2000
ROW_COUNT = 800_000
QUERY_COUNT = 100
CALL_ROW_COUNT = 10_000
WRITTEN_SHARES = (0.01, 0.05, 0.2)
INDEX_CONFIGS = [
    index_type(distance_type="dot", num_partitions=count)
    for index_type in (IvfFlat, IvfSq)
    for count in (256, 2048)
]


def create_rows(ids: np.ndarray, vectors: np.ndarray) -> pa.Table:
    column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])
    return pa.table({"id": ids, "vector": column})


class LanceBenchmark:
    def __init__(self, dataset: Path, directory: Path) -> None:
        self.directory = directory
        self.dataset = read_matrix(dataset / "base.fbin")
        self.queries = read_matrix(dataset / "query.fbin")[:QUERY_COUNT]
        self.vectors = self.dataset[:ROW_COUNT].copy()
        rows = create_rows(np.arange(ROW_COUNT), self.vectors)
        self.table = lancedb.connect(directory).create_table("items", rows)
        self.table.create_index("id", config=BTree())

    def measure_queries(self, probe_count: int) -> tuple[float, float]:
        """Returns the CPU ms of a query and the mean recall."""
        neighbors = ExactSearch(self.vectors, self.queries, "ip", K, self.directory).neighbors
        # The first pass fills the caches.
        for _ in range(2):
            start_time = time.process_time()
            results = [
                self.table.search(query)
                .distance_type("dot")
                .nprobes(probe_count)
                .select(["id", "_distance"])
                .limit(K)
                .to_arrow()["id"]
                for query in self.queries
            ]
        cpu_ms = 1000 * (time.process_time() - start_time) / len(results)
        hits = [np.isin(*pair) for pair in zip(neighbors, results, strict=True)]
        return cpu_ms, float(np.mean(hits))

    def tune_index(self, config: IvfFlat | IvfSq) -> tuple[float, int]:
        """Returns the CPU ms of a query and its probe count."""
        self.table.create_index("vector", config=config, replace=True)
        probe_count = 8
        while (result := self.measure_queries(probe_count))[1] < 0.9:
            if probe_count > config.num_partitions:
                return np.inf, probe_count
            probe_count = round(probe_count * (1.15 if result[1] > 0.85 else 1.5))
        print(f"{config}, {probe_count} probes: CPU ms and recall {result}", flush=True)
        return result[0], probe_count

    def upsert_rows(self, ids: np.ndarray, vectors: np.ndarray) -> None:
        self.vectors[ids] = vectors
        merge = self.table.merge_insert("id").when_matched_update_all()
        merge.when_not_matched_insert_all().execute(create_rows(ids, vectors))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("--directory", type=Path, required=True)
    options = parser.parse_args()
    benchmark = LanceBenchmark(options.dataset, options.directory)
    results = [benchmark.tune_index(config) for config in INDEX_CONFIGS]
    _, probe_count = benchmark.tune_index(INDEX_CONFIGS[results.index(min(results))])
    ids, written_count = np.random.default_rng(1).permutation(ROW_COUNT), 0
    for share in WRITTEN_SHARES:
        end, start_time = round(share * ROW_COUNT), time.monotonic()
        for first in range(written_count, end, CALL_ROW_COUNT):
            rows = slice(first, min(first + CALL_ROW_COUNT, end))
            benchmark.upsert_rows(ids[rows], benchmark.dataset[ROW_COUNT:][rows])
        rate = (end - written_count) / (time.monotonic() - start_time)
        written_count = end
        print(f"{share:.0%} written, {rate:.0f} rows/s: {benchmark.measure_queries(probe_count)}")
    start_time = time.process_time()
    benchmark.table.optimize()
    cpu_seconds = time.process_time() - start_time
    print(f"optimized in {cpu_seconds:.1f} CPU s: {benchmark.measure_queries(probe_count)}")


if __name__ == "__main__":
    main()
