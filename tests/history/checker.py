"""Checks a history against each promise. Needs no cluster."""

import bisect
import collections
import functools
import itertools
import math
import statistics
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from history import events
from history.denylists import Batches, Denylists
from history.events import RAW_CLIENT_PREFIX, History, Search
from history.stalls import sum_stalled_seconds
from history.switch_order import Switch, find_unexplained_search
from history.workload import ID_STRIDE, QUERY_COUNT

# The errors that docs/reference/api.md allows for a valid request.
TRANSIENT_CODES = ("DEADLINE_EXCEEDED", "RESOURCE_EXHAUSTED", "UNAVAILABLE")
# A correct index fails the recall check with a probability of about 0.00003.
RECALL_STANDARD_ERRORS = 4


@dataclass(frozen=True)
class Violation:
    promise: str
    description: str


class EpochTimeline:
    """The highest epoch that `reports` had returned before each time."""

    def __init__(self, reports: Iterable[events.Command | events.Operation]) -> None:
        entries = sorted((report.end_time, report.epoch or 0) for report in reports)
        self._times = [time for time, _ in entries]
        self._epochs = list(itertools.accumulate((epoch for _, epoch in entries), max, initial=0))

    def get_epoch_before(self, time: float) -> int:
        return self._epochs[bisect.bisect_left(self._times, time)]


def split_by_kind(values: list[float]) -> list[list[float]]:
    """`values` has one element for each request."""
    return [values[start : start + QUERY_COUNT] for start in range(0, len(values), QUERY_COUNT)]


def list_failover_searches(history: History) -> list[Search]:
    return [
        search
        for search in history.get_events(Search)
        if search.timeout == events.FAILOVER_SEARCH_TIMEOUT_SECONDS
        and not search.client.startswith(RAW_CLIENT_PREFIX)
    ]


def select_searches(searches: list[Search], period: events.FaultPeriod) -> list[Search]:
    return [
        search
        for search in searches
        if period.start_time <= search.start_time and search.end_time < period.end_time
    ]


