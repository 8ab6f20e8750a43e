"""Converts decimals by the rule with which a build reads those of a Parquet file."""

import decimal
import math

EXPECTED_DECIMAL = "a number with no more digits than a float64 or an int64"


def convert_decimal(value: decimal.Decimal) -> int | float | None:
    """Returns None unless the result reproduces every significant digit of `value`."""
    number = float(value)
    if not value.is_finite():
        return number
    if 2**53 <= value.copy_abs() < 2**63 and value == int(value):
        return int(value)
    digits = "".join(map(str, value.as_tuple().digits)).rstrip("0")
    text = f"{number:.{max(len(digits) - 1, 0)}e}"
    return number if decimal.Decimal(text) == value else None


def round_decimal(value: decimal.Decimal, rounds_up: bool) -> int | float:
    """Returns the adjacent int64 or float64. A float stands for its shortest decimal form."""
    if 2**53 <= value.copy_abs() <= 2**63 - 1:
        return math.ceil(value) if rounds_up else math.floor(value)
    number = float(value)
    shortest = decimal.Decimal(repr(number))
    if shortest < value if rounds_up else shortest > value:
        return math.nextafter(number, math.inf if rounds_up else -math.inf)
    return number
