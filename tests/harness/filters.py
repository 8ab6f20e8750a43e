"""The meaning of a filter, as the oracle for rows that are dicts."""

import operator

import numpy as np

OPERATORS = {
    "$eq": operator.eq,
    "$ne": operator.ne,
    "$in": lambda value, values: value in values,
    "$nin": lambda value, values: value not in values,
    "$lt": operator.lt,
    "$lte": operator.le,
    "$gt": operator.gt,
    "$gte": operator.ge,
}


def find_eligible_rows(rows, conditions):
    def meets_condition(value, condition):
        operands = condition if isinstance(condition, dict) else {"$eq": condition}
        return value is not None and all(OPERATORS[op](value, operands[op]) for op in operands)

    return np.flatnonzero(
        [all(meets_condition(row.get(key), conditions[key]) for key in conditions) for row in rows]
    )
