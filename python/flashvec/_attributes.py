"""Converts the `attributes` of a write to messages, without a Python loop over the rows."""

from collections.abc import Iterable, Mapping
from typing import Any, Protocol

import numpy as np
import numpy.typing as npt

from flashvec._columns import Column, convert_to_array, is_integer_type, read_column
from flashvec._errors import InvalidArgumentError
from flashvec._raw_messages import derive_raw_message_type
from flashvec.v1 import search_pb2

Array = npt.NDArray[Any]

_RawAttributeValues = derive_raw_message_type(search_pb2.AttributeValues)
# The last is the type of `pandas.NA`.
_NULL_TYPE_NAMES = ("NoneType", "NAType")
# A larger float may be a rounded integer.
_MAX_EXACT_FLOAT = 2**53 - 1


class Table(Protocol):
    """A pyarrow table or record batch, or a pandas or Polars DataFrame."""

    @property
    def columns(self) -> Any: ...

    def __getitem__(self, name: str, /) -> Any: ...


Attributes = Mapping[str, Iterable[Any]] | Table


def _get_dtype(value_type: type) -> type | None:
    """Returns None for a type that no attribute has."""
    if issubclass(value_type, bool | np.bool_):
        return np.bool_
    if is_integer_type(value_type) or issubclass(value_type, float | np.floating):
        return np.int64
    return np.object_ if issubclass(value_type, str) else None


def _read_values(name: str, values: Any) -> Array:
    if isinstance(values, np.ma.MaskedArray):
        values = values.tolist()
    if hasattr(values, "__array__") and (array := convert_to_array(values)).ndim == 1:
        # NumPy converts integers beside a null to float64, which rounds the large ones.
        is_rounded = array.dtype == np.float64 and (np.abs(array) > _MAX_EXACT_FLOAT).any()
        if not is_rounded:
            return array
    if isinstance(values, set | frozenset) or not isinstance(values, Iterable):
        raise TypeError(f"attribute {name!r} is {values!r:.64}; expected one value for each id")
    column: Column = read_column(f"attribute {name!r}", values)
    return column if isinstance(column, np.ndarray) else np.fromiter(column, object, len(column))


def _group_rows_by_type(values: Array) -> list[tuple[type, Array]]:
    """Returns each type that occurs in `values` with its row indices."""
    types = list(map(type, values)) if values.dtype == object else [values.dtype.type]
    distinct_types = dict.fromkeys(types)
    if len(distinct_types) == 1:
        return [(types[0], np.arange(len(values)))]
    type_ids = np.fromiter(map(id, types), np.uintp, len(types))
    return [(each, np.flatnonzero(type_ids == id(each))) for each in distinct_types]


def _convert_values(name: str, values: Array) -> tuple[Array | None, Array]:
    """Returns booleans, int64 or strings, or None if all rows are null, and the mask of nulls."""

    def refuse_rows(rows: Array, expected: str) -> None:
        if len(rows) > 0:
            raise InvalidArgumentError(
                f"row {rows[0]}, attribute {name!r}: the value is {values[rows[0]]!r:.64}; "
                f"expected {expected}"
            )

    converted: Array | None = None
    is_null = np.ones(len(values), bool)
    for value_type, rows in _group_rows_by_type(values):
        if value_type.__name__ in _NULL_TYPE_NAMES:
            continue
        dtype = _get_dtype(value_type)
        if dtype is None:
            refuse_rows(rows, "a string, an integer, a boolean or None")
        elif issubclass(value_type, float | np.floating):
            # pandas stores integers beside a null as floats, and the null of any type as NaN.
            numbers = values[rows].astype(np.float64)
            is_number = ~np.isnan(numbers)
            is_exact = (numbers == np.rint(numbers)) & (np.abs(numbers) <= _MAX_EXACT_FLOAT)
            refuse_rows(rows[is_number & ~is_exact], "an integer")
            rows = rows[is_number]
        elif dtype is np.int64 and values.dtype.kind in "uO":
            integers = values[rows].astype(object)
            is_outside = (integers < -(2**63)) | (integers >= 2**63)
            refuse_rows(rows[is_outside], "a signed 64-bit integer")
        if len(rows) == 0:
            continue
        if converted is None:
            converted = np.full(len(values), "" if dtype is np.object_ else 0, dtype)
        elif converted.dtype != dtype:
            refuse_rows(rows, f"the type of row {is_null.argmin()}")
        converted[rows] = values[rows]
        is_null[rows] = False
    return converted, is_null


def _encode_attribute(name: str, column: Any, row_count: int) -> bytes:
    values = _read_values(name, column)
    if len(values) != row_count:
        raise InvalidArgumentError(
            f"attribute {name!r} has {len(values)} values for {row_count} ids"
        )
    converted, is_null = _convert_values(name, values)
    message = _RawAttributeValues(name=name, is_null=is_null.tobytes() if is_null.any() else b"")
    if converted is None:
        return bytes(message.SerializeToString())
    if converted.dtype == np.bool_:
        message.bool_values = converted.tobytes()
    elif converted.dtype == np.int64:
        message.int_values = converted.tobytes()
    else:
        strings = list(map(str.encode, converted))
        message.string_sizes = np.fromiter(map(len, strings), "<u4", row_count).tobytes()
        message.string_data = b"".join(strings)
    return bytes(message.SerializeToString())


def encode_attributes(attributes: Attributes, row_count: int) -> list[bytes]:
    """Returns a serialized AttributeValues for each column."""
    if isinstance(attributes, Mapping):
        names = list(attributes)
    elif hasattr(attributes, "columns"):
        # The `columns` of pyarrow are the arrays.
        names = list(getattr(attributes, "column_names", attributes.columns))
    else:
        raise TypeError(
            f"attributes has type {type(attributes).__name__}; "
            "expected a mapping from names to columns, a pyarrow table or a DataFrame"
        )
    for name in names:
        if not isinstance(name, str):
            raise TypeError(f"attributes has the column name {name!r}; expected a string")
    return [_encode_attribute(name, attributes[name], row_count) for name in sorted(names)]
