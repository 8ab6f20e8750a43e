"""Open bugs of backups that are restored without the runbook; see the README."""

import shutil

import pytest

from harness import wait_until
from test_runbooks import (
    back_up_store,
    start_index,
    wait_until_collected,
)


@pytest.mark.xfail(
    reason="until its catalog objects arrive, a backup looks like a worker's late output",
    raises=AssertionError,
    strict=True,
)
def test_backup_that_is_being_copied_under_a_running_leader_is_kept(start_cluster):
    cluster = start_index(start_cluster).cluster
    back_up_store(cluster)
    cluster.run("drop", "items")
    wait_until_collected(cluster, "items")
    paths = [cluster.directory / name / "builds" for name in ("backup", "store")]
    cluster.pause("controller0")
    shutil.copytree(*paths, dirs_exist_ok=True)
    cluster.resume("controller0")
    try:
        wait_until(lambda: not list(paths[1].glob("items/*")), timeout=60)
    except AssertionError:
        return
    raise AssertionError("the copied objects were deleted")
