"""An operator who builds, publishes, rolls back and denies, one action at a time."""

import functools
import random
import tempfile
import uuid
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import flashvec
from benchmarks.datasets.matrix_file import read_matrix
from flashvec._connection import get_security_arguments, read_config
from flashvec.v1 import admin_service_pb2 as admin_pb
from history.clients import Target
from history.events import (
    Build,
    Denial,
    Export,
    History,
    Operation,
    Publication,
    Rollback,
    get_time,
)
from history.workload import SNAPSHOT_COUNT

# Longer than any fault, so that a command is retried until its outcome is known.
FAILOVER_TIMEOUT_SECONDS = 600.0
_LOADED_STATES = (
    admin_pb.VERSION_STATE_SERVING,
    admin_pb.VERSION_STATE_STANDBY,
    admin_pb.VERSION_STATE_ROLLED_BACK,
)
# With these codes, the request or its reply may have been lost.
_UNKNOWN_OUTCOME_CODES = ("UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED")


@dataclass(frozen=True)
class Role:
    # Names of the methods of Operator, which it repeats in random orders.
    actions: Sequence[str]
    failover_timeout: float = FAILOVER_TIMEOUT_SECONDS
    # In seconds.
    action_interval: float = 0.2


_COMMAND_ACTIONS = ("deny_ids", "roll_back", "publish_version")
SINGLE_OPERATOR = (Role(("build_and_publish", "build_without_publishing", *_COMMAND_ACTIONS * 2)),)
RACING_OPERATORS = (
    Role(_COMMAND_ACTIONS),
    # Needs no object store.
    Role(("roll_back", "publish_loaded_version")),
    # Leaves commands with unknown outcomes.
    Role(("deny_ids", "roll_back", "publish_loaded_version"), failover_timeout=0),
)


def connect_admin(
    target: Target, failover_timeout: float = FAILOVER_TIMEOUT_SECONDS
) -> flashvec.AdminClient:
    settings = read_config(target.config_paths)
    return flashvec.AdminClient(
        settings["cluster.controllers"],
        failover_timeout=failover_timeout,
        **get_security_arguments(settings, ("admin",)),
    )


def is_refusal(error: flashvec.FlashvecError) -> bool:
    """Whether the error promises that the command has changed nothing."""
    return error.code not in _UNKNOWN_OUTCOME_CODES and "unknown" not in str(error)


