"""An S3 server on loopback."""

import contextlib
import http.client
import os
import socket
import ssl
import subprocess

import pyarrow.fs

from harness.certificate import create_certificate
from harness.command import ENVIRONMENT, wait_until

ACCESS_KEY = "test-access-key"
SECRET_KEY = "test-secret-key"
MINIO_ENVIRONMENT = {
    "MINIO_ROOT_USER": ACCESS_KEY,
    "MINIO_ROOT_PASSWORD": SECRET_KEY,
    "MINIO_BROWSER": "off",
    "MINIO_CALLHOME_ENABLE": "off",
    "MINIO_DOMAIN": "localhost",
    "MINIO_UPDATE": "off",
}


def open_bucket(endpoint, prefix, **options):
    """Returns a pyarrow file system with the objects below `prefix`."""
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    filesystem = pyarrow.fs.S3FileSystem(
        access_key=ACCESS_KEY,
        secret_key=SECRET_KEY,
        region="us-east-1",
        endpoint_override=endpoint,
        **options,
    )
    return pyarrow.fs.SubTreeFileSystem(f"bucket/{prefix}", filesystem)


def is_ready(connection):
    with contextlib.suppress(OSError), contextlib.closing(connection):
        connection.request("GET", "/minio/health/cluster")
        return connection.getresponse().status == 200
    return False


@contextlib.contextmanager
def run_minio(directory, *, uses_tls=False):
    """Runs MinIO with the empty bucket `bucket`, and yields the settings that reach it."""
    (directory / "data/bucket").mkdir(parents=True)
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
        settings = {
            "store.uri": "s3://bucket/store",
            "store.s3_endpoint": f"{'https' if uses_tls else 'http'}://{address}",
            "store.s3_access_key": ACCESS_KEY,
            "store.s3_secret_key": SECRET_KEY,
        }
        if uses_tls:
            certificate_path, _ = create_certificate(directory / "certificates")
            settings["store.s3_ca_file"] = str(certificate_path)
            context = ssl.create_default_context(cafile=certificate_path)
            connection = http.client.HTTPSConnection(address, context=context)
        else:
            connection = http.client.HTTPConnection(address)
        options = ["--quiet", f"--address={address}", f"--certs-dir={directory / 'certificates'}"]
        command = ["minio", "server", *options, directory / "data"]
        with subprocess.Popen(command, env=ENVIRONMENT | MINIO_ENVIRONMENT) as server:
            try:
                wait_until(lambda: is_ready(connection))
                yield settings
            finally:
                server.kill()
