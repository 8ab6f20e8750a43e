"""Runs the clients and the operators concurrently against a cluster."""

import functools
import random
import time
from collections.abc import Iterable, Sequence
from typing import Self

from flashvec._connection import read_config
from history.clients import (
    AsyncPythonClient,
    NativeClient,
    NewPythonClient,
    NodeClient,
    PythonClient,
    RecordingClient,
    Target,
)
from history.events import History, Operation, Recovery, Search, get_time
from history.loops import LoopGroup
from history.operations import Operator, Role
from history.stalls import record_stall
from history.workload import SNAPSHOT_COUNT

REQUEST_INTERVAL_SECONDS = 0.01
NEW_CLIENT_INTERVAL_SECONDS = 0.5
# Only a cluster that does not recover reaches it, even on a loaded machine.
RECOVERY_TIMEOUT_SECONDS = 120.0


class Recorder:
    """Publishes the first versions on entry, and then records until exit."""

    def __init__(self, target: Target, history: History, seed: int, roles: Sequence[Role]) -> None:
        self._target = target
        self._history = history
        self._seed = seed
        self._operators = [
            Operator(target, history, random.Random(seed + (index << 32)), role)
            for index, role in enumerate(roles)
        ]
        has_builder = any("build_and_publish" in role.actions for role in roles)
        self._initial_version_count = 1 if has_builder else SNAPSHOT_COUNT
        self._clients: list[RecordingClient] = []
        self._loops = LoopGroup()

    def __enter__(self) -> Self:
        target, history = self._target, self._history
        for kind in target.workload.request_kinds:
            history.add_event(kind)
        for _ in range(self._initial_version_count):
            self._operators[0].run_action("build_and_publish")
        self._clients = [
            *(
                NodeClient(target, history, address, self.get_epoch)
                for address in read_config(target.config_paths)["cluster.grpc_addresses"]
            ),
            PythonClient(target, history, "python 0"),
            AsyncPythonClient(target, history, "python 1"),
            NativeClient(target, history),
            NewPythonClient(target, history),
        ]
        self._loops.start_loop(functools.partial(record_stall, history.add_event), 0)
        for operator in self._operators:
            self._loops.start_loop(operator.run_next_action, operator.role.action_interval)
        for index, client in enumerate(self._clients):
            reconnects = isinstance(client, NativeClient | NewPythonClient)
            self._loops.start_loop(
                functools.partial(client.send_requests, random.Random(f"{self._seed} {index}")),
                NEW_CLIENT_INTERVAL_SECONDS if reconnects else REQUEST_INTERVAL_SECONDS,
            )
        return self

    def __exit__(self, exception_type: object, *exception: object) -> None:
        self._loops.__exit__(exception_type)
        if exception_type is None:
            for client in self._clients:
                client.close()
            for operator in self._operators:
                operator.close()

    def wait_for_answers(self, client_names: Iterable[str]) -> bool:
        """Returns whether each client got an answer to a new request within the timeout."""
        start_time, first_index = get_time(), len(self._history.events)
        waiting_names = set(client_names)
        while waiting_names and get_time() < start_time + RECOVERY_TIMEOUT_SECONDS:
            time.sleep(0.05)
            waiting_names -= {
                search.client
                for search in self._history.get_events(Search, first_index)
                if search.code == "OK" and search.start_time > start_time
            }
        return not waiting_names

    def get_epoch(self) -> int:
        """Returns the highest epoch that an operator has read."""
        return max(operator.get_epoch() for operator in self._operators)

    def get_acknowledged_epoch(self) -> int:
        """Returns the highest epoch that an operator has read after a successful action."""
        operations = self._history.get_events(Operation)
        return max(operation.epoch for operation in operations if not operation.error)

    def record_recovery(self) -> None:
        """Call it when all faults have ended."""
        client_names = [client.name for client in self._clients]
        self._history.add_event(Recovery(get_time(), client_names))
        self.wait_for_answers(client_names)
