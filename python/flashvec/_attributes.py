"""Converts the `attributes` of a write to messages, without a Python loop over the rows."""

import datetime
import decimal
import itertools
from collections.abc import Iterable, Mapping
from typing import Any, Protocol

import numpy as np
import numpy.typing as npt

from flashvec._columns import Column, convert_to_array, is_integer_type, read_column
from flashvec._decimals import EXPECTED_DECIMAL, convert_decimal
from flashvec._errors import InvalidArgumentError
from flashvec._raw_messages import derive_raw_message_type
from flashvec._times import DATE_DTYPE, EXPECTED_TIME, TIMESTAMP_DTYPE, convert_times
from flashvec.v1 import search_pb2

Array = npt.NDArray[Any]

RawAttributeValues = derive_raw_message_type(search_pb2.AttributeValues)
# Also the types of `pandas.NA` and `pandas.NaT`.
_NULL_TYPE_NAMES = ("NoneType", "NAType", "NaTType")
_LIST_TYPES = (list, tuple, np.ndarray)
# A larger float may be a rounded integer.
_MAX_EXACT_FLOAT = 2**53 - 1


class Table(Protocol):
    """A pyarrow table or record batch, or a pandas or Polars DataFrame."""

    @property
    def columns(self) -> Any: ...

    def __getitem__(self, name: str, /) -> Any: ...


Attributes = Mapping[str, Iterable[Any]] | Table


def _read_values(name: str, values: Any) -> Array:
    if isinstance(values, np.ma.MaskedArray):
        values = values.tolist()
    elif type(getattr(values, "dtype", None)).__name__ == "Array":
        # NumPy converts a Polars column of fixed-size lists to a matrix.
        values = values.to_list()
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


class _ScalarConverter:
    """Converts the values of an attribute, or the elements of its lists, to one dtype."""

    def __init__(self, name: str, values: Array, rows: Array) -> None:
        """`rows` has the row of each of `values`."""
        self._name, self._values, self._rows = name, values, rows
        # Booleans, int64, float64, times or strings. None if all values are null.
        self.converted: Array | None = None
        self.is_null = np.ones(len(values), bool)
        for value_type, indices in _group_rows_by_type(values):
            if issubclass(value_type, decimal.Decimal):
                self._store_decimals(indices)
            elif value_type.__name__ not in _NULL_TYPE_NAMES:
                self._store_values(indices, self._convert_type(value_type, indices))

    def refuse_values(self, indices: Array, expected: str) -> None:
        if len(indices) > 0:
            raise InvalidArgumentError(
                f"row {self._rows[indices[0]]}, attribute {self._name!r}: the value is "
                f"{self._values[indices[0]]!r:.64}; expected {expected}"
            )

    def _store_decimals(self, indices: Array) -> None:
        numbers = np.fromiter(map(convert_decimal, self._values[indices]), object)
        for number_type, rows in _group_rows_by_type(numbers):
            if number_type is type(None):
                self.refuse_values(indices[rows], EXPECTED_DECIMAL)
            self._store_values(indices[rows], numbers[rows].astype(number_type))

    def _convert_type(self, value_type: type, indices: Array) -> Array:
        values: Array = self._values[indices]
        if issubclass(value_type, bool | np.bool_):
            return values.astype(bool)
        if issubclass(value_type, float | np.floating):
            floats = values.astype(np.float64)
            if value_type is np.longdouble:
                self.refuse_values(indices[(floats != values) & ~np.isnan(floats)], "a float64")
            return floats
        if issubclass(value_type, datetime.date | np.datetime64):
            times, is_changed = convert_times(values)
            self.refuse_values(indices[is_changed], EXPECTED_TIME)
            return times
        if is_integer_type(value_type):
            if values.dtype.kind in "uO":
                integers = values.astype(object)
                is_outside = (integers < -(2**63)) | (integers >= 2**63)
                self.refuse_values(indices[is_outside], "a signed 64-bit integer")
            return values.astype(np.int64)
        if not issubclass(value_type, str):
            self.refuse_values(indices, "a string, a number, a boolean, a time, a list or None")
        return values.astype(object)

    def _store_values(self, indices: Array, values: Array) -> None:
        # pandas stores integers beside a null as floats, and the null of any type as NaN.
        if values.dtype.kind in "fM":
            indices, values = indices[~np.isnan(values)], values[~np.isnan(values)]
        if len(values) == 0:
            return
        if values.dtype == np.float64 and np.all(
            (values == np.rint(values)) & (np.abs(values) <= _MAX_EXACT_FLOAT)
        ):
            values = values.astype(np.int64)
        if self.converted is None:
            fill_value = "" if values.dtype == object else 0
            self.converted = np.full(len(self._values), fill_value, values.dtype)
        elif {self.converted.dtype.kind, values.dtype.kind} == {"i", "f"}:
            integers = values if values.dtype == np.int64 else self.converted
            if (integers.astype(np.float64).astype(np.longdouble) != integers).any():
                self.refuse_values(indices, "no float beside an integer that float64 would round")
            self.converted = self.converted.astype(np.float64)
        elif self.converted.dtype != values.dtype:
            self.refuse_values(indices, f"the type of row {self._rows[self.is_null.argmin()]}")
        self.converted[indices] = values
        self.is_null[indices] = False


