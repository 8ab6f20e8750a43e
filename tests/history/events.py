"""The history: what clients and operators observed, stored as JSON Lines.

Times are Unix seconds, extrapolated with the monotonic clock of the one recording process.
"""

import json
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import numpy.typing as npt

# Begins the name of a client that calls one node over gRPC and never retries.
RAW_CLIENT_PREFIX = "grpc "
# The timeout of the searches that have time to try another node.
FAILOVER_SEARCH_TIMEOUT_SECONDS = 0.5
_CLOCK_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    return time.monotonic() + _CLOCK_OFFSET


@dataclass(frozen=True)
class RequestKind:
    """The fields that the requests for all queries of the workload share."""

    k: int
    # The filter matches the rows in range(0, row_count, row_step) of each snapshot.
    filter: dict[str, int]
    row_count: int
    row_step: int
    excluded_ids: list[int]


@dataclass(frozen=True)
class Answer:
    """The contents of a response. Equal answers are stored once and share their number."""

    number: int
    ids: list[int]
    distances: list[float]


@dataclass(frozen=True)
class Search:
    """One request and its outcome. The fields of an answer are None for an error."""

    client: str
    # An index into Workload.requests.
    request: int
    start_time: float
    end_time: float
    # The name of the status code.
    code: str
    message: str = ""
    timeout: float | None = None
    min_epoch: int = 0
    # The client sends the highest epoch that it has seen.
    has_session: bool = False
    answer: int | None = None
    version: int | None = None
    epoch: int | None = None
    denylist_revision: int | None = None


@dataclass(frozen=True)
class Build:
    """A version was assigned to the build of a snapshot."""

    version: int
    snapshot: int


@dataclass(frozen=True)
class Command:
    """A request to change the index. Unless it was acknowledged or refused, its outcome is unknown:
    it may take effect once, at any time after `start_time`.
    """

    start_time: float
    end_time: float
    # The epoch in the acknowledgement, 0 if that names none, or None if the command failed.
    epoch: int | None
    # The error means that nothing has changed.
    is_refused: bool = field(default=False, kw_only=True)

    def is_required(self, start_time: float, epoch: int) -> bool:
        """Whether the answer at `epoch` to a request from `start_time` must reflect the command."""
        if self.epoch is None:
            return False
        return self.end_time < start_time or 0 < self.epoch <= epoch


@dataclass(frozen=True)
class Publication(Command):
    """`publish`, or a build that publishes its version."""

    version: int


@dataclass(frozen=True)
class Rollback(Command):
    pass


@dataclass(frozen=True)
class Denial(Command):
    """Denials with the same `batch` have the same ids: an operator repeats one that has failed."""

    batch: str
    ids: list[int]


@dataclass(frozen=True)
class Operation:
    """An operator's action, and the state of the index that the controller reported after it."""

    name: str
    start_time: float
    end_time: float
    error: str
    epoch: int
    # 0 if no version is served.
    served_version: int
    denylist_revision: int
    denied_id_count: int


@dataclass(frozen=True)
class Export:
    """How the output of `flashvec export-ids` differs from the version's snapshot."""

    version: int
    missing_id_count: int
    surplus_id_count: int


@dataclass(frozen=True)
class Stall:
    """The recording process itself did not run."""

    start_time: float
    end_time: float


@dataclass(frozen=True)
class FaultPeriod:
    """Faults that may fail at most `max_failure_share` of the searches with time for a failover."""

    description: str
    start_time: float
    end_time: float
    max_failure_share: float


@dataclass(frozen=True)
class Recovery:
    """All faults had ended at `start_time`, and `clients` were given time to get answers."""

    start_time: float
    clients: list[str]


@dataclass(frozen=True)
class ReferenceAnswer:
    """The fault-free answer to a request, after the denials of the sorted `batches`."""

    snapshot: int
    batches: list[str]
    request: int
    answer: int


@dataclass(frozen=True)
class ReferenceRecall:
    """The recall of each reference answer of a snapshot, against exact search."""

    snapshot: int
    target: float
    recalls: list[float]


Event = (
    RequestKind
    | Answer
    | Search
    | Build
    | Publication
    | Rollback
    | Denial
    | Operation
    | Export
    | Stall
    | FaultPeriod
    | Recovery
    | ReferenceAnswer
    | ReferenceRecall
)
EventType = TypeVar("EventType", bound=Event)
_EVENT_TYPES = {event_type.__name__: event_type for event_type in Event.__args__}


class History:
    """An append-only list of events. Thread-safe."""

    def __init__(self, events: Iterable[Event] = ()) -> None:
        self.events = list(events)
        self._lock = threading.Lock()
        self._answer_numbers: dict[bytes, int] = {}

    def add_event(self, event: Event) -> None:
        self.events.append(event)

    def add_answer(self, ids: npt.ArrayLike, distances: npt.ArrayLike) -> int:
        """Returns the number of the Answer, which is shared only by bitwise equal ones."""
        id_array, distance_array = np.array(ids, np.uint64), np.array(distances, np.float32)
        key = id_array.tobytes() + distance_array.tobytes()
        with self._lock:
            if key not in self._answer_numbers:
                number = self._answer_numbers[key] = len(self._answer_numbers)
                self.add_event(Answer(number, id_array.tolist(), distance_array.tolist()))
            return self._answer_numbers[key]

    def get_events(self, event_type: type[EventType], first_index: int = 0) -> list[EventType]:
        return [event for event in self.events[first_index:] if isinstance(event, event_type)]

    def write_file(self, path: Path) -> None:
        with path.open("w") as output:
            for event in self.events:
                output.write(json.dumps({"type": type(event).__name__, **vars(event)}) + "\n")

    @classmethod
    def read_file(cls, path: Path) -> "History":
        with path.open() as lines:
            rows: Iterable[dict[str, Any]] = map(json.loads, lines)
            return cls(_EVENT_TYPES[row.pop("type")](**row) for row in rows)
