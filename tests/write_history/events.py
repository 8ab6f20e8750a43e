"""What the clients sent and received. Times are seconds on the recorder's monotonic clock."""

from dataclasses import dataclass, field
from typing import Literal

import numpy as np
import numpy.typing as npt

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


@dataclass
class History:
    writes: list[Write] = field(default_factory=list)
    searches: list[Search] = field(default_factory=list)
    # The operator's successful actions.
    actions: list[str] = field(default_factory=list)
    # The name of each failed call, its status code and its message.
    errors: list[tuple[str, str, str]] = field(default_factory=list)
