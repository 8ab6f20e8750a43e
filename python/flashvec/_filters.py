"""Converts a filter such as {"price": {"$lt": 50}} to a Filter message."""

import datetime
import decimal
import functools
import numbers
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import numpy.typing as npt

from flashvec._columns import Column, read_column
from flashvec._decimals import EXPECTED_DECIMAL, convert_decimal, round_decimal
from flashvec._errors import InvalidArgumentError
from flashvec._times import DATE_DTYPE, EXPECTED_TIME, convert_times, round_time
from flashvec.v1 import search_pb2

Filter = Mapping[str, Any]

_OPERATORS = ("$eq", "$ne", "$in", "$nin", "$lt", "$lte", "$gt", "$gte", "$exists")
_LOGICAL_OPERATORS = ("$and", "$or", "$not")
# Rounding a bound in this direction does not change which stored values match.
_ROUNDS_UP_BY_OPERATOR = {"$lt": True, "$lte": False, "$gt": False, "$gte": True}
_MAX_DEPTH = 8
# The nodes check the exact limits. These keep a request below the size that the transport refuses.
_MAX_VALUE_COUNT = 4096
MAX_FILTER_BYTES = 128 << 10
_VARINT_SHIFTS = np.arange(0, 64, 7, dtype=np.uint64)
_VARINT_CONTINUATION_BIT = 0x80


def _create_value_error(attribute: str, value: object, expected: str) -> InvalidArgumentError:
    return InvalidArgumentError(
        f"filter on attribute {attribute!r}: a value is {value!r:.64}; expected {expected}"
    )


def _convert_value(attribute: str, value: object, rounds_up: bool | None) -> dict[str, Any]:
    if isinstance(value, datetime.date | np.datetime64) and str(value) != "NaT":
        bound = value if rounds_up is None else round_time(value, rounds_up)
        (time,), (is_changed,) = convert_times(np.array([bound]))
        if is_changed:
            raise _create_value_error(attribute, value, EXPECTED_TIME)
        field = "date_value" if time.dtype == DATE_DTYPE else "timestamp_value"
        return {field: int(time.astype(np.int64))}
    # NumPy converts this to an integer whose unit may not be the attribute's.
    is_duration = isinstance(value, np.timedelta64)
    if isinstance(value, np.generic) and not is_duration:
        value = value.item()
    if isinstance(value, decimal.Decimal):
        if (number := convert_decimal(value)) is None:
            if rounds_up is None:
                raise _create_value_error(attribute, value, EXPECTED_DECIMAL)
            number = round_decimal(value, rounds_up)
        value = number
    if isinstance(value, float):
        return {"float_value": value}
    if isinstance(value, bool):
        return {"bool_value": value}
    if isinstance(value, str):
        return {"string_value": value}
    if isinstance(value, numbers.Integral) and not is_duration and -(2**63) <= int(value) < 2**63:
        return {"int_value": int(value)}
    raise _create_value_error(
        attribute,
        value,
        "a string, a signed 64-bit integer, a float, a boolean, a date or a datetime",
    )


def _encode_value(**value: Any) -> bytes:
    return bytes(search_pb2.FilterCondition(values=[value]).SerializeToString())


def _encode_integers(values: npt.NDArray[np.int64]) -> bytes:
    """Returns serialized `FilterCondition.values`, with each varint padded to its maximum size."""
    zigzag_values = ((values << 1) ^ (values >> 63)).view(np.uint64)
    rows = np.tile(np.frombuffer(_encode_value(int_value=-(2**63)), np.uint8), (len(values), 1))
    rows[:, -len(_VARINT_SHIFTS) :] = (zigzag_values >> _VARINT_SHIFTS[:, None]).T
    rows[:, -len(_VARINT_SHIFTS) : -1] |= _VARINT_CONTINUATION_BIT
    return rows.tobytes()


@functools.lru_cache(maxsize=1024)
def _encode_string_prefix(byte_count: int) -> bytes:
    return _encode_value(string_value="a" * byte_count).removesuffix(b"a" * byte_count)


def _encode_strings(values: Column) -> bytes:
    """Returns serialized `FilterCondition.values`."""
    strings = list(map(str.encode, values))
    parts = strings * 2
    parts[::2], parts[1::2] = map(_encode_string_prefix, map(len, strings)), strings
    return b"".join(parts)


def _add_condition(
    message: search_pb2.Filter, attribute: str, operator: str, operand: object
) -> None:
    if operator not in _OPERATORS:
        raise InvalidArgumentError(
            f"filter on attribute {attribute!r}: the operator is {operator!r}; "
            f"expected one of {', '.join(_OPERATORS)}"
        )
    values: Column = [operand]
    if operator in ("$in", "$nin"):
        if isinstance(operand, str | bytes | Mapping) or not isinstance(operand, Iterable):
            raise InvalidArgumentError(
                f"filter on attribute {attribute!r}: {operator} needs a list"
            )
        values = read_column(f"filter on attribute {attribute!r}: {operator}", operand)
    if len(values) > _MAX_VALUE_COUNT:
        raise InvalidArgumentError(
            f"filter has {len(values)} values; the limit is {_MAX_VALUE_COUNT}"
        )
    condition = message.conditions.add(
        attribute=attribute, op=f"FILTER_OPERATOR_{operator[1:].upper()}"
    )
    # A message object for each value would take milliseconds of the timeout.
    if (
        isinstance(values, np.ndarray)
        and values.dtype != bool
        and int(values.max(initial=0)) < 2**63
    ):
        condition.MergeFromString(_encode_integers(values.astype(np.int64)))
    elif set(map(type, values)) <= {str, np.str_}:
        condition.MergeFromString(_encode_strings(values))
    else:
        rounds_up = _ROUNDS_UP_BY_OPERATOR.get(operator)
        for value in values:
            condition.values.add(**_convert_value(attribute, value, rounds_up))


def _add_logical_operator(
    message: search_pb2.Filter, operator: str, operand: object, depth: int
) -> None:
    if depth > _MAX_DEPTH:
        raise InvalidArgumentError(
            f"filter has too many levels of $and, $or and $not; the limit is {_MAX_DEPTH}"
        )
    filters: Any = [operand] if operator == "$not" else operand
    if not isinstance(filters, list | tuple):
        raise InvalidArgumentError(f"filter: {operator} needs a list of filters")
    condition = message.conditions.add(op=f"FILTER_OPERATOR_{operator[1:].upper()}")
    for conditions in filters:
        add_conditions(condition.filters.add(), conditions, depth)


def add_conditions(message: search_pb2.Filter, conditions: Filter, depth: int = 0) -> None:
    if not isinstance(conditions, Mapping) or not all(isinstance(key, str) for key in conditions):
        raise InvalidArgumentError(
            f"filter is {conditions!r:.64}; expected a dict by attribute name"
        )
    for attribute, value in conditions.items():
        if attribute in _LOGICAL_OPERATORS:
            _add_logical_operator(message, attribute, value, depth + 1)
            continue
        operands = value if isinstance(value, Mapping) and value else {"$eq": value}
        for operator, operand in operands.items():
            _add_condition(message, attribute, operator, operand)


def convert_filter(conditions: Filter) -> search_pb2.Filter:
    message = search_pb2.Filter()
    add_conditions(message, conditions)
    return message
