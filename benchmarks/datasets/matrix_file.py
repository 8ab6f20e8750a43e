"""The big-ann-benchmarks layout: uint32 row and column counts, then row-major values."""

from pathlib import Path

import numpy as np
import numpy.typing as npt

ELEMENT_TYPES = {".fbin": "<f4", ".u8bin": "u1", ".i8bin": "i1", ".u64bin": "<u8"}


def write_matrices(path: Path, *matrices: np.ndarray) -> None:
    """Atomically write a uint32 (row count, column count) header followed by matrices."""
    partial_path = path.with_name(path.name + ".partial")
    with partial_path.open("wb") as output_file:
        np.array(matrices[0].shape, "<u4").tofile(output_file)
        for matrix in matrices:
            matrix.tofile(output_file)
    partial_path.replace(path)


def write_matrix(path: Path, values: npt.ArrayLike) -> Path:
    """Write values with the element type of path's suffix; a vector becomes one column."""
    matrix = np.asarray(values, ELEMENT_TYPES[path.suffix])
    write_matrices(path, matrix[:, None] if matrix.ndim == 1 else matrix)
    return path


def read_matrix(path: Path) -> np.ndarray:
    """Return the matrix in path, with the element type of its suffix."""
    shape = np.fromfile(path, "<u4", count=2)
    return np.fromfile(path, ELEMENT_TYPES[path.suffix], offset=8).reshape(shape.tolist())
