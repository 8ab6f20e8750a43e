"""Converts decimals by the rule with which a build reads those of a Parquet file."""

import decimal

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
