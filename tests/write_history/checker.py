"""Checks a history in which every write was repeated until it was acknowledged."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from write_history.events import History, Search, Write
from write_history.timing import list_late_attempts, list_outages
from write_history.workload import RECALL_TARGET, REQUESTS, RowModel

MAX_STALENESS_SECONDS = 10.0
# Distances may come from codes. In 26,000 answers of three histories, the largest relative error
# was 0.054, and the largest root mean square of an answer's errors was 0.012.
MAX_RELATIVE_DISTANCE_ERROR = 0.1
MAX_RMS_DISTANCE_ERROR = 0.025
FAULT_CODES = ("UNAVAILABLE", "DEADLINE_EXCEEDED", "RESOURCE_EXHAUSTED")


@dataclass(frozen=True)
class Violation:
    check: str
    description: str


def describe_call(call: Write | Search) -> str:
    return f"{type(call).__name__} of {call.client} at {call.start_time:.3f} ({call.revision=})"


def find_regressions(
    check: str,
    earlier_calls: Sequence[Write | Search],
    later_calls: Sequence[Write | Search],
    delay_seconds: float = 0,
) -> Iterator[Violation]:
    """A later call must have the revision of each call that ended `delay_seconds` before it."""
    ordered_calls = sorted(earlier_calls, key=lambda call: call.end_time)
    end_times = [call.end_time for call in ordered_calls]
    revisions = [0, *itertools.accumulate((call.revision for call in ordered_calls), max)]
    for call in later_calls:
        expected = revisions[bisect.bisect_left(end_times, call.start_time - delay_seconds)]
        if call.revision < expected:
            yield Violation(check, f"{describe_call(call)} lacks revision {expected}")


def list_first_writes(history: History) -> list[Write]:
    """Returns the first acknowledgement of each request id, in the order of the log."""
    writes = {write.request_id: write for write in history.writes[::-1]}
    return sorted(writes.values(), key=lambda write: write.revision)


def check_log(history: History, log: list[Write]) -> Iterator[Violation]:
    """A lost write lets two calls share a revision, and one that is applied twice leaves a gap."""
    for previous, write in zip([0, *(write.revision for write in log)], log, strict=False):
        if write.revision != previous + 1:
            yield Violation("log", f"{describe_call(write)} follows revision {previous}")
    revisions = {write.request_id: write.revision for write in log}
    for write in history.writes:
        if write.revision != (expected := revisions[write.request_id]):
            yield Violation("repetition", f"{describe_call(write)} first returned {expected}")
    yield from find_regressions("write_order", log, log)


def check_visibility(history: History, log: list[Write]) -> Iterator[Violation]:
    yield from find_regressions("staleness", log, history.searches, MAX_STALENESS_SECONDS)
    for client in {search.client for search in history.searches}:
        searches = [search for search in history.searches if search.client == client]
        writes = [write for write in history.writes if write.client == client]
        yield from find_regressions("read_your_writes", writes, searches)
        yield from find_regressions("monotonic_reads", searches, searches)
    start_times = {0: -math.inf} | {write.revision: write.start_time for write in log}
    for search in history.searches:
        if search.revision < search.min_revision:
            yield Violation("min_revision", f"{describe_call(search)}: {search.min_revision=}")
        if start_times.get(search.revision, math.inf) > search.end_time:
            yield Violation("unknown_revision", describe_call(search))


def check_answer(search: Search, model: RowModel) -> Iterator[Violation]:
    request = REQUESTS[search.request]
    eligible_ids = model.find_eligible_ids(request)
    if len(invalid_ids := np.setdiff1d(search.ids, eligible_ids)):
        yield Violation("ineligible_row", f"{describe_call(search)} has {invalid_ids}")
        return
    if not len(search.ids) == len(set(search.ids)) == min(request.k, len(eligible_ids)):
        yield Violation("completeness", f"{describe_call(search)} has {len(search.ids)} ids")
    errors = np.abs(search.distances / model.compute_distances(request, search.ids) - 1)
    if len(invalid_ids := search.ids[~(errors <= MAX_RELATIVE_DISTANCE_ERROR)]):
        yield Violation("vector", f"{describe_call(search)} has other vectors for {invalid_ids}")
    elif np.square(errors).sum() > len(errors) * MAX_RMS_DISTANCE_ERROR**2:
        yield Violation("distances", f"{describe_call(search)} has the relative errors {errors}")
    if (np.diff(search.distances) < 0).any():
        yield Violation("order", f"{describe_call(search)} has the distances {search.distances}")


def check_recall(check: str, counts: dict[int, list[tuple[int, int]]]) -> Iterator[Violation]:
    """`counts` maps each request to the found and the expected neighbors of its answers."""
    totals = [np.sum(pairs, axis=0) for pairs in counts.values()]
    recalls = [found / expected for found, expected in totals if expected]
    # The promise is about the mean of all queries, of which the requests are a sample.
    if recalls and np.mean(recalls) + 3 * np.std(recalls) / len(recalls) ** 0.5 < RECALL_TARGET:
        yield Violation(check, f"the mean of {len(recalls)} requests is {np.mean(recalls):.3f}")


def check_contents(history: History, log: list[Write]) -> Iterator[Violation]:
    model, pending_writes = RowModel(), log[::-1]
    answers: dict[tuple[int, int, int], bytes] = {}
    all_counts, upserted_counts = defaultdict(list), defaultdict(list)
    for search in sorted(history.searches, key=lambda search: search.revision):
        while pending_writes and pending_writes[-1].revision <= search.revision:
            model.apply_change(pending_writes.pop().change)
        yield from check_answer(search, model)
        answer = search.ids.tobytes() + search.distances.tobytes()
        if answers.setdefault((search.request, search.version, search.revision), answer) != answer:
            yield Violation("determinism", describe_call(search))
        if not (request := REQUESTS[search.request]).filter:
            ids = model.find_eligible_ids(request)
            nearest_ids = ids[np.argsort(model.compute_distances(request, ids))[: request.k]]
            hits = np.isin(nearest_ids, search.ids)
            all_counts[search.request].append((int(hits.sum()), len(hits)))
            hits = hits[model.is_upserted[nearest_ids]]
            upserted_counts[search.request].append((int(hits.sum()), len(hits)))
    yield from check_recall("recall", all_counts)
    yield from check_recall("upserted_recall", upserted_counts)


def find_violations(history: History) -> list[Violation]:
    log = list_first_writes(history)
    return [
        *check_log(history, log),
        *check_visibility(history, log),
        *check_contents(history, log),
        *(Violation("deadline", text) for text in list_late_attempts(history)),
        *(Violation("availability", text) for text in list_outages(history)),
        *(
            Violation("error", str(attempt))
            for attempt in history.attempts
            if attempt.name in ("write", "search") and attempt.code not in ("OK", *FAULT_CODES)
        ),
    ]


def summarize_history(history: History) -> str:
    version_count = len({search.version for search in history.searches})
    return (
        f"{len(history.writes)} writes, {len(history.searches)} answers of {version_count} "
        f"versions, attempts {Counter((each.name, each.code) for each in history.attempts)}"
    )
