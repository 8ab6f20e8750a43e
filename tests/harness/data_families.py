"""Seeded families of data that are hard for an index, and an exact model of their rows."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness.recall import TARGET

METRICS = ("l2", "ip", "cosine")
# The tie of the recall promise.
RELATIVE_TIE_WIDTH = 1e-6


class DataFamily:
    """A mixture of anisotropic components, with heavy-tailed norms and duplicates."""

    def __init__(self, seed):
        self.random = random = np.random.default_rng(seed)
        self.metric = METRICS[seed % len(METRICS)]
        self.dimension = dimension = int(random.choice([24, 48, 64]))
        self.component_count = count = int(random.integers(2, 6))
        self.shares = random.dirichlet(np.full(count, 4.0))
        self.norm_sigma = random.choice([0, 0.1, 0.4])
        self.duplicate_share = random.choice([0, 0.1, 0.3])
        self.duplicate_noise = random.choice([0, 0.01])
        self.centers = random.choice([0, 0.5, 2]) * self._generate_directions(count)
        # Each component varies in its own directions, with a spectrum that falls as a power.
        spectrum = np.arange(1, dimension + 1) ** -random.uniform(0, 1)
        spectrum[int(dimension * random.uniform(0.3, 1)) :] *= 0.02
        spectrum /= np.linalg.norm(spectrum)
        self.transforms = [
            random.uniform(0.6, 1.4) * spectrum[:, None] * self._generate_rotation()
            for _ in range(count)
        ]

    def _generate_directions(self, count):
        return self.random.normal(size=(count, self.dimension)) / np.sqrt(self.dimension)

    def _generate_rotation(self):
        return np.linalg.qr(self._generate_directions(self.dimension))[0]

    def generate_queries(self, count):
        """Returns the vectors, and the component of each."""
        components = self.random.choice(self.component_count, count, p=self.shares)
        vectors = self.random.normal(size=(count, self.dimension))
        for component, transform in enumerate(self.transforms):
            is_member = components == component
            vectors[is_member] = vectors[is_member] @ transform + self.centers[component]
        return np.float32(vectors), components

    def generate_rows(self, count):
        """Returns the vectors and their attributes, of which only `price` is independent."""
        vectors, components = self.generate_queries(count)
        scales = self.random.lognormal(0, self.norm_sigma, count)
        vectors = vectors * scales[:, None]
        sources = np.arange(count)
        is_copy = self.random.random(count) < self.duplicate_share
        sources[is_copy] = self.random.integers(max(1, count // 20), size=is_copy.sum())
        vectors = vectors[sources] + self.duplicate_noise * self._generate_directions(count)
        attributes = {
            "component": components[sources],
            "norm": np.linalg.norm(vectors, axis=1),
            "price": self.random.integers(100, size=count),
        }
        return np.float32(vectors), attributes

    def generate_topic(self, center, count, spread):
        """Returns vectors around `center`, with `spread` times the deviations of the family."""
        vectors, components = self.generate_queries(count)
        return np.float32(center + spread * (vectors - self.centers[components]))


class ScoredIndex:
    """Builds an index, applies writes to it and to arrays, and scores its answers exactly."""

    def __init__(self, cluster, name, metric, vectors, attributes, query_log, **build_options):
        self.name, self.metric, self.client = name, metric, cluster.connect()
        self.vectors, self.attributes = vectors.copy(), dict(attributes)
        self.is_live, self.is_written = np.ones(len(vectors), bool), np.zeros(len(vectors), bool)
        input_path, log_path = (cluster.directory / f"{name}.{end}" for end in ("parquet", "npy"))
        columns = {"id": np.arange(len(vectors)), "embedding": list(vectors), **attributes}
        pq.write_table(pa.table(columns), input_path)
        np.save(log_path, query_log)
        build_options |= {"attribute_columns": ",".join(attributes) or None, "queries": log_path}
        self.build_info = cluster.build(name, input_path, metric, **build_options)

    def insert_rows(self, vectors, attributes):
        ids = len(self.vectors) + np.arange(len(vectors))
        self.client.upsert(self.name, ids, vectors, attributes or None)
        self.vectors = np.concatenate([self.vectors, vectors])
        for name, values in attributes.items():
            self.attributes[name] = np.concatenate([self.attributes[name], values])
        self.is_live, self.is_written = (
            np.pad(flags, (0, len(ids)), constant_values=True)
            for flags in (self.is_live, self.is_written)
        )

    def move_rows(self, ids, vectors):
        attributes = {name: values[ids] for name, values in self.attributes.items()}
        self.client.upsert(self.name, ids, vectors, attributes or None)
        self.vectors[ids], self.is_written[ids] = vectors, True

    def delete_rows(self, ids):
        self.client.delete(self.name, ids)
        self.is_live[ids] = False

    def compute_distances(self, queries, is_eligible=True):
        """Returns [query count, row count], with infinity for the rows that no answer may have."""
        rows, queries = np.float64(self.vectors), np.float64(queries)
        if self.metric == "cosine":
            rows, queries = (x / np.linalg.norm(x, axis=1)[:, None] for x in (rows, queries))
        distances = -queries @ rows.T
        if self.metric != "ip":
            distances = 2 * distances + (rows**2).sum(axis=1) + (queries**2).sum(axis=1)[:, None]
        return np.where(self.is_live & is_eligible, distances, np.inf)

    def find_neighbors(self, queries, k):
        """Returns the distinct ids among the k nearest rows of `queries`."""
        return np.unique(np.argpartition(self.compute_distances(queries), k)[:, :k])

    def count_hits(self, queries, k, is_eligible=True, *, only_written=False, **options):
        """Returns the hits and the neighbors of each query whose answer is not flagged."""
        options |= {"timeout": 60, "allow_below_target": True}
        results = self.client.search_batch(self.name, queries, k, **options)
        counts = []
        for query_index, result in enumerate(results):
            if query_index % 100 == 0:
                block = self.compute_distances(queries[query_index:][:100], is_eligible)
            distances, ids = block[query_index % 100], result.ids.astype(np.int64)
            if result.is_below_target:
                continue
            limit = np.partition(distances, k - 1)[k - 1]
            tie_width = RELATIVE_TIE_WIDTH * abs(limit)
            if only_written:
                required = np.flatnonzero(self.is_written & (distances < limit - tie_width))
                counts.append((np.isin(required, ids).sum(), len(required)))
            else:
                counts.append(((distances[ids] <= limit + tie_width).sum(), k))
        assert len(counts) >= 0.9 * len(queries), "too many answers are below the target"
        self.mean_list_count = np.mean([result.cost.lists_scanned for result in results])
        return np.array(counts).T


def estimate_recall(hit_counts, neighbor_counts):
    """Returns the recall and its standard error. The misses of one query are correlated."""
    total = max(1, neighbor_counts.sum())
    recall = 1 - (neighbor_counts - hit_counts).sum() / total
    return recall, np.linalg.norm(hit_counts - recall * neighbor_counts) / total


def misses_target(hit_counts, neighbor_counts):
    recall, standard_error = estimate_recall(hit_counts, neighbor_counts)
    return recall + 2 * standard_error < TARGET
