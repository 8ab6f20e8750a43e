import contextlib
from concurrent.futures import ThreadPoolExecutor

import grpc

CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
]


class DroppedMessageError(Exception):
    """Makes the caller see UNAVAILABLE, as it would if the network had lost a message."""


def open_channel(address):
    return grpc.insecure_channel(address, CHANNEL_OPTIONS)


class GrpcProxy(grpc.GenericRpcHandler):
    """Listens on loopback and passes every call on as bytes.

    `handle_unary_call(method_name, request, forward)` returns the response, where
    `forward(request)` sends a request to the channel that `get_channel()` returns.
    """

    def __init__(self, get_channel, handle_unary_call, streaming_methods=()):
        self._get_channel = get_channel
        self._handle_unary_call = handle_unary_call
        self._streaming_methods = streaming_methods
        self._server = grpc.server(ThreadPoolExecutor(64), handlers=[self])
        self.address = f"127.0.0.1:{self._server.add_insecure_port('127.0.0.1:0')}"
        self._server.start()

    def close(self):
        self._server.stop(grace=None).wait()

    def service(self, handler_call_details):
        path = handler_call_details.method
        method_name = path.rsplit("/", 1)[1]

        def handle_unary(request, context):
            def forward(data):
                call = self._get_channel().unary_unary(path).future(data)
                if not context.add_callback(call.cancel):
                    call.cancel()
                return call.result()

            with abort_on_error(context):
                return self._handle_unary_call(method_name, request, forward)

        def handle_stream(requests, context):
            call = self._get_channel().stream_stream(path)(requests)
            context.add_callback(call.cancel)
            with abort_on_error(context):
                yield from call

        if method_name in self._streaming_methods:
            return grpc.stream_stream_rpc_method_handler(handle_stream)
        return grpc.unary_unary_rpc_method_handler(handle_unary)


@contextlib.contextmanager
def abort_on_error(context):
    try:
        yield
    except grpc.RpcError as error:
        context.abort(error.code(), error.details())
    except (DroppedMessageError, grpc.FutureCancelledError):
        context.abort(grpc.StatusCode.UNAVAILABLE, "the proxy dropped the message")
