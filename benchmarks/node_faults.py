"""Stops, stalls and kills the nodes of a local cluster."""

import math
import os
import random
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

# These reproduce, on one machine, the tail latency of VMs on shared hosts.
STALLING_NODE_SHARE = 0.2
STALL_PERIOD_SECONDS = 3
STALL_SECONDS = (0.005, 0.015)
MEAN_STALL_GAP_SECONDS = 0.015


@contextmanager
def pause_processes(pids: Sequence[int]) -> Iterator[None]:
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@contextmanager
def stall_processes(pids: Sequence[int]) -> Iterator[None]:
    """In every period, a fifth of `pids` are chosen to stop repeatedly for some milliseconds."""
    stop_requested = threading.Event()
    node_count = math.ceil(STALLING_NODE_SHARE * len(pids))

    def stall_for_one_period(pid: int) -> None:
        end_time = time.monotonic() + STALL_PERIOD_SECONDS
        while time.monotonic() < end_time and not stop_requested.is_set():
            with pause_processes([pid]):
                time.sleep(random.uniform(*STALL_SECONDS))
            time.sleep(random.expovariate(1 / MEAN_STALL_GAP_SECONDS))

    def run_periods() -> None:
        with ThreadPoolExecutor(node_count) as executor:
            while not stop_requested.is_set():
                list(executor.map(stall_for_one_period, random.sample(pids, node_count)))

    with ThreadPoolExecutor(1) as executor:
        periods = executor.submit(run_periods)
        try:
            yield
        finally:
            stop_requested.set()
            periods.result()
