"""Splits a pool of vectors into base, query and learn sets, and computes exact ground truth."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.datasets.context import BASE_BLOCK_SIZE, log_progress
from benchmarks.datasets.matrix_file import write_matrices

QUERY_COUNT = 10_000
LEARN_COUNT = 50_000
RANDOM_SEED = 20240607
GROUND_TRUTH_QUERY_COUNT = 2000
GROUND_TRUTH_NEIGHBOR_COUNT = 3000
INTRINSIC_DIMENSION_NEIGHBOR_COUNT = 100
QUERY_BLOCK_SIZE = 50


@dataclass(frozen=True)
class Splits:
    """The disjoint parts of a dataset. learn stands in for a query log."""

    base: np.ndarray
    query: np.ndarray
    learn: np.ndarray
    is_inner_product: bool = False


def find_distinct_rows(vectors: np.ndarray) -> np.ndarray:
    """Return one row index per distinct 64-bit row hash, ordered by hash."""
    hashes = np.zeros(len(vectors), np.uint64)
    for start in range(0, len(vectors), BASE_BLOCK_SIZE):
        block_hashes = hashes[start : start + BASE_BLOCK_SIZE]
        for column in vectors[start : start + BASE_BLOCK_SIZE].view(np.uint64).T:
            block_hashes ^= column
            block_hashes *= np.uint64(0x9E3779B97F4A7C15)
            block_hashes ^= block_hashes >> np.uint64(29)
    return np.unique(hashes, return_index=True)[1]


def select_nearest_candidates(
    candidate_blocks: Sequence[tuple[np.ndarray, np.ndarray, np.ndarray]], query_count: int
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Reduce (query index, row id, distance) columns to the nearest neighbors of each query."""
    query_indices, row_ids, distances = map(np.concatenate, zip(*candidate_blocks, strict=True))
    order = np.lexsort((row_ids, distances, query_indices))
    offsets = np.searchsorted(query_indices[order], np.arange(query_count))
    selected = order[(offsets[:, None] + np.arange(GROUND_TRUTH_NEIGHBOR_COUNT)).ravel()]
    return query_indices[selected], row_ids[selected], distances[selected]


def search_exhaustively(
    base: np.ndarray, is_inner_product: bool, queries: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return neighbor ids and squared L2 distances or negated inner products, nearest first."""
    # float32 is exact for 128-d uint8 rows: every intermediate is an integer below 2**24.
    compute_type = np.dtype(np.float32 if base.dtype == np.uint8 else np.float64)
    queries = queries.astype(compute_type)
    shape = (len(queries), GROUND_TRUTH_NEIGHBOR_COUNT)
    thresholds = np.full((len(queries), 1), np.inf, compute_type)
    candidate_blocks = []
    pending_count = 0
    for start in range(0, len(base), BASE_BLOCK_SIZE):
        block = base[start : start + BASE_BLOCK_SIZE].astype(compute_type)
        distances = ((-1 if is_inner_product else -2) * queries) @ block.T
        if not is_inner_product:
            # The squared query norm does not affect the order and is added last.
            distances += np.einsum("ij,ij->i", block, block)
        query_indices, offsets = np.divmod(np.flatnonzero(distances < thresholds), len(block))
        candidate_blocks.append((query_indices, start + offsets, distances[query_indices, offsets]))
        pending_count += len(offsets)
        if pending_count >= shape[0] * shape[1]:
            candidate_blocks = [select_nearest_candidates(candidate_blocks, len(queries))]
            thresholds = candidate_blocks[0][2].reshape(shape)[:, -1:]
            pending_count = 0
    _, row_ids, distances = select_nearest_candidates(candidate_blocks, len(queries))
    distances = distances.reshape(shape)
    if not is_inner_product:
        distances = np.maximum(distances + np.einsum("ij,ij->i", queries, queries)[:, None], 0)
    return row_ids.reshape(shape).astype(np.uint32), distances.astype(np.float32)


def compute_ground_truth(
    base: np.ndarray, queries: np.ndarray, job_count: int, is_inner_product: bool
) -> tuple[np.ndarray, np.ndarray]:
    """Run search_exhaustively on blocks of queries in job_count threads."""
    query_blocks = np.split(queries, range(QUERY_BLOCK_SIZE, len(queries), QUERY_BLOCK_SIZE))
    with ThreadPoolExecutor(job_count) as pool:
        results = pool.map(partial(search_exhaustively, base, is_inner_product), query_blocks)
        id_blocks, distance_blocks = zip(*results, strict=True)
    return np.concatenate(id_blocks), np.concatenate(distance_blocks)


def estimate_intrinsic_dimension(squared_distances: np.ndarray) -> np.ndarray:
    """Return the maximum likelihood estimate of local intrinsic dimension for each query."""
    nearest = np.maximum(squared_distances[:, :INTRINSIC_DIMENSION_NEIGHBOR_COUNT], 1e-12)
    return np.asarray(-2.0 / np.log(nearest / nearest[:, -1:]).mean(axis=1))


def split_pool(vectors: np.ndarray) -> Splits:
    """Deduplicate, shuffle and split vectors."""
    row_indices = find_distinct_rows(vectors)
    log_progress(f"{len(row_indices)} of {len(vectors)} vectors are distinct")
    np.random.RandomState(RANDOM_SEED).shuffle(row_indices)
    query, learn, base = np.split(vectors[row_indices], [QUERY_COUNT, QUERY_COUNT + LEARN_COUNT])
    return Splits(base, query, learn)


def write_dataset(
    splits: Splits, max_base_count: int | None, output_directory: Path, job_count: int
) -> None:
    """Write splits, with at most max_base_count base vectors, and their ground truth."""
    if max_base_count is not None and max_base_count > len(splits.base):
        log_progress(f"warning: --count is {max_base_count}, only {len(splits.base)} available")
    base = splits.base[:max_base_count]
    file_extension = "u8bin" if base.dtype == np.uint8 else "fbin"
    ground_truth_path = output_directory / "groundtruth.bin"
    ground_truth_path.unlink(missing_ok=True)
    for split_name, split in {"base": base, "query": splits.query, "learn": splits.learn}.items():
        path = output_directory / f"{split_name}.{file_extension}"
        write_matrices(path, split)
        log_progress(f"wrote {path.name}: {split.shape[0]} x {split.shape[1]} {split.dtype}")
    row_ids, distances = compute_ground_truth(
        base, splits.query[:GROUND_TRUTH_QUERY_COUNT], job_count, splits.is_inner_product
    )
    write_matrices(ground_truth_path, row_ids, distances)
    log_progress(f"wrote {ground_truth_path.name}")
    if not splits.is_inner_product:
        estimates = estimate_intrinsic_dimension(distances)
        log_progress(
            f"local intrinsic dimension: mean {estimates.mean():.1f}, "
            f"10th/50th/90th percentile {np.percentile(estimates, [10, 50, 90]).round(1).tolist()}"
        )
