"""Every listener of a cluster with TLS and tokens, and its behavior on oversized input."""

import contextlib
import http.client
import itertools
import resource
import signal
import socket
import ssl
import struct
import threading
import types
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest

import flashvec
from flashvec.v1.search_pb2 import Filter, SearchRequest, SearchResponse
from harness import create_certificate, generate_dataset, run_command, wait_until
from harness.command import BINARY

TOKENS = {role: f"{role}-secret-5f1c9a7e3b" for role in ("query", "write", "admin", "cluster")}
WRONG_TOKEN = "wrong-secret-5f1c9a7e3b"
TIMEOUT_SECONDS = 60

WRITE_METHODS = {"Upsert", "Update", "Delete"}
# Every other public method requires the admin token, and every internal one the cluster token.
QUERY_METHODS = {
    "Search",
    "Get",
    "GetRevision",
    "GetNodeStats",
    "GetClusterStatus",
    "GetIndex",
    "GetSchema",
    "FindWrite",
    "GetBuild",
    "ListBuilds",
    "ListWorkers",
}

FRAME_HEADER = struct.Struct("<IBBHQI")
HELLO, REQUEST, REPLY, PING, PONG, REJECT = 1, 2, 3, 5, 6, 7
SEARCH_METHOD, PEER_METHODS = 1, range(2, 6)
REFLECTION_METHOD = "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"


@pytest.fixture(scope="module")
def secured(start_module_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("security")
    certificate_path, key_path = create_certificate(directory)
    settings = {f"security.{role}_token": token for role, token in TOKENS.items()} | {
        "security.tls_ca_file": certificate_path,
        "security.tls_certificate_file": certificate_path,
        "security.tls_key_file": key_path,
        "log.level": "debug",
    }
    cluster = start_module_cluster(nodes=2, settings=settings)
    dataset = generate_dataset(directory)
    cluster.build("items", dataset.base_path, k_range="1:10")
    return types.SimpleNamespace(
        cluster=cluster,
        dataset=dataset,
        certificate_path=certificate_path,
        key_path=key_path,
        node=cluster.read_config("node0")["node"],
        controller=cluster.read_config("controller0")["controller"],
        tls_context=ssl.create_default_context(cafile=certificate_path),
    )


def connect_socket(address, tls_context=None):
    host, port = address.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)), timeout=TIMEOUT_SECONDS)
    return tls_context.wrap_socket(connection, server_hostname=host) if tls_context else connection


def open_grpc_channel(secured, address):
    credentials = grpc.ssl_channel_credentials(secured.certificate_path.read_bytes())
    options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
    return grpc.secure_channel(address, credentials, options)


def call_grpc(channel, method, token, request=b"", **options):
    metadata = [("authorization", f"Bearer {token}")] if token else []
    try:
        channel.unary_unary(method)(request, metadata=metadata, timeout=TIMEOUT_SECONDS, **options)
    except grpc.RpcError as error:
        return error.code()
    return grpc.StatusCode.OK


def list_grpc_methods(secured, address):
    """Uses reflection, so that a new method is tested without a change here."""

    def list_names(*service):
        command = ["grpcurl", "-cacert", secured.certificate_path, address, "list", *service]
        return run_command(*command).stdout.split()

    services = [service for service in list_names() if service.startswith("flashvec.")]
    return [name.rsplit(".", 1) for service in services for name in list_names(service)]


def encode_frame(frame_type, payload=b"", method=0, size=None):
    return FRAME_HEADER.pack(size or len(payload), frame_type, 0, method, 1, 0) + payload


def encode_hello(token):
    return encode_frame(HELLO, f"flashvec/1 {token}".encode())


def exchange_frames(secured, frames):
    """Returns the status code of the first reply or rejection."""
    with connect_socket(secured.node["native_address"], secured.tls_context) as connection:
        connection.sendall(frames)
        with connection.makefile("rb") as stream:
            _, frame_type, code, *_ = FRAME_HEADER.unpack(stream.read(FRAME_HEADER.size))
            if frame_type == PONG:
                _, frame_type, code, *_ = FRAME_HEADER.unpack(stream.read(FRAME_HEADER.size))
    assert frame_type in (REPLY, REJECT)
    return next(status for status in grpc.StatusCode if status.value[0] == code)


