"""Checks the recall promise and the cost of filtered queries against an independent exact search.

Adds six attributes to a dataset, and builds it on a local cluster in --directory:

  price    independent of the vectors, and uniform from 0 to 9,999
  country  independent, with values for 50%, 10%, 1% and 0.01% of the rows
  topic    from 0 to 9,999 in the order of ten k-means cells, so a range is far from most queries
  active   independent, and true for 90%
  brand    1,000 values of Zipf-distributed shares, in the order of a noisy projection of the row
  tags     independent lists of up to 3 of 1,000 values

Prints one row for each filter, and the audit's figure for all. `batches` is their mean number.
The exit status is 1 if a filter has a mean recall below the target. With an index in --directory,
the build is skipped.
"""

import argparse
import json
import shlex
import sys
import tomllib
from pathlib import Path

import grpc
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.check_recall import TARGET, report_audit
from benchmarks.datasets.matrix_file import read_matrix
from benchmarks.exact_search import ExactSearch
from benchmarks.node_stats import fetch_node_stats
from benchmarks.run_benchmark import (
    INDEX,
    find_split,
    parse_dataset_arguments,
    run_cluster,
    run_flashvec,
)
from flashvec._filters import Filter, convert_filter
from flashvec.v1.search_pb2 import SearchRequest, SearchResponse

VALUE_COUNT = 10_000
CELL_COUNT = 10
ACTIVE_SHARE = 0.9
BRAND_COUNT = TAG_COUNT = 1000
MIN_K, MAX_K = 1000, 3000
SHARES = {"us": 0.5, "de": 0.1, "nz": 0.01, "va": 0.0001, "none": 0.0}
OTHER_COUNTRY_COUNT = 50
HEADER = "  share recall  error   tail   lists batches      MB   ratio filter"


def create_attributes(base: np.ndarray) -> dict[str, np.ndarray]:
    generator = np.random.default_rng(0)
    sample = base[:30_000] / np.linalg.norm(base[:30_000], axis=1, keepdims=True)
    centroids = sample[:CELL_COUNT]
    for _ in range(10):
        cells = (sample @ centroids.T).argmax(axis=1)
        centroids = np.array([sample[cells == cell].sum(axis=0) for cell in np.unique(cells)])
        centroids /= np.linalg.norm(centroids, axis=1, keepdims=True)
    ranks = (base @ centroids.T).argmax(axis=1).argsort(kind="stable").argsort()
    other_share = (1 - sum(SHARES.values())) / OTHER_COUNTRY_COUNT
    shares = SHARES | {f"c{number}": other_share for number in range(OTHER_COUNTRY_COUNT)}
    attributes = {
        "price": generator.integers(VALUE_COUNT, size=len(base)),
        "country": generator.choice(list(shares), len(base), p=list(shares.values())),
        "topic": ranks * VALUE_COUNT // len(base),
        "active": generator.random(len(base)) < ACTIVE_SHARE,
        "brand": np.exp(generator.random(len(base)) * np.log(BRAND_COUNT + 1)).astype(int),
        # A negative element is omitted.
        "tags": generator.integers(-TAG_COUNT, TAG_COUNT, (len(base), 3)),
    }
    projections = base @ generator.standard_normal(base.shape[1], np.float32)
    brand_ranks = generator.normal(projections, projections.std()).argsort().argsort()
    return attributes | {"brand": np.sort(attributes["brand"])[brand_ranks]}


