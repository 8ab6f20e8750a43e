"""Converts dates and times to the integers of the messages. A time without a zone is UTC."""

import datetime
from typing import Any

import numpy as np
import numpy.typing as npt

DATE_DTYPE = np.dtype("datetime64[D]")
TIMESTAMP_DTYPE = np.dtype("datetime64[us]")


def _remove_time_zone(value: Any) -> Any:
    offset = value.utcoffset() if isinstance(value, datetime.datetime) else None
    return (
        value
        if offset is None
        else np.datetime64(value.replace(tzinfo=None)) - np.timedelta64(offset)
    )


def convert_times(values: npt.NDArray[Any]) -> npt.NDArray[np.datetime64]:
    """Returns DATE_DTYPE for dates, and otherwise rounds down to TIMESTAMP_DTYPE."""
    if values.dtype == object:
        values = np.array(list(map(_remove_time_zone, values)), "datetime64")
    has_dates = np.datetime_data(values.dtype)[0] in ("Y", "M", "W", "D")
    return values.astype(DATE_DTYPE if has_dates else TIMESTAMP_DTYPE)
