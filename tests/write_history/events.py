"""What the clients sent and received. Times are those of history.events.get_time."""

from dataclasses import dataclass, field
from typing import Literal

import numpy as np
import numpy.typing as npt

from history.events import Stall

Integers = npt.NDArray[np.int64]
Floats = npt.NDArray[np.float32]
Operation = Literal["upsert", "update", "delete"]


@dataclass(frozen=True)
class Change:
    """The contents of a write. An update ignores `vectors`, and a delete `flags` too."""

    operation: Operation
    ids: Integers
    vectors: Floats
    flags: Integers


@dataclass(frozen=True)
class Write:
    """An acknowledged call, from its first attempt. A repetition has the same `request_id`."""

    client: str
    start_time: float
    end_time: float
    revision: int
    request_id: str
    change: Change


@dataclass(frozen=True)
class Search:
    """An answered search for workload.REQUESTS[request]."""

    client: str
    start_time: float
    end_time: float
    revision: int
    version: int
    request: int
    min_revision: int
    ids: Integers
    distances: Floats


@dataclass(frozen=True)
class Attempt:
    """One call of a client library. `name` is "write", "search" or an action of the operator."""

    client: str
    name: str
    start_time: float
    end_time: float
    code: str
    message: str = ""


@dataclass(frozen=True)
class AvailabilityPeriod:
    """A time in which the manual promises `clients` that attempts with the `name` succeed."""

    name: str
    clients: tuple[str, ...]
    start_time: float
    end_time: float


@dataclass
class History:
    writes: list[Write] = field(default_factory=list)
    searches: list[Search] = field(default_factory=list)
    attempts: list[Attempt] = field(default_factory=list)
    periods: list[AvailabilityPeriod] = field(default_factory=list)
    stalls: list[Stall] = field(default_factory=list)
    # The fsync calls of the recorder, on the disk that has the store and etcd.
    disk_syncs: list[Stall] = field(default_factory=list)