def get_http_status(address, path, tls_context, token=None):
    connection = http.client.HTTPSConnection(address, context=tls_context, timeout=TIMEOUT_SECONDS)
    with contextlib.closing(connection):
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        connection.request("GET", path, headers=headers)
        return connection.getresponse().status


def get_peak_memory_bytes(pid):
    fields = dict(
        line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines()
    )
    return int(fields["VmHWM"].split()[0]) * 1024


def test_both_clients_search_with_the_query_token(secured):
    rows = secured.cluster.search("items", secured.dataset.query_path, 10, limit=1)
    result = secured.cluster.connect("node1").search(
        "items", secured.dataset.queries[0], k=10, timeout=TIMEOUT_SECONDS
    )
    assert rows[0]["ids"] == result.ids.tolist()


@pytest.mark.parametrize("process", ["node", "controller"])
def test_every_grpc_method_requires_its_role(secured, process):
    address = secured.node["grpc_address"] if process == "node" else secured.controller["address"]
    methods = list_grpc_methods(secured, address)
    assert len(methods) >= 2
    with open_grpc_channel(secured, address) as channel:
        for service, name in methods:
            path = f"/{service}/{name}"
            for token in (None, WRONG_TOKEN):
                assert call_grpc(channel, path, token) == grpc.StatusCode.UNAUTHENTICATED, path
            if name in QUERY_METHODS:
                continue
            required_role = "admin" if service.startswith("flashvec.v1.") else "cluster"
            if name in WRITE_METHODS:
                required_role = "write"
            for role in TOKENS.keys() - {required_role}:
                code = call_grpc(channel, path, TOKENS[role])
                assert code == grpc.StatusCode.PERMISSION_DENIED, f"{path} with the {role} token"
        assert call_grpc(channel, "/grpc.health.v1.Health/Check", None) == grpc.StatusCode.OK


def test_native_listener_requires_the_role_of_each_method(secured):
    def call(token, method):
        return exchange_frames(secured, encode_hello(token) + encode_frame(REQUEST, method=method))

    for token in ("", WRONG_TOKEN):
        assert call(token, SEARCH_METHOD) == grpc.StatusCode.UNAUTHENTICATED
    for method in PEER_METHODS:
        for role in ("query", "admin"):
            assert call(TOKENS[role], method) == grpc.StatusCode.PERMISSION_DENIED
        assert call(TOKENS["cluster"], method) != grpc.StatusCode.PERMISSION_DENIED


def test_http_listeners_require_a_token_for_data(secured):
    for address, path in [
        (secured.node["http_address"], "/metrics"),
        (secured.controller["http_address"], "/metrics"),
        (secured.controller["http_address"], "/status.json"),
    ]:
        statuses = [
            get_http_status(address, path, secured.tls_context, token)
            for token in (None, WRONG_TOKEN, TOKENS["query"])
        ]
        assert statuses == [401, 401, 200], path


@pytest.mark.parametrize("process", ["node", "controller"])
def test_metrics_are_served_beside_idle_and_incomplete_requests(secured, process):
    address = getattr(secured, process)["http_address"]
    with contextlib.ExitStack() as stack:
        for _ in range(8):
            connection = stack.enter_context(connect_socket(address, secured.tls_context))
            connection.sendall(b"GET /metrics HTTP/1.1\r\n")
        # More than the listener's limit of 256 connections.
        for _ in range(300):
            stack.enter_context(connect_socket(address))
        assert get_http_status(address, "/metrics", secured.tls_context, TOKENS["query"]) == 200


def receive_frame_type(stream):
    payload_size, frame_type, *_ = FRAME_HEADER.unpack(stream.read(FRAME_HEADER.size))
    stream.read(payload_size)
    return frame_type


