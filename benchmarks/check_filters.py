"""Measures the recall and the cost of filtered queries against a filtered exact search.

Adds independent and correlated attributes to the first rows of a dataset, builds an index of them
on the cluster of FLASHVEC_CONFIG, and prints one table row for each filter.
"""

import argparse
import subprocess
from pathlib import Path

import grpc
import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.datasets.matrix_file import read_matrix
from flashvec._connection import read_config
from flashvec._filters import Filter
from flashvec._messages import RawSearchResponse, create_request_encoder

# Every attribute is about uniform from 0 to this, so a bound selects a known share of the rows.
VALUE_COUNT = 10_000
CLUSTER_COUNT = 100
SHARES = (0.5, 0.1, 0.01, 0.0001)


def create_attributes(base: npt.NDArray[np.float32]) -> dict[str, npt.NDArray[np.int64]]:
    generator = np.random.default_rng(0)
    directions = base / np.linalg.norm(base, axis=1, keepdims=True)
    centers = directions[generator.choice(len(base), CLUSTER_COUNT)]
    sort_keys = {
        "independent": generator.random(len(base)),
        # Whole clusters, most of which are far from a query.
        "cluster": (directions @ centers.T).argmax(axis=1),
        # A cap of the sphere: one region, which is far from most queries.
        "region": -(directions @ centers[0]),
    }
    return {
        name: keys.argsort(kind="stable").argsort() * VALUE_COUNT // len(base)
        for name, keys in sort_keys.items()
    }


def build_index(arguments: argparse.Namespace) -> None:
    base = np.array(read_matrix(arguments.dataset / "base.fbin")[: arguments.rows])
    attributes = create_attributes(base)
    embeddings = pa.FixedSizeListArray.from_arrays(base.ravel(), base.shape[1])
    path = arguments.output_directory / f"{arguments.index}.parquet"
    pq.write_table(pa.table({"embedding": embeddings, **attributes}), path, row_group_size=50_000)
    command = [
        "flashvec", "build", arguments.index, "--input", path, "--metric", arguments.metric,
        "--queries", arguments.dataset / "learn.fbin", "--attribute-columns", ",".join(attributes),
        "--k-range", arguments.k, "--max-excluded-ids", 0,
        "--selective-attribute", arguments.selective_attribute,
    ]  # fmt: skip
    subprocess.run(list(map(str, command)), check=True)


def measure_filters(arguments: argparse.Namespace) -> None:
    table = pq.read_table(arguments.output_directory / f"{arguments.index}.parquet")
    base = table["embedding"].combine_chunks().flatten().to_numpy().reshape(len(table), -1)
    queries = read_matrix(arguments.dataset / "query.fbin")[: arguments.query_count]
    products = queries @ base.T
    min_k, max_k = map(int, arguments.k.split(":"))
    ks = np.geomspace(min_k, max_k, len(queries)).round().astype(int)
    address = read_config(())["cluster.grpc_addresses"][0]
    channel = grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)])
    search = channel.unary_unary(
        "/flashvec.v1.SearchService/Search", None, RawSearchResponse.FromString
    )

    def print_row(name: str, conditions: Filter, eligible_ids: npt.NDArray[np.intp]) -> None:
        recalls, list_counts = [], []
        for query, k, row in zip(queries, ks, products, strict=True):
            encode_request = create_request_encoder(
                arguments.index, k, filter=conditions, timeout=60
            )
            response = search(encode_request(query))
            ids = np.frombuffer(response.ids, "<i8")
            assert len(np.unique(ids)) == len(ids) == min(k, len(eligible_ids))
            assert (eligible_ids[eligible_ids.searchsorted(ids)] == ids).all()
            last_product = np.partition(row[eligible_ids], -len(ids))[-len(ids)]
            recalls.append(np.mean(row[ids] >= last_product))
            list_counts.append(response.cost.lists_scanned)
        print(
            f"| {name} | {np.mean(recalls):.3f} | {np.quantile(recalls, 0.01):.3f} "
            f"| {np.mean(list_counts):.0f} |",
            flush=True,
        )

    print("| Filter | Mean recall | 1st percentile | Lists |")
    print_row("none", {}, np.arange(len(table)))
    for name in table.column_names[1:]:
        for share in SHARES:
            bound = round(share * VALUE_COUNT)
            eligible_ids = np.flatnonzero(table[name].to_numpy() < bound)
            print_row(f"{name} {100 * share:g}%", {name: {"$lt": bound}}, eligible_ids)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index")
    parser.add_argument("--dataset", type=Path, required=True)
    parser.add_argument(
        "--metric", required=True, choices=("ip", "cosine"), help="cosine needs rows of unit length"
    )
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--rows", type=int, default=500_000)
    parser.add_argument("-k", default="1000:3000")
    parser.add_argument("--query-count", type=int, default=500)
    parser.add_argument("--selective-attribute", default="")
    parser.add_argument("--skip-build", action="store_true")
    arguments = parser.parse_args()
    if not arguments.skip_build:
        build_index(arguments)
    measure_filters(arguments)


if __name__ == "__main__":
    main()
