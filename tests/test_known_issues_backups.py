"""Open bugs of backups that are restored without the runbook; see the README."""

import shutil

import pytest

from harness import wait_until
from test_runbooks import (
    ADOPTION_COMMANDS,
    SETTINGS,
    SmallIndex,
    back_up_store,
    copy_backup_over_store,
    restart_processes,
    run_runbook_commands,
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


@pytest.mark.xfail(
    reason="the drop of an index without writes leaves no start marker in its log",
    raises=AssertionError,
    strict=True,
)
def test_backup_without_writes_gets_no_writes_of_a_dropped_successor(start_cluster):
    settings = SETTINGS | {"controller.garbage_collection_interval_s": 3600}
    cluster = start_cluster(nodes=1, workers=1, drives_per_node=1, settings=settings)
    index = SmallIndex(cluster)
    back_up_store(cluster)
    cluster.run("drop", "items")
    SmallIndex(cluster).delete_row(7)
    # A copy of the objects stands for a collection that has not run since the drop.
    cluster.pause("controller0")
    for name in ("builds", "log"):
        shutil.copytree(
            cluster.directory / "store" / name, cluster.directory / "uncollected" / name
        )
    cluster.resume("controller0")
    cluster.run("drop", "items")

    def restore_store():
        paths = [cluster.directory / name for name in ("uncollected", "store")]
        shutil.copytree(*paths, dirs_exist_ok=True)
        copy_backup_over_store(cluster)

    restart_processes(cluster, ["controller0", "worker0"], restore_store)
    run_runbook_commands(cluster, ADOPTION_COMMANDS)
    cluster.run("publish", "items", 1)
    index.check_rows(index.delete_row(2))
