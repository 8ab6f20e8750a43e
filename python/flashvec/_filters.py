"""Converts a filter such as {"price": {"$lt": 50}} to the fields of a Filter message."""

import numbers
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

from flashvec._columns import list_column_values
from flashvec._errors import InvalidArgumentError

Filter = Mapping[str, Any]

_OPERATORS = ("$eq", "$ne", "$in", "$nin", "$lt", "$lte", "$gt", "$gte")
# The nodes check the exact limits. These keep a request below the size that the transport refuses.
_MAX_VALUE_COUNT = 4096
MAX_FILTER_BYTES = 128 << 10


def _convert_value(attribute: str, value: object) -> dict[str, object]:
    # NumPy converts these to integers whose unit may not be the attribute's.
    is_time = isinstance(value, np.datetime64 | np.timedelta64)
    if isinstance(value, np.generic) and not is_time:
        value = value.item()
    if isinstance(value, float) and value.is_integer() and abs(value) < 2**53:
        value = int(value)
    if isinstance(value, bool):
        return {"bool_value": value}
    if isinstance(value, str):
        return {"string_value": value}
    if isinstance(value, numbers.Integral) and not is_time and -(2**63) <= int(value) < 2**63:
        return {"int_value": int(value)}
    raise InvalidArgumentError(
        f"filter on attribute {attribute!r}: a value is {value!r:.64}; "
        "expected a string, a signed 64-bit integer or a boolean"
    )


def _convert_condition(attribute: str, operator: str, operand: object) -> dict[str, object]:
    if operator not in _OPERATORS:
        raise InvalidArgumentError(
            f"filter on attribute {attribute!r}: the operator is {operator!r}; "
            f"expected one of {', '.join(_OPERATORS)}"
        )
    values = [operand]
    if operator in ("$in", "$nin"):
        if isinstance(operand, str | bytes | Mapping) or not isinstance(operand, Iterable):
            raise InvalidArgumentError(
                f"filter on attribute {attribute!r}: {operator} needs a list"
            )
        values = list_column_values(f"filter on attribute {attribute!r}: {operator}", operand)
    if len(values) > _MAX_VALUE_COUNT:
        raise InvalidArgumentError(
            f"filter has {len(values)} values; the limit is {_MAX_VALUE_COUNT}"
        )
    return {
        "attribute": attribute,
        "op": f"FILTER_OPERATOR_{operator[1:].upper()}",
        "values": [_convert_value(attribute, value) for value in values],
    }


def convert_filter(conditions: Filter) -> dict[str, object]:
    if not isinstance(conditions, Mapping) or not all(isinstance(key, str) for key in conditions):
        raise InvalidArgumentError(
            f"filter is {conditions!r:.64}; expected a dict by attribute name"
        )
    return {
        "conditions": [
            _convert_condition(attribute, operator, operand)
            for attribute, value in conditions.items()
            for operator, operand in (
                value if isinstance(value, Mapping) and value else {"$eq": value}
            ).items()
        ]
    }