def list_filters(attributes: dict[str, np.ndarray]) -> list[tuple[Filter, np.ndarray]]:
    """Returns each filter with the mask of its rows. The first has no condition."""
    filters: list[tuple[Filter, np.ndarray]] = [({}, attributes["price"] >= 0)]
    for name in ("price", "country", "topic"):
        values = attributes[name]
        for country, share in SHARES.items():
            if name == "country":
                filters.append(({name: country}, values == country))
            else:
                bound = round(share * VALUE_COUNT)
                filters.append(({name: {"$lt": bound}}, values < bound))
    brand, tags, price = 200, [3, 7], VALUE_COUNT // 10
    is_cheap, has_tag = attributes["price"] < price, np.isin(attributes["tags"], tags).any(axis=1)
    is_rare_country = attributes["country"] == "nz"
    return [
        *filters,
        ({"active": False}, ~attributes["active"]),
        ({"brand": 1}, attributes["brand"] == 1),
        ({"brand": brand, "price": {"$lt": price}}, (attributes["brand"] == brand) & is_cheap),
        ({"country": "nz", "price": {"$lt": price}}, is_rare_country & is_cheap),
        (
            {"country": "de", "active": False, "price": {"$lt": price}},
            (attributes["country"] == "de") & ~attributes["active"] & is_cheap,
        ),
        ({"tags": tags[0]}, (attributes["tags"] == tags[0]).any(axis=1)),
        ({"tags": {"$in": tags}}, has_tag),
        ({"$or": [{"country": "nz"}, {"tags": {"$in": tags}}]}, is_rare_country | has_tag),
        (
            {"$or": [{"country": "va"}, {"tags": tags[0]}]},
            (attributes["country"] == "va") | (attributes["tags"] == tags[0]).any(axis=1),
        ),
        (
            {
                "active": True,
                "$or": [{"country": "us"}, {"tags": {"$in": tags}}, {"price": {"$lt": price}}],
            },
            attributes["active"] & ((attributes["country"] == "us") | has_tag | is_cheap),
        ),
        (
            {
                "active": True,
                "price": {"$lt": 7 * price},
                "topic": {"$gte": price // 2},
                "country": {"$ne": "de"},
                "brand": {"$nin": [5, 50, 500]},
                "tags": {"$nin": tags},
            },
            attributes["active"]
            & (attributes["price"] < 7 * price)
            & (attributes["topic"] >= price // 2)
            & (attributes["country"] != "de")
            & ~np.isin(attributes["brand"], [5, 50, 500])
            & ~has_tag,
        ),
    ]


def build_index(
    options: argparse.Namespace, base: np.ndarray, attributes: dict[str, np.ndarray]
) -> None:
    result_path = options.directory / "build.json"
    if result_path.exists():
        return
    input_path = options.directory / "input.parquet"
    embeddings = pa.FixedSizeListArray.from_arrays(base.ravel(), base.shape[1])
    is_tag = attributes["tags"] >= 0
    tags = pa.ListArray.from_arrays([0, *is_tag.sum(axis=1).cumsum()], attributes["tags"][is_tag])
    pq.write_table(
        pa.table({"embedding": embeddings, **attributes, "tags": tags}), input_path, 50_000
    )
    build = run_flashvec(
        options.binary, "--config", options.directory / "cluster.toml", "build", INDEX,
        "--input", input_path, "--metric", options.metric,
        "--queries", find_split(options.dataset, "learn"),
        "--row-index-ids", "--attribute-columns", ",".join(attributes),
        *shlex.split(options.build_arguments),
    )  # fmt: skip
    result_path.write_text(json.dumps(build))
    input_path.unlink()


def measure_filter(
    options: argparse.Namespace,
    channel: grpc.Channel,
    base: np.ndarray,
    conditions: Filter,
    mask: np.ndarray,
) -> np.ndarray:
    """Returns the recall, the lists and the bytes of each query."""
    # Such an answer has all matching rows.
    query_count = options.query_count // (1 if mask.sum() > MIN_K else 20)
    queries = read_matrix(find_split(options.dataset, "query"))[:query_count]
    eligible_ids = np.flatnonzero(mask)
    if mask.any():
        exact = ExactSearch(base[mask], queries, options.metric, MAX_K, options.directory)
    call_search = channel.unary_unary(
        "/flashvec.v1.SearchService/Search",
        SearchRequest.SerializeToString,
        SearchResponse.FromString,
    )
    outcomes = []
    for index, k in enumerate(np.linspace(MIN_K, MAX_K, len(queries), dtype=int)):
        request = SearchRequest(
            index=INDEX,
            query=queries[index].tolist(),
            k=k,
            filter=convert_filter(conditions),
            timeout_us=60_000_000,
        )
        response = call_search(request)
        ids = np.array(response.ids, np.int64)
        assert len(np.unique(ids)) == len(ids) == min(k, len(eligible_ids))
        assert mask[ids].all()
        rows = eligible_ids.searchsorted(ids)
        recall = exact.compute_recall(index, k, rows, rows[:0]) if len(rows) else 1
        outcomes.append((recall, response.cost.lists_scanned, response.cost.drive_bytes_read))
    return np.transpose(outcomes)


def report_filter(
    options: argparse.Namespace,
    channel: grpc.Channel,
    base: np.ndarray,
    conditions: Filter,
    mask: np.ndarray,
    unfiltered_bytes: float | None,
) -> tuple[float, float]:
    """Prints a row below HEADER, and returns the mean recall and bytes."""
    before = fetch_node_stats(options.directory).event_counts["repeated_scans"]
    recalls, lists, byte_counts = measure_filter(options, channel, base, conditions, mask)
    rescan_count = fetch_node_stats(options.directory).event_counts["repeated_scans"] - before
    mean_bytes = byte_counts.mean()
    print(
        f"{mask.mean():7.2%} {recalls.mean():.4f}",
        f"{recalls.std() / np.sqrt(len(recalls)):.4f}",
        f"{np.mean(recalls < TARGET - 0.1 - 1e-9):6.2%} {lists.mean():7.0f}",
        f"{1 + rescan_count / len(recalls):7.2f}",
        f"{mean_bytes / 1e6:7.3f} {mean_bytes / (unfiltered_bytes or mean_bytes):7.2f}",
        json.dumps(conditions),
        flush=True,
    )
    return recalls.mean(), mean_bytes


def read_node_address(directory: Path, name: str) -> str:
    (config_path,) = directory.glob("node*/*.toml")
    return str(tomllib.loads(config_path.read_text())["node"][name])


def open_channel(directory: Path) -> grpc.Channel:
    address = read_node_address(directory, "grpc_address")
    return grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)])


