"""Generated build input, and its exact neighbors, computed without flashvec."""

import argparse
import functools
import io
import os
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from benchmarks.datasets.matrix_file import write_matrices
from benchmarks.datasets.tower import generation as tower

from . import store
from .host import Host

PART_ROW_COUNT = 500_000
MAX_BLOCK_ROW_COUNT = 50_000
BLOCK_QUERY_COUNT = 100
UNSEEN_QUERY_COUNT = 100_000
# The share of them below a recall limit has a standard error of 0.16% at 1%.
SCORED_QUERY_COUNT = 4000
NEIGHBOR_COUNT = 3000
ROWS_PER_LOGGED_QUERY = 50
MIN_LOGGED_QUERY_COUNT = 131_072
LOG_PART_ROW_COUNT = 65_536
MODEL_KEY = "tower.npz"

# [query, neighbor]. The high half orders the neighbors by distance, and the low half is the id.
NeighborKeys = NDArray[np.int64]
MISSING_KEY = np.int64(np.float32(np.inf).view(np.int32)) << 32


def get_input_prefix(vector_count: int) -> str:
    return f"input-{vector_count}"


def get_query_log_prefix(vector_count: int) -> str:
    return f"query-log-{vector_count}"


def get_ground_truth_key(vector_count: int) -> str:
    return f"neighbors-{vector_count}/groundtruth.bin"


def download_object(host: Host, key: str) -> Path:
    path = host.directory / key.replace("/", "-")
    if not path.exists():
        path.write_bytes(store.read_object(host, key))
    return path


def download_ground_truth(host: Host, vector_count: int) -> Path:
    return download_object(host, get_ground_truth_key(vector_count))


def upload_model(host: Host, options: argparse.Namespace) -> None:
    """On the controller, for --dataset tower: upload the trained model."""
    store.write_object(host, MODEL_KEY, options.model.read_bytes())


def read_neighbor_ids(path: Path) -> NDArray[np.uint32]:
    return np.fromfile(path, np.uint32, offset=8).reshape(-1, NEIGHBOR_COUNT)[:SCORED_QUERY_COUNT]


def generate_rows(host: Host, path: Path, kind: str, first_row: int, row_count: int) -> bytes:
    if host.dataset == "tower":
        options = tower.TowerOptions(download_object(host, MODEL_KEY), norm_sigma=host.norm_sigma)
        rows = range(first_row, first_row + row_count)
        write_matrices(path, tower.generate_rows(options, kind, rows))
    else:
        arguments = ["--kind", kind, "--first-row", first_row, "--count", row_count, "--threads", 1]
        host.run_flashvec("generate", "--output", path, *arguments)
    return path.read_bytes()


def generate_unseen_queries(host: Host) -> Path:
    path = host.directory / "query.fbin"
    if not path.exists():
        generate_rows(host, path, "queries", 0, UNSEEN_QUERY_COUNT)
    return path


def parse_matrix(contents: bytes) -> NDArray[np.float32]:
    row_count, dimension = np.frombuffer(contents, np.uint32, 2)
    return np.frombuffer(contents, np.float32, offset=8).reshape(row_count, dimension)


def flip_negative_bits(bits: NDArray[np.int32]) -> NDArray[np.int32]:
    """Maps the bits of float32 values to integers in the same order, and back."""
    return np.where(bits < 0, bits ^ np.int32(0x7FFFFFFF), bits)


def merge_neighbors(left: NeighborKeys, right: NeighborKeys) -> NeighborKeys:
    """The last column of the result is the farthest neighbor."""
    return np.partition(np.hstack((left, right)), NEIGHBOR_COUNT - 1)[:, :NEIGHBOR_COUNT]


def add_neighbors(
    neighbors: NeighborKeys, distances: NDArray[np.float32], first_id: int
) -> NeighborKeys:
    max_distances = flip_negative_bits((neighbors[:, -1:] >> 32).astype(np.int32)).view(np.float32)
    rows, columns = np.divmod(np.flatnonzero(distances < max_distances), distances.shape[1])
    ranks = np.arange(len(rows)) - np.searchsorted(rows, rows)
    candidates = np.full((len(neighbors), ranks.max(initial=0) + 1), MISSING_KEY)
    ordered_bits = flip_negative_bits(distances[rows, columns].view(np.int32)).astype(np.int64)
    candidates[rows, ranks] = ordered_bits << 32 | first_id + columns
    return merge_neighbors(neighbors, candidates)


