"""The checker of write histories accepts a correct one, and reports each planted error."""

from dataclasses import replace

import numpy as np
import pytest

from history.events import Stall
from write_history.checker import find_violations
from write_history.events import Attempt, AvailabilityPeriod, Change, History, Search, Write
from write_history.workload import DENIED_IDS, REQUESTS, RowModel, generate_vectors


def create_change(operation, ids):
    generator = np.random.default_rng(len(ids))
    flags = generator.integers(2, size=len(ids))
    return Change(operation, np.array(ids), generate_vectors(generator, len(ids)), flags)


CHANGES = [
    create_change("upsert", range(2000, 5000)),
    create_change("update", range(1500, 2500)),
    create_change("delete", range(1900, 2100)),
]
WRITES = [
    Write("writer", revision, revision + 0.5, revision, f"call {revision}", change)
    for revision, change in enumerate(CHANGES, start=1)
]


def create_searches(changes=CHANGES, revision=3, start_time=4, client="reader", hidden_ids=()):
    """Answers every request exactly, after `changes`. Unfiltered searches skip `hidden_ids`."""
    model = RowModel()
    for change in changes:
        model.apply_change(change)
    searches = []
    for index, request in enumerate(REQUESTS):
        ids = np.setdiff1d(model.find_eligible_ids(request), () if request.filter else hidden_ids)
        ids = ids[np.argsort(model.compute_distances(request, ids))[: request.k]]
        distances = model.compute_distances(request, ids)
        times = (start_time, start_time + 0.1)
        searches.append(Search(client, *times, revision, 1, index, 0, ids, distances))
    return searches


def list_failed_checks(searches, writes=WRITES, **events):
    history = History(list(writes), searches, **events)
    return {violation.check for violation in find_violations(history)}


def test_correct_history_passes():
    stale_searches = create_searches(CHANGES[:1], 1, start_time=12, client="other")
    repetition = replace(WRITES[0], start_time=8, end_time=9)
    attempts = [Attempt("writer", "write", 0, 1.1, "UNAVAILABLE")]
    searches = create_searches() + stale_searches
    assert not list_failed_checks(searches, [*WRITES, repetition], attempts=attempts)


@pytest.mark.parametrize("lost_index", range(len(CHANGES)))
def test_lost_write(lost_index):
    changes = CHANGES[:lost_index] + CHANGES[lost_index + 1 :]
    assert "ineligible_row" in list_failed_checks(create_searches(changes))


def test_one_lost_row():
    changes = [*CHANGES, create_change("delete", [4500])]
    assert list_failed_checks(create_searches(changes)) == {"completeness"}


def test_one_revived_row():
    changes = [*CHANGES, create_change("upsert", [2000])]
    assert list_failed_checks(create_searches(changes)) == {"ineligible_row"}


def test_denied_row():
    searches = create_searches()
    searches[0].ids[-1] = DENIED_IDS[30]
    assert list_failed_checks(searches) == {"ineligible_row"}


def test_upsert_that_keeps_the_old_vectors():
    upsert = replace(CHANGES[0], vectors=RowModel().vectors[CHANGES[0].ids])
    assert "vector" in list_failed_checks(create_searches([upsert, *CHANGES[1:]]))


@pytest.mark.parametrize(
    ("rows", "factor", "check"),
    [(-1, 1.15, "vector"), (-1, np.nan, "vector"), (slice(None), 1.03, "distances")],
)
def test_wrong_distances(rows, factor, check):
    searches = create_searches()
    searches[0].distances[rows] *= factor
    assert list_failed_checks(searches) == {check}


def test_results_in_the_wrong_order():
    first, *others = create_searches()
    reversed_search = replace(first, ids=first.ids[::-1], distances=first.distances[::-1])
    assert list_failed_checks([reversed_search, *others]) == {"order"}


def test_low_recall():
    assert list_failed_checks(create_searches(hidden_ids=range(1900))) == {"recall"}
    assert list_failed_checks(create_searches(hidden_ids=range(4500, 5000))) == {"upserted_recall"}


def test_answers_that_differ():
    search = create_searches()[0]
    other_search = replace(search, distances=np.nextafter(search.distances, np.float32(0)))
    assert list_failed_checks([search, other_search]) == {"determinism"}


@pytest.mark.parametrize(
    ("client", "start_time", "check"),
    [
        ("other", 14, "staleness"),
        ("writer", 5, "read_your_writes"),
        ("reader", 5, "monotonic_reads"),
    ],
)
def test_old_revision(client, start_time, check):
    searches = create_searches() + create_searches(CHANGES[:2], 2, start_time, client)
    assert list_failed_checks(searches) == {check}


