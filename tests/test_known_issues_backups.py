"""Open bugs of backups that are restored without the runbook; see the README."""

import os
import shutil

import pytest

from harness import wait_until
from harness.etcd_data import restart_etcd_from_snapshot, save_etcd_snapshot
from harness.runbook import SmallIndex
from test_backup_restore import SETTINGS, back_up_store


@pytest.mark.xfail(
    reason="the store's newer catalog objects override the backup's",
    raises=AssertionError,
    strict=True,
)
def test_backup_that_is_copied_over_the_store_is_served_or_reported(start_cluster):
    settings = SETTINGS | {"controller.garbage_collection_interval_s": 1}
    cluster = start_cluster(nodes=1, workers=1, drives_per_node=1, settings=settings)
    SmallIndex(cluster)
    store_directory = cluster.directory / "store"
    save_etcd_snapshot(cluster)
    back_up_store(cluster)
    cluster.run("drop", "items")
    # The controller deletes objects only after the store's catalog has the drop.
    wait_until(lambda: not any(files for *_, files in os.walk(store_directory / "builds/items")))

    for name in ("controller0", "node0"):
        cluster.kill(name)
    shutil.rmtree(cluster.directory / "node0/state")
    shutil.copytree(cluster.directory / "backup", store_directory, dirs_exist_ok=True)
    restart_etcd_from_snapshot(cluster)
    cluster.restart("controller0", "node0")
    status = cluster.run("status", check=False)
    is_reported = "adopt-store" in status.stdout + status.stderr
    assert is_reported or "serving" in cluster.run("versions", "items").stdout