def test_incomplete_requests_of_all_tokens_share_one_limit(secured):
    request_size = 15 << 20
    with contextlib.ExitStack() as stack:

        def start_request(role):
            connection = connect_socket(secured.node["native_address"], secured.tls_context)
            stream = stack.enter_context(stack.enter_context(connection).makefile("rwb"))
            stream.write(encode_hello(TOKENS[role]))
            stream.flush()
            assert receive_frame_type(stream) == PONG
            stream.write(encode_frame(REQUEST, bytes(request_size), 1, request_size + 1))
            stream.flush()
            return stream

        def finish_request(stream):
            with contextlib.suppress(OSError):
                stream.write(b"\0")
                stream.flush()
            return receive_frame_type(stream)

        streams = [start_request(role) for role in ("query", "admin") * 8]
        # Each role keeps the space for one request.
        assert finish_request(start_request("cluster")) == REPLY
        assert REJECT in [finish_request(stream) for stream in streams]


def test_etcd_requires_a_client_certificate(secured):
    config = secured.cluster.read_config()
    with_certificate = ssl.create_default_context(cafile=secured.certificate_path)
    with_certificate.load_cert_chain(secured.certificate_path, secured.key_path)
    for address in config["etcd"]["endpoints"] + config["local_cluster"]["etcd_peer_addresses"]:
        assert get_http_status(address, "/version", with_certificate) == 200
        with pytest.raises(OSError):
            get_http_status(address, "/version", secured.tls_context)


def test_no_listener_answers_in_plaintext(secured):
    for address in (secured.node["grpc_address"], secured.controller["address"]):
        with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
            code = call_grpc(channel, "/grpc.health.v1.Health/Check", None)
            assert code == grpc.StatusCode.UNAVAILABLE
    http_request = b"GET /metrics HTTP/1.0\r\n\r\n"
    for address, request in [
        (secured.node["native_address"], encode_hello(TOKENS["query"])),
        (secured.node["http_address"], http_request),
        (secured.controller["http_address"], http_request),
    ]:
        with connect_socket(address) as connection, contextlib.suppress(ConnectionResetError):
            connection.sendall(request)
            # The connection is closed, at most after a TLS alert record.
            assert connection.recv(1) in (b"", b"\x15")


@pytest.mark.parametrize("process", ["node", "controller"])
@pytest.mark.parametrize("token", [None, TOKENS["query"]])
def test_idle_reflection_streams_block_no_other_call(secured, process, token):
    address, method = {
        "node": (secured.node["grpc_address"], "/flashvec.pb.CatalogSyncService/GetDenylist"),
        "controller": (secured.controller["address"], "/flashvec.v1.AdminService/GetClusterStatus"),
    }[process]
    metadata = [("authorization", f"Bearer {token}")] if token else []
    is_finished = threading.Event()
    with contextlib.ExitStack() as stack:
        channels = [stack.enter_context(open_grpc_channel(secured, address)) for _ in range(11)]
        stack.callback(is_finished.set)
        probe_channel = channels.pop()
        expected_code = call_grpc(probe_channel, method, TOKENS["cluster"])
        streams = [
            channel.stream_stream(REFLECTION_METHOD)(
                iter(is_finished.wait, True), metadata=metadata
            )
            for channel in channels * 32
        ]
        wait_until(lambda: sum(stream.done() for stream in streams) >= 64)
        assert call_grpc(probe_channel, method, TOKENS["cluster"]) == expected_code
        assert call_grpc(probe_channel, "/grpc.health.v1.Health/Check", None) == grpc.StatusCode.OK
        if token is None:
            header = f"authorization: Bearer {TOKENS['query']}"
            options = ["-cacert", secured.certificate_path, "-H", header]
            assert "flashvec.v1." in run_command("grpcurl", *options, address, "list").stdout


def test_controller_does_not_buffer_a_large_request_without_a_token(secured):
    with open_grpc_channel(secured, secured.controller["address"]) as channel:
        check_health = channel.unary_unary("/grpc.health.v1.Health/Check")
        with pytest.raises(grpc.RpcError, match="limit of 16384"):
            check_health(bytes(8 << 20), timeout=TIMEOUT_SECONDS)


