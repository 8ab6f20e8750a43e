"""An HTTPS proxy on loopback that answers selected S3 requests with an error."""

import contextlib
import http.client
import http.server
import ssl
import threading


class S3Proxy(http.server.ThreadingHTTPServer):
    """A context manager. It shares the files in `certificate_directory` with the backend.

    `check_request` takes the request handler, and returns None to forward the request, or the HTTP
    status and the S3 error code to answer with.
    """

    request_queue_size = 128

    def __init__(self, backend_endpoint, certificate_directory):
        super().__init__(("127.0.0.1", 0), _RequestHandler)
        self.check_request = lambda request: None
        self.endpoint = f"https://127.0.0.1:{self.server_port}"
        self.backend_address = backend_endpoint.removeprefix("https://")
        certificate_path = certificate_directory / "public.crt"
        self.backend_context = ssl.create_default_context(cafile=certificate_path)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificate_path, certificate_directory / "private.key")
        self.socket = context.wrap_socket(
            self.socket, server_side=True, do_handshake_on_connect=False
        )
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *exception):
        self.shutdown()
        self.server_close()


class _RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self):
        # The body has an unknown length with the chunked encoding.
        self.close_connection = "Transfer-Encoding" in self.headers
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if error := self.server.check_request(self):
            status, code = error
            body = f"<Error><Code>{code}</Code><Message>{'x' * 200}</Message></Error>".encode()
            headers = {"Content-Type": "application/xml"}
        else:
            status, headers, body = self.forward_request(body)
        headers.pop("Transfer-Encoding", None)
        headers.setdefault("Content-Length", len(body))
        self.send_response_only(status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def forward_request(self, body):
        backend = http.client.HTTPSConnection(
            self.server.backend_address, context=self.server.backend_context
        )
        with contextlib.closing(backend):
            backend.request(self.command, self.path, body or None, dict(self.headers))
            response = backend.getresponse()
            return response.status, dict(response.getheaders()), response.read()

    do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = handle_request  # noqa: N815
