"""Exact search and recall in NumPy and float64, independent of the scorer in flashvec."""

import hashlib
from pathlib import Path

import numpy as np

QUERY_BATCH_SIZE = 32
SAMPLE_STRIDE = 64


class ExactSearch:
    """The nearest `depth` rows of each query, cached in `cache_directory`. Ids are row indices."""

    def __init__(
        self, base: np.ndarray, queries: np.ndarray, metric: str, depth: int, cache_directory: Path
    ) -> None:
        self._base, self._queries = base.astype(np.float64), queries.astype(np.float64)
        # A row's score, offset - row . query, has the order of its distance.
        squared_norms = np.einsum("ij,ij->i", self._base, self._base)
        self._offsets = squared_norms / 2 if metric == "l2" else np.zeros(len(base))
        if metric == "cosine":
            self._base /= np.sqrt(squared_norms)[:, None]

        digest = hashlib.sha256(f"{metric} {depth}".encode())
        digest.update(np.ascontiguousarray(base).data)
        digest.update(np.ascontiguousarray(queries).data)
        cache_path = cache_directory / f"neighbors-{digest.hexdigest()[:16]}.npy"
        if not cache_path.exists():
            np.save(cache_path, self._find_neighbors(min(depth, len(base))))
        self.neighbors: np.ndarray = np.load(cache_path)

    def _find_neighbors(self, depth: int) -> np.ndarray:
        neighbors = []
        for first in range(0, len(self._queries), QUERY_BATCH_SIZE):
            for products in self._queries[first : first + QUERY_BATCH_SIZE] @ self._base.T:
                scores = self._offsets - products
                threshold = np.sort(scores[::SAMPLE_STRIDE])[: 2 * depth // SAMPLE_STRIDE + 20][-1]
                rows = np.flatnonzero(scores <= threshold)
                if len(rows) < depth:
                    rows = np.arange(len(scores))
                neighbors.append(rows[np.argsort(scores[rows], kind="stable")[:depth]])
        return np.array(neighbors, np.uint32)

    def compute_recall(
        self, query_index: int, k: int, ids: np.ndarray, excluded_ids: np.ndarray
    ) -> float:
        """Ties with the k-th eligible row are hits. k + len(excluded_ids) is at most the depth."""
        neighbors = self.neighbors[query_index]
        expected_ids = neighbors[~np.isin(neighbors, excluded_ids)][:k]
        rows = np.append(ids[~np.isin(ids, excluded_ids)], expected_ids[-1])
        # Unlike a matrix product, this gives equal rows equal scores.
        scores = self._offsets[rows] - (self._base[rows] * self._queries[query_index]).sum(axis=1)
        return float(np.sum(scores[:-1] <= scores[-1]) / len(expected_ids))
