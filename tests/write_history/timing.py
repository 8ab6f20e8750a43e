"""Checks the deadlines and the availability of a history's attempts."""

import math
from collections.abc import Iterator

from history.stalls import sum_stalled_seconds
from write_history.events import Attempt, History
from write_history.workload import ATTEMPT_TIMEOUT_SECONDS

# The caller's thread can wait for a CPU while the thread that measures stalls runs.
DEADLINE_TOLERANCE_SECONDS = 0.5
# A stall of this length can expire timeouts and leases, which then need a renewal.
MIN_EXCUSING_STALL_SECONDS = ATTEMPT_TIMEOUT_SECONDS / 2
LEASE_RENEWAL_SECONDS = 5.0
# The number of seconds of a whole history in which a failed attempt may start. A slow fsync of etcd
# can end a leader's term of 2 s, which fails the writes of about 4 s.
MAX_FAILURE_SECONDS = {"search": 3, "write": 8}


def list_late_attempts(history: History) -> Iterator[str]:
    for attempt in history.attempts:
        delay = attempt.end_time - attempt.start_time - ATTEMPT_TIMEOUT_SECONDS
        if attempt.name in ("write", "search") and delay > DEADLINE_TOLERANCE_SECONDS:
            stall = sum_stalled_seconds(history.stalls, attempt.start_time, attempt.end_time)
            if delay > DEADLINE_TOLERANCE_SECONDS + stall:
                yield f"{delay:.3f} s after its deadline, with stalls of {stall:.3f} s: {attempt}"


def list_required_attempts(history: History, name: str) -> list[Attempt]:
    """Returns the attempts with the `name` that lie within an AvailabilityPeriod."""
    return [
        attempt
        for period in history.periods
        for attempt in history.attempts
        if attempt.name == period.name == name
        and attempt.client in period.clients
        and period.start_time <= attempt.start_time
        and attempt.end_time < period.end_time
    ]


def is_explained_by_stall(attempt: Attempt, history: History) -> bool:
    stalled_seconds = sum_stalled_seconds(history.stalls, attempt.start_time, attempt.end_time)
    # A write waits for the disk, and so does the renewal of the leader's term.
    stalls = history.stalls + history.disk_syncs if attempt.name == "write" else history.stalls
    return stalled_seconds >= MIN_EXCUSING_STALL_SECONDS or any(
        stall.end_time - stall.start_time >= MIN_EXCUSING_STALL_SECONDS
        and stall.start_time < attempt.end_time
        and attempt.start_time < stall.end_time + LEASE_RENEWAL_SECONDS
        for stall in stalls
    )


def list_outages(history: History) -> Iterator[str]:
    """Counts seconds instead of attempts, because a refused client sends far more of those."""
    for name in {period.name for period in history.periods}:
        attempts = list_required_attempts(history, name)
        failures = {
            math.floor(attempt.start_time): attempt
            for attempt in attempts
            if attempt.code != "OK" and not is_explained_by_stall(attempt, history)
        }
        if not any(attempt.code == "OK" for attempt in attempts):
            yield f"none of {len(attempts)} {name} attempts succeeded during the faults"
        elif len(failures) > MAX_FAILURE_SECONDS[name]:
            yield f"{name} attempts failed in {len(failures)} seconds: {[*failures.values()]}"
