"""Checks that publications and rollbacks are linearizable, with the searches as reads.

It searches for one order of the commands that explains the version of every answering epoch. That
order has each acknowledged command exactly once, each one with an unknown outcome at most once, at
any time after its start, and no refused one.
"""

import collections
import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from history.events import Publication, Rollback, Search

Switch = Publication | Rollback

# Matches any version, and follows every acknowledged command.
_FINAL_READ = Search("the end of the history", 0, math.inf, math.inf, "OK")


class Pointer(NamedTuple):
    """The sequential model. 0 stands for no version."""

    served_version: int = 0
    standby_version: int = 0

    def apply_switch(self, switch: Switch) -> "Pointer | None":
        """Returns None if the command must be refused."""
        if isinstance(switch, Rollback):
            return Pointer(self.standby_version, 0) if self.standby_version else None
        if switch.version == self.served_version:
            return self
        return Pointer(switch.version, self.served_version)


def select_reads(answered_searches: Iterable[Search]) -> Iterator[Search]:
    """Yields the first and last answer of each epoch, which bound the others, in epoch order."""
    groups = collections.defaultdict(list)
    for search in answered_searches:
        groups[search.epoch or 0, search.version or 0].append(search)
    for key in sorted(groups):
        yield min(groups[key], key=lambda search: search.end_time)
        yield max(groups[key], key=lambda search: search.start_time)


def find_unexplained_search(
    switches: list[Switch], answered_searches: Iterable[Search]
) -> Search | None:
    """Returns the first search that no order explains, or None if one explains all."""
    switches = [switch for switch in switches if not switch.is_refused]
    reads = [*select_reads(answered_searches), _FINAL_READ]

    def find_predecessors(start_time: float, epoch: int = 0) -> frozenset[Switch]:
        return frozenset(switch for switch in switches if switch.is_required(start_time, epoch))

    switch_predecessors = {switch: find_predecessors(switch.start_time) for switch in switches}
    # A command that changes nothing is acknowledged with the epoch of earlier reads.
    read_predecessors = [
        find_predecessors(read.start_time, (read.epoch or 0) - 1) for read in reads
    ]

    # Of two states that differ only in the commands with unknown outcomes that they have used, the
    # one with a subset has every continuation of the other. The queue yields that one first.
    no_switches: frozenset[Switch] = frozenset()
    queue = collections.deque([(0, Pointer(), no_switches, no_switches)])
    visited: dict[object, list[frozenset[Switch]]] = collections.defaultdict(list)
    max_position = 0
    while queue:
        position, pointer, acknowledged, unknown = queue.popleft()
        if position == len(reads):
            return None
        unknown_sets = visited[position, pointer, acknowledged]
        if any(unknown_set <= unknown for unknown_set in unknown_sets):
            continue
        unknown_sets.append(unknown)
        max_position = max(max_position, position)

        read = reads[position]
        is_matching = read.version in (None, pointer.served_version)
        if is_matching and read_predecessors[position] <= acknowledged:
            queue.appendleft((position + 1, pointer, acknowledged, unknown))
        for switch in switch_predecessors.keys() - acknowledged - unknown:
            if (
                switch.start_time > read.end_time
                or not switch_predecessors[switch] <= acknowledged
                or (next_pointer := pointer.apply_switch(switch)) is None
            ):
                continue
            if switch.epoch is None:
                queue.append((position, next_pointer, acknowledged, unknown | {switch}))
            else:
                queue.appendleft((position, next_pointer, acknowledged | {switch}, unknown))
    return reads[max_position]
