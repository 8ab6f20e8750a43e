"""Reads an argument that is a collection of scalars."""

import re
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

_ID_NAME = re.compile(r"(item_?)?ids?", re.IGNORECASE)


def list_column_values(name: str, values: Iterable[Any]) -> list[Any]:
    """Returns the elements of `values`, or the rows of a table with one column.

    Raises TypeError, with `name` as the parameter, for text, bytes, a mapping or several columns.
    """
    is_byte_view = isinstance(values, memoryview) and values.itemsize == 1
    if is_byte_view or isinstance(values, str | bytes | bytearray | Mapping):
        raise TypeError(f"{name} has type {type(values).__name__}; expected a list or an array")
    shape: tuple[int, ...] = getattr(values, "shape", ())
    if len(shape) != 2:
        # A pyarrow array yields its own scalars.
        return list(values.to_pylist() if hasattr(values, "to_pylist") else values)
    # Iterating over a table yields its column labels or its columns.
    if shape[1] != 1:
        raise TypeError(f"{name} has {shape[1]} columns; select one")
    return list(np.asarray(values).ravel())


def check_index_holds_no_ids(table: object) -> None:
    """Raises TypeError for a pandas DataFrame with an index, but no column, named like the ids."""
    index_names = getattr(getattr(table, "index", None), "names", None)
    column_names = getattr(table, "columns", None)
    if index_names is None or column_names is None:
        return
    id_names = [name for name in index_names if _ID_NAME.fullmatch(str(name))]
    if id_names and not any(_ID_NAME.fullmatch(str(name)) for name in column_names):
        raise TypeError(
            f"the ids could be in the DataFrame's index {id_names[0]!r} or in its column; "
            "pass the index or the column"
        )
