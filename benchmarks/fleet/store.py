"""A stand-in for S3 with no metadata server, replication or fsync.

Each client host has a gateway that hashes a key to the file server that holds it. Both are nginx.
"""

import getpass
import os
import re
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

from . import bucket_server
from .host import Host, wait_for_listener, wait_until

BUCKET = "flashvec"
ACCESS_KEY = SECRET_KEY = "benchmark"
SERVER_PORT, BUCKET_PORT, GATEWAY_PORT = 5331, 5332, 5333
FIND_TIMEOUT_S = 5
# Of the objects that the benchmark writes, so that a build accepts a restored input.
MODIFICATION_TIME = "Thu, 01 Jan 2026 00:00:00 GMT"
NGINX_CONFIG = """
daemon off;
user {{user}};
pid {{name}}.lock;
error_log stderr;
worker_processes {{process_count}};
worker_rlimit_nofile 16384;
events { worker_connections 8192; }
http {
  access_log off;
  log_not_found off;
  sendfile on;
  tcp_nopush on;
  keepalive_requests 1000000;
  keepalive_timeout 1h;
  client_max_body_size 0;
  client_body_buffer_size 256k;
  {{temporary_paths}}
  {{role}}
}
"""


def start_nginx(host: Host, name: str, process_count: int) -> None:
    values = {
        "name": name,
        "user": getpass.getuser(),
        "process_count": process_count,
        "address": host.address,
        "server_port": SERVER_PORT,
        "bucket_port": BUCKET_PORT,
        "gateway_port": GATEWAY_PORT,
        "servers": "".join(f"server {server}:{SERVER_PORT} max_fails=0;" for server in host.stores),
        "temporary_paths": "".join(
            f"{module}_temp_path {name}.tmp;"
            for module in ("client_body", "proxy", "fastcgi", "scgi", "uwsgi")
        ),
    }
    template = NGINX_CONFIG.replace(
        "{{role}}", Path(__file__).with_name(f"{name}.conf").read_text()
    )
    config_path = host.directory / f"{name}.conf"
    config_path.write_text(re.sub(r"{{(\w+)}}", lambda match: str(values[match[1]]), template))
    host.start_process(name, ["nginx", "-p", host.directory, "-c", config_path, "-e", "stderr"])


def start_server(host: Host) -> None:
    (host.directory / bucket_server.ROOT_DIRECTORY).mkdir(exist_ok=True)
    host.start_process(
        "store_bucket",
        [sys.executable, bucket_server.__file__, host.address, BUCKET_PORT, *host.stores],
    )
    # A process blocks while it reads from the disk.
    start_nginx(host, "store_server", process_count=4)


def start_gateway(host: Host) -> None:
    start_nginx(host, "store_gateway", process_count=(len(os.sched_getaffinity(0)) + 1) // 2)
    wait_for_listener(host.address, GATEWAY_PORT)
    for server in host.stores:
        wait_for_listener(server, SERVER_PORT)
        wait_for_listener(server, BUCKET_PORT)


def get_endpoint(host: Host) -> str:
    return f"http://{host.address}:{GATEWAY_PORT}"


def get_url(host: Host, key: str) -> str:
    return f"{get_endpoint(host)}/{BUCKET}/{key}"


def has_object(host: Host, key: str) -> bool:
    try:
        urllib.request.urlopen(urllib.request.Request(get_url(host, key), method="HEAD")).close()
    except urllib.error.HTTPError as error:
        if error.code != 404:
            raise
        return False
    return True


def write_object(host: Host, key: str, contents: bytes) -> None:
    headers = {"Date": MODIFICATION_TIME}
    request = urllib.request.Request(get_url(host, key), contents, headers, method="PUT")
    urllib.request.urlopen(request).close()


def write_object_if_absent(host: Host, key: str, contents: bytes) -> None:
    headers = {"If-None-Match": "*"}
    request = urllib.request.Request(get_url(host, key), contents, headers, method="PUT")
    try:
        urllib.request.urlopen(request).close()
    except urllib.error.HTTPError as error:
        if error.code != 412:
            raise


def find_object(host: Host, key: str, deadline: float) -> bytes | None:
    """Returns None if the object is missing or unreachable until `deadline`, a monotonic time."""
    while True:
        try:
            with urllib.request.urlopen(get_url(host, key), timeout=FIND_TIMEOUT_S) as response:
                return bytes(response.read())
        except OSError:
            if time.monotonic() > deadline:
                return None
            time.sleep(0.1)


def read_object(host: Host, key: str) -> bytes:
    """Waits until the object exists."""
    wait_until(lambda: has_object(host, key), f"object {key}")
    with urllib.request.urlopen(get_url(host, key)) as response:
        return bytes(response.read())


def measure_usage(host: Host) -> list[int]:
    """Returns the bytes of each server's objects and unfinished uploads."""
    return bucket_server.call_hosts(host.stores, BUCKET_PORT, "sum_file_sizes", "")