class Operator:
    def __init__(
        self, target: Target, history: History, generator: random.Random, role: Role
    ) -> None:
        self._target = target
        self._history = history
        self._generator = generator
        self.role = role
        self._admin = connect_admin(target, role.failover_timeout)
        self._status_admin = connect_admin(target)
        self._index_info = admin_pb.IndexInfo()
        self._snapshots: dict[int, int] = {}
        self._pending_actions: list[str] = []
        self._unacknowledged_denial: functools.partial[Denial] | None = None

    def get_epoch(self) -> int:
        """Returns the epoch after the last action. Thread-safe."""
        return int(self._index_info.epoch)

    def run_next_action(self) -> None:
        if not self._pending_actions:
            self._pending_actions = list(self.role.actions)
            self._generator.shuffle(self._pending_actions)
        if not self._index_info.versions:
            self._index_info = self._status_admin.get_index(self._target.index)
        self.run_action(self._pending_actions.pop())

    def run_action(self, name: str) -> None:
        """An action may fail with an explicit error."""
        start_time, error_message = get_time(), ""
        try:
            getattr(self, name)()
        except flashvec.FlashvecError as error:
            error_message = f"{error.code}: {error}"
        info = self._index_info = self._status_admin.get_index(self._target.index)
        self._history.add_event(
            Operation(
                name=name,
                start_time=start_time,
                end_time=get_time(),
                error=error_message,
                epoch=info.epoch,
                served_version=max(self._list_versions(admin_pb.VERSION_STATE_SERVING), default=0),
                denylist_revision=info.denylist_revision,
                denied_id_count=info.denied_id_count,
            )
        )

    def close(self) -> None:
        self._admin.close()
        self._status_admin.close()

    def build_and_publish(self) -> None:
        if self._index_info.is_publication_held:
            self._admin.release(self._target.index)
        start_time, version = get_time(), self._start_build(publish=True)

        def wait_for_publication() -> admin_pb.IndexInfo:
            self._admin.wait_for_build(self._target.index, version)
            return admin_pb.IndexInfo(epoch=0)

        create_event = functools.partial(Publication, version=version)
        self._record_command(create_event, wait_for_publication, start_time)
        self._export_ids(version)

    def build_without_publishing(self) -> None:
        version = self._start_build(publish=False)
        self._admin.wait_for_build(self._target.index, version)
        self._export_ids(version)

    def publish_version(self) -> None:
        self._publish_any([info.version for info in self._index_info.versions])

    def publish_loaded_version(self) -> None:
        self._publish_any(self._list_versions(*_LOADED_STATES))

    def roll_back(self) -> None:
        self._record_command(Rollback, lambda: self._admin.rollback(self._target.index))

    def deny_ids(self) -> None:
        """Denies true neighbors of some requests in every snapshot, so that answers change."""
        if self._unacknowledged_denial is None:
            ids = {
                int(self._generator.choice(neighbors))
                for snapshot_neighbors in self._target.workload.exact_ids
                for neighbors in snapshot_neighbors[::4]
            }
            self._unacknowledged_denial = functools.partial(
                Denial, batch=uuid.uuid4().hex[:8], ids=sorted(ids)
            )
        denial = self._unacknowledged_denial
        self._record_command(
            denial, lambda: self._admin.deny_ids(self._target.index, denial.keywords["ids"])
        )
        self._unacknowledged_denial = None

    def _list_versions(self, *states: int) -> list[int]:
        return [info.version for info in self._index_info.versions if info.state in states]

    def _record_command(
        self,
        create_event: Callable[..., Publication | Rollback | Denial],
        run_command: Callable[[], admin_pb.IndexInfo],
        start_time: float | None = None,
    ) -> None:
        start_time = start_time or get_time()
        try:
            epoch = run_command().epoch
        except flashvec.FlashvecError as error:
            event = create_event(start_time, get_time(), None, is_refused=is_refusal(error))
            self._history.add_event(event)
            raise
        self._history.add_event(create_event(start_time, get_time(), epoch))

    def _publish_any(self, versions: list[int]) -> None:
        version = self._generator.choice(versions)
        self._record_command(
            functools.partial(Publication, version=version),
            lambda: self._admin.publish(self._target.index, version),
        )

    def _start_build(self, *, publish: bool) -> int:
        loaded = [self._snapshots[version] for version in self._list_versions(*_LOADED_STATES)]
        snapshot = min(range(SNAPSHOT_COUNT), key=loaded.count)
        target = self._target
        version = target.workload.start_build(self._admin, target.index, snapshot, publish=publish)
        self._snapshots[version] = snapshot
        self._history.add_event(Build(version, snapshot))
        return version

    def _export_ids(self, version: int) -> None:
        """Records nothing if a fault makes the controller or the store unavailable."""
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "ids.u64bin")
            arguments = ("export-ids", self._target.index, version, "--threads=2", "--output", path)
            process = self._target.run_command(*arguments)
            if "UNAVAILABLE" in process.stderr or "DEADLINE_EXCEEDED" in process.stderr:
                return
            ids = read_matrix(path).ravel() if process.returncode == 0 else np.empty(0, np.uint64)
        expected_ids = self._target.workload.get_ids(self._snapshots[version])
        found_count = int(np.isin(expected_ids, ids).sum())
        export = Export(version, len(expected_ids) - found_count, len(ids) - found_count)
        self._history.add_event(export)