@dataclass(frozen=True)
class Part:
    """One file of the input or of the query log."""

    key: str
    kind: str
    rows: range


def list_parts(prefix: str, kind: str, rows: range, part_row_count: int) -> list[Part]:
    return [
        Part(f"{prefix}/part-{index:05}.fbin", kind, rows[offset : offset + part_row_count])
        for index, offset in enumerate(range(0, len(rows), part_row_count))
    ]


def list_host_parts(host: Host, vector_count: int) -> list[Part]:
    """Returns this worker's share. The load generators send none of the logged queries."""
    log_size = max(MIN_LOGGED_QUERY_COUNT, vector_count // ROWS_PER_LOGGED_QUERY)
    log_rows = range(UNSEEN_QUERY_COUNT, UNSEEN_QUERY_COUNT + log_size)
    parts = [
        *list_parts(get_input_prefix(vector_count), "items", range(vector_count), PART_ROW_COUNT),
        *list_parts(get_query_log_prefix(vector_count), "queries", log_rows, LOG_PART_ROW_COUNT),
    ]
    return parts[host.workers.index(host.name) :: len(host.workers)]


def upload_part(host: Host, part: Part) -> bytes:
    path = host.directory / part.key.replace("/", "-")
    contents = generate_rows(host, path, part.kind, part.rows.start, len(part.rows))
    path.unlink()
    store.write_object(host, part.key, contents)
    return contents


def process_parts(host: Host, parts: list[Part]) -> NeighborKeys:
    """Generates and uploads `parts`, and searches those of the input."""
    queries = parse_matrix(generate_unseen_queries(host).read_bytes())[:SCORED_QUERY_COUNT]
    neighbors = np.full((len(queries), NEIGHBOR_COUNT), MISSING_KEY)
    # At first every row is a candidate.
    block_row_count = NEIGHBOR_COUNT
    for part in parts:
        vectors = parse_matrix(upload_part(host, part))
        offset = 0
        while part.kind == "items" and offset < len(vectors):
            block = vectors[offset : offset + block_row_count]
            for first_query in range(0, len(queries), BLOCK_QUERY_COUNT):
                rows = slice(first_query, first_query + BLOCK_QUERY_COUNT)
                distances = -queries[rows] @ block.T
                neighbors[rows] = add_neighbors(neighbors[rows], distances, part.rows[offset])
            offset += block_row_count
            block_row_count = min(2 * block_row_count, MAX_BLOCK_ROW_COUNT)
    return neighbors


def generate_input(host: Host, options: argparse.Namespace) -> None:
    """On the workers: upload a share of the input, its exact neighbors and the query log."""
    parts = list_host_parts(host, options.vectors)
    generate_unseen_queries(host)
    process_count = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(process_count) as executor:
        results = executor.map(
            functools.partial(process_parts, host),
            (parts[index::process_count] for index in range(process_count)),
        )
        neighbors = functools.reduce(merge_neighbors, results)
    key = f"neighbors-{options.vectors}/{host.workers.index(host.name)}"
    store.write_object(host, key, neighbors.tobytes())


def restore_input(host: Host, options: argparse.Namespace) -> None:
    """On the workers, after a store host was replaced: upload the missing files again."""
    for part in list_host_parts(host, options.vectors):
        if not store.has_object(host, part.key):
            upload_part(host, part)


def merge_ground_truth(host: Host, options: argparse.Namespace) -> None:
    """On the controller, after `generate`: merge the workers' exact neighbors."""

    def read_neighbors(host_index: int) -> NeighborKeys:
        contents = store.read_object(host, f"neighbors-{options.vectors}/{host_index}")
        return np.frombuffer(contents, np.int64).reshape(-1, NEIGHBOR_COUNT)

    with ThreadPoolExecutor(4) as executor:
        results = executor.map(read_neighbors, range(len(host.workers)))
        neighbors = np.sort(functools.reduce(merge_neighbors, results))
    output = io.BytesIO()
    output.write(np.array(neighbors.shape, np.uint32).tobytes())
    output.write(neighbors.astype(np.uint32).tobytes())
    output.write(flip_negative_bits((neighbors >> 32).astype(np.int32)).tobytes())
    store.write_object(host, get_ground_truth_key(options.vectors), output.getvalue())
