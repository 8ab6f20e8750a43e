"""Measures the recall and the cost of queries as writes accumulate, against an exact search.

Builds the first --row-count rows of a dataset with the attributes of check_filters, on one node in
the new --directory, and keeps that cluster as DIRECTORY.built. Each kind of write then changes 1%,
5% and 20% of the rows in a copy of it, which has no workers and so is never compacted. An upsert
replaces a row's vector with a further one of the dataset, and an update draws a new price.
`written` is the recall among the changed rows alone.
"""

import argparse
import json
import shutil
import subprocess
import time

import numpy as np

import flashvec
from benchmarks.check_filters import VALUE_COUNT, build_index, create_attributes, create_parser
from benchmarks.datasets.matrix_file import read_matrix
from benchmarks.exact_search import ExactSearch
from benchmarks.node_stats import fetch_node_stats
from benchmarks.run_benchmark import INDEX, find_split, parse_dataset_arguments, run_cluster

KINDS = ("upsert", "update", "delete")
K = 2000
CALL_ROW_COUNT = 10_000
WRITTEN_SHARES = (0, 0.01, 0.05, 0.2)
PRICE_LIMITS = (None, VALUE_COUNT // 2, VALUE_COUNT // 100)
HEADER = "share filter                   recall written   tail  lists rescans CPU us"


class WriteCheck:
    """The rows that the index should have. Ids are row indices."""

    def __init__(self, options: argparse.Namespace, kind: str) -> None:
        self.options, self.kind = options, kind
        self.dataset = read_matrix(find_split(options.dataset, "base"))
        self.queries = read_matrix(find_split(options.dataset, "query"))[: options.query_count]
        self.vectors = np.array(self.dataset[: options.row_count])
        self.attributes = create_attributes(self.vectors)
        self.is_written = np.zeros(options.row_count, bool)
        self.generator = np.random.default_rng(1)

    def write_rows(self, client: flashvec.Client, ids: np.ndarray) -> None:
        if self.kind == "upsert":
            self.vectors[ids] = self.dataset[len(self.vectors) + self.is_written.sum() :][
                : len(ids)
            ]
            attributes = {
                name: values[ids] if values.ndim == 1 else values[ids].tolist()
                for name, values in self.attributes.items()
            }
            client.upsert(INDEX, ids, self.vectors[ids], attributes)
        elif self.kind == "update":
            self.attributes["price"][ids] = self.generator.integers(VALUE_COUNT, size=len(ids))
            client.update(INDEX, ids, {"price": self.attributes["price"][ids]})
        else:
            client.delete(INDEX, ids)
        self.is_written[ids] = True

    def write_until_share(self, client: flashvec.Client, share: float) -> None:
        count = round(share * len(self.vectors)) - self.is_written.sum()
        ids = self.generator.choice(np.flatnonzero(~self.is_written), count, replace=False)
        before, start_time = fetch_node_stats(self.options.directory), time.monotonic()
        for first in range(0, count, CALL_ROW_COUNT):
            self.write_rows(client, ids[first : first + CALL_ROW_COUNT])
        client.search(INDEX, self.queries[0], K, timeout=60)
        seconds, after = time.monotonic() - start_time, fetch_node_stats(self.options.directory)
        if count > 0:
            print(
                f"{count / seconds:.0f} rows/s,",
                f"{1e6 * (after.cpu_seconds - before.cpu_seconds) / count:.1f} us of node CPU and",
                f"{after.write_memory_bytes / self.is_written.sum():.0f} bytes for each row",
            )

    def measure_queries(self, client: flashvec.Client, price_limit: int | None) -> None:
        conditions = {"price": {"$lt": price_limit}} if price_limit else None
        mask = self.attributes["price"] < (price_limit or VALUE_COUNT)
        if self.kind == "delete":
            mask &= ~self.is_written
        directory = self.options.directory
        exact = ExactSearch(self.vectors[mask], self.queries, self.options.metric, K, directory)
        expected_ids = np.flatnonzero(mask)[exact.neighbors]

        before = fetch_node_stats(directory)
        results = client.search_batch(
            INDEX, self.queries, K, filter=conditions, timeout=60, concurrency=4
        )
        after = fetch_node_stats(directory)
        assert all(mask[result.ids].all() and len(result.ids) == K for result in results)
        pairs = zip(expected_ids, results, strict=True)
        hits = np.array([np.isin(ids, result.ids) for ids, result in pairs])
        written_hits = hits[self.is_written[expected_ids]]
        list_count, rescan_count = (
            after.event_counts[name] - before.event_counts[name]
            for name in ("lists_scanned", "repeated_scans")
        )
        print(
            f"{self.is_written.mean():5.0%} {json.dumps(conditions):24} {hits.mean():.4f}",
            f"{written_hits.mean() if len(written_hits) else np.nan:7.4f}",
            f"{np.mean(hits.mean(axis=1) < 0.8):6.2%}",
            f"{list_count / len(results):6.0f}",
            f"{rescan_count / len(results):7.3f}",
            f"{1e6 * (after.cpu_seconds - before.cpu_seconds) / len(results):6.0f}",
            flush=True,
        )


def measure_writes(options: argparse.Namespace, kind: str) -> None:
    check = WriteCheck(options, kind)
    with (
        run_cluster(options.binary, options.directory, "--only", "etcd0", "controller0", "node0"),
        flashvec.Client.from_config(options.directory / "cluster.toml") as client,
    ):
        print(f"{kind}\n{HEADER}")
        for share in WRITTEN_SHARES:
            check.write_until_share(client, share)
            for price_limit in PRICE_LIMITS:
                check.measure_queries(client, price_limit)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.set_defaults(row_count=800_000)
    options = parse_dataset_arguments(parser)
    backup_directory = options.directory.with_suffix(".built")
    if options.directory.exists():
        parser.error(f"--directory {options.directory} exists already")
    if not backup_directory.exists():
        with run_cluster(
            options.binary, options.directory, "--nodes", 1, "--workers", options.workers,
            "--drive-profile", "unlimited",
        ):  # fmt: skip
            check = WriteCheck(options, KINDS[0])
            build_index(options, check.vectors, check.attributes)
        options.directory.rename(backup_directory)
    for kind in options.kinds:
        # Unlike shutil, it keeps the drive files sparse.
        subprocess.run(["cp", "-aT", backup_directory, options.directory], check=True)
        try:
            measure_writes(options, kind)
        finally:
            shutil.rmtree(options.directory)


if __name__ == "__main__":
    main()
