"""Converts the attributes of a response to arrays."""

import itertools
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from flashvec._attributes import Array, RawAttributeValues
from flashvec._times import DATE_DTYPE, TIMESTAMP_DTYPE
from flashvec.v1 import search_pb2

_TIME_DTYPES = {
    search_pb2.ATTRIBUTE_TYPE_DATE: DATE_DTYPE,
    search_pb2.ATTRIBUTE_TYPE_TIMESTAMP: TIMESTAMP_DTYPE,
}
_LIST_TYPES = (search_pb2.ATTRIBUTE_TYPE_INTEGER_LIST, search_pb2.ATTRIBUTE_TYPE_STRING_LIST)
_STRING_TYPES = (search_pb2.ATTRIBUTE_TYPE_STRING, search_pb2.ATTRIBUTE_TYPE_STRING_LIST)


def _split_sequence(sequence: Any, packed_sizes: bytes) -> Iterator[Any]:
    ends = np.frombuffer(packed_sizes, "<u4").cumsum().tolist()
    return map(sequence.__getitem__, map(slice, [0, *ends], ends))


def _decode_scalars(message: Any) -> Array:
    if message.type == search_pb2.ATTRIBUTE_TYPE_BOOLEAN:
        return np.frombuffer(message.bool_values, bool).copy()
    if message.type == search_pb2.ATTRIBUTE_TYPE_FLOAT:
        return np.frombuffer(message.float_values, "<f8").copy()
    if message.type not in _STRING_TYPES:
        return np.frombuffer(message.int_values, _TIME_DTYPES.get(message.type, "<i8")).copy()
    # A binary column of a Parquet file may have any bytes.
    arguments = itertools.repeat("utf-8"), itertools.repeat("surrogateescape")
    strings = _split_sequence(message.string_data, message.string_sizes)
    return np.fromiter(map(bytes.decode, strings, *arguments), object)


def _convert_to_objects(values: Array) -> Array:
    objects = values.astype(object)
    if values.dtype.kind == "M":
        # NumPy returns an integer for a time outside the years 1 to 9999.
        days = values.astype(DATE_DTYPE)
        is_outside = (days < np.datetime64("0001-01-01")) | (days > np.datetime64("9999-12-31"))
        for row in np.flatnonzero(is_outside):
            objects[row] = values[row]
    return objects


def _decode_attribute(message: Any) -> Array:
    values = _decode_scalars(message)
    if message.type in _LIST_TYPES:
        values = np.fromiter(_split_sequence(values.tolist(), message.list_sizes), object)
    is_null = np.frombuffer(message.is_null, bool)
    if is_null.any():
        values = _convert_to_objects(values)
        values[is_null] = None
    return values


def decode_attributes(messages: Iterable[search_pb2.AttributeValues]) -> dict[str, Array]:
    """An array has the dtype object if it has strings, lists, or a None for a null."""
    raw_messages = (RawAttributeValues.FromString(each.SerializeToString()) for each in messages)
    return {message.name: _decode_attribute(message) for message in raw_messages}
