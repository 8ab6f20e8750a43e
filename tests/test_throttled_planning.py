"""S3 throttling of the controller does not count as a planning failure."""

from pathlib import Path

from harness import generate_dataset
from harness.minio import run_minio
from harness.s3_proxy import S3Proxy


def test_throttled_plan_writes_do_not_fail_the_build(start_cluster, tmp_path):
    def throttle_plan_writes(request):
        is_plan_write = request.command == "PUT" and "/plan/" in request.path
        return (503, "SlowDown") if is_plan_write and is_throttling_active() else None

    def is_throttling_active():
        return "SLOW_DOWN" not in cluster.read_log("controller0")

    dataset = generate_dataset(tmp_path / "dataset", 2000, dimension=16)
    with (
        run_minio(tmp_path, uses_tls=True) as s3_settings,
        S3Proxy(
            s3_settings["store.s3_endpoint"], Path(s3_settings["store.s3_ca_file"]).parent
        ) as proxy,
    ):
        settings = {
            "store.s3_endpoint": proxy.endpoint,
            "store.s3_max_attempts": 2,
            "store.s3_timeout_s": 5,
            "controller.max_task_failures": 1,
        }
        cluster = start_cluster(nodes=1, settings=s3_settings | settings)
        proxy.check_request = throttle_plan_writes
        cluster.build(
            "items", dataset.base_path, k_range="10:10", recall_target=0.8, encoding="raw"
        )
        assert not is_throttling_active()
        cluster.stop()
