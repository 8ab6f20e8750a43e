"""Workers with a fault at each step of the worker protocol in every stage."""

import functools
import queue
import signal
import threading
import time

from build_faults.messages import parse_message
from build_faults.process import RoleProcess
from build_faults.proxy import DroppedMessageError, GrpcProxy

WORKER_FAULTS = ["kill", "pause", "partition", "duplicate"]
# Before the task runs, after its output is written, and after the controller has its report.
PROTOCOL_STEPS = ["assignment", "before_report", "after_report"]
WORKER_COUNT = 6
LEASE_SECONDS = 1
OUTAGE_SECONDS = 1.5 * LEASE_SECONDS


class FaultyWorkers:
    """`injected_points` holds the (stage, step) pairs at which `fault` has been injected.

    "duplicate" gives all workers one id, delivers an assignment to two of them, and delivers a
    report twice. `generator` selects which of a stage's tasks are hit.
    """

    def __init__(self, cluster, cleanup, fault, generator, task_counts, get_leader_channel):
        self.injected_points = set()
        self._fault = fault
        self._target_tasks = {
            (stage, step): generator.randrange(task_count)
            for stage, task_count in enumerate(task_counts)
            for step in PROTOCOL_STEPS
        }
        self._lock = threading.Lock()
        self._duplicate_assignments = queue.SimpleQueue()
        self._partition_end_times = [0] * WORKER_COUNT
        self._processes = []
        for index in range(WORKER_COUNT):
            proxy = GrpcProxy(get_leader_channel, functools.partial(self._handle_call, index))
            cleanup.callback(proxy.close)
            settings = {
                "cluster.controllers": [proxy.address],
                "worker.id": "clone" if fault == "duplicate" else f"worker{index}",
            }
            self._processes.append(RoleProcess(cluster, "worker", f"worker{index}", settings))
            cleanup.callback(self._processes[-1].close)

    def _handle_call(self, worker_index, method_name, request, forward):
        if time.monotonic() < self._partition_end_times[worker_index]:
            raise DroppedMessageError
        if method_name == "AcquireTask":
            return self._handle_poll(worker_index, request, forward)
        if method_name == "ReportAttempt":
            return self._handle_report(worker_index, request, forward)
        return forward(request)

    def _handle_poll(self, worker_index, request, forward):
        try:
            return self._duplicate_assignments.get_nowait()
        except queue.Empty:
            response = forward(request)
        message = parse_message("flashvec.pb.AcquireTaskResponse", response)
        if message.HasField("assignment") and self._claim_point(
            message.assignment.task.id, "assignment"
        ):
            self._inject_fault(worker_index, lambda: self._duplicate_assignments.put(response))
        return response

    def _handle_report(self, worker_index, request, forward):
        report = parse_message("flashvec.pb.AttemptReport", request)
        if not report.HasField("result"):
            return forward(request)
        if self._claim_point(report.result.id, "before_report"):
            self._inject_fault(worker_index, lambda: forward(request))
        # Claimed first, since the build may end as soon as the report arrives.
        has_fault_after_report = self._claim_point(report.result.id, "after_report")
        response = forward(request)
        if has_fault_after_report:
            self._inject_fault(worker_index, lambda: forward(request))
        return response

    def _claim_point(self, task, step):
        point = (task.stage, step)
        with self._lock:
            if self._target_tasks.get(point) != task.index or point in self.injected_points:
                return False
            self.injected_points.add(point)
            return True

    def _inject_fault(self, worker_index, duplicate_message):
        """Returns if the intercepted message is to be delivered after all."""
        process = self._processes[worker_index]
        if self._fault == "duplicate":
            duplicate_message()
        elif self._fault == "pause":
            process.send_signal(signal.SIGSTOP)
            time.sleep(OUTAGE_SECONDS)
            process.send_signal(signal.SIGCONT)
        elif self._fault == "partition":
            self._partition_end_times[worker_index] = time.monotonic() + OUTAGE_SECONDS
            raise DroppedMessageError
        else:
            process.kill_and_restart()
            raise DroppedMessageError
