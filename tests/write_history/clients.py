"""The recording clients. Each runs on one thread, which calls its `run_step` repeatedly."""

import contextlib
import functools
import itertools
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

import numpy as np

import flashvec
from history.events import get_time
from write_history.checker import FAULT_CODES, list_first_writes
from write_history.events import Attempt, Change, History, Search, Write
from write_history.workload import (
    ATTEMPT_TIMEOUT_SECONDS,
    BUCKET_COUNT,
    K_RANGE,
    RECALL_TARGET,
    REQUESTS,
    RowModel,
    generate_change,
)

INDEX = "items"
RETRY_INTERVAL_SECONDS = 0.05


@contextlib.contextmanager
def record_attempt(history: History, client_name: str, call_name: str) -> Iterator[None]:
    """Suppresses the error of a failed call."""
    create_attempt = functools.partial(Attempt, client_name, call_name, get_time())
    try:
        yield
        history.attempts.append(create_attempt(get_time(), "OK"))
    except flashvec.FlashvecError as error:
        history.attempts.append(create_attempt(get_time(), error.code, str(error)))
        # A write is repeated until it succeeds, which such an error rules out.
        if call_name == "write" and error.code not in FAULT_CODES:
            raise


class Reader:
    def __init__(
        self, name: str, client: flashvec.Client, history: History, generator: np.random.Generator
    ) -> None:
        self.name = name
        self._client = client
        self._history = history
        self._generator = generator

    def run_step(self) -> None:
        # Concurrent clients select the same request, so that their answers can be compared.
        request_index = int(get_time() * 20) % len(REQUESTS)
        has_min_revision = self._history.writes and self._generator.random() < 0.1
        self.send_search(
            request_index, self._history.writes[-1].revision if has_min_revision else 0
        )

    def send_search(self, request_index: int, min_revision: int) -> bool:
        """Returns whether it was answered."""
        request, start_time = REQUESTS[request_index], get_time()
        with record_attempt(self._history, self.name, "search"):
            result = self._client.search(
                INDEX,
                request.query,
                request.k,
                filter=request.filter,
                min_revision=min_revision,
                timeout=ATTEMPT_TIMEOUT_SECONDS,
            )
            search = Search(
                self.name,
                start_time,
                get_time(),
                result.revision,
                result.version,
                request_index,
                min_revision,
                result.ids.astype(np.int64),
                result.distances.copy(),
            )
            self._history.searches.append(search)
            return True
        return False


class PassiveReader(Reader):
    """Never reveals a newer revision to its node, which must detect its own staleness."""

    def run_step(self) -> None:
        self.send_search(int(self._generator.integers(len(REQUESTS))), min_revision=0)


class Writer(Reader):
    def run_step(self) -> None:
        """Sends a new call, or repeats any client's acknowledged one, and then searches."""
        if (writes := self._history.writes) and self._generator.random() < 0.1:
            write = writes[self._generator.integers(len(writes))]
            self._send_write(write.request_id, write.change)
        else:
            self._send_write(uuid.uuid4().hex, generate_change(self._generator))
        super().run_step()

    def _send_write(self, request_id: str, change: Change) -> None:
        attributes = {"bucket": change.ids % BUCKET_COUNT, "flag": change.flags}
        arguments = {
            "upsert": (change.vectors, attributes),
            "update": ({"flag": change.flags},),
            "delete": (),
        }
        method = getattr(self._client, change.operation)
        send_call = functools.partial(method, INDEX, change.ids, *arguments[change.operation])
        start_time = get_time()
        while True:
            with record_attempt(self._history, self.name, "write"):
                revision = send_call(request_id=request_id, timeout=ATTEMPT_TIMEOUT_SECONDS)
                write = Write(self.name, start_time, get_time(), revision, request_id, change)
                self._history.writes.append(write)
                return
            time.sleep(RETRY_INTERVAL_SECONDS)


class Operator:
    def __init__(self, admin: flashvec.AdminClient, history: History, directory: Path) -> None:
        self._admin = admin
        self._history = history
        self._directory = directory
        self._actions = itertools.cycle([self.build_export, self.roll_back, self.compact_index])

    def run_step(self) -> None:
        action = next(self._actions)
        with record_attempt(self._history, "operator", action.__name__):
            action()

    def build_export(self) -> None:
        """Exports the longest prefix of the log whose writes are all acknowledged."""
        model, revision = RowModel(), 0
        for write in list_first_writes(self._history):
            if write.revision == revision + 1:
                model.apply_change(write.change)
                revision += 1
        path = self._directory / f"export-{uuid.uuid4().hex}.parquet"
        model.export_rows(path)
        self._admin.build(
            INDEX,
            path,
            "l2",
            attribute_columns=list(model.attributes),
            k_range=K_RANGE,
            recall_target=RECALL_TARGET,
            max_excluded_ids=0,
            as_of_revision=revision,
            # The writes change the row count, and replace vectors by unrelated ones.
            allow_shrink=True,
            allow_space_change=True,
        )

    def roll_back(self) -> None:
        self._admin.rollback(INDEX)
        self._admin.release(INDEX)

    def compact_index(self) -> None:
        self._admin.rebuild(INDEX)
