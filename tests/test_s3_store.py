"""A cluster whose store and build input are in an S3 server with a private certificate."""

import signal
import socket
import subprocess

import pyarrow.fs
import pytest

from harness import create_certificate, generate_dataset, wait_until
from harness.command import ENVIRONMENT

ACCESS_KEY = "test-access-key"
SECRET_KEY = "test-secret-key"


@pytest.fixture
def s3_settings(tmp_path):
    """Runs MinIO with the empty bucket `bucket`, and returns the settings that reach it."""
    certificate, _ = create_certificate(tmp_path / "certificates")
    (tmp_path / "data/bucket").mkdir(parents=True)
    environment = ENVIRONMENT | {
        "MINIO_ROOT_USER": ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": SECRET_KEY,
        "MINIO_BROWSER": "off",
        "MINIO_CALLHOME_ENABLE": "off",
        "MINIO_UPDATE": "off",
    }
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
        options = ["--quiet", f"--address={address}", f"--certs-dir={certificate.parent}"]
        with subprocess.Popen(
            ["minio", "server", *options, tmp_path / "data"], env=environment
        ) as server:
            yield {
                "store.uri": "s3://bucket/store",
                "store.s3_endpoint": f"https://{address}",
                "store.s3_access_key": ACCESS_KEY,
                "store.s3_secret_key": SECRET_KEY,
                "store.s3_ca_file": str(certificate),
            }
            server.kill()


def try_upload(settings, source, destination):
    """Returns False while the server is starting."""
    filesystem = pyarrow.fs.S3FileSystem(
        access_key=ACCESS_KEY,
        secret_key=SECRET_KEY,
        region="us-east-1",
        endpoint_override=settings["store.s3_endpoint"],
        tls_ca_file_path=settings["store.s3_ca_file"],
    )
    try:
        with filesystem.open_output_stream(destination) as output:
            output.write(source.read_bytes())
    except OSError:
        return False
    return True


def test_commands_work_and_exit_cleanly(s3_settings, start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    dataset = generate_dataset(tmp_path / "dataset", 5000)
    wait_until(lambda: try_upload(s3_settings, dataset.base_path, "bucket/input/part0.fbin"))
    cluster = start_cluster(workers=0, settings=s3_settings)
    worker = cluster.spawn("worker", "--set=worker.threads=2")

    cluster.build("items", "s3://bucket/input/", k_range="100:200")
    assert cluster.run_json("verify", "items")["vector_count"] == 5000
    load = {"queries": dataset.query_path, "k": 100, "rate": 50, "duration_s": 1}
    assert cluster.run_json("bench", "items", timeout_ms=30_000, **load)["recall_mean"] > 0.5
    worker.send_signal(signal.SIGTERM)
    assert worker.wait(timeout=120) == 0

    other_authority, _ = create_certificate(tmp_path / "other")
    settings = [f"--set=store.s3_ca_file={other_authority}", "--set=store.s3_max_attempts=1"]
    error = cluster.run_failing("verify", "items", *settings)
    assert "UNAVAILABLE" in error
    assert SECRET_KEY not in error


def test_ambiguous_input_is_refused(s3_settings, start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    source = tmp_path / "row.json"
    source.write_text('{"v": [1, 2]}')
    wait_until(lambda: try_upload(s3_settings, source, "bucket/gap/a-0-of-2.jsonl"))
    for key in (
        "delta/_delta_log/0.json",
        "delta/day=1/a.jsonl",
        "iceberg/metadata/v1.metadata.json",
        "iceberg/data/a.jsonl",
        "spark/part-0.json",
        "spark/_temporary/0/part-1.json",
        "order/day=9/000000_0",
        "order/day=10/000000_0",
    ):
        assert try_upload(s3_settings, source, f"bucket/{key}")
    cluster = start_cluster(nodes=1, settings=s3_settings)
    for pattern, message in (
        ("gap", "1 of 2 parts"),
        ("delta/", "Delta Lake"),
        ("delta/day=1/*.jsonl", "Delta Lake"),
        ("iceberg/data/", "Iceberg"),
        ("spark/", "_temporary is uncommitted"),
        ("spark/part-*", "_temporary is uncommitted"),
        ("order", "--file-order"),
    ):
        uri = f"s3://bucket/{pattern}"
        assert message in cluster.run_failing("build", "items", input=uri, metric="l2")