def check_index(options: argparse.Namespace) -> bool:
    base = np.array(read_matrix(find_split(options.dataset, "base"))[: options.row_count])
    attributes = create_attributes(base)
    build_index(options, base, attributes)
    print(HEADER)
    has_passed, unfiltered_bytes = True, None
    with open_channel(options.directory) as channel:
        for conditions, mask in list_filters(attributes):
            recall, mean_bytes = report_filter(
                options, channel, base, conditions, mask, unfiltered_bytes
            )
            unfiltered_bytes = unfiltered_bytes or mean_bytes
            has_passed &= bool(recall >= TARGET)
    report_audit(read_node_address(options.directory, "http_address"), timeout_s=60)
    return has_passed


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("dataset", type=Path, help="a directory with base, query and learn files")
    parser.add_argument("--directory", type=Path, required=True, help="of the cluster")
    parser.add_argument("--metric", help="default: that of a directory named sift, text or rec")
    parser.add_argument("--binary", default="flashvec")
    parser.add_argument("--row-count", type=int, help="index only the first rows")
    parser.add_argument("--query-count", type=int, default=1000)
    parser.add_argument(
        "--build-arguments",
        default=f"--k-range {MIN_K}:{MAX_K} --max-excluded-ids 1000",
        help="empty for the default options (default: %(default)s)",
    )
    parser.add_argument("--workers", type=int, default=4)
    return parser


def main() -> None:
    options = parse_dataset_arguments(create_parser(__doc__))
    with run_cluster(
        options.binary, options.directory, "--nodes", 1, "--workers", options.workers,
        "--threads-per-node", 1, "--drive-profile", "reference",
    ):  # fmt: skip
        has_passed = check_index(options)
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
