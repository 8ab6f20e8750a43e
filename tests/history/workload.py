"""Generated snapshots with disjoint ids, and the requests that clients repeat."""

import functools
import json
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.parquet as pq

import flashvec
from benchmarks.datasets.matrix_file import read_matrix
from history.events import RequestKind

# Enough for the served, the standby and the loading version to have different ids.
SNAPSHOT_COUNT = 3
# Row r of snapshot s has the id s * ID_STRIDE + r.
ID_STRIDE = 1 << 32
QUERY_COUNT = 32
LEARN_QUERY_COUNT = 1500
RECALL_TARGET = 0.9
# Each attribute of row r is r modulo its number of values.
ATTRIBUTE_VALUE_COUNTS = {"category": 2, "seller": 20}
SELECTIVE_ATTRIBUTE = "seller"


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
    # One kind of request excludes this many of the nearest rows of every query in every snapshot.
    # With exclusions, a small index gets the raw encoding, which leaves the quantizer unchecked.
    excluded_neighbor_count: int = 0

    @property
    def queries_path(self) -> Path:
        return self.directory / "queries.fbin"

    @functools.cached_property
    def request_kinds(self) -> list[RequestKind]:
        min_k, max_k = self.k_range
        kinds = [self._create_kind(min_k), self._create_kind(max_k)]
        kinds += map(self._create_kind, self.k_range, ATTRIBUTE_VALUE_COUNTS)
        if self.excluded_neighbor_count:
            nearest = [self._create_kind(self.excluded_neighbor_count)]
            ids = [self._search_exactly(snapshot, nearest) for snapshot in range(SNAPSHOT_COUNT)]
            kinds.append(replace(kinds[0], excluded_ids=np.unique(ids).tolist()))
        return kinds

    @functools.cached_property
    def requests(self) -> list[tuple[npt.NDArray[np.float32], RequestKind]]:
        """Every query with the first of `request_kinds`, then with the second, and so on."""
        queries = read_matrix(self.queries_path)
        return [(query, kind) for kind in self.request_kinds for query in queries]

    @functools.cached_property
    def exact_ids(self) -> list[list[npt.NDArray[np.uint64]]]:
        """The true nearest ids, by snapshot and request."""
        kinds = self.request_kinds
        return [self._search_exactly(snapshot, kinds) for snapshot in range(SNAPSHOT_COUNT)]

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
            }
            for name, value_count in ATTRIBUTE_VALUE_COUNTS.items():
                columns[name] = np.arange(self.row_count) % value_count
            path = self.directory / f"base{snapshot}.parquet"
            pq.write_table(pa.table(columns), path, row_group_size=50_000)

    def start_build(
        self, admin: flashvec.AdminClient, index: str, snapshot: int, *, publish: bool = True
    ) -> int:
        """Returns the number of the new version."""
        build = admin.start_build(
            index,
            f"{self.input_location}/base{snapshot}.parquet",
            "ip",
            attribute_columns=list(ATTRIBUTE_VALUE_COUNTS),
            selective_attribute=SELECTIVE_ATTRIBUTE,
            queries=f"{self.input_location}/learn.fbin",
            recall_target=RECALL_TARGET,
            k_range=self.k_range,
            max_excluded_ids=len(self.request_kinds[-1].excluded_ids),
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

    def _create_kind(self, k: int, attribute: str = "") -> RequestKind:
        row_step = ATTRIBUTE_VALUE_COUNTS.get(attribute, 1)
        return RequestKind(k, {attribute: 0} if attribute else {}, self.row_count, row_step, [])

    def _search_exactly(
        self, snapshot: int, kinds: list[RequestKind]
    ) -> list[npt.NDArray[np.uint64]]:
        base, ids = read_matrix(self.directory / f"base{snapshot}.fbin"), self.get_ids(snapshot)
        distances = -read_matrix(self.queries_path) @ base.T
        neighbors: list[npt.NDArray[np.uint64]] = []
        for kind in kinds:
            rows = np.arange(0, self.row_count, kind.row_step)
            rows = rows[~np.isin(ids[rows], np.array(kind.excluded_ids, np.uint64))]
            count = min(kind.k, len(rows))
            neighbors.extend(ids[rows[np.argpartition(distances[:, rows], count - 1)[:, :count]]])
        return neighbors


def write_workload(workload: Workload) -> None:
    workload.write_files()
    description = json.dumps(vars(workload), default=str)
    (workload.directory / "workload.json").write_text(description)


def read_workload(directory: Path) -> Workload:
    fields = json.loads((directory / "workload.json").read_text())
    paths = {"binary": Path(fields["binary"]), "directory": directory}
    return Workload(**fields | paths | {"k_range": tuple(fields["k_range"])})