def test_requests_with_unknown_fields_are_refused(secured):
    # Field 1000, a varint.
    unknown_field = b"\xc0\x3e\x01"
    request = SearchRequest(index="items", query=secured.dataset.queries[0], k=10)
    nested_request = SearchRequest(filter=Filter.FromString(unknown_field))
    for suffix in (unknown_field, nested_request.SerializeToString()):
        frame = encode_frame(REQUEST, request.SerializeToString() + suffix, SEARCH_METHOD)
        code = exchange_frames(secured, encode_hello(TOKENS["query"]) + frame)
        assert code == grpc.StatusCode.UNIMPLEMENTED
    with open_grpc_channel(secured, secured.controller["address"]) as channel:
        method = "/flashvec.v1.AdminService/GetClusterStatus"
        code = call_grpc(channel, method, TOKENS["query"], unknown_field)
        assert code == grpc.StatusCode.UNIMPLEMENTED


def test_oversized_search_fields_are_refused_before_the_request_waits(secured):
    pid = secured.cluster.get_pid("node1")
    peak_before = get_peak_memory_bytes(pid)
    request = SearchRequest(index="items", query=secured.dataset.queries[0], k=10, min_epoch=1000)
    empty_conditions = SearchRequest(filter={"conditions": [{}] * 4000}).SerializeToString()
    address = secured.cluster.read_config("node1")["node"]["grpc_address"]
    with open_grpc_channel(secured, address) as channel:
        # Concatenated messages are merged.
        for suffix in (
            empty_conditions * 2000,
            empty_conditions,
            SearchRequest(exclude_ids=range(100_001)).SerializeToString(),
            SearchRequest(query=range(100_000)).SerializeToString(),
            SearchRequest(model_tag="x" * 100_000).SerializeToString(),
        ):
            body = request.SerializeToString() + suffix
            code = call_grpc(channel, "/flashvec.v1.SearchService/Search", TOKENS["query"], body)
            assert code == grpc.StatusCode.INVALID_ARGUMENT
    if BINARY.parents[1].name == "release":
        assert get_peak_memory_bytes(pid) - peak_before < 128 << 20


def test_oversized_requests_are_refused_in_bounded_memory(secured):
    pid = secured.cluster.get_pid("node0")
    peak_before = get_peak_memory_bytes(pid)
    body = bytes(512 << 20)
    exhausted = grpc.StatusCode.RESOURCE_EXHAUSTED

    # The header alone is refused, with or without a token.
    header = encode_frame(REQUEST, method=SEARCH_METHOD, size=2**32 - 1)
    assert exchange_frames(secured, encode_hello(TOKENS["query"]) + header) == exhausted
    assert exchange_frames(secured, encode_frame(HELLO, size=1 << 20)) == exhausted
    with contextlib.suppress(OSError):
        assert exchange_frames(secured, header + body) == exhausted

    with open_grpc_channel(secured, secured.node["grpc_address"]) as channel:
        search = "/flashvec.v1.SearchService/Search"
        assert call_grpc(channel, search, None, body) == grpc.StatusCode.UNAUTHENTICATED
        if BINARY.parents[1].name == "release":
            assert get_peak_memory_bytes(pid) - peak_before < 64 << 20
        assert call_grpc(channel, search, TOKENS["query"], body) == exhausted
        code = call_grpc(channel, search, TOKENS["query"], body, compression=grpc.Compression.Gzip)
        assert code in (exhausted, grpc.StatusCode.UNIMPLEMENTED)

    for start in (b"GET /", b"GET / HTTP/1.1\r\nA: ", b"POST / HTTP/1.1\r\n\r\n"):
        connection = connect_socket(secured.node["http_address"], secured.tls_context)
        with connection, contextlib.suppress(OSError):
            connection.sendall(start + body)

    # gRPC buffers up to its quota of 128 MiB, plus overhead. A sanitizer multiplies that.
    if BINARY.parents[1].name == "release":
        assert get_peak_memory_bytes(pid) - peak_before < 384 << 20

    # gRPC closes connections until it has released the request's buffers.
    def is_healthy():
        with open_grpc_channel(secured, secured.node["grpc_address"]) as channel:
            return call_grpc(channel, "/grpc.health.v1.Health/Check", None) == grpc.StatusCode.OK

    wait_until(is_healthy)
    client = secured.cluster.connect("node0")
    query = secured.dataset.queries[0]
    with pytest.raises(flashvec.InvalidArgumentError):
        client.search("items", query, k=2**32 - 1, timeout=TIMEOUT_SECONDS)
    assert len(client.search("items", query, k=10, timeout=TIMEOUT_SECONDS).ids) == 10


