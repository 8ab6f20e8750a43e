"""Signal handlers and KeyboardInterrupt inside the Python clients, against a refused connection."""

import asyncio
import contextlib
import socket
import sys
import threading

import pytest

import flashvec
from flashvec import _native

TIMEOUT_SECONDS = 30


@pytest.fixture
def refusing_address():
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{refusing_socket.getsockname()[1]}"


def create_line_tracer(line_index, handler):
    """Runs `handler` like a signal handler, before line `line_index` that _native.py executes."""
    line_count = 0

    def trace_line(frame, event, _argument):
        nonlocal line_count
        if frame.f_code.co_filename != _native.__file__:
            return None
        if event == "line":
            line_count += 1
            if line_count == line_index + 1:
                handler()
        return trace_line

    return trace_line


@pytest.mark.parametrize("line_index", range(20))
def test_close_can_interrupt_a_search_on_the_same_thread(refusing_address, line_index):
    def run_search():
        client = flashvec.Client(refusing_address)
        sys.settrace(create_line_tracer(line_index, client.close))
        with contextlib.suppress(flashvec.FlashvecError, ValueError):
            client.search("items", [1], 1, timeout=0.01)

    thread = threading.Thread(target=run_search, daemon=True)
    thread.start()
    thread.join(TIMEOUT_SECONDS)
    assert not thread.is_alive()


def test_async_searches_finish_after_a_keyboard_interrupt(refusing_address, monkeypatch):
    def raise_interrupt(_completion):
        monkeypatch.undo()
        raise KeyboardInterrupt

    async def run_searches():
        searches = [client.search("items", [1], 1, timeout=1e-6) for _ in range(100)]
        return await asyncio.gather(*searches, return_exceptions=True)

    client = flashvec.AsyncClient(refusing_address)
    monkeypatch.setattr(_native, "_convert_completion", raise_interrupt)
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        interrupted_task = loop.create_task(run_searches())
        with pytest.raises(KeyboardInterrupt):
            loop.run_forever()
        for task in (interrupted_task, loop.create_task(run_searches())):
            errors = loop.run_until_complete(asyncio.wait_for(task, TIMEOUT_SECONDS))
            assert {type(error) for error in errors} == {flashvec.DeadlineExceededError}
