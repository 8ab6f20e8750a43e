"""Measures the recall and the cost of requests with exclusions, several vectors and group caps.

Adds six attributes to a dataset, and builds it with default options in --directory:

  price, age  independent of the vectors, and uniform
  seller      independent, with 5,000 values of skewed shares
  topic       one of 50 regions of the space
  brand       one of 1,000 regions
  creator     has about 12 rows, most of them in one brand

Prints one row for each kind of request: its recall by id against an exact search in NumPy, its
bytes relative to a plain query of its first vector, and how often it took a third batch. With a cap
and one vector, the k of that plain query is the depth of the exact answer. The exit status is 1 if
a mean recall is below the target. With --load, it then times the whole request through each client.
With an index in --directory, the build is skipped.
"""

import argparse
import json
import shlex
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import flashvec
from benchmarks.check_filters import create_parser
from benchmarks.check_recall import TARGET
from benchmarks.datasets.matrix_file import read_matrix
from benchmarks.node_stats import fetch_node_stats
from benchmarks.run_benchmark import (
    INDEX,
    find_split,
    parse_dataset_arguments,
    run_cluster,
    run_flashvec,
)

BRAND_COUNT, TOPIC_COUNT, SELLER_COUNT = 1000, 50, 5000
MAX_CREATORS_PER_BRAND = 1000
VECTOR_COUNT, SEEN_COUNT, WHOLE_K = 12, 10_000, 3000
# Every exact answer lies among this many nearest rows that match its filter.
EXACT_DEPTH = 120_000
MAX_K = 10_000
TIMEOUT_S = 60
LOAD_SHARE_OF_SATURATION = 0.7
HEADER = "recall  error      MB  ratio 2 batches  3 or more  request"

# The name, the vectors, k and the other arguments of Client.search.
Request = tuple[str, np.ndarray, int, dict[str, Any]]


def create_attributes(base: np.ndarray) -> dict[str, np.ndarray]:
    generator = np.random.default_rng(1)
    row_count = len(base)

    def assign_regions(region_count: int) -> np.ndarray:
        centers = base[np.sort(generator.choice(row_count, region_count, replace=False))]
        centers = centers / np.linalg.norm(centers, axis=1, keepdims=True)
        return np.concatenate([(rows @ centers.T).argmax(1) for rows in np.array_split(base, 50)])

    brands = assign_regions(BRAND_COUNT)
    other_brands = generator.integers(BRAND_COUNT, size=row_count)
    creator_brands = np.where(generator.random(row_count) < 0.8, brands, other_brands)
    creator_counts = np.minimum(np.bincount(creator_brands) / 12 + 1, MAX_CREATORS_PER_BRAND)
    creator_indices = generator.random(row_count) ** 2 * creator_counts[creator_brands]
    return {
        "price": generator.integers(1000, size=row_count),
        "topic": assign_regions(TOPIC_COUNT),
        "brand": brands,
        "creator": creator_brands * MAX_CREATORS_PER_BRAND + creator_indices.astype(int),
        "seller": (generator.random(row_count) ** 3 * SELLER_COUNT).astype(int),
        "age": generator.integers(100, size=row_count),
    }


def build_index(
    options: argparse.Namespace, base: np.ndarray, attributes: dict[str, np.ndarray]
) -> None:
    result_path = options.directory / "build.json"
    if result_path.exists():
        return
    input_path = options.directory / "input.parquet"
    embeddings = pa.FixedSizeListArray.from_arrays(base.ravel(), base.shape[1])
    pq.write_table(pa.table({"embedding": embeddings, **attributes}), input_path, 50_000)
    build = run_flashvec(
        options.binary, "--config", options.directory / "cluster.toml", "build", options.index,
        "--input", input_path, "--metric", options.metric,
        "--queries", find_split(options.dataset, "learn"), "--row-index-ids",
        "--attribute-columns", ",".join(attributes), *shlex.split(options.build_arguments),
    )  # fmt: skip
    result_path.write_text(json.dumps(build))
    input_path.unlink()