def _convert_lists(name: str, values: Array, is_list: Array, message: Any) -> Array | None:
    """Sets the `list_sizes` of `message`, and returns the converted elements."""
    others = _ScalarConverter(name, values[~is_list], np.flatnonzero(~is_list))
    others.refuse_values(np.flatnonzero(~others.is_null), f"a list, as in row {is_list.argmax()}")
    sizes = np.zeros(len(values), "<u4")
    sizes[is_list] = np.fromiter(map(len, values[is_list]), "<u4")
    message.list_sizes = sizes.tobytes()
    elements = np.fromiter(itertools.chain.from_iterable(values[is_list]), object)
    converter = _ScalarConverter(name, elements, np.repeat(np.arange(len(values)), sizes))
    converter.refuse_values(np.flatnonzero(converter.is_null), "a string or an integer in a list")
    return converter.converted


def _set_values(values: Array, message: Any) -> None:
    if values.dtype == np.bool_:
        message.bool_values = values.tobytes()
    elif values.dtype == np.float64:
        message.float_values = values.tobytes()
    elif values.dtype == object:
        # As `get` decodes the bytes of a binary column.
        arguments = itertools.repeat("utf-8"), itertools.repeat("surrogateescape")
        strings = list(map(str.encode, values, *arguments))
        message.string_sizes = np.fromiter(map(len, strings), "<u4", len(strings)).tobytes()
        message.string_data = b"".join(strings)
    else:
        message.int_values = values.tobytes()
        if values.dtype == DATE_DTYPE:
            message.type = search_pb2.ATTRIBUTE_TYPE_DATE
        elif values.dtype == TIMESTAMP_DTYPE:
            message.type = search_pb2.ATTRIBUTE_TYPE_TIMESTAMP


def _encode_attribute(name: str, column: Any, row_count: int) -> bytes:
    values = _read_values(name, column)
    if len(values) != row_count:
        raise InvalidArgumentError(
            f"attribute {name!r} has {len(values)} values for {row_count} ids"
        )
    is_list = np.zeros(row_count, bool)
    for value_type, rows in _group_rows_by_type(values):
        is_list[rows] = issubclass(value_type, _LIST_TYPES)
    message = RawAttributeValues(name=name)
    if is_list.any():
        converted, is_null = _convert_lists(name, values, is_list, message), ~is_list
    else:
        converter = _ScalarConverter(name, values, np.arange(row_count))
        converted, is_null = converter.converted, converter.is_null
    if is_null.any():
        message.is_null = is_null.tobytes()
    if converted is not None:
        _set_values(converted, message)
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