class Checker:
    """`deadline_tolerance` is the seconds by which the recorder may see an outcome late."""

    def __init__(self, history: History, deadline_tolerance: float) -> None:
        self._history = history
        self._deadline_tolerance = deadline_tolerance
        self._searches = history.get_events(Search)
        self._answered = [search for search in self._searches if search.code == "OK"]
        self._operations = history.get_events(events.Operation)
        self._switches: list[Switch] = [
            *history.get_events(events.Publication),
            *history.get_events(events.Rollback),
        ]
        self._denylists = Denylists(history)
        self._kinds = history.get_events(events.RequestKind)
        self._snapshots = {
            build.version: build.snapshot for build in history.get_events(events.Build)
        }
        self._answers = {answer.number: answer for answer in history.get_events(events.Answer)}

    def find_violations(self) -> list[Violation]:
        checks = {
            "published version": self._check_publications,
            "one version": self._check_id_ranges,
            "exact answer": self._check_answers,
            "distinct ordered ids": self._check_answer_order,
            "complete answer": self._check_id_counts,
            "eligible ids": self._check_filters_and_exclusions,
            "denylist": self._check_denied_ids,
            "deadline": self._check_deadlines,
            "explicit error": self._check_error_codes,
            "monotonic epoch": self._check_client_epochs,
            "acknowledged epoch": self._check_acknowledged_epochs,
            "switch order": self._check_switch_order,
            "one state per epoch": self._check_epoch_states,
            "durability": self._check_operations,
            "exactly once": self._check_exports,
            "recall": self._check_recall,
            "availability": self._check_availability,
            "recovery": self._check_recovery,
        }
        return [Violation(promise, text) for promise, check in checks.items() for text in check()]

    def _check_publications(self) -> Iterator[str]:
        first_times: dict[int | None, float] = collections.defaultdict(lambda: math.inf)
        for publication in self._history.get_events(events.Publication):
            version = publication.version
            first_times[version] = min(first_times[version], publication.start_time)
        for search in self._answered:
            if search.end_time < first_times[search.version]:
                yield f"nobody had published the version of {search}"

    def _check_id_ranges(self) -> Iterator[str]:
        id_snapshots = {
            number: {id // ID_STRIDE for id in answer.ids}
            for number, answer in self._answers.items()
        }
        for search in self._answered:
            assert search.answer is not None and search.version is not None
            if id_snapshots[search.answer] != {self._snapshots.get(search.version)}:
                yield f"ids of the snapshots {id_snapshots[search.answer]} in {search}"

    def _check_answers(self) -> Iterator[str]:
        references = {
            (reference.snapshot, tuple(reference.batches), reference.request): reference.answer
            for reference in self._history.get_events(events.ReferenceAnswer)
        }
        first_answers: dict[tuple[object, ...], int | None] = {}
        for search in self._answered:
            snapshot = self._snapshots.get(search.version or 0, -1)
            expected_answers = {
                references.get((snapshot, batches, search.request))
                for batches in self._denylists.list_allowed(search)
            }
            if search.answer not in expected_answers:
                yield f"expected one of the answers {expected_answers} in {search}"
            else:
                key = (search.version, search.denylist_revision, search.request)
                if first_answers.setdefault(key, search.answer) != search.answer:
                    yield f"the same version and revision gave {first_answers[key]} before {search}"

    def _check_answer_order(self) -> Iterator[str]:
        """Covers the reference answers too, which share every deterministic bug of the engine."""
        for number, answer in self._answers.items():
            entries = list(zip(answer.distances, answer.ids, strict=True))
            if len(set(answer.ids)) != len(answer.ids):
                yield f"answer {number} repeats an id"
            elif not all(earlier < later for earlier, later in itertools.pairwise(entries)):
                yield f"answer {number} is not ordered by distance and then by id"

    def _check_id_counts(self) -> Iterator[str]:
        @functools.cache
        def compute_id_count(kind_index: int, snapshot: int | None, batches: Batches) -> int:
            kind = self._kinds[kind_index]
            rows = range(0, kind.row_count, kind.row_step)
            removed_count = sum(
                id // ID_STRIDE == snapshot and id % ID_STRIDE in rows
                for id in self._denylists.get_ids(batches).union(kind.excluded_ids)
            )
            return min(kind.k, len(rows) - removed_count)

        for search in self._answered:
            assert search.answer is not None and search.version is not None
            snapshot = self._snapshots.get(search.version)
            id_counts = {
                compute_id_count(search.request // QUERY_COUNT, snapshot, batches)
                for batches in self._denylists.list_allowed(search)
            }
            if len(self._answers[search.answer].ids) not in id_counts:
                yield f"expected a number of ids in {id_counts} in {search}"

    def _check_filters_and_exclusions(self) -> Iterator[str]:
        searches = {(search.request, search.answer): search for search in self._answered}
        for search in searches.values():
            assert search.answer is not None
            kind, ids = self._kinds[search.request // QUERY_COUNT], self._answers[search.answer].ids
            if any(id % ID_STRIDE % kind.row_step for id in ids):
                yield f"an id does not match the filter of {search}"
            if not set(kind.excluded_ids).isdisjoint(ids):
                yield f"an excluded id in {search}"

    def _check_denied_ids(self) -> Iterator[str]:
        get_ids = functools.cache(self._denylists.get_ids)
        for search in self._answered:
            assert search.answer is not None
            denied_ids = get_ids(self._denylists.list_allowed(search)[0])
            if returned_ids := denied_ids.intersection(self._answers[search.answer].ids):
                yield f"the denied id {min(returned_ids)} in {search}"

    def _check_deadlines(self) -> Iterator[str]:
        stalls = self._history.get_events(events.Stall)
        for search in self._searches:
            deadline = search.start_time + (search.timeout or math.inf)
            if search.end_time <= deadline + self._deadline_tolerance:
                continue
            stalled_seconds = sum_stalled_seconds(stalls, search.start_time, search.end_time)
            if search.end_time > deadline + self._deadline_tolerance + stalled_seconds:
                yield f"{search.end_time - deadline:.3f} s after its deadline: {search}"

    def _check_error_codes(self) -> Iterator[str]:
        for search in self._searches:
            if search.code not in ("OK", *TRANSIENT_CODES):
                yield f"a valid request failed permanently: {search}"

    def _check_client_epochs(self) -> Iterator[str]:
        """A session has one request in flight, so its events are in the order of its requests."""
        session_epochs: dict[str, int] = collections.defaultdict(int)
        for search in self._answered:
            assert search.epoch is not None
            min_epoch = max(search.min_epoch, session_epochs[search.client])
            if search.epoch < min_epoch:
                yield f"expected epoch {min_epoch} or later in {search}"
            if search.has_session:
                session_epochs[search.client] = max(min_epoch, search.epoch)

    def _check_acknowledged_epochs(self) -> Iterator[str]:
        """Applies to every client, whatever epoch it remembers."""
        timeline = EpochTimeline([*self._switches, *self._history.get_events(events.Denial)])
        for search in self._answered:
            epoch = timeline.get_epoch_before(search.start_time)
            if (search.epoch or 0) < epoch:
                yield f"epoch {epoch} was acknowledged before {search}"

    def _check_switch_order(self) -> Iterator[str]:
        if search := find_unexplained_search(self._switches, self._answered):
            yield f"no order of the publications and rollbacks explains {search}"

    def _check_epoch_states(self) -> Iterator[str]:
        states = {
            (operation.epoch, operation.served_version, operation.denylist_revision)
            for operation in self._operations
        } | {
            (search.epoch or 0, search.version or 0, search.denylist_revision or 0)
            for search in self._answered
        }
        for earlier, later in itertools.pairwise(sorted(states)):
            if earlier[0] == later[0] or earlier[2] > later[2]:
                yield f"(epoch, version, denylist revision) was both {earlier} and {later}"

    def _check_operations(self) -> Iterator[str]:
        timeline = EpochTimeline(self._operations)
        for operation in self._operations:
            if operation.epoch < (epoch := timeline.get_epoch_before(operation.start_time)):
                yield f"epoch {epoch} was reported before {operation}"
            denylists = self._denylists.list_allowed(operation)
            id_counts = {len(self._denylists.get_ids(batches)) for batches in denylists}
            if operation.denied_id_count not in id_counts:
                yield f"expected a denied_id_count in {id_counts} in {operation}"

    def _check_exports(self) -> Iterator[str]:
        for export in self._history.get_events(events.Export):
            if export.missing_id_count or export.surplus_id_count:
                yield str(export)

    def _check_recall(self) -> Iterator[str]:
        """Checks all requests together, and each kind alone."""
        for reference in self._history.get_events(events.ReferenceRecall):
            for recalls in (reference.recalls, *split_by_kind(reference.recalls)):
                mean = statistics.mean(recalls)
                standard_error = statistics.stdev(recalls) / math.sqrt(len(recalls))
                if mean + RECALL_STANDARD_ERRORS * standard_error < reference.target:
                    yield f"recall {mean:.3f} < {reference.target} in snapshot {reference.snapshot}"

    def _check_availability(self) -> Iterator[str]:
        searches = list_failover_searches(self._history)
        for period in self._history.get_events(events.FaultPeriod):
            sent = select_searches(searches, period)
            failed = [search for search in sent if search.code != "OK"]
            if not sent or len(failed) > period.max_failure_share * len(sent):
                yield f"{len(failed)} of {len(sent)} searches failed in {period}: {failed[:3]}"

    def _check_recovery(self) -> Iterator[str]:
        last_answer_times = {search.client: search.start_time for search in self._answered}
        recoveries = self._history.get_events(events.Recovery)
        if not recoveries:
            yield "the history does not reach the end of the faults"
        for recovery in recoveries:
            for client in recovery.clients:
                if last_answer_times.get(client, -math.inf) < recovery.start_time:
                    yield f"client {client} had no answer after {recovery.start_time}"


def summarize_history(history: History) -> dict[str, object]:
    """Returns how much a history covers, since an empty one violates little."""
    searches, operations = history.get_events(Search), history.get_events(events.Operation)
    failover_searches = list_failover_searches(history)
    return {
        "searches": collections.Counter(
            f"{search.client.split()[0]} {search.code}" for search in searches
        ),
        "operations": collections.Counter(
            f"{operation.name} {operation.error.partition(':')[0] or 'OK'}"
            for operation in operations
        ),
        "failover_searches": {
            period.description: collections.Counter(
                search.code for search in select_searches(failover_searches, period)
            )
            for period in history.get_events(events.FaultPeriod)
        },
        "answering_versions": len({search.version for search in searches} - {None}),
        "exported_versions": len(history.get_events(events.Export)),
        "recall_by_snapshot_and_kind": [
            [round(statistics.mean(recalls), 3) for recalls in split_by_kind(reference.recalls)]
            for reference in history.get_events(events.ReferenceRecall)
        ],
    }
