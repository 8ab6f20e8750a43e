"""The checker accepts a correct history, and reports each planted fault."""

from dataclasses import replace

import pytest

from history import events
from history.checker import Checker
from history.events import History
from history.workload import ID_STRIDE, QUERY_COUNT

K = 4
# The entries of each list, as (row, distance). Shard 0 has lists 0 and 1, and shard 1 has list 2.
LISTS = ([(0, 0.0), (3, 3.0)], [(1, 1.0), (5, 5.0)], [(2, 2.0), (4, 4.0), (6, 6.0)])
ROW_COUNT = 7
KINDS = (
    events.RequestKind(K, {}, ROW_COUNT, 1, []),
    events.RequestKind(K, {"category": 0}, ROW_COUNT, 2, []),
    events.RequestKind(K, {}, ROW_COUNT, 1, [ID_STRIDE + 3]),
    events.RequestKind(K, {"seller": 0}, ROW_COUNT, 3, [ID_STRIDE + 3]),
)
DENIED_ID = ID_STRIDE + 1
STALE_VERSION_PROMISES = {"acknowledged epoch", "switch order"}


def scan_lists(snapshot, list_indices=(0, 1, 2)):
    entries = [entry for list_index in list_indices for entry in LISTS[list_index]]
    return [(distance, snapshot * ID_STRIDE + row) for row, distance in entries]


def add_answer(history, entries):
    distances, ids = zip(*sorted(entries)[:K], strict=True)
    return history.add_answer(ids, distances)


def add_search(history, entries, **fields):
    """By default it is at time 20, when version 2 is served and nothing is denied."""
    search = events.Search("client", 0, 20, 20.01, "OK", timeout=0.1, has_session=True)
    search = replace(search, version=2, epoch=2, denylist_revision=0)
    history.add_event(replace(search, answer=add_answer(history, entries), **fields))


def remove_denied_id(entries):
    return [entry for entry in entries if entry[1] != DENIED_ID]


def add_raw_search(history, time, *, version, epoch, denylist_revision=1):
    """Adds the exact answer of that state to a client that remembers no epoch."""
    entries = scan_lists(version - 1)
    add_search(
        history, remove_denied_id(entries) if denylist_revision else entries,
        client="raw", has_session=False, start_time=time, end_time=time + 0.01,
        version=version, epoch=epoch, denylist_revision=denylist_revision,
    )  # fmt: skip


@pytest.fixture
def history():
    """Publishes version 1 at time 0 and version 2 at 10, and denies an id at 30."""
    history = History([events.Build(1, 0), events.Build(2, 1), events.Build(3, 2)])
    history.events += [
        *KINDS,
        events.Publication(0, 1, 1, version=1),
        events.Operation("publish", 0, 1, "", 1, 1, 0, 0),
        events.Publication(10, 11, 2, version=2),
        events.Operation("publish", 10, 11, "", 2, 2, 0, 0),
        events.Denial(30, 31, 3, "first", [DENIED_ID]),
        events.Operation("deny", 30, 31, "", 3, 2, 1, 1),
        events.Export(2, 0, 0),
        events.Recovery(5, ["client"]),
        events.ReferenceRecall(0, 0.9, [0.85, 0.9, 0.95]),
    ]
    for snapshot in range(3):
        entries = scan_lists(snapshot)
        for batches, remaining_entries in (([], entries), (["first"], remove_denied_id(entries))):
            answer = add_answer(history, remaining_entries)
            history.add_event(events.ReferenceAnswer(snapshot, batches, 0, answer))
    add_search(history, scan_lists(0), start_time=5, end_time=5.01, version=1, epoch=1)
    add_search(history, scan_lists(1))
    return history


def find_violated_promises(history):
    return {violation.promise for violation in Checker(history, 0.05).find_violations()}


def test_correct_history_passes_also_after_a_round_trip_through_a_file(history, tmp_path):
    late_times = {"start_time": 40, "end_time": 40.01}
    add_search(history, remove_denied_id(scan_lists(1)), epoch=3, denylist_revision=1, **late_times)
    # Until the switch is acknowledged, a client without a session may get either version.
    add_search(
        history, scan_lists(1), client="raw", has_session=False, start_time=10.1, end_time=10.11
    )
    add_raw_search(history, 10.5, version=1, epoch=1, denylist_revision=0)
    history.add_event(events.Search("client", 0, 41, 41.1, "DEADLINE_EXCEEDED", timeout=0.1))
    history.write_file(tmp_path / "history.jsonl")
    assert History.read_file(tmp_path / "history.jsonl").events == history.events
    assert find_violated_promises(history) == set()


def test_mixed_version_answer(history):
    add_search(history, scan_lists(1, (0, 1)) + scan_lists(0, (2,)))
    assert find_violated_promises(history) == {"one version", "exact answer"}


def test_answer_that_names_the_wrong_version(history):
    add_search(history, scan_lists(0))
    assert find_violated_promises(history) == {"one version", "exact answer"}


