"""Two controllers, with a fault at each kind of write to etcd."""

import collections
import functools
import signal
import threading

from build_faults.messages import parse_message
from build_faults.process import RoleProcess
from build_faults.proxy import DroppedMessageError, GrpcProxy, open_channel
from harness import wait_until

CONTROLLER_FAULTS = ["kill_before_commit", "kill_after_commit", "pause_at_commit", "lose_response"]
# Creating the index, registering the version, starting its load and moving the pointer.
INDEX_WRITE_COUNT = 4
LEADER_KEY = b"/flashvec/election/controller"


class FaultyControllers:
    """Replaces the cluster's controllers. `injected_points` lists where `fault` has been injected.

    A commit point is a state or stage of the build's record, or one of the writes of the index's
    record. `generator` selects the task whose commit is hit in each stage.
    """

    def __init__(self, cluster, cleanup, fault, generator):
        self.injected_points = []
        self.unfenced_commits = []
        self._fault, self._generator = fault, generator
        self._lock = threading.Lock()
        self._index_write_count = 0
        self._task_thresholds = collections.defaultdict(self._generator.random)
        self._leader_index = self._term_count = 0

        config = cluster.read_config()
        addresses = config["cluster"]["controllers"]
        self._etcd = cleanup.enter_context(open_channel(config["etcd"]["endpoints"][0]))
        self._channels = [cleanup.enter_context(open_channel(address)) for address in addresses]
        for index in range(len(addresses)):
            cluster.kill(f"controller{index}", signal.SIGTERM)
        self._processes = []
        for index, address in enumerate(addresses):
            handle_call = functools.partial(self._handle_etcd_call, index)
            proxy = GrpcProxy(lambda: self._etcd, handle_call, ["Watch", "LeaseKeepAlive"])
            cleanup.callback(proxy.close)
            settings = {"controller.address": address, "etcd.endpoints": [proxy.address]}
            self._processes.append(RoleProcess(cluster, "controller", f"faulty{index}", settings))
            cleanup.callback(self._processes[-1].close)

    def get_leader_channel(self):
        return self._channels[self._leader_index]

    def _handle_etcd_call(self, controller_index, method_name, request, forward):
        if method_name != "Txn":
            return forward(request)
        operations = parse_message("etcdserverpb.TxnRequest", request).on_success
        if not operations:
            return forward(request)
        put = operations[0].put
        if put.key == LEADER_KEY:
            response = forward(request)
            if parse_message("etcdserverpb.TxnResponse", response).succeeded:
                self._leader_index = controller_index
                self._term_count += 1
            return response
        if not self._claim_commit_point([operation.put for operation in operations]):
            return forward(request)
        return self._inject_fault(self._processes[controller_index], request, forward)

    def _claim_commit_point(self, puts):
        with self._lock:
            point = self._identify_commit_point(puts)
            if point is None or point in self.injected_points:
                return False
            self.injected_points.append(point)
            return True

    def _identify_commit_point(self, puts):
        if any(b"/serving/indexes/" in put.key for put in puts):
            self._index_write_count += 1
            # A write that the fault prevents is repeated, and the repetition must pass.
            writes_per_point = 2 if self._fault in ("kill_before_commit", "pause_at_commit") else 1
            ordinal = (self._index_write_count - 1) // writes_per_point
            return ("index", ordinal) if ordinal < INDEX_WRITE_COUNT else None
        if not puts[0].key.startswith(b"/flashvec/builds/"):
            return None
        build = parse_message("flashvec.pb.BuildRecord", puts[0].value).info
        if not any(b"/tasks/" in put.key for put in puts):
            state_type = build.DESCRIPTOR.fields_by_name["state"].enum_type
            return ("state", state_type.values_by_number[build.state].name)
        stage_index, stage = len(build.stages) - 1, build.stages[-1]
        if stage.committed_task_count < self._task_thresholds[stage_index] * stage.task_count:
            return None
        return ("stage", stage_index)

    def _inject_fault(self, process, request, forward):
        if self._fault == "pause_at_commit":
            return self._deliver_commit_after_term(process, request)
        if self._fault != "kill_before_commit":
            forward(request)
        if self._fault != "lose_response":
            process.kill_and_restart()
            self._end_term()
        raise DroppedMessageError

    def _deliver_commit_after_term(self, process, request):
        term_count = self._term_count
        process.send_signal(signal.SIGSTOP)
        self._end_term()
        wait_until(lambda: self._term_count > term_count)
        # The proxy's `forward` would fail if the paused controller's deadline has passed by now.
        response = self._etcd.unary_unary("/etcdserverpb.KV/Txn")(request)
        if parse_message("etcdserverpb.TxnResponse", response).succeeded:
            self.unfenced_commits.append(self.injected_points[-1])
        process.send_signal(signal.SIGCONT)
        return response

    def _end_term(self):
        """Has the effect of the lease's expiry, without waiting for its TTL at every point."""
        request = parse_message("etcdserverpb.TxnRequest", b"")
        request.on_success.add().delete_range.key = LEADER_KEY
        self._etcd.unary_unary("/etcdserverpb.KV/Txn")(request.SerializeToString())
