"""Converts dates and times to the integers of the messages. A time without a zone is UTC."""

import datetime
from typing import Any

import numpy as np
import numpy.typing as npt

DATE_DTYPE = np.dtype("datetime64[D]")
TIMESTAMP_DTYPE = np.dtype("datetime64[us]")
EXPECTED_TIME = "a time that is a 64-bit count of microseconds"
_UNITS_PER_MICROSECOND = {"ns": 10**3, "ps": 10**6, "fs": 10**9, "as": 10**12}

Times = npt.NDArray[np.datetime64]


def _convert_to_numpy(value: Any) -> np.datetime64:
    if hasattr(value, "to_datetime64"):
        # Unlike the constructor, this keeps the nanoseconds of a pandas timestamp. It is in UTC.
        return np.datetime64(value.to_datetime64())
    offset = value.utcoffset() if isinstance(value, datetime.datetime) else None
    if offset is None:
        return np.datetime64(value)
    return np.datetime64(value.replace(tzinfo=None)) - np.timedelta64(offset)


def _is_date_dtype(dtype: np.dtype[Any]) -> bool:
    return np.datetime_data(dtype)[0] in ("Y", "M", "W", "D", "generic")


def _convert_unit(values: Times, dtype: np.dtype[Any]) -> tuple[Times, npt.NDArray[np.bool_]]:
    try:
        times = values.astype(dtype)
        return times, times.astype(values.dtype).view(np.int64) != values.view(np.int64)
    except OverflowError:
        return np.zeros(len(values), dtype), np.ones(len(values), bool)


def round_time(value: Any, rounds_up: bool) -> np.datetime64:
    """Rounds a time with a finer unit than microseconds to that unit."""
    time = _convert_to_numpy(value)
    unit, step = np.datetime_data(time.dtype)
    if unit not in _UNITS_PER_MICROSECOND:
        return time
    microseconds, remainder = divmod(
        int(time.astype(np.int64)) * step, _UNITS_PER_MICROSECOND[unit]
    )
    return np.datetime64(microseconds + (rounds_up and remainder > 0), "us")


def convert_times(values: npt.NDArray[Any]) -> tuple[Times, npt.NDArray[np.bool_]]:
    """Returns DATE_DTYPE if all are dates, or else TIMESTAMP_DTYPE, and which values changed."""
    if values.dtype != object:
        return _convert_unit(
            values, DATE_DTYPE if _is_date_dtype(values.dtype) else TIMESTAMP_DTYPE
        )
    # One array would have the finest unit of all values, in which the others may overflow.
    scalars = list(map(_convert_to_numpy, values))
    rows_by_dtype: dict[np.dtype[Any], list[int]] = {}
    for row, scalar in enumerate(scalars):
        rows_by_dtype.setdefault(scalar.dtype, []).append(row)
    dtype = DATE_DTYPE if all(map(_is_date_dtype, rows_by_dtype)) else TIMESTAMP_DTYPE
    times, is_changed = np.zeros(len(values), dtype), np.zeros(len(values), bool)
    for unit, rows in rows_by_dtype.items():
        group = np.array([scalars[row] for row in rows], unit)
        times[rows], is_changed[rows] = _convert_unit(group, dtype)
    return times, is_changed
