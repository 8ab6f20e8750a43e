"""Runs the clients and the operator concurrently against a cluster."""

import concurrent.futures
import functools
import random
import threading
import time
from collections.abc import Callable, Iterable
from typing import Self

from flashvec._connection import read_config
from history.clients import NativeClient, NodeClient, PythonClient, RecordingClient, Target
from history.events import History, Recovery, Search, Stall, get_time
from history.operations import Operator

REQUEST_INTERVAL_SECONDS = 0.01
PROCESS_INTERVAL_SECONDS = 0.5
ACTION_INTERVAL_SECONDS = 0.2
STALL_INTERVAL_SECONDS = 0.02
# Only a cluster that does not recover reaches it, even on a loaded machine.
RECOVERY_TIMEOUT_SECONDS = 120.0


class Recorder:
    """Publishes the first version on entry, and then records until exit."""

    def __init__(self, target: Target, history: History, seed: int) -> None:
        self._target = target
        self._history = history
        self._seed = seed
        self._operator = Operator(target, history, random.Random(seed))
        self._clients: list[RecordingClient] = []
        self._stop_event = threading.Event()
        self._futures: list[concurrent.futures.Future[None]] = []

    def __enter__(self) -> Self:
        target, history = self._target, self._history
        self._operator.run_next_action()
        self._clients = [
            *(
                NodeClient(target, history, address, self._operator.get_epoch)
                for address in read_config(target.config_paths)["cluster.grpc_addresses"]
            ),
            PythonClient(target, history, "python 0"),
            PythonClient(target, history, "python 1"),
            NativeClient(target, history),
        ]
        self._start_loop(self._record_stall, 0)
        self._start_loop(self._operator.run_next_action, ACTION_INTERVAL_SECONDS)
        for index, client in enumerate(self._clients):
            is_process = isinstance(client, NativeClient)
            self._start_loop(
                functools.partial(client.send_requests, random.Random(f"{self._seed} {index}")),
                PROCESS_INTERVAL_SECONDS if is_process else REQUEST_INTERVAL_SECONDS,
            )
        return self

    def __exit__(self, exception_type: object, *exception: object) -> None:
        self._stop_event.set()
        # After an exception, a fault that is still in effect may block the operator.
        if exception_type is None:
            for future in self._futures:
                future.result()
            for client in self._clients:
                client.close()
            self._operator.close()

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
        """Returns the epoch after the operator's last action."""
        return self._operator.get_epoch()

    def record_recovery(self) -> None:
        """Call it when all faults have ended."""
        client_names = [client.name for client in self._clients]
        self._history.add_event(Recovery(get_time(), client_names))
        self.wait_for_answers(client_names)

    def _record_stall(self) -> None:
        start_time = get_time()
        time.sleep(STALL_INTERVAL_SECONDS)
        if get_time() - start_time > 2 * STALL_INTERVAL_SECONDS:
            self._history.add_event(Stall(start_time + STALL_INTERVAL_SECONDS, get_time()))

    def _start_loop(self, step: Callable[[], None], interval_seconds: float) -> None:
        future: concurrent.futures.Future[None] = concurrent.futures.Future()

        def run_loop() -> None:
            try:
                while not self._stop_event.wait(interval_seconds):
                    step()
            except Exception as error:
                future.set_exception(error)
            else:
                future.set_result(None)

        self._futures.append(future)
        # Unlike an executor's thread, a daemon thread does not delay the exit of the process.
        threading.Thread(target=run_loop, daemon=True).start()
