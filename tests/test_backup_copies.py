"""Copies a backup into the store while a controller leads, contrary to the runbook."""

import shutil

from harness import wait_until
from harness.runbook import SmallIndex, restart_processes, retry_call, run_runbook_commands
from test_runbooks import (
    ADOPTION_COMMANDS,
    back_up_store,
    start_index,
    wait_until_collected,
)


def test_backup_that_is_being_copied_during_a_change_of_leader_is_kept(start_cluster):
    index = start_index(start_cluster)
    cluster = index.cluster
    back_up_store(cluster)

    def drop_and_collect(name):
        cluster.run("drop", name)
        wait_until_collected(cluster, name)
        wait_until(lambda: not list(cluster.directory.glob(f"store/denylists/{name}/*")))

    def wait_for_collections(name):
        """A drop takes a collection and a trimming, which pass over all indexes."""
        SmallIndex(cluster, name).delete_row(8)
        drop_and_collect(name)

    drop_and_collect("items")
    wait_for_collections("ads0")
    paths = [cluster.directory / name for name in ("backup", "store")]
    catalog_names = shutil.ignore_patterns("indexes", "cluster")
    restart_processes(
        cluster,
        ["controller0"],
        lambda: shutil.copytree(*paths, dirs_exist_ok=True, ignore=catalog_names),
    )
    retry_call(lambda: cluster.connect_admin().get_status())
    for name in ("ads1", "ads2"):
        wait_for_collections(name)
    other_names = shutil.ignore_patterns("builds", "log", "denylists")
    shutil.copytree(*paths, dirs_exist_ok=True, ignore=other_names)
    run_runbook_commands(cluster, ADOPTION_COMMANDS)
    cluster.run("publish", "items", 1)
    index.check_rows(index.delete_row(2))
