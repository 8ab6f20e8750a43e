"""An operator who builds, publishes, rolls back and denies, one action at a time."""

import random
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np

import flashvec
from benchmarks.datasets.matrix_file import read_matrix
from flashvec._connection import get_security_arguments, read_config
from flashvec.v1 import admin_service_pb2 as admin_pb
from history.clients import Target
from history.events import Build, Denial, Export, History, Operation, Publication, get_time
from history.workload import SNAPSHOT_COUNT

# Longer than any fault, so that every denial is acknowledged.
FAILOVER_TIMEOUT_SECONDS = 600.0
_LOADED_STATES = (
    admin_pb.VERSION_STATE_SERVING,
    admin_pb.VERSION_STATE_STANDBY,
    admin_pb.VERSION_STATE_ROLLED_BACK,
)


def connect_admin(target: Target) -> flashvec.AdminClient:
    settings = read_config(target.config_paths)
    return flashvec.AdminClient(
        settings["cluster.controllers"],
        failover_timeout=FAILOVER_TIMEOUT_SECONDS,
        **get_security_arguments(settings, ("admin",)),
    )


class Operator:
    def __init__(self, target: Target, history: History, generator: random.Random) -> None:
        self._target = target
        self._history = history
        self._generator = generator
        self._admin = connect_admin(target)
        self._index_info = admin_pb.IndexInfo()
        self._snapshots: dict[int, int] = {}
        self._pending_actions: list[Callable[[], None]] = [self._build_and_publish]

    def get_epoch(self) -> int:
        """Returns the epoch after the last action. Thread-safe."""
        return int(self._index_info.epoch)

    def run_next_action(self) -> None:
        """The first action publishes a version. An action may fail with an explicit error."""
        if not self._pending_actions:
            self._pending_actions = [self._build_and_publish, self._build_without_publishing]
            self._pending_actions += [self._deny_ids, self._roll_back, self._publish_version] * 2
            self._generator.shuffle(self._pending_actions)
        action = self._pending_actions.pop()
        start_time, error_message = get_time(), ""
        try:
            action()
        except flashvec.FlashvecError as error:
            error_message = f"{error.code}: {error}"
        info = self._index_info = self._admin.get_index(self._target.index)
        self._history.add_event(
            Operation(
                name=action.__name__.lstrip("_"),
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

    def _list_versions(self, *states: int) -> list[int]:
        return [info.version for info in self._index_info.versions if info.state in states]

    def _build_and_publish(self) -> None:
        if self._index_info.is_publication_held:
            self._admin.release(self._target.index)
        self._build_version(publish=True)

    def _build_without_publishing(self) -> None:
        self._build_version(publish=False)

    def _build_version(self, *, publish: bool) -> None:
        loaded = [self._snapshots[version] for version in self._list_versions(*_LOADED_STATES)]
        snapshot = min(range(SNAPSHOT_COUNT), key=loaded.count)
        target, start_time = self._target, get_time()
        version = target.workload.start_build(self._admin, target.index, snapshot, publish=publish)
        self._snapshots[version] = snapshot
        self._history.add_event(Build(version, snapshot))
        if publish:
            self._history.add_event(Publication(version, start_time))
        self._admin.wait_for_build(target.index, version)
        self._export_ids(version)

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

    def _publish_version(self) -> None:
        version = self._generator.choice(self._index_info.versions).version
        self._history.add_event(Publication(version, get_time()))
        self._admin.publish(self._target.index, version)

    def _roll_back(self) -> None:
        self._admin.rollback(self._target.index)

    def _deny_ids(self) -> None:
        """Denies true neighbors of some requests in every snapshot, so that answers change."""
        ids = {
            int(self._generator.choice(neighbors))
            for snapshot_neighbors in self._target.workload.exact_ids
            for neighbors in snapshot_neighbors[::4]
        }
        start_time = get_time()
        epoch = self._admin.deny_ids(self._target.index, ids).epoch
        self._history.add_event(Denial(sorted(ids), start_time, epoch))
