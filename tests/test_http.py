"""HTTP and JSON on a cluster with TLS and tokens, compared with the Python client."""

import contextlib
import datetime
import http.client
import json
import re
import socket
import ssl
import threading
import types
import urllib.error
import urllib.request

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import create_certificate, run_command, wait_until

TOKENS = {role: role * 4 for role in ("query", "write", "admin", "cluster")}
ROW_COUNT = 8000
# As float64, most of these ids would be rounded.
FIRST_IDS = {"items": 2**64 - 2 * ROW_COUNT, "signed": -(2**63)}
VECTORS = np.random.default_rng(1).normal(size=(ROW_COUNT, 8)).astype(np.float32)
QUERY = VECTORS[0].tolist()
SEARCH = {"query": QUERY, "k": 5, "timeout_us": 60_000_000}
ATTRIBUTES = {
    "price": 1,
    "bid": 0.5,
    "title": 'a "b"\n',
    "active": True,
    "day": datetime.date(2030, 1, 31),
    "countries": ["us", "mx"],
}


@pytest.fixture(scope="module")
def server(start_module_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("http")
    certificate_path, key_path = create_certificate(directory)
    settings = {f"security.{role}_token": token for role, token in TOKENS.items()} | {
        "security.tls_ca_file": certificate_path,
        "security.tls_certificate_file": certificate_path,
        "security.tls_key_file": key_path,
    }
    cluster = start_module_cluster(settings=settings)
    for index, first_id in FIRST_IDS.items():
        id_type = pa.int64() if first_id < 0 else pa.uint64()
        columns = {name: [value] * ROW_COUNT for name, value in ATTRIBUTES.items()} | {
            "id": pa.array(range(first_id, first_id + ROW_COUNT), id_type),
            "embedding": VECTORS.tolist(),
            "price": np.arange(ROW_COUNT) % 10,
        }
        pq.write_table(pa.table(columns), directory / f"{index}.parquet")
        cluster.build(
            index,
            directory / f"{index}.parquet",
            k_range=f"1:{ROW_COUNT}",
            encoding="raw",
            attribute_columns=",".join(ATTRIBUTES),
        )
    return types.SimpleNamespace(
        client=cluster.connect(),
        node=cluster.read_config("node0")["node"],
        controller_address=cluster.read_config()["cluster"]["controllers"][0],
        certificate_path=certificate_path,
        tls_context=ssl.create_default_context(cafile=certificate_path),
    )


@pytest.fixture(params=["1.1", "2"])
def call(server, request):
    """Returns the status and the body of a request of curl, with each version of HTTP."""

    def run_curl(path, body=None, token=TOKENS["query"], options=(), listener="http_address"):
        command = ["curl", "--silent", "--noproxy", "*", "--cacert", server.certificate_path]
        command += [f"--http{request.param}", "--write-out", "%{http_version} %{http_code}"]
        command += ["--header", f"Authorization: Bearer {token}"] if token else []
        command += [] if body is None else ["--data-binary", "@-"]
        path = path if path.startswith("/") else f"/v1/indexes/{path}"
        text = body if isinstance(body, str) else json.dumps(body)
        url = f"https://{server.node[listener]}{path}"
        output = run_command(*command, *options, url, input=text, check=False).stdout
        content, _, trailer = output.rpartition("\n")
        version, status = trailer.split()
        assert version == request.param
        return int(status), json.loads(content) if content.startswith("{") else content

    return run_curl


@pytest.mark.parametrize("index", FIRST_IDS)
@pytest.mark.parametrize("k", [5, ROW_COUNT - 2])
def test_search_returns_the_answer_of_the_client(server, call, index, k):
    excluded_ids = [FIRST_IDS[index], FIRST_IDS[index] + 1]
    expected = server.client.search(index, QUERY, k, exclude_ids=excluded_ids, timeout=60)
    request = SEARCH | {"k": k, "excludeIds": [excluded_ids[0], str(excluded_ids[1])]}
    status, answer = call(f"{index}/search", request)
    assert status == 200, answer
    assert answer["ids"] == [str(row_id) for row_id in expected.ids.tolist()]
    assert np.array_equal(np.float32(answer["distances"]), expected.distances)
    assert answer["version"] == str(expected.version)


@pytest.mark.parametrize("listener", ["native_address", "grpc_address"])
def test_search_takes_a_matrix_and_a_filter_on_every_port(server, call, listener):
    options = {
        "filter": {"$or": [{"price": {"$in": [3, 4]}}, {"$not": {"day": {"$gt": "2030-01-01"}}}]},
        "return_attributes": ["price"],
        "priority": "batch",
    }
    expected = server.client.search("items", VECTORS[:3], 5, timeout=60, **options)
    request = SEARCH | options | {"query": VECTORS[:3].tolist()}
    _, answer = call("items/search", request, listener=listener)
    assert [int(row_id) for row_id in answer["ids"]] == expected.ids.tolist()
    assert answer["attributes"] == {"price": expected.attributes["price"].tolist()}


@pytest.mark.parametrize("index", FIRST_IDS)
def test_writes_keep_ids_and_attributes(call, index):
    ids = [str(FIRST_IDS[index] + ROW_COUNT + row) for row in range(2)]
    vectors = [[100.0] * 8, [101.0] * 8]
    attributes = {
        "price": [None, 2**62 + 1],
        "bid": [1, 0.1],
        "title": ['é "\\\n', None],
        "active": [None, False],
        "day": ["2031-02-03", None],
        "countries": [[], ["de", "fr"]],
    }

    def write_and_search(method, **request):
        status, result = call(f"{index}/{method}", request | {"ids": ids}, TOKENS["write"])
        assert status == 200, result
        assert call(f"{index}/get_revision", "") == (200, result)
        options = {"min_revision": result["revision"], "return_attributes": list(attributes)}
        return call(f"{index}/search", SEARCH | options | {"query": vectors[0], "k": 2})[1]

    answer = write_and_search("upsert", vectors=vectors, attributes=attributes)
    # JavaScript would round this number.
    attributes["price"] = [None, str(2**62 + 1)]
    assert (answer["ids"], answer["attributes"]) == (ids, attributes)
    _, rows = call(f"{index}/get", {"ids": ids, "min_revision": answer["revision"]})
    assert (rows["found"], rows["vectors"], rows["attributes"]) == ([True] * 2, vectors, attributes)
    continuation = {"ids": ids, "revision": rows["revision"]}
    answer = write_and_search("update", attributes={"price": [7, None]})
    assert answer["attributes"] == attributes | {"price": [7, None]}
    assert call(f"{index}/get", continuation | {"version": rows["version"]})[1] == rows
    assert call(f"{index}/get", continuation)[1]["code"] == "INVALID_ARGUMENT"
    assert call(f"{index}/get", continuation | {"version": 99})[1]["code"] == "ABORTED"
    assert not set(write_and_search("delete")["ids"]) & set(ids)


@pytest.mark.parametrize(
    ("path", "body", "expected_status", "expected_text"),
    [
        ("items/search", "{", 400, "not valid JSON"),
        ("items/search", "[" * 100_000, 400, "not valid JSON"),
        ("items/search", '{"k": 1, "k": 2}', 400, "repeats the key 'k'"),
        ("items/search", SEARCH | {"timeoutUs": 1}, 400, "repeats a field"),
        ("items/search", SEARCH | {"filtre": {}}, 400, "'filtre' is no field"),
        ("items/search", SEARCH | {"index": "signed"}, 400, "index differs"),
        ("items/search", SEARCH | {"k": -1}, 400, "k: a value is -1"),
        ("items/search", SEARCH | {"exclude_ids": [1.8e19]}, 400, "exclude_ids: a value"),
        ("items/search", SEARCH | {"query": [QUERY, QUERY[1:]]}, 400, "row 1: it has 7 values"),
        ("items/search", SEARCH | {"query": [1e300] * 8}, 400, "query"),
        ("items/search", SEARCH | {"query": [0.5] * 200_000}, 400, "dimension 200000"),
        ("items/search", SEARCH | {"filter": {"price": {"$like": 1}}}, 400, "'$like'"),
        ("items/search", SEARCH | {"filter": {"$or": [{}] * 50_000}}, 400, "limit"),
        ("items/search?k=5", SEARCH, 400, "JSON body"),
        ("items/delete", {"ids": [-1, 2**63]}, 400, "both negative"),
        ("items/update", {"ids": [1, 2], "attributes": {"price": [1, "2"]}}, 400, "row 0"),
        ("absent/search", SEARCH, 404, "absent"),
        ("items/find", SEARCH, 404, "search, "),
        ("items/search", None, 405, "POST"),
        ("items/search", " " * (17 << 20), 413, "16777216 bytes"),
    ],
    ids=lambda value: str(value)[-24:],
)
def test_invalid_requests_get_an_error(call, path, body, expected_status, expected_text):
    status, error = call(path, body, TOKENS["write"])
    assert (status, error["is_retryable"]) == (expected_status, False), error
    assert expected_text in error["message"]


def test_body_with_too_many_values_is_refused_by_the_name_of_its_field(call):
    status, error = call("items/search", SEARCH | {"exclude_ids": [0] * 4_000_000})
    assert status == 400
    assert "exclude_ids" in error["message"]


def test_write_error_states_its_outcome(call):
    status, error = call("items/delete", {"ids": [1, 1], "request_id": "a"}, TOKENS["write"])
    assert (status, error["is_outcome_unknown"]) == (400, False)
    status, error = call("items/delete", {"ids": [1], "timeout_us": 1}, TOKENS["write"])
    assert (status, error["is_outcome_unknown"]) == (504, True)


def test_no_refused_http2_request_has_status_200(server, tmp_path):
    (tmp_path / "body").write_text('{"ids": [1]}')
    # One connection exceeds the limit for calls without a token, and a controller has no HTTP API.
    for address, expected_statuses in (
        (server.node["grpc_address"], {"401", "429"}),
        (server.controller_address, {"501"}),
    ):
        url = f"https://{address}/v1/indexes/items/delete"
        options = ["--verbose", "--no-verify-peer", "--multiply=80", f"--data={tmp_path}/body"]
        output = run_command("nghttp", *options, url, check=False).stdout
        statuses = re.findall(r":status: (\d+)", output)
        assert len(statuses) == 80
        assert set(statuses) <= expected_statuses


def test_enum_takes_its_number(call):
    assert call("items/search", SEARCH | {"priority": 2})[0] == http.client.OK
    assert call("items/search", SEARCH | {"priority": 99})[0] == http.client.BAD_REQUEST


def test_timeout_is_retryable(call):
    status, error = call("items/search", SEARCH | {"timeout_us": 1})
    assert status in (429, 504)
    assert error["is_retryable"]


def test_only_the_probes_need_no_token(call):
    assert call("/healthz", token=None) == call("/readyz", token=None) == (200, "ok")
    for token in (None, "x" * 16):
        assert call("items/search", SEARCH, token)[0] == call("/metrics", token=token)[0] == 401
    for method in ("upsert", "update", "delete"):
        for role in ("query", "admin"):
            status, error = call(f"items/{method}", {"ids": [1]}, TOKENS[role])
            assert (status, error["code"]) == (403, "PERMISSION_DENIED")


def test_one_connection_answers_chunked_and_pipelined_requests(server):
    body = json.dumps(SEARCH)
    start = f"POST /v1/indexes/items/search HTTP/1.1\r\nAuthorization: Bearer {TOKENS['query']}\r\n"
    chunks = "".join(f"{len(part):x}\r\n{part}\r\n" for part in (body[:9], body[9:], ""))
    requests = [
        f"{start}Transfer-Encoding: chunked\r\n\r\n{chunks}",
        f"{start}Expect: 100-continue\r\nContent-Length: {len(body)}\r\n\r\n{body}",
        f"{start}Content-Length: 2\r\n\r\n{{}}",
        f"{start}Content-Length: 1\r\nContent-Length: 2\r\n\r\n{{}}",
        f"{start}Content-Length: {len(body)}\r\n\r\n{body}",
    ]
    stream = "".join(requests).encode()
    host, port = server.node["http_address"].split(":")
    for part_size in (1, len(stream)):
        plain_connection = socket.create_connection((host, port), timeout=60)
        with server.tls_context.wrap_socket(plain_connection, server_hostname=host) as connection:
            for offset in range(0, len(stream), part_size):
                connection.sendall(stream[offset : offset + part_size])
            responses = b"".join(iter(lambda: connection.recv(65536), b"")).split(b"HTTP/1.1 ")
        statuses = [int(text[:3]) for text in responses if text[:3].isdigit()]
        # The ambiguous length ends the connection.
        assert statuses == [200, 100, 200, 400, 400]


def format_search(target="/v1/indexes/items/search"):
    body = json.dumps(SEARCH)
    headers = f"Authorization: Bearer {TOKENS['query']}\r\nContent-Length: {len(body)}"
    return f"POST {target} HTTP/1.1\r\n{headers}\r\n\r\n{body}"


@pytest.mark.parametrize(
    "requests",
    [
        [format_search()],
        [format_search()] * 2000,
        [format_search() + "\r\n", format_search()],
        [format_search("https://localhost:1/v1/indexes/%69tems/search")],
    ],
    ids=["single", "pipelined", "empty_line", "absolute_form"],
)
def test_client_that_half_closes_gets_every_response(server, requests):
    host, port = server.node["http_address"].split(":")
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = server.tls_context.wrap_bio(incoming, outgoing, server_hostname=host)
    with socket.create_connection((host, port), timeout=60) as connection:
        while session.version() is None:
            try:
                session.do_handshake()
            except ssl.SSLWantReadError:
                connection.sendall(outgoing.read())
                incoming.write(connection.recv(65536))
        session.write("".join(requests).encode())

        def send_requests():
            connection.sendall(outgoing.read())
            connection.shutdown(socket.SHUT_WR)

        sender = threading.Thread(target=send_requests)
        sender.start()
        incoming.write(b"".join(iter(lambda: connection.recv(65536), b"")))
        sender.join()
    responses = bytearray()
    with contextlib.suppress(ssl.SSLWantReadError):
        while True:
            responses += session.read(65536)
    assert responses.count(b"HTTP/1.1 200 ") == len(requests)


def test_readiness_and_web_pages_on_a_cluster_without_tokens(start_cluster):
    cluster = start_cluster(nodes=3, workers=0)
    address = cluster.read_config("node0")["node"]["http_address"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def get_status(path, **options):
        try:
            request = urllib.request.Request(f"http://{address}{path}", **options)
            with opener.open(request, timeout=60) as response:
                return response.status
        except urllib.error.HTTPError as error:
            with contextlib.closing(error):
                return error.code

    wait_until(lambda: get_status("/readyz", method="HEAD") == http.client.OK)
    assert get_status("/v1/indexes/items/delete", data=b'{"ids": [1]}') == 404
    origin = {"Origin": "https://example.invalid"}
    assert get_status("/v1/indexes/items/delete", data=b'{"ids": [1]}', headers=origin) == 403
    # Alone, the node cannot renew its serving lease.
    for name in ("node1", "node2", "controller0", "etcd0"):
        cluster.kill(name)
    wait_until(lambda: get_status("/readyz") == http.client.SERVICE_UNAVAILABLE)
    assert get_status("/healthz") == http.client.OK