@pytest.mark.parametrize(
    "entries",
    [
        pytest.param(scan_lists(1, (0, 1)), id="dropped_shard"),
        pytest.param(scan_lists(1, (0, 2)), id="skipped_list"),
        pytest.param([(distance + 1e-6, id) for distance, id in scan_lists(1)], id="distances"),
    ],
)
def test_inexact_answer(history, entries):
    add_search(history, entries)
    assert find_violated_promises(history) == {"exact answer"}


def test_truncated_answer(history):
    add_search(history, sorted(scan_lists(1))[: K - 1])
    assert find_violated_promises(history) == {"exact answer", "complete answer"}


@pytest.mark.parametrize(
    ("kind_index", "rows", "promises"),
    [
        pytest.param(0, [0, 1, 2], {"complete answer"}, id="truncated"),
        pytest.param(1, [0, 1, 2, 4], {"eligible ids"}, id="unfiltered"),
        pytest.param(2, [0, 1, 2, 3], {"eligible ids"}, id="excluded"),
        pytest.param(3, [0, 6], set(), id="all_eligible_rows"),
        pytest.param(3, [0], {"complete answer"}, id="some_eligible_rows"),
    ],
)
def test_answer_that_equals_the_reference(history, kind_index, rows, promises):
    request = kind_index * QUERY_COUNT + 1
    entries = [(float(row), ID_STRIDE + row) for row in rows]
    history.add_event(events.ReferenceAnswer(1, [], request, add_answer(history, entries)))
    add_search(history, entries, request=request)
    assert find_violated_promises(history) == promises


def test_repeated_id(history):
    add_search(history, scan_lists(1, (0, 0, 1, 2)))
    assert find_violated_promises(history) == {"exact answer", "distinct ordered ids"}


@pytest.mark.parametrize(
    ("ids", "distances"),
    [
        pytest.param([1, 1], [0, 1], id="repeated_id"),
        pytest.param([1, 2], [1, 0], id="descending_distances"),
        pytest.param([2, 1], [0, 0], id="descending_ids_in_a_tie"),
        pytest.param([1, 2], [0, float("nan")], id="nan_distance"),
    ],
)
def test_malformed_reference_answer(history, ids, distances):
    history.add_event(events.ReferenceAnswer(0, [], 1, history.add_answer(ids, distances)))
    assert find_violated_promises(history) == {"distinct ordered ids"}


def test_late_success_is_excused_only_by_a_stall_of_the_recorder(history):
    add_search(history, scan_lists(1), end_time=20.5)
    assert find_violated_promises(history) == {"deadline"}
    history.add_event(events.Stall(20.05, 20.1))
    assert find_violated_promises(history) == {"deadline"}
    history.add_event(events.Stall(20.1, 20.5))
    assert find_violated_promises(history) == set()


def test_unpublished_version(history):
    add_search(history, scan_lists(2), client="raw", version=3, epoch=0)
    assert find_violated_promises(history) == {"published version", *STALE_VERSION_PROMISES}


def test_version_that_is_served_before_its_publication(history):
    add_search(history, scan_lists(1), start_time=6, end_time=6.01)
    assert find_violated_promises(history) == {"published version", "switch order"}


@pytest.mark.parametrize("fields", [{}, {"client": "raw", "has_session": False, "min_epoch": 2}])
def test_epoch_that_goes_backward_for_one_client(history, fields):
    add_search(history, scan_lists(0), version=1, epoch=1, **fields)
    assert find_violated_promises(history) == {"monotonic epoch", *STALE_VERSION_PROMISES}


def test_old_version_under_the_new_epoch(history):
    add_search(history, scan_lists(0), version=1)
    assert find_violated_promises(history) == {"one state per epoch", "switch order"}


def test_denied_id(history):
    add_search(history, scan_lists(1), start_time=40, end_time=40.01, epoch=3, denylist_revision=1)
    assert find_violated_promises(history) == {"denylist", "exact answer"}


def test_new_client_misses_an_acknowledged_switch(history):
    add_raw_search(history, 12, version=1, epoch=1, denylist_revision=0)
    assert find_violated_promises(history) == STALE_VERSION_PROMISES


def test_new_client_misses_an_acknowledged_denial(history):
    add_raw_search(history, 30.5, version=2, epoch=2, denylist_revision=0)
    assert find_violated_promises(history) == set()
    add_raw_search(history, 32, version=2, epoch=2, denylist_revision=0)
    assert find_violated_promises(history) == {"acknowledged epoch", "denylist", "exact answer"}


ROLLBACK = events.Rollback(40, 41, 4)
UNKNOWN_ROLLBACK = events.Rollback(40, 41, None)
# The publication is retried, and acknowledged only after the rollback.
RACING_SWITCHES = [events.Publication(40, 50, 6, version=3), events.Rollback(44, 45, 5)]


