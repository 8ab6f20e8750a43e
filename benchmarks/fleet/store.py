"""The object store: SeaweedFS without replication, and an S3 gateway on each host that uses it."""

import contextlib
import json
import shutil
import time
import urllib.error
import urllib.request
from typing import Any

from .host import Host, wait_for_listener, wait_until

BUCKET = "flashvec"
ACCESS_KEY = SECRET_KEY = "benchmark"
MASTER_PORT, VOLUME_PORT, FILER_PORT, GATEWAY_PORT = 5331, 5332, 5333, 5334
# Deleted objects take up space until their volume is compacted, which copies the rest of it.
VOLUME_SIZE_MB = 4096
MIN_COMPACTED_GARBAGE_SHARE = 0.4
WRITE_RETRY_COUNT = 10


def call_master(host: Host, path: str) -> Any:
    with urllib.request.urlopen(f"http://{host.controller}:{MASTER_PORT}/{path}") as response:
        return json.load(response)


def start_metadata_servers(host: Host) -> None:
    listener = [f"-ip={host.name}", f"-ip.bind={host.address}"]
    host.start_process("store-master", [
        "weed", "master", *listener, f"-port={MASTER_PORT}", "-mdir=master", "-peers=none",
        f"-volumeSizeLimitMB={VOLUME_SIZE_MB}", "-telemetry=false",
    ])  # fmt: skip
    host.start_process("store-filer", [
        "weed", "filer", *listener, f"-port={FILER_PORT}", f"-master={host.name}:{MASTER_PORT}",
        "-localSocket=filer.sock",
    ])  # fmt: skip
    # For the filer's change log.
    start_volume_server(host, collection="", volume_count=1)


def start_data_server(host: Host) -> None:
    free_volume_count = shutil.disk_usage(host.directory).free / (VOLUME_SIZE_MB << 20)
    start_volume_server(host, BUCKET, int(free_volume_count - (1 - MIN_COMPACTED_GARBAGE_SHARE)))


def start_volume_server(host: Host, collection: str, volume_count: int) -> None:
    """Creates all volumes in advance, because the master would spread them unevenly."""
    (host.directory / "volumes").mkdir(exist_ok=True)
    host.start_process("store-volume", [
        "weed", "volume", f"-ip={host.name}", f"-ip.bind={host.address}", f"-port={VOLUME_PORT}",
        f"-master={host.controller}:{MASTER_PORT}", "-dir=volumes", f"-max={volume_count}",
    ])  # fmt: skip

    def create_volumes() -> bool:
        missing_count = volume_count - len(list(host.directory.glob("volumes/*.dat")))
        if missing_count <= 0:
            return True
        query = f"collection={collection}&count={missing_count}&dataNode={host.name}:{VOLUME_PORT}"
        with contextlib.suppress(OSError):
            call_master(host, f"vol/grow?{query}")
        return False

    wait_until(create_volumes, "the master to create volumes")


def start_gateway(host: Host) -> None:
    credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
    identities = [
        {"name": "flashvec", "credentials": credentials, "actions": ["Admin"]},
        {"name": "anonymous", "actions": ["Admin"]},
    ]
    (host.directory / "s3.json").write_text(json.dumps({"identities": identities}))
    wait_for_listener(host.controller, FILER_PORT)
    host.start_process("store-gateway", [
        "weed", "s3", f"-ip.bind={host.address}", f"-port={GATEWAY_PORT}", "-port.iceberg=0",
        f"-filer={host.controller}:{FILER_PORT}", "-config=s3.json", "-localSocket=s3.sock",
    ])  # fmt: skip
    wait_for_listener(host.address, GATEWAY_PORT)
    if host.name == host.controller and not has_object(host, ""):
        write_object(host, "", b"")
    wait_until(lambda: has_object(host, ""), f"bucket {BUCKET}")


def get_endpoint(host: Host) -> str:
    return f"http://{host.address}:{GATEWAY_PORT}"


def get_url(host: Host, key: str) -> str:
    return f"{get_endpoint(host)}/{BUCKET}/{key}".rstrip("/")


def has_object(host: Host, key: str) -> bool:
    try:
        urllib.request.urlopen(urllib.request.Request(get_url(host, key), method="HEAD")).close()
    except urllib.error.HTTPError as error:
        if error.code != 404:
            raise
        return False
    return True


def write_object(host: Host, key: str, contents: bytes) -> None:
    headers = {"Content-Type": "application/octet-stream"}
    request = urllib.request.Request(get_url(host, key), contents, headers, method="PUT")
    # Writes fail for a moment while the master creates volumes.
    for _ in range(WRITE_RETRY_COUNT):
        with contextlib.suppress(OSError):
            urllib.request.urlopen(request).close()
            return
        time.sleep(1)
    urllib.request.urlopen(request).close()


def read_object(host: Host, key: str) -> bytes:
    """Waits until the object exists."""
    wait_until(lambda: has_object(host, key), f"object {key}")
    with urllib.request.urlopen(get_url(host, key)) as response:
        return bytes(response.read())


def measure_usage(host: Host) -> tuple[int, int]:
    """Returns the bytes of all objects, without and with deleted ones that are still on disk."""
    data_centers = call_master(host, "vol/status")["Volumes"]["DataCenters"]
    volumes = [
        volume
        for racks in data_centers.values()
        for servers in racks.values()
        for server_volumes in servers.values()
        for volume in server_volumes or []
    ]
    disk_bytes = sum(volume["Size"] for volume in volumes)
    return disk_bytes - sum(volume["DeletedByteCount"] for volume in volumes), disk_bytes


def compact_volumes(host: Host) -> None:
    call_master(host, f"vol/vacuum?garbageThreshold={MIN_COMPACTED_GARBAGE_SHARE}")
