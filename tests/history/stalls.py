"""Measures when the recording process does not run, which is no fault of the cluster."""

import time
from collections.abc import Callable, Iterable

from history.events import Stall, get_time

STALL_INTERVAL_SECONDS = 0.02


def record_stall(add_stall: Callable[[Stall], None]) -> None:
    """Sleeps once, and calls `add_stall` if that takes over twice as long as requested."""
    start_time = get_time()
    time.sleep(STALL_INTERVAL_SECONDS)
    if get_time() - start_time > 2 * STALL_INTERVAL_SECONDS:
        add_stall(Stall(start_time + STALL_INTERVAL_SECONDS, get_time()))


def sum_stalled_seconds(stalls: Iterable[Stall], start_time: float, end_time: float) -> float:
    return sum(
        max(0, min(stall.end_time, end_time) - max(stall.start_time, start_time))
        for stall in stalls
    )