def test_grpc_calls_succeed_with_thousands_of_tls_clients(secured):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    address = secured.node["grpc_address"]
    with contextlib.ExitStack() as channels:
        # More than fit into a fixed quota of 128 MiB.
        for _ in range(2500):
            channel = channels.enter_context(open_grpc_channel(secured, address))
            assert call_grpc(channel, "/grpc.health.v1.Health/Check", None) == grpc.StatusCode.OK


def test_node_with_96_threads_answers_10000_tls_connections(secured):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster, query = secured.cluster, secured.dataset.queries[0]
    expected_ids = (
        cluster.connect().search("items", query, 10, timeout=TIMEOUT_SECONDS).ids.tolist()
    )
    cluster.kill("node0", signal.SIGTERM)
    cluster.start(threads_per_node=96)
    assert cluster.read_config()["node"]["threads"] == 96
    request = SearchRequest(index="items", query=query, k=10, timeout_us=TIMEOUT_SECONDS * 10**6)
    search_frame = encode_frame(REQUEST, request.SerializeToString(), SEARCH_METHOD)

    def check_answer(connection):
        with connection.makefile("rb") as stream:
            size, frame_type, code, *_ = FRAME_HEADER.unpack(stream.read(FRAME_HEADER.size))
            while frame_type == PONG:
                size, frame_type, code, *_ = FRAME_HEADER.unpack(stream.read(FRAME_HEADER.size))
            payload = stream.read(size)
        assert code == 0, payload
        assert SearchResponse.FromString(payload).ids == expected_ids

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(8) as pool:

        def open_connection(_):
            connection = stack.enter_context(
                connect_socket(secured.node["native_address"], secured.tls_context)
            )
            connection.sendall(encode_hello(TOKENS["query"]))
            return connection

        connections = []
        while len(connections) < 10_000:
            connections += pool.map(open_connection, range(2000))
            # The node closes a connection that is silent for a minute.
            for connection in connections:
                connection.sendall(encode_frame(PING))
        for batch in itertools.batched(connections, 500):
            for connection in batch:
                connection.sendall(search_frame)
            for connection in batch:
                check_answer(connection)


