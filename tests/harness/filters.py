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


def meets_operator(value, name, operand):
    if name == "$exists":
        return (value is not None) == operand
    if isinstance(value, list):
        combine = all if name in ("$ne", "$nin") else any
        return combine(OPERATORS[name](element, operand) for element in value)
    return value is not None and OPERATORS[name](value, operand)


def meets_condition(row, key, condition):
    if key == "$not":
        return not meets_filter(row, condition)
    if key in ("$and", "$or"):
        return (all if key == "$and" else any)(meets_filter(row, each) for each in condition)
    operands = condition if isinstance(condition, dict) else {"$eq": condition}
    return all(meets_operator(row.get(key), *item) for item in operands.items())


def meets_filter(row, conditions):
    return all(meets_condition(row, *item) for item in conditions.items())


def find_eligible_rows(rows, conditions):
    return np.flatnonzero([meets_filter(row, conditions) for row in rows])