def test_ignored_min_revision():
    search = replace(create_searches(CHANGES[:2], 2)[0], min_revision=3)
    assert list_failed_checks([search]) == {"min_revision"}


def test_revision_that_no_call_has_written():
    assert list_failed_checks(create_searches(revision=4)) == {"unknown_revision"}
    assert list_failed_checks(create_searches(start_time=2)) == {"unknown_revision"}


@pytest.mark.parametrize(
    ("fields", "check"),
    [
        ({"request_id": "new", "revision": 3}, "log"),
        ({"request_id": "new", "revision": 5}, "log"),
        ({"revision": 4}, "repetition"),
        ({"request_id": "new", "revision": 4, "start_time": 0, "end_time": 0.5}, "write_order"),
    ],
)
def test_invalid_acknowledgement(fields, check):
    assert list_failed_checks([], [*WRITES, replace(WRITES[-1], **fields)]) == {check}


def test_error_that_no_fault_explains():
    attempts = [Attempt("reader", "search", 0, 0.1, "DATA_LOSS")]
    assert list_failed_checks([], attempts=attempts) == {"error"}


@pytest.mark.parametrize("name", ["search", "write"])
@pytest.mark.parametrize("code", ["OK", "DEADLINE_EXCEEDED"])
def test_outcome_after_the_deadline(name, code):
    attempts = [Attempt("writer", name, 10, 12, code)]
    for stalls in ([], [Stall(11, 11.4)], [Stall(5, 10), Stall(12, 15)]):
        assert list_failed_checks([], attempts=attempts, stalls=stalls) == {"deadline"}
    assert not list_failed_checks([], attempts=attempts, stalls=[Stall(11, 11.6)])


def check_failures(name, failed_seconds, client="writer", **events):
    """Ten attempts start in each of 60 seconds, and must succeed from second 10 to 50."""
    attempts = [Attempt("writer", name, step / 10, step / 10 + 0.01, "OK") for step in range(600)]
    attempts += [Attempt(client, name, time, time + 0.01, "UNAVAILABLE") for time in failed_seconds]
    periods = [AvailabilityPeriod(name, ("writer",), time, time + 10) for time in (10, 20, 30, 40)]
    return list_failed_checks([], attempts=attempts, periods=periods, **events)


@pytest.mark.parametrize(("name", "max_seconds"), [("search", 3), ("write", 8)])
def test_outage(name, max_seconds):
    assert not check_failures(name, np.arange(20, 20 + max_seconds, 0.125))
    assert check_failures(name, range(20, 21 + max_seconds)) == {"availability"}


def test_one_failure_in_every_round():
    assert check_failures("search", [10, 20, 30, 40]) == {"availability"}


def test_failures_that_the_manual_allows():
    assert not check_failures("search", [*range(10), *range(50, 60)])
    assert not check_failures("search", range(60), client="node0")


def test_only_a_long_and_recent_stall_excuses_failures():
    assert not check_failures("search", range(20, 24), stalls=[Stall(19, 20)])
    short_stalls = [Stall(step / 5, step / 5 + 0.1) for step in range(300)]
    for stalls in (short_stalls, [Stall(10, 15)], [Stall(24, 30)]):
        assert check_failures("search", range(20, 24), stalls=stalls) == {"availability"}


def test_slow_fsync_excuses_only_writes():
    assert not check_failures("write", range(20, 30), disk_syncs=[Stall(19, 27)])
    assert check_failures("write", range(20, 30), disk_syncs=[Stall(20, 20.4)]) == {"availability"}
    assert check_failures("search", range(20, 30), disk_syncs=[Stall(19, 27)]) == {"availability"}


def test_short_stalls_excuse_a_timeout_if_they_take_half_of_it():
    periods = [AvailabilityPeriod("search", ("reader",), 0, 10)]
    attempts = [Attempt("reader", "search", 0, 0.1, "OK")]
    attempts += [Attempt("reader", "search", i, i + 1, "DEADLINE_EXCEEDED") for i in range(1, 9)]
    for stall_seconds, expected in ((0.12, set()), (0.08, {"availability"})):
        stalls = [Stall(step / 5, step / 5 + stall_seconds) for step in range(50)]
        assert list_failed_checks([], attempts=attempts, periods=periods, stalls=stalls) == expected


def test_faults_without_an_attempt():
    periods = [AvailabilityPeriod("search", ("reader",), 0, 10)]
    assert list_failed_checks([], periods=periods) == {"availability"}