class ExactRequests:
    """Answers requests by brute force. Ids are row indices."""

    def __init__(self, base: np.ndarray, attributes: dict[str, np.ndarray], metric: str) -> None:
        squared_norms = np.einsum("ij,ij->i", base, base)
        self._base = base / np.sqrt(squared_norms)[:, None] if metric == "cosine" else base
        self._offsets = squared_norms / 2 if metric == "l2" else np.float32(0)
        self._metric = metric
        self._last_scores = (b"", np.empty(0))
        self.attributes = attributes

    def rank_rows(self, vectors: np.ndarray, conditions: dict[str, Any]) -> np.ndarray:
        if self._last_scores[0] != vectors.tobytes():
            norms = np.linalg.norm(vectors, axis=1, keepdims=True)
            scores = (
                self._offsets
                - (vectors / norms if self._metric == "cosine" else vectors) @ self._base.T
            )
            if self._metric == "l2":
                scores += norms**2 / 2
            self._last_scores = (vectors.tobytes(), scores.min(axis=0))
        is_match = np.ones(len(self._base), bool)
        for name, operands in conditions.items():
            values = self.attributes[name]
            is_match &= (values >= operands.get("$gte", 0)) & (values < operands.get("$lt", np.inf))
            is_match &= ~np.isin(values, operands.get("$nin", []))
        rows = np.flatnonzero(is_match)
        scores = self._last_scores[1][rows]
        nearest = np.argpartition(scores, min(EXACT_DEPTH, len(rows) - 1))[:EXACT_DEPTH]
        return np.asarray(rows[nearest[np.argsort(scores[nearest])]])

    def search(
        self, vectors: np.ndarray, k: int, arguments: dict[str, Any]
    ) -> tuple[np.ndarray, int]:
        """Returns the ids, and the number of eligible rows up to the last of them."""
        rows = self.rank_rows(vectors, arguments.get("filter", {}))
        rows = rows[~np.isin(rows, arguments.get("exclude_ids", []))]
        if "group_by" not in arguments:
            return rows[:k], k
        groups = self.attributes[arguments["group_by"]][rows]
        order = np.argsort(groups, kind="stable")
        ranks = np.arange(len(rows)) - np.searchsorted(groups[order], groups[order])
        kept = np.sort(order[ranks < arguments["max_per_group"]])[:k]
        return rows[kept], int(kept[-1]) + 1


def draw_whole_arguments(row_count: int, generator: np.random.Generator) -> dict[str, Any]:
    """The seven conditions pass about half of the rows."""
    return {
        "exclude_ids": generator.choice(row_count, SEEN_COUNT, replace=False),
        "filter": {
            "price": {"$gte": 100, "$lt": 900},
            "age": {"$gte": 3, "$lt": 80},
            "topic": {"$nin": generator.choice(TOPIC_COUNT, 3).tolist()},
            "brand": {"$nin": generator.choice(BRAND_COUNT, 50).tolist()},
            "seller": {"$nin": [0]},
        },
        "group_by": "creator",
        "max_per_group": 3,
    }


def draw_requests(
    options: argparse.Namespace,
    client: flashvec.Client,
    exact: ExactRequests,
    vectors: np.ndarray,
    generator: np.random.Generator,
) -> Iterator[Request]:
    vector, row_count = vectors[:1], len(exact.attributes["price"])
    nearest_ids = exact.rank_rows(vector, {})
    first_page = client.search(options.index, vector, 1000, timeout=TIMEOUT_S).ids
    yield "plain", vector, 1000, {}
    for name, ids in {
        "10,000 random seen ids": generator.choice(row_count, SEEN_COUNT, replace=False),
        "100,000 seen ids, of which 50 are near": np.append(
            nearest_ids[:1000:20], row_count + np.arange(99_950)
        ),
        "page 2": first_page.astype(int),
        "behind the nearest 3,000": nearest_ids[:3000],
    }.items():
        if len(ids) <= options.max_excluded_ids:
            yield name, vector, 1000, {"exclude_ids": ids}
    for name, k in [("creator", 2000), ("seller", 2000), ("brand", 100)]:
        yield f"3 for each {name}", vector, k, {"group_by": name, "max_per_group": 3}
    first_topic = int(generator.integers(TOPIC_COUNT - 5))
    for name, conditions in {
        "1% by price": {"price": {"$lt": 10}},
        "10% by topic": {"topic": {"$gte": first_topic, "$lt": first_topic + 5}},
        "not the brands of the nearest 100": {
            "brand": {"$nin": np.unique(exact.attributes["brand"][nearest_ids[:100]]).tolist()}
        },
    }.items():
        yield name, vector, 10, {"filter": conditions}
    yield f"{VECTOR_COUNT} vectors", vectors, WHOLE_K, {}
    yield "the whole request", vectors, WHOLE_K, draw_whole_arguments(row_count, generator)