@pytest.mark.parametrize(
    ("switches", "answers", "is_correct"),
    [
        pytest.param([ROLLBACK], [(42, 4, 1), (60, 1004, 1)], True, id="restored"),
        pytest.param([ROLLBACK], [(42, 4, 1), (60, 1003, 2)], False, id="lost_in_a_restore"),
        pytest.param([ROLLBACK], [(60, 1003, 2)], False, id="lost_before_any_answer"),
        pytest.param(
            [events.Publication(40, 41, 3, 2)], [(35, 3, 2), (42, 3, 2)], True, id="no_op"
        ),
        pytest.param([], [(42, 4, 1)], False, id="undone_without_a_command"),
        pytest.param([ROLLBACK, events.Rollback(40, 42, 5)], [], False, id="two_rollbacks"),
        pytest.param([events.Publication(40, 41, 0, 3)], [(42, 3, 2)], False, id="missed_build"),
        pytest.param(RACING_SWITCHES, [(42, 4, 3), (46, 5, 2), (51, 6, 2)], True, id="race"),
        pytest.param(RACING_SWITCHES, [(42, 4, 3), (46, 5, 2), (51, 6, 3)], False, id="ran_twice"),
        pytest.param(RACING_SWITCHES, [(46, 5, 1), (51, 6, 3)], True, id="race_in_reverse_order"),
        pytest.param([UNKNOWN_ROLLBACK], [(60, 3, 2)], True, id="unknown_without_effect"),
        pytest.param([UNKNOWN_ROLLBACK], [(50, 3, 2), (60, 4, 1)], True, id="unknown_and_late"),
        pytest.param([UNKNOWN_ROLLBACK], [(35, 4, 1)], False, id="unknown_and_early"),
        pytest.param([UNKNOWN_ROLLBACK], [(50, 4, 1), (60, 5, 2)], False, id="unknown_and_undone"),
        pytest.param(
            [replace(UNKNOWN_ROLLBACK, is_refused=True)], [(50, 4, 1)], False, id="refused"
        ),
    ],
)
def test_switch_order(history, switches, answers, is_correct):
    history.events += switches
    for time, epoch, version in answers:
        add_raw_search(history, time, version=version, epoch=epoch)
    assert find_violated_promises(history) == (set() if is_correct else {"switch order"})


@pytest.mark.parametrize(
    ("outcome", "has_first", "has_second", "promises"),
    [
        ({"epoch": None}, True, False, set()),
        ({"epoch": None}, True, True, set()),
        ({"epoch": None, "is_refused": True}, True, True, {"exact answer"}),
        ({"epoch": 4}, True, False, {"exact answer", "denylist"}),
        ({"epoch": 4}, False, True, {"exact answer", "denylist"}),
    ],
)
def test_concurrent_denial(history, outcome, has_first, has_second, promises):
    second_id = ID_STRIDE + 2
    history.add_event(events.Denial(30, 32, batch="second", ids=[second_id], **outcome))
    remaining_entries = [entry for entry in scan_lists(1) if entry[1] != second_id]
    answer = add_answer(history, remove_denied_id(remaining_entries))
    history.add_event(events.ReferenceAnswer(1, ["first", "second"], 0, answer))
    entries = remaining_entries if has_second else scan_lists(1)
    entries = remove_denied_id(entries) if has_first else entries
    add_search(history, entries, start_time=40, end_time=40.01, epoch=4, denylist_revision=2)
    assert find_violated_promises(history) == promises


@pytest.mark.parametrize(
    ("event", "promise"),
    [
        (events.Search("client", 0, 41, 41, "NOT_FOUND"), "explicit error"),
        (events.Search("client", 0, 41, 42, "UNAVAILABLE", timeout=0.1), "deadline"),
        (events.Operation("rollback", 40, 41, "", 4, 1, 1, 0), "durability"),
        (events.Operation("rollback", 40, 41, "", 2, 2, 0, 1), "durability"),
        (events.Export(1, 1, 0), "exactly once"),
        (events.Export(1, 0, 1), "exactly once"),
        (events.ReferenceRecall(1, 0.9, [0.79, 0.8, 0.81]), "recall"),
        (events.Recovery(50, ["client"]), "recovery"),
    ],
)
def test_other_violation(history, event, promise):
    history.add_event(event)
    assert find_violated_promises(history) == {promise}


@pytest.mark.parametrize("client", ["grpc node", "python"])
def test_cancelled_call_is_a_violation_even_if_the_node_is_stopping(history, client):
    history.add_event(events.Search(client, 0, 41, 41, "CANCELLED"))
    history.add_event(events.Search(client, 0, 42, 42, "UNAVAILABLE"))
    assert find_violated_promises(history) == {"explicit error"}


@pytest.mark.parametrize(
    ("failed_client", "timeout", "max_failure_share", "promises"),
    [
        ("python", 0.5, 0.4, {"availability"}),
        ("python", 0.5, 0.5, set()),
        ("python", 0.05, 0, set()),
        ("grpc node", 0.5, 0, set()),
    ],
)
def test_failures_in_a_fault_period(history, failed_client, timeout, max_failure_share, promises):
    history.add_event(events.FaultPeriod("kill", 19, 21, max_failure_share))
    assert find_violated_promises(history) == {"availability"}
    add_search(history, scan_lists(1), timeout=0.5)
    history.add_event(events.Search(failed_client, 0, 20, 20, "UNAVAILABLE", timeout=timeout))
    assert find_violated_promises(history) == promises


def test_empty_history():
    assert find_violated_promises(History()) == {"recovery"}
