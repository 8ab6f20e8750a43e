"""Generated snapshots with disjoint ids, and the requests that clients repeat."""

import functools
import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.parquet as pq

import flashvec
from benchmarks.datasets.matrix_file import read_matrix

# Enough for the served, the standby and the loading version to have different ids.
SNAPSHOT_COUNT = 3
# Row r of snapshot s has the id s * ID_STRIDE + r.
ID_STRIDE = 1 << 32
QUERY_COUNT = 32
LEARN_QUERY_COUNT = 1500
RECALL_TARGET = 0.9
# Row r has the attribute `category` = r % CATEGORY_COUNT.
CATEGORY_COUNT = 2
FILTER = {"category": 0}
FILTERED_REQUESTS = range(2 * QUERY_COUNT, 3 * QUERY_COUNT)


@dataclass(frozen=True)
class Workload:
    binary: Path
    directory: Path
    # Where the cluster's workers find a copy of `directory`.
    input_location: str
    row_count: int
    dimension: int
    k_range: tuple[int, int]
    # 0 selects the default, which requires that no node is added or removed.
    shard_count: int
    # 0 selects the default.
    partition_vector_count: int = 0
    shard_overlap: float = 0

    @property
    def queries_path(self) -> Path:
        return self.directory / "queries.fbin"

    @property
    def request_kinds(self) -> list[tuple[int, dict[str, int]]]:
        """Pairs of k and a filter."""
        return [*((k, {}) for k in self.k_range), (self.k_range[0], FILTER)]

    @functools.cached_property
    def requests(self) -> list[tuple[npt.NDArray[np.float32], int, dict[str, int]]]:
        """Every query with the first of `request_kinds`, then with the second, and so on."""
        queries = read_matrix(self.queries_path)
        return [(query, *kind) for kind in self.request_kinds for query in queries]

    @functools.cached_property
    def exact_ids(self) -> list[list[npt.NDArray[np.uint64]]]:
        """The true nearest ids, by snapshot and request."""
        return [self._search_exactly(snapshot) for snapshot in range(SNAPSHOT_COUNT)]

    def get_ids(self, snapshot: int) -> npt.NDArray[np.uint64]:
        return np.arange(self.row_count, dtype=np.uint64) + np.uint64(snapshot * ID_STRIDE)

    def write_files(self) -> None:
        self.directory.mkdir(parents=True, exist_ok=True)
        self._generate("queries.fbin", "queries", 0, QUERY_COUNT)
        self._generate("learn.fbin", "queries", QUERY_COUNT, LEARN_QUERY_COUNT)
        for snapshot in range(SNAPSHOT_COUNT):
            first_row = snapshot * self.row_count
            self._generate(f"base{snapshot}.fbin", "items", first_row, self.row_count)
            base = read_matrix(self.directory / f"base{snapshot}.fbin")
            columns = {
                "id": self.get_ids(snapshot),
                "embedding": pa.FixedSizeListArray.from_arrays(np.ravel(base), self.dimension),
                "category": np.arange(self.row_count) % CATEGORY_COUNT,
            }
            pq.write_table(pa.table(columns), self.directory / f"base{snapshot}.parquet")

    def start_build(
        self, admin: flashvec.AdminClient, index: str, snapshot: int, *, publish: bool = True
    ) -> int:
        """Returns the number of the new version."""
        build = admin.start_build(
            index,
            f"{self.input_location}/base{snapshot}.parquet",
            "ip",
            attribute_columns=["category"],
            queries=f"{self.input_location}/learn.fbin",
            recall_target=RECALL_TARGET,
            k_range=self.k_range,
            # The default would select the raw encoding, and leave the quantizer unchecked.
            max_excluded_ids=0,
            publish=publish,
            shard_count=self.shard_count,
            shard_overlap=self.shard_overlap,
            partition_vector_count=self.partition_vector_count,
        )
        return int(build.version)

    def _generate(self, name: str, kind: str, first_row: int, count: int) -> None:
        options = {"kind": kind, "first-row": first_row, "count": count}
        options |= {"dimension": self.dimension, "output": self.directory / name, "threads": 2}
        flags = [f"--{flag}={value}" for flag, value in options.items()]
        subprocess.run([self.binary, "generate", *flags], check=True, capture_output=True)

    def _search_exactly(self, snapshot: int) -> list[npt.NDArray[np.uint64]]:
        base, ids = read_matrix(self.directory / f"base{snapshot}.fbin"), self.get_ids(snapshot)
        neighbors = []
        for query, k, conditions in self.requests:
            step = CATEGORY_COUNT if conditions else 1
            neighbors.append(ids[::step][np.argsort(-(base[::step] @ query))[:k]])
        return neighbors


def write_workload(workload: Workload) -> None:
    workload.write_files()
    description = json.dumps(vars(workload), default=str)
    (workload.directory / "workload.json").write_text(description)


def read_workload(directory: Path) -> Workload:
    fields = json.loads((directory / "workload.json").read_text())
    paths = {"binary": Path(fields["binary"]), "directory": directory}
    return Workload(**fields | paths | {"k_range": tuple(fields["k_range"])})
