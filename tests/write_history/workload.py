"""The rows, writes and requests of a history, and an exact model of the index."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from write_history.events import Change, Floats, Integers, Operation

DIMENSION = 16
ID_COUNT = 6000
INITIAL_ROW_COUNT = 4000
K_RANGE = (20, 200)
RECALL_TARGET = 0.9
# A row's attribute `bucket` is its id modulo this. Fewer than K_RANGE[1] ids share a value, so a
# complete answer with a filter on it has exactly the eligible rows.
BUCKET_COUNT = 32
# Denied before the first write. Writes include them.
DENIED_IDS = np.arange(0, ID_COUNT, 97)
# Short enough that faults leave attempts with unknown outcomes.
ATTEMPT_TIMEOUT_SECONDS = 1.0


@dataclass(frozen=True)
class Request:
    query: Floats
    k: int
    filter: dict[str, int]


def generate_vectors(generator: np.random.Generator, count: int) -> Floats:
    return generator.standard_normal((count, DIMENSION), np.float32)


def generate_change(generator: np.random.Generator) -> Change:
    operations: list[Operation] = ["upsert", "upsert", "update", "delete"]
    count = int(generator.choice([1, 10, 100]))
    return Change(
        operations[int(generator.integers(len(operations)))],
        generator.choice(ID_COUNT, count, replace=False),
        generate_vectors(generator, count),
        generator.integers(2, size=count),
    )


REQUESTS = [
    Request(query, k, conditions)
    for bucket, query in enumerate(generate_vectors(np.random.default_rng(1), BUCKET_COUNT))
    for k, conditions in [
        (K_RANGE[bucket % 2], {}),
        (K_RANGE[1], {"bucket": bucket, "flag": 0}),
        (K_RANGE[1], {"bucket": bucket, "flag": 1}),
    ]
]


class RowModel:
    """Starts with the initial rows. Each array is indexed by id."""

    def __init__(self) -> None:
        generator = np.random.default_rng(2)
        self.vectors = generate_vectors(generator, ID_COUNT)
        self.is_live = np.arange(ID_COUNT) < INITIAL_ROW_COUNT
        self.is_upserted = np.zeros(ID_COUNT, bool)
        self.attributes = {
            "bucket": np.arange(ID_COUNT) % BUCKET_COUNT,
            "flag": generator.integers(2, size=ID_COUNT),
        }

    def apply_change(self, change: Change) -> None:
        self.attributes["flag"][change.ids] = change.flags
        if change.operation == "upsert":
            self.vectors[change.ids] = change.vectors
            self.is_live[change.ids] = self.is_upserted[change.ids] = True
        elif change.operation == "delete":
            self.is_live[change.ids] = False

    def find_eligible_ids(self, request: Request) -> Integers:
        is_eligible = self.is_live.copy()
        is_eligible[DENIED_IDS] = False
        for name, value in request.filter.items():
            is_eligible &= self.attributes[name] == value
        return np.flatnonzero(is_eligible)

    def compute_distances(self, request: Request, ids: Integers) -> Floats:
        return np.asarray(np.square(self.vectors[ids] - request.query).sum(axis=1))

    def export_rows(self, path: Path) -> None:
        ids = np.flatnonzero(self.is_live)
        columns = {name: values[ids] for name, values in self.attributes.items()}
        pq.write_table(pa.table({"id": ids, "embedding": list(self.vectors[ids]), **columns}), path)
