"""Measures filters on an attribute that is being updated, against an exact search.

Takes the arguments of check_filters, and changes the index that it has built in --directory. The
cluster has no workers, so nothing is compacted. An update gives a random row a random price.
Prints the rows of check_filters after one update and after those of 5% of the rows. Their bytes
include the rows that the first query looks up by id. It then prints the cost of queries beside
--update-rate updates/s, and the same rows again.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import flashvec
from benchmarks import check_filters
from benchmarks.check_filters import VALUE_COUNT
from benchmarks.datasets.matrix_file import read_matrix
from benchmarks.node_stats import fetch_node_stats
from benchmarks.run_benchmark import INDEX, find_split, parse_dataset_arguments, run_cluster

K = 2000
CALL_ROW_COUNT = 5000
PRICE_LIMITS = (1, VALUE_COUNT // 100, VALUE_COUNT // 10)


class UpdateCheck:
    def __init__(self, options: argparse.Namespace, client: flashvec.Client) -> None:
        self.options, self.client = options, client
        self.base = np.array(read_matrix(find_split(options.dataset, "base"))[: options.row_count])
        self.queries = read_matrix(find_split(options.dataset, "query"))[: options.query_count]
        self.prices = check_filters.create_attributes(self.base)["price"]
        self.generator = np.random.default_rng(1)
        self.unfiltered_bytes: float | None = None

    def update_rows(self, row_count: int, rows_per_second: float = np.inf) -> None:
        start_time = time.monotonic()
        for first in range(0, row_count, CALL_ROW_COUNT):
            time.sleep(max(0, start_time + first / rows_per_second - time.monotonic()))
            count = min(CALL_ROW_COUNT, row_count - first)
            ids = self.generator.choice(len(self.base), count, replace=False)
            self.prices[ids] = self.generator.integers(VALUE_COUNT, size=count)
            self.client.update(INDEX, ids, {"price": self.prices[ids]})

    def report_filters(self, title: str) -> None:
        print(f"{title}\n{check_filters.HEADER}")
        # The client waits until the node has its writes.
        self.client.search(INDEX, self.queries[0], K, timeout=60)
        filters = [({"price": {"$lt": limit}}, self.prices < limit) for limit in PRICE_LIMITS]
        with check_filters.open_channel(self.options.directory) as channel:
            for conditions, mask in [({}, self.prices >= 0), *filters]:
                _, mean_bytes = check_filters.report_filter(
                    self.options, channel, self.base, conditions, mask, self.unfiltered_bytes
                )
                self.unfiltered_bytes = self.unfiltered_bytes or mean_bytes

    def report_concurrent_queries(self, price_limit: int) -> None:
        """One query runs at a time. The CPU time includes that of the updates."""
        row_count = self.options.update_rate * self.options.seconds
        before, start_time = fetch_node_stats(self.options.directory), time.monotonic()
        query_count = 0
        with ThreadPoolExecutor(1) as executor:
            updates = executor.submit(self.update_rows, row_count, self.options.update_rate)
            while not updates.done():
                query = self.queries[query_count % len(self.queries)]
                conditions = {"price": {"$lt": price_limit}}
                self.client.search(INDEX, query, K, filter=conditions, timeout=60)
                query_count += 1
            updates.result()
        seconds, after = time.monotonic() - start_time, fetch_node_stats(self.options.directory)
        byte_count = sum(drive.bytes_read for drive in after.drives)
        byte_count -= sum(drive.bytes_read for drive in before.drives)
        print(
            f"{row_count / seconds:.0f} updates/s and {query_count / seconds:.0f} queries/s with",
            f"{conditions}: {byte_count / query_count / 1e6:.3f} MB and",
            f"{1e3 * (after.cpu_seconds - before.cpu_seconds) / query_count:.2f} CPU ms for each",
            f"query, and {after.write_memory_bytes / 1e6:.0f} MB of RAM",
        )


def main() -> None:
    parser = check_filters.create_parser(__doc__)
    parser.add_argument("--update-rate", type=int, default=50_000)
    parser.add_argument("--seconds", type=int, default=5)
    options = parse_dataset_arguments(parser)
    with (
        run_cluster(options.binary, options.directory, "--only", "etcd0", "controller0", "node0"),
        flashvec.Client.from_config(options.directory / "cluster.toml") as client,
    ):
        check = UpdateCheck(options, client)
        if client.get_revision(INDEX) > 0:
            parser.error(f"the index in --directory {options.directory} has writes already")
        check.report_filters("No updates")
        row_id = int(check.prices.argmax())
        check.prices[row_id] = 0
        client.update(INDEX, [row_id], {"price": [0]})
        check.report_filters("One update, to the price 0")
        check.update_rows(len(check.base) // 20)
        check.report_filters("Updates of 5% of the rows")
        check.report_concurrent_queries(PRICE_LIMITS[1])
        check.report_filters("Afterwards")
        check.report_concurrent_queries(PRICE_LIMITS[2])


if __name__ == "__main__":
    main()
