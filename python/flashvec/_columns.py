"""Reads an argument that is a collection of scalars."""

import array
import contextlib
import math
import re
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import numpy.typing as npt

Column = npt.NDArray[Any] | list[Any]

_ITEM_ID_NAME = re.compile(r"(item_?)?ids?|skus?", re.IGNORECASE)
_OTHER_ID_NAME = re.compile(r"\w+(_id|Id|ID)s?|items?")
# The history of a user or session is indexed by its id, which is not that of an item.
_REQUEST_NAME = re.compile(r"user|query|request|session", re.IGNORECASE)
_COUNT_NAMES = ("count", "proportion")


def is_integer_type(value_type: type) -> bool:
    return issubclass(value_type, int | np.integer) and value_type not in (bool, np.timedelta64)


def pack_integers(values: list[Any]) -> Column:
    """Returns an array if all of `values` are integers of one 64-bit type, or else `values`."""
    value_types = set(map(type, values))
    if not all(map(is_integer_type, value_types)):
        return values
    # Unlike NumPy, `array` neither wraps a value around nor converts it to float64.
    for type_code in "qQ":
        with contextlib.suppress(OverflowError):
            return np.asarray(array.array(type_code, values))
    return values


def convert_to_array(column: Any) -> npt.NDArray[Any]:
    """pyarrow's own conversion replaces each null of a chunked dictionary array by a value."""
    if hasattr(column, "column_names") and len(column.column_names) == 1:
        column = column[0]
    if hasattr(getattr(column, "type", None), "index_type"):
        column = column.cast(column.type.value_type)
    return np.asarray(column)


def read_column(name: str, values: Iterable[Any]) -> Column:
    """Returns the elements of `values`, or the rows of a table with one column. Integers and arrays
    of booleans become a one-dimensional array where possible, and everything else a list.

    Raises TypeError, with `name` as the parameter, for text, bytes, a mapping or several columns.
    """
    is_byte_view = isinstance(values, memoryview) and values.itemsize == 1
    if is_byte_view or isinstance(values, str | bytes | bytearray | Mapping):
        raise TypeError(f"{name} has type {type(values).__name__}; expected a list or an array")
    shape: tuple[int, ...] = getattr(values, "shape", ())
    if (column_count := math.prod(shape[1:])) != 1:
        raise TypeError(f"{name} has {column_count} columns; select one")
    if isinstance(values, np.ndarray) and np.any(getattr(values, "mask", False)):
        raise TypeError(f"{name} has masked values")
    if hasattr(values, "__array__") or len(shape) > 1:
        column = convert_to_array(values).ravel()
        if column.dtype.kind in "biu":
            return column
        if column.dtype.kind in "OU":
            return pack_integers(column.tolist())
        # Iterating over a table yields its column labels or its columns.
        if len(shape) > 1:
            return list(column)
    # NumPy converts integers beside a null to float64. A pyarrow array yields its own scalars.
    return pack_integers(list(values.to_pylist() if hasattr(values, "to_pylist") else values))


def _is_id_name(name: str) -> bool:
    is_id = _ITEM_ID_NAME.fullmatch(name) or _OTHER_ID_NAME.fullmatch(name)
    return bool(is_id) and not _REQUEST_NAME.match(name)


def check_index_holds_no_ids(table: object) -> None:
    """Raises TypeError for a pandas object whose index may hold the ids instead of its values."""
    index_names = getattr(getattr(table, "index", None), "names", None)
    column_names = getattr(table, "columns", None)
    series_name = getattr(table, "name", None)
    # A Series is a column that the caller has selected, unless it is unnamed or of `value_counts`.
    if column_names is None and series_name in (None, *_COUNT_NAMES):
        column_names = [series_name]
    if index_names is None or column_names is None:
        return
    if any(_ITEM_ID_NAME.fullmatch(str(name)) for name in column_names):
        return
    has_counts = any(name in _COUNT_NAMES for name in column_names)
    # Of video_id and seller_id, either may be the item. `set_index(drop=False)` repeats a column.
    for index_name in index_names:
        has_other_ids = _is_id_name(str(index_name)) and index_name not in list(column_names)
        # `groupby("video").size()` is an unnamed Series with a named index.
        is_aggregate = (
            list(column_names) == [None]
            and index_name is not None
            and not _REQUEST_NAME.match(str(index_name))
        )
        if not (has_counts or has_other_ids or is_aggregate):
            continue
        raise TypeError(
            f"the ids could be in the pandas index {index_name!r} or in the values; "
            "pass the index, or the values as an array"
        )
