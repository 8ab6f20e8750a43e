"""A cluster whose store and build input are in an S3 server with a private certificate."""

import base64
import collections
import hashlib
import signal

import pyarrow.fs
import pytest

from harness import create_certificate, generate_dataset, wait_until
from harness.cluster import format_settings
from harness.command import make_command, run_command
from harness.minio import ACCESS_KEY, SECRET_KEY, run_minio
from harness.s3_proxy import S3Proxy


@pytest.fixture
def s3_settings(tmp_path):
    with run_minio(tmp_path, uses_tls=True) as settings:
        yield settings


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


@pytest.fixture
def proxy(s3_settings, tmp_path, monkeypatch):
    """An S3Proxy in front of MinIO, whose bucket has 1,000 vectors under input/."""
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    dataset = generate_dataset(tmp_path / "dataset", 1000)
    wait_until(lambda: try_upload(s3_settings, dataset.base_path, "bucket/input/part0.fbin"))
    with S3Proxy(s3_settings["store.s3_endpoint"], tmp_path / "certificates") as proxy:
        yield proxy


def test_service_that_requires_virtual_hosts_plain_uploads_and_md5(
    s3_settings, proxy, start_cluster
):
    accepted_paths, refused_paths = [], []

    def check_request(request):
        is_valid = (
            request.headers["Host"].startswith("bucket.localhost:")
            and "aws-chunked" not in request.headers.get("Content-Encoding", "")
            and not any(name.lower().startswith("x-amz-checksum-crc") for name in request.headers)
            and ("?delete" not in request.path or "Content-MD5" in request.headers)
        )
        (accepted_paths if is_valid else refused_paths).append(request.path)
        return None if is_valid else (400, "InvalidRequest")

    proxy.check_request = check_request
    settings = {
        "store.s3_endpoint": f"https://localhost:{proxy.server_port}",
        "store.s3_addressing": "virtual_host",
    }
    cluster = start_cluster(nodes=1, settings=s3_settings | settings)
    cluster.build("items", "s3://bucket/input/", k_range="10:20")
    cluster.run("drop", "items")
    wait_until(lambda: refused_paths or any("?delete" in path for path in accepted_paths))
    assert refused_paths == []


@pytest.fixture(scope="module")
def served_cluster(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(nodes=1, workers=1)
    dataset = generate_dataset(tmp_path_factory.mktemp("dataset"), 1000)
    cluster.build("items", dataset.base_path, k_range="10:20")
    return cluster


@pytest.mark.parametrize("source", ["static", "environment", "profile"])
def test_temporary_credentials_are_sent(s3_settings, proxy, served_cluster, tmp_path, source):
    credentials = {
        "access_key_id": "temporary-key",
        "secret_access_key": "secret",
        "session_token": "token",
    }
    settings = {
        "store.uri": "s3://bucket/store",
        "store.s3_endpoint": proxy.endpoint,
        "store.s3_ca_file": s3_settings["store.s3_ca_file"],
        "store.s3_credentials": "static" if source == "static" else "default_chain",
    }
    # No credentials of the user who runs the test.
    environment = {"HOME": str(tmp_path), "AWS_EC2_METADATA_DISABLED": "true"}
    if source == "static":
        keys = ["store.s3_access_key", "store.s3_secret_key", "store.s3_session_token"]
        settings |= zip(keys, credentials.values(), strict=True)
    elif source == "environment":
        environment |= {f"AWS_{name.upper()}": value for name, value in credentials.items()}
    else:
        (tmp_path / ".aws").mkdir()
        lines = [f"aws_{name} = {value}\n" for name, value in credentials.items()]
        (tmp_path / ".aws/credentials").write_text("".join(["[default]\n", *lines]))

    headers = []
    proxy.check_request = lambda request: headers.append(request.headers) or (403, "AccessDenied")
    command = make_command(
        "verify", "items", *format_settings(settings), config=served_cluster.config_path
    )
    errors = run_command(*command, env=environment, check=False).stderr
    assert headers, errors
    assert "Credential=temporary-key/" in headers[0]["Authorization"]
    assert headers[0]["X-Amz-Security-Token"] == "token"


def test_throttled_requests_fail_no_attempt(s3_settings, proxy, start_cluster):
    settings = {
        "store.s3_endpoint": proxy.endpoint,
        "store.s3_max_attempts": 1,
        "controller.max_task_failures": 1,
    }
    cluster = start_cluster(nodes=1, settings=s3_settings | settings)
    request_counts = collections.Counter()

    def throttle_first_attempt(request):
        request_id = request.headers["amz-sdk-invocation-id"]
        request_counts[request_id] += 1
        return (503, "SlowDown") if request_counts[request_id] == 1 else None

    proxy.check_request = throttle_first_attempt
    build = cluster.build("items", "s3://bucket/input/", k_range="10:20")
    assert len(request_counts) > len(build["stages"])
    assert [stage["last_error"] for stage in build["stages"] if stage["failed_attempt_count"]] == []


def test_status_reports_versioning_without_an_expiration_rule(s3_settings, start_cluster):
    def configure_bucket(resource, document):
        digest = base64.b64encode(hashlib.md5(document.encode()).digest()).decode()
        run_command(
            "curl", "--fail-with-body", "--noproxy", "*", "--request", "PUT",
            "--cacert", s3_settings["store.s3_ca_file"], "--aws-sigv4", "aws:amz:us-east-1:s3",
            "--user", f"{ACCESS_KEY}:{SECRET_KEY}", "--header", f"Content-MD5: {digest}",
            "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            "--header", "Content-Type: application/xml", "--data-binary", document,
            f"{s3_settings['store.s3_endpoint']}/bucket?{resource}=",
        )  # fmt: skip

    def get_warnings():
        return " ".join(cluster.get_status()["warnings"])

    status = "<Status>Enabled</Status>"
    configure_bucket("versioning", f"<VersioningConfiguration>{status}</VersioningConfiguration>")
    cluster = start_cluster(nodes=1, workers=1, settings=s3_settings)
    wait_until(lambda: "has versioning" in get_warnings())
    assert "Warning: the bucket of store.uri has versioning" in cluster.run("status").stdout

    def set_lifecycle_rule(condition, expiration=""):
        configure_bucket(
            "lifecycle",
            f"<LifecycleConfiguration><Rule>{status}{condition}{expiration}"
            "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays>"
            "</NoncurrentVersionExpiration></Rule></LifecycleConfiguration>",
        )

    def restart_controller():
        """It checks the bucket at its start, and then once a minute."""
        cluster.kill("controller0", signal.SIGTERM)
        cluster.restart("controller0")

    store_filter = "<Filter><Prefix>store/</Prefix></Filter>"
    set_lifecycle_rule("<Prefix>other/</Prefix>")
    restart_controller()
    wait_until(lambda: "with NoncurrentVersionExpiration" in get_warnings())
    set_lifecycle_rule(store_filter)
    restart_controller()
    wait_until(lambda: "with ExpiredObjectDeleteMarker" in get_warnings())
    set_lifecycle_rule(
        store_filter,
        "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>",
    )
    wait_until(lambda: "has versioning" not in get_warnings(), timeout=180)