def measure_requests(
    options: argparse.Namespace, client: flashvec.Client, exact: ExactRequests, queries: np.ndarray
) -> bool:
    def count_further_batches() -> int:
        return fetch_node_stats(options.directory).event_counts["repeated_scans"]

    generator = np.random.default_rng(3)
    outcomes = defaultdict(list)
    for request_vectors in queries[: options.query_count]:
        for name, vectors, k, arguments in draw_requests(
            options, client, exact, request_vectors, generator
        ):
            expected_ids, depth = exact.search(vectors, k, arguments)
            plain_k = min(depth, MAX_K) if len(vectors) == 1 else k
            plain = client.search(options.index, vectors[0], plain_k, timeout=TIMEOUT_S)
            count_before = count_further_batches()
            result = client.search(options.index, vectors, k, timeout=TIMEOUT_S, **arguments)
            outcomes[f"{name}, k = {k}"].append((
                np.isin(expected_ids, result.ids).mean(), result.cost.drive_bytes_read,
                plain.cost.drive_bytes_read, 1 + count_further_batches() - count_before,
            ))  # fmt: skip
    print(HEADER)
    has_passed = True
    for name, rows in outcomes.items():
        recalls, byte_counts, plain_byte_counts, batch_counts = np.transpose(rows)
        has_passed &= bool(recalls.mean() >= TARGET)
        print(
            f"{recalls.mean():.4f} {recalls.std() / np.sqrt(len(recalls)):.4f}",
            f"{byte_counts.mean() / 1e6:7.3f} {byte_counts.mean() / plain_byte_counts.mean():6.2f}",
            f"{np.mean(batch_counts == 2):9.1%} {np.mean(batch_counts > 2):10.1%} ",
            name,
            flush=True,
        )
    return has_passed


def measure_load(
    options: argparse.Namespace, client: flashvec.Client, row_count: int, queries: np.ndarray
) -> None:
    arguments = draw_whole_arguments(row_count, np.random.default_rng(4))
    ids_path = options.directory / "seen.npy"
    np.save(ids_path, arguments["exclude_ids"])

    def run_bench(name: str, *mode: object) -> dict[str, Any]:
        report = run_flashvec(
            options.binary, "--config", options.directory / "cluster.toml", "bench", options.index,
            "--queries", find_split(options.dataset, "query"),
            "--limit", len(queries) * VECTOR_COUNT,
            "--vectors-per-query", VECTOR_COUNT, "-k", WHOLE_K, "--exclude-ids", ids_path,
            "--filter", json.dumps(arguments["filter"]), "--group-by", arguments["group_by"],
            "--max-per-group", arguments["max_per_group"], "--recall-queries", 0, "--zipf", 0,
            "--timeout-ms", 1000, "--duration-s", options.duration_s, *mode,
        )  # fmt: skip
        fields = (
            "answered_qps",
            "refused",
            "latency_mean_ms",
            "latency_p999_ms",
            "cpu_ms_per_query",
        )
        print(name, *(f"{field}={report[field]:.4g}" for field in fields), flush=True)
        return report

    rate = LOAD_SHARE_OF_SATURATION * run_bench("saturation", "--saturate")["answered_qps"]
    run_bench("open loop", "--rate", rate)
    for front_end in ("native", "grpc"):
        run_bench(
            f"one at a time, {front_end}",
            "--saturate",
            "--concurrency",
            1,
            "--front-end",
            front_end,
        )

    def read_clocks() -> np.ndarray:
        node_seconds = fetch_node_stats(options.directory).cpu_seconds
        return np.array([time.perf_counter(), node_seconds, time.process_time()])

    start_clocks = read_clocks()
    for vectors in queries:
        client.search(options.index, vectors, WHOLE_K, timeout=1, **arguments)
    latency_ms, node_ms, own_ms = 1e3 * (read_clocks() - start_clocks) / len(queries)
    print(
        f"one at a time, Python latency_mean_ms={latency_ms:.4g} cpu_ms_per_query={node_ms:.4g}",
        f"client_cpu_ms_per_query={own_ms:.4g}",
    )


def main() -> None:
    parser = create_parser(__doc__)
    parser.set_defaults(query_count=200, build_arguments="")
    parser.add_argument("--index", default=INDEX)
    parser.add_argument("--load", action="store_true")
    parser.add_argument("--duration-s", type=float, default=30, help="of each run of --load")
    parser.add_argument("--threads", type=int, default=1, help="of the node")
    options = parse_dataset_arguments(parser)
    base = np.array(
        read_matrix(find_split(options.dataset, "base"))[: options.row_count], np.float32
    )
    attributes = create_attributes(base)
    vectors = np.array(read_matrix(find_split(options.dataset, "query")), np.float32)
    queries = vectors[: len(vectors) // VECTOR_COUNT * VECTOR_COUNT].reshape(
        -1, VECTOR_COUNT, base.shape[1]
    )
    with run_cluster(
        options.binary, options.directory, "--nodes", 1, "--workers", options.workers,
        "--threads-per-node", options.threads, "--drive-profile", "unlimited",
    ):  # fmt: skip
        build_index(options, base, attributes)
        config_path = options.directory / "cluster.toml"
        description = run_flashvec(
            options.binary, "--config", config_path, "describe", options.index
        )
        options.max_excluded_ids = description["limits"]["max_excluded_ids"]
        with flashvec.Client.from_config(config_path) as client:
            has_passed = measure_requests(
                options, client, ExactRequests(base, attributes, options.metric), queries
            )
            if options.load:
                measure_load(options, client, len(base), queries)
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
