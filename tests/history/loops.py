"""Threads that each repeat one function."""

import concurrent.futures
import threading
from collections.abc import Callable
from typing import Self


class LoopGroup:
    """On exit, stops the loops, and raises the exception that ended any of them."""

    def __init__(self) -> None:
        self._stop_event = threading.Event()
        self._futures: list[concurrent.futures.Future[None]] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, *exception: object) -> None:
        self._stop_event.set()
        # After an exception, a fault that is still in effect may block a loop.
        if exception_type is None:
            for future in self._futures:
                future.result()

    def start_loop(self, step: Callable[[], None], interval_seconds: float) -> None:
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
