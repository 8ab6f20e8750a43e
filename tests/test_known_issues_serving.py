"""Open bugs of the serving nodes; see docs/known-issues.md."""

import os
import signal
import time

import pytest

from harness import generate_dataset, wait_until
from harness.served_index import ServedIndex
from serving_faults.proxied_cluster import ProxiedCluster

# See "Restart or upgrade" in docs/operations.md.
SHUTDOWN_TIMEOUT_S = 65


@pytest.mark.xfail(
    reason="a shutdown does not cancel S3 requests", raises=pytest.fail.Exception, strict=False
)
def test_loading_node_exits_after_sigterm_during_a_store_outage(tmp_path):
    with ProxiedCluster(tmp_path, nodes=3, workers=1, drives_per_node=1) as cluster:
        index = ServedIndex(cluster, generate_dataset(tmp_path, 2000, dimension=16))
        index.build_version()
        version = index.build_version(publish=False)
        with cluster.disconnect_store("node1"):
            cluster.spawn("publish", index.name, version)
            wait_until(lambda: index.get_version_states()[version] != "STORED")
            # The duration of the outage before SIGTERM, in which node1 requests the manifest.
            time.sleep(3)
            deadline = time.monotonic() + SHUTDOWN_TIMEOUT_S
            os.kill(cluster.get_pid("node1"), signal.SIGTERM)
            wait_until(
                lambda: not cluster.is_running("node1") or time.monotonic() > deadline,
                timeout=2 * SHUTDOWN_TIMEOUT_S,
            )
            if cluster.is_running("node1"):
                cluster.kill("node1")
                pytest.fail(f"node1 was still running {SHUTDOWN_TIMEOUT_S} s after SIGTERM")
