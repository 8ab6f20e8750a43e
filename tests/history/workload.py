"""Generated snapshots with disjoint ids, and the requests that clients repeat."""

import functools
import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import numpy.typing as npt

import flashvec
from benchmarks.datasets.matrix_file import read_matrix, write_matrix

# Enough for the served, the standby and the loading version to have different ids.
SNAPSHOT_COUNT = 3
# Row r of snapshot s has the id s * ID_STRIDE + r.
ID_STRIDE = 1 << 32
QUERY_COUNT = 32
LEARN_QUERY_COUNT = 1500
RECALL_TARGET = 0.9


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

    @functools.cached_property
    def requests(self) -> list[tuple[npt.NDArray[np.float32], int]]:
        """Every query with the smallest k, and then every query with the largest."""
        return [(query, k) for k in self.k_range for query in read_matrix(self.queries_path)]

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
            write_matrix(self.directory / f"ids{snapshot}.u64bin", self.get_ids(snapshot))

    def start_build(
        self, admin: flashvec.AdminClient, index: str, snapshot: int, *, publish: bool = True
    ) -> int:
        """Returns the number of the new version."""
        build = admin.start_build(
            index,
            f"{self.input_location}/base{snapshot}.fbin",
            "ip",
            ids=f"{self.input_location}/ids{snapshot}.u64bin",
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
        return [ids[np.argsort(-(base @ query))[:k]] for query, k in self.requests]


def write_workload(workload: Workload) -> None:
    workload.write_files()
    description = json.dumps(vars(workload), default=str)
    (workload.directory / "workload.json").write_text(description)


def read_workload(directory: Path) -> Workload:
    fields = json.loads((directory / "workload.json").read_text())
    paths = {"binary": Path(fields["binary"]), "directory": directory}
    return Workload(**fields | paths | {"k_range": tuple(fields["k_range"])})
