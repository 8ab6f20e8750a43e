"""The denylists that may be in effect, given concurrent denials and unknown outcomes."""

import bisect
import itertools
import math

from history.events import Denial, History, Operation, Search

# A denylist, as the sorted names of its batches.
Batches = tuple[str, ...]


class Denylists:
    def __init__(self, history: History) -> None:
        denials = history.get_events(Denial)
        self._denials = [denial for denial in denials if not denial.is_refused]
        self._batch_ids = {denial.batch: denial.ids for denial in denials}
        self._start_times = sorted(denial.start_time for denial in denials)
        self._end_times = sorted(denial.end_time for denial in denials)
        self._cache: dict[tuple[int, int, int], list[Batches]] = {}

    def get_ids(self, batches: Batches) -> set[int]:
        return {id for batch in batches for id in self._batch_ids[batch]}

    def list_allowed(self, event: Search | Operation) -> list[Batches]:
        """Returns the denylists that `event` may reflect. Each includes the first."""
        assert event.epoch is not None
        key = (
            bisect.bisect_left(self._end_times, event.start_time),
            bisect.bisect_left(self._start_times, event.end_time),
            event.epoch,
        )
        if key not in self._cache:
            self._cache[key] = self._compute_allowed(event.start_time, event.end_time, event.epoch)
        return self._cache[key]

    def _compute_allowed(self, start_time: float, end_time: float, epoch: int) -> list[Batches]:
        denials = self._denials
        required = {denial.batch for denial in denials if denial.is_required(start_time, epoch)}
        # A denial that starts after `epoch` was acknowledged takes effect at a later epoch.
        epoch_time = min(
            (denial.end_time for denial in denials if denial.epoch and denial.epoch >= epoch),
            default=math.inf,
        )
        max_start_time = min(end_time, epoch_time)
        started = {denial.batch for denial in denials if denial.start_time < max_start_time}
        optional = started - required
        return [
            tuple(sorted(required.union(subset)))
            for size in range(len(optional) + 1)
            for subset in itertools.combinations(optional, size)
        ]
