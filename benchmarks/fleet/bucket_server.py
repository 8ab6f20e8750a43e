"""The S3 operations that nginx lacks: listing, bulk deletion, conditional and multipart uploads.

Usage: bucket_server.py ADDRESS PORT HOST...

A listing has one page, whatever its length. Requests are not authenticated.
"""

import json
import os
import shutil
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.etree import ElementTree
from xml.sax.saxutils import escape

ROOT_DIRECTORY = Path("objects")


def get_path(name: str) -> Path:
    """Resolves `name`, a bucket and a key, inside ROOT_DIRECTORY."""
    return ROOT_DIRECTORY / os.path.normpath(f"/{name}").lstrip("/")


def list_files(prefix: str) -> list[tuple[str, int, float]]:
    """Returns the name, size and modification time of this host's objects with `prefix`."""
    files = []
    for directory, _, file_names in os.walk(get_path(prefix.rpartition("/")[0])):
        for file_name in file_names:
            try:
                status = os.stat(f"{directory}/{file_name}")
            except FileNotFoundError:
                continue
            name = f"{directory}/{file_name}".removeprefix(f"{ROOT_DIRECTORY}/")
            if name.startswith(prefix):
                files.append((name, status.st_size, status.st_mtime))
    return files


def sum_file_sizes(prefix: str) -> int:
    return sum(size for _, size, _ in list_files(prefix))


def delete_files(names: list[str]) -> None:
    for name in names:
        get_path(name).unlink(missing_ok=True)


HOST_OPERATIONS: dict[str, Any] = {
    operation.__name__: operation for operation in (list_files, sum_file_sizes, delete_files)
}


def call_hosts(hosts: list[str], port: int, operation_name: str, argument: object) -> list[Any]:
    """Runs one of HOST_OPERATIONS on each of `hosts`."""

    def call_host(host: str) -> Any:
        url = f"http://{host}:{port}/?operation={operation_name}"
        with urllib.request.urlopen(url, json.dumps(argument).encode()) as response:
            return json.load(response)

    with ThreadPoolExecutor(16) as executor:
        return list(executor.map(call_host, hosts))


def format_listing(files: list[tuple[str, int, float]], prefix: str, delimiter: str) -> str:
    entries = {}
    for name, size, modification_time in sorted(files):
        key = name.partition("/")[2]
        if delimiter and (end := key.find(delimiter, len(prefix))) >= 0:
            key = key[: end + len(delimiter)]
            entries[key] = f"<CommonPrefixes><Prefix>{escape(key)}</Prefix></CommonPrefixes>"
        else:
            timestamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(modification_time))
            entries[key] = (
                f"<Contents><Key>{escape(key)}</Key><Size>{size}</Size>"
                f"<LastModified>{timestamp}</LastModified></Contents>"
            )
    return (
        f"<ListBucketResult><IsTruncated>false</IsTruncated><KeyCount>{len(entries)}</KeyCount>"
        f"{''.join(entries.values())}</ListBucketResult>"
    )


def join_parts(upload_directory: Path, path: Path) -> None:
    first_part, *other_parts = sorted(upload_directory.iterdir(), key=lambda part: int(part.name))
    with open(first_part, "ab") as output:
        for part in other_parts:
            with open(part, "rb") as source:
                shutil.copyfileobj(source, output, 1 << 18)
    path.parent.mkdir(parents=True, exist_ok=True)
    first_part.replace(path)


def create_file_if_absent(path: Path, contents: bytes) -> bool:
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=ROOT_DIRECTORY, buffering=0) as file:
        file.write(contents)
        try:
            os.link(file.name, path)
        except FileExistsError:
            return False
    return True


class BucketServer(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, address: str, port: int, hosts: list[str]) -> None:
        super().__init__((address, port), RequestHandler)
        self.hosts = hosts


class RequestHandler(BaseHTTPRequestHandler):
    server: BucketServer

    def create_response(self, body: bytes) -> str:
        url = urlsplit(self.path)
        name, query = unquote(url.path).strip("/"), dict(parse_qsl(url.query, True))
        hosts, port = self.server.hosts, self.server.server_port
        if "operation" in query:
            return json.dumps(HOST_OPERATIONS[query["operation"]](json.loads(body)))
        if "uploadId" in query:
            upload_directory = get_path(f"uploads/{query['uploadId']}")
            if self.command == "POST":
                join_parts(upload_directory, get_path(name))
            shutil.rmtree(upload_directory, ignore_errors=True)
            return "<CompleteMultipartUploadResult/>"
        if "delete" in query:
            keys = ElementTree.fromstring(body).iterfind(".//{*}Key")
            call_hosts(hosts, port, "delete_files", [f"{name}/{key.text}" for key in keys])
            return "<DeleteResult/>"
        if "list-type" in query:
            prefix = query.get("prefix", "")
            listings = call_hosts(hosts, port, "list_files", f"{name}/{prefix}")
            start_name = f"{name}/{query.get('start-after', '')}"
            files = [file for listing in listings for file in listing if file[0] > start_name]
            return format_listing(files, prefix, query.get("delimiter", ""))
        return ""

    def read_body(self) -> bytes:
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def write_response(self, status_code: int, text: str) -> None:
        response = text.encode()
        self.send_response_only(status_code)
        self.send_header("Content-Length", str(len(response)))
        self.end_headers()
        self.wfile.write(response)

    def handle_request(self) -> None:
        self.write_response(200, self.create_response(self.read_body()))

    def do_PUT(self) -> None:
        """nginx forwards only uploads with If-None-Match."""
        is_created = create_file_if_absent(get_path(unquote(self.path)), self.read_body())
        self.write_response(200 if is_created else 412, "")

    do_GET = do_HEAD = do_POST = do_DELETE = handle_request  # noqa: N815


if __name__ == "__main__":
    BucketServer(sys.argv[1], int(sys.argv[2]), sys.argv[3:]).serve_forever()
