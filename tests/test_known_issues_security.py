"""Open bugs of TLS and the listeners' limits; see the README."""

import contextlib
import socket
import ssl
import struct

import pytest

import flashvec
from harness import create_certificate

TOKENS = {role: f"{role}-secret-5f1c9a7e3b" for role in ("query", "admin", "cluster")}
FRAME_HEADER = struct.Struct("<IBBHQI")
HELLO, REQUEST, PONG, REJECT = 1, 2, 6, 7
UNSUPPORTED_KEY = pytest.mark.xfail(
    reason="only some builds of grpcio accept the key type",
    raises=flashvec.FlashvecError,
    strict=False,
)


def create_security_settings(directory, **certificate_options):
    certificate_path, key_path = create_certificate(directory, **certificate_options)
    return {f"security.{role}_token": token for role, token in TOKENS.items()} | {
        "security.tls_ca_file": certificate_path,
        "security.tls_certificate_file": certificate_path,
        "security.tls_key_file": key_path,
    }


@pytest.mark.parametrize(
    "key_type",
    [
        "rsa:2048",
        pytest.param("ed25519", marks=UNSUPPORTED_KEY),
        pytest.param("ec -pkeyopt ec_paramgen_curve:P-521", marks=UNSUPPORTED_KEY),
    ],
)
def test_admin_client_connects_with_every_key_type(start_cluster, tmp_path, key_type):
    cluster = start_cluster(nodes=1, settings=create_security_settings(tmp_path, key_type=key_type))
    cluster.run("status")
    with flashvec.AdminClient.from_config(cluster.config_path) as admin:
        assert not admin.list_builds()


def receive_frame_type(stream):
    payload_size, frame_type, *_ = FRAME_HEADER.unpack(stream.read(FRAME_HEADER.size))
    stream.read(payload_size)
    return frame_type


@pytest.mark.xfail(reason="each role has its own limit", raises=AssertionError, strict=True)
def test_incomplete_requests_of_all_tokens_share_one_limit(start_cluster, tmp_path):
    settings = create_security_settings(tmp_path)
    cluster = start_cluster(nodes=1, settings=settings)
    host, port = cluster.read_config("node0")["node"]["native_address"].rsplit(":", 1)
    tls_context = ssl.create_default_context(cafile=settings["security.tls_ca_file"])
    request_size = 15 << 20
    with contextlib.ExitStack() as stack:
        streams = []
        for role in ("query", "admin") * 8:
            connection = tls_context.wrap_socket(
                socket.create_connection((host, int(port)), timeout=60), server_hostname=host
            )
            stream = stack.enter_context(stack.enter_context(connection).makefile("rwb"))
            hello = b"flashvec/1 " + TOKENS[role].encode()
            stream.write(FRAME_HEADER.pack(len(hello), HELLO, 0, 0, 0, 0) + hello)
            stream.flush()
            assert receive_frame_type(stream) == PONG
            stream.write(FRAME_HEADER.pack(request_size + 1, REQUEST, 0, 1, 1, 0))
            stream.write(bytes(request_size))
            stream.flush()
            streams.append(stream)
        for stream in streams:
            with contextlib.suppress(OSError):
                stream.write(b"\0")
                stream.flush()
        assert REJECT in [receive_frame_type(stream) for stream in streams]