def test_python_client_reports_a_wrong_token(secured):
    for token in (None, "short", WRONG_TOKEN):
        client = flashvec.Client(
            secured.node["grpc_address"], token=token, tls_ca_file=secured.certificate_path
        )
        with client, pytest.raises(flashvec.UnauthenticatedError):
            client.search("items", secured.dataset.queries[0], k=10, timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("process", ["node", "controller"])
def test_metrics_have_the_expiry_times_of_the_certificates(secured, process):
    end_date = run_command("openssl", "x509", "-enddate", "-noout", "-in", secured.certificate_path)
    expected_time = ssl.cert_time_to_seconds(end_date.stdout.strip().removeprefix("notAfter="))
    address = getattr(secured, process)["http_address"]
    connection = http.client.HTTPSConnection(address, context=secured.tls_context)
    with contextlib.closing(connection):
        connection.request(
            "GET", "/metrics", headers={"Authorization": f"Bearer {TOKENS['query']}"}
        )
        lines = connection.getresponse().read().decode().splitlines()
    metrics = dict(line.rsplit(" ", 1) for line in lines)
    for file in ("tls_ca_file", "tls_certificate_file"):
        series = f'flashvec_certificate_expiry_timestamp_seconds{{file="{file}"}}'
        assert float(metrics[series]) == expected_time


def test_expired_certificate_is_named_in_the_log(secured, tmp_path):
    path = tmp_path / "expired.pem"
    validity = ["-not_before", "20200101000000Z", "-not_after", "20200102000000Z"]
    files = ["-key", secured.key_path, "-out", path]
    run_command("openssl", "req", "-x509", "-subj", "/CN=flashvec", *validity, *files)
    controller = secured.cluster.spawn("controller", f"--set=security.tls_certificate_file={path}")
    line = next(line for line in controller.stderr if "is not the leader" in line)
    assert "tls_certificate_file expired at 2020-01-02" in line


def test_tokens_rotate_with_one_restart_at_a_time(start_cluster, secured):
    new_tokens = {role: f"new-{token}" for role, token in TOKENS.items()}
    settings = {f"security.{role}_token": token for role, token in TOKENS.items()}
    # With one replica, a search needs a call between the nodes.
    cluster = start_cluster(nodes=2, workers=1, settings=settings | {"controller.replicas": 1})
    cluster.build("items", secured.dataset.base_path, k_range="1000:1000")
    paths = {
        name: cluster.directory / name / "config.toml" for name in ("controller0", "node0", "node1")
    }
    original_configs = {name: path.read_text() for name, path in paths.items()}

    def run_search(tokens):
        query = {"queries": secured.dataset.query_path, "k": 1000, "limit": 20}
        options = {
            "front_end": "grpc",
            "timeout_ms": 60_000,
            "output": cluster.directory / "a.jsonl",
        }
        setting = f"--set=security.query_token={tokens['query']}"
        return cluster.run("search", "items", setting, check=False, **query, **options)

    for own_tokens, accepted_tokens, client_tokens in [
        (TOKENS, new_tokens, TOKENS),
        (new_tokens, TOKENS, TOKENS),
        (new_tokens, new_tokens, new_tokens),
    ]:
        section = "\n[security]\n" + "".join(
            f'{role}_token = "{own_tokens[role]}"\n'
            f'accepted_{role}_tokens = ["{accepted_tokens[role]}"]\n'
            for role in TOKENS
        )
        # `cluster up` is a client too.
        shared_config = cluster.config_path.read_text()
        for role, token in TOKENS.items():
            shared_config = shared_config.replace(token, client_tokens[role])
        cluster.config_path.write_text(shared_config)
        for name, path in paths.items():
            path.write_text(original_configs[name] + section)
            cluster.kill(name, signal.SIGTERM)
            cluster.restart(name)
            assert section in path.read_text()
            wait_until(lambda tokens=client_tokens: run_search(tokens).returncode == 0)
    assert "UNAUTHENTICATED" in run_search(TOKENS).stderr


def test_text_of_an_input_forges_no_line_of_a_log_or_a_terminal(secured, tmp_path):
    cluster = secured.cluster
    path = tmp_path / "rows\nFORGED\x1b[2K.jsonl"
    path.write_text('{"id": 1, "note\\nFORGED\\u001b[2K": 1}\n')
    process = cluster.run("build", "forged", "--input", path, "--metric", "l2", check=False)
    texts = [process.stdout + process.stderr, cluster.run("builds").stdout]
    texts += [cluster.run("update", "items", "--input", path, check=False).stderr]
    texts += [cluster.read_log(log.parent.name) for log in cluster.directory.glob("*/log")]
    assert "FORGED" in texts[0]
    for text in texts:
        assert "\nFORGED" not in text
        assert "\x1b" not in text


def test_logs_status_and_command_lines_contain_no_secret(secured):
    cluster = secured.cluster
    exchange_frames(secured, encode_hello(WRONG_TOKEN))
    names = [path.parent.name for path in cluster.directory.glob("*/log")]
    texts = [cluster.read_log(name) for name in names]
    texts += [Path(f"/proc/{cluster.get_pid(name)}/cmdline").read_text() for name in names]
    texts += [cluster.run("status").stdout, cluster.run("--json", "status").stdout]
    key_line = secured.key_path.read_text().splitlines()[1]
    for secret in (*TOKENS.values(), WRONG_TOKEN, key_line):
        assert not any(secret in text for text in texts)
    for path in cluster.directory.rglob("*.toml"):
        if TOKENS["admin"] in path.read_text():
            assert path.stat().st_mode & 0o077 == 0, path
