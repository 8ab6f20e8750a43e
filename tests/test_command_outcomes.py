"""A command that fails either has changed nothing, or says that its outcome is unknown."""

import concurrent.futures
import contextlib
import socket
import threading

import grpc
import pytest

import flashvec
from flashvec.v1 import admin_service_pb2 as admin_pb
from flashvec.v1 import build_service_pb2 as build_pb
from harness import generate_dataset, run_flashvec, wait_until
from harness.cluster import format_settings
from harness.denylist import pad_denial
from harness.minio import run_minio
from harness.s3_proxy import S3Proxy

UNKNOWN_OUTCOME = "the outcome is unknown"
OPTIONS = {"k_range": "10:10", "recall_target": 0.8, "encoding": "raw"}
RUNNING_BUILD = build_pb.BuildInfo(index="items", version=1, state=build_pb.BUILD_STATE_RUNNING)
# By command: its arguments, and the same call in Python.
COMMANDS = {
    "allow": ([17], lambda admin: admin.allow_ids("items", [17])),
    "build": (["--input=/a", "--metric=l2"], lambda admin: admin.build("items", "/a", "l2")),
    "reshard": ([], lambda admin: admin.reshard("items")),
}


@contextlib.contextmanager
def run_fake_controller(replies):
    """Answers calls with the status codes or messages in `replies`, and yields its address."""
    remaining_replies = list(replies)

    def send_reply(request, context):
        reply = remaining_replies.pop(0)
        if isinstance(reply, grpc.StatusCode):
            context.abort(reply, "scripted error")
        return reply.SerializeToString()

    class Handler(grpc.GenericRpcHandler):
        def service(self, details):
            return grpc.unary_unary_rpc_method_handler(send_reply)

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        server = grpc.server(executor, [Handler()])
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        try:
            yield f"127.0.0.1:{port}"
        finally:
            server.stop(None).wait()


def get_cli_error(command, addresses):
    settings = format_settings({"cluster.controllers": addresses})
    process = run_flashvec(*settings, command, "items", *COMMANDS[command][0], check=False)
    assert process.returncode > 0
    return process.stderr


def get_python_error(command, addresses):
    with flashvec.AdminClient(addresses) as admin, pytest.raises(flashvec.FlashvecError) as error:
        COMMANDS[command][1](admin)
    return str(error.value)


@pytest.mark.parametrize("get_error", [get_cli_error, get_python_error])
@pytest.mark.parametrize(
    ("command", "first_reply"),
    [
        *[(command, grpc.StatusCode.DEADLINE_EXCEEDED) for command in COMMANDS],
        ("build", RUNNING_BUILD),
        ("reshard", RUNNING_BUILD),
    ],
    ids=["allow", "build", "reshard", "running build", "running reshard"],
)
def test_error_after_a_possible_change_is_an_unknown_outcome(get_error, command, first_reply):
    with run_fake_controller([first_reply, grpc.StatusCode.RESOURCE_EXHAUSTED]) as address:
        message = get_error(command, [address])
    assert UNKNOWN_OUTCOME in message
    assert "scripted error" in message
    assert "request_id" in message.replace("-", "_")


@pytest.mark.parametrize("get_error", [get_cli_error, get_python_error])
def test_reset_stream_is_an_unknown_outcome(get_error):
    with run_fake_controller([grpc.StatusCode.INTERNAL, grpc.StatusCode.NOT_FOUND]) as address:
        assert UNKNOWN_OUTCOME in get_error("allow", [address])


def test_followers_and_stopped_controllers_leave_a_refusal_definite(start_cluster):
    cluster = start_cluster(
        nodes=1, workers=0, controllers=2, settings={"controller.leader_ttl_s": 600}
    )
    addresses = cluster.read_config()["cluster"]["controllers"]
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        stopped_address = f"127.0.0.1:{closed_port.getsockname()[1]}"
        for get_error in (get_cli_error, get_python_error):
            for order in (addresses, addresses[::-1]):
                message = get_error("allow", [stopped_address, *order])
                assert "does not exist" in message
                assert UNKNOWN_OUTCOME not in message


def test_admin_client_raises_unavailable_if_every_attempt_times_out():
    with (
        run_fake_controller([grpc.StatusCode.DEADLINE_EXCEEDED]) as address,
        flashvec.AdminClient(address, failover_timeout=0) as admin,
        pytest.raises(flashvec.UnavailableError),
    ):
        admin.get_status()


def test_denials_in_a_hung_store_block_no_other_command(start_cluster, tmp_path):
    input_path = generate_dataset(tmp_path / "dataset", 2000, dimension=16).base_path
    store_resumed, denylist_requested = threading.Event(), threading.Event()

    def block_request(request):
        if request.command == "PUT" and "denylists" in request.path:
            denylist_requested.set()
        store_resumed.wait()

    with contextlib.ExitStack() as stack:
        settings = stack.enter_context(run_minio(tmp_path, uses_tls=True))
        proxy = stack.enter_context(
            S3Proxy(settings["store.s3_endpoint"], tmp_path / "certificates")
        )
        settings |= {"store.s3_endpoint": proxy.endpoint, "controller.leader_ttl_s": 600}
        cluster = start_cluster(nodes=1, workers=1, settings=settings)
        stack.callback(cluster.stop)
        stack.callback(store_resumed.set)
        for _ in range(2):
            cluster.build("items", input_path, **OPTIONS)
        (address,) = cluster.read_config()["cluster"]["controllers"]
        update_denylist = stack.enter_context(grpc.insecure_channel(address)).unary_unary(
            "/flashvec.v1.AdminService/UpdateDenylist"
        )

        def start_denial(denied_id):
            request = admin_pb.UpdateDenylistRequest(
                index="items", deny_ids=pad_denial(denied_id), request_id=str(denied_id)
            )
            return update_denylist.future(request.SerializeToString())

        proxy.check_request = block_request
        calls = [start_denial(0)]
        wait_until(denylist_requested.is_set)
        # More calls than the controller has threads.
        calls += [start_denial(denied_id) for denied_id in range(1, 300)]
        wait_until(lambda: any(call.done() for call in calls))
        assert cluster.run_json("rollback", "items")["default_version"] == 1
        assert cluster.get_status()["nodes"]
        cluster.run("drop", "items")

        store_resumed.set()
        assert all(call.exception() is not None for call in calls)
