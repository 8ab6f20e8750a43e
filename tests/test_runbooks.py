"""The runbooks for etcd and the object store, on an index with writes and denials."""

import contextlib
import itertools
import re
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import flashvec
from harness import wait_until
from harness.denylist import pad_denial
from harness.etcd_data import restart_etcd_empty
from harness.exports import build_export
from harness.runbook import (
    DIMENSION,
    SETTINGS,
    SmallIndex,
    list_runbook_commands,
    restart_processes,
    run_runbook_commands,
)
from test_incompatible_writes import publish_two_spaces_with_one_id
from test_model_changes import IDS, embed

COPY_COMMANDS, ADOPTION_COMMANDS = list_runbook_commands("Restoring a backup")
CLAIM_COMMANDS, BUILD_COMMANDS = list_runbook_commands("Replacing the store")


def start_index(start_cluster, settings=None):
    settings = SETTINGS | {"controller.compaction_min_changed_rows": 100} | (settings or {})
    cluster = start_cluster(nodes=1, workers=1, drives_per_node=1, settings=settings)
    index = SmallIndex(cluster)
    index.deny_ids(pad_denial(50))
    index.delete_row(1)
    return index


def compact_index(index):
    """Returns the revision."""
    version = index.get_served_version()
    revision = index.upsert_rows(range(500, 650))
    wait_until(lambda: index.get_served_version() != version)
    return revision


def back_up_store(cluster, **options):
    for name in ("controller0", "worker0"):
        cluster.pause(name)
    shutil.copytree(cluster.directory / "store", cluster.directory / "backup", **options)
    for name in ("controller0", "worker0"):
        cluster.resume(name)


def list_object_keys(directory):
    paths = [*directory.glob("builds/**/*"), *directory.glob("log/*/segments/**/*")]
    return {path.relative_to(directory) for path in paths if path.is_file()}


def wait_for_log_message(cluster, message):
    """Waits for two more occurrences, since the first may be that of a running attempt."""
    count = cluster.read_log("controller0").count(message)
    wait_until(lambda: cluster.read_log("controller0").count(message) >= count + 2)


@contextlib.contextmanager
def expect_no_denied_id(index):
    """Searches throughout the context."""
    stop_event = threading.Event()

    def search_until_stopped():
        while not stop_event.wait(0.05):
            with contextlib.suppress(flashvec.FlashvecError):
                assert not index.denied_ids & set(index.search_all(timeout=1).ids.tolist())

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(search_until_stopped)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


def test_restoring_the_catalog_keeps_writes_and_denials(start_cluster):
    index = start_index(start_cluster)
    with expect_no_denied_id(index):
        restart_etcd_empty(index.cluster)
        wait_until(lambda: "restoring it" in index.cluster.read_log("controller0"))
        assert index.delete_row(2) == 2
        index.check_rows(2)


@pytest.mark.parametrize("other_fault", ["none", "node_restart", "lost_etcd", "running_leader"])
def test_restored_backup_is_kept_until_it_is_adopted(start_cluster, other_fault):
    index = start_index(start_cluster)
    cluster = index.cluster
    dropped_index = SmallIndex(cluster, "ads")
    dropped_index.deny_ids([7])
    dropped_index.delete_row(8)
    back_up_store(cluster)
    backed_up_ids = set(index.live_ids)
    lost_revision = compact_index(index)
    index.deny_ids(pad_denial(51))
    cluster.run("drop", "ads")
    index.deny_ids([52])

    def restore_store():
        run_runbook_commands(cluster, COPY_COMMANDS)
        if other_fault == "lost_etcd":
            restart_etcd_empty(cluster)

    with expect_no_denied_id(index):
        if other_fault == "running_leader":
            # No check can stop a deletion that has begun, so those of the drop have to end first.
            wait_until(lambda: not list(cluster.directory.glob("store/builds/ads/*")))
            wait_until(lambda: not list(cluster.directory.glob("store/log/ads/segments/*")))
            shutil.copytree(cluster.directory / "backup", cluster.directory / "restored")
            cluster.pause("controller0")
            (cluster.directory / "store").rename(cluster.directory / "lost-store")
            (cluster.directory / "restored").rename(cluster.directory / "store")
            cluster.resume("controller0")
        else:
            node_names = ["node0"] if other_fault == "node_restart" else []
            restart_processes(cluster, ["controller0", "worker0", *node_names], restore_store)
        wait_until(lambda: "adopt-store" in cluster.run("status", check=False).stderr)
        wait_for_log_message(cluster, "garbage collection is incomplete")
        wait_for_log_message(cluster, "cannot trim the write log of index ads")
        backup_keys = list_object_keys(cluster.directory / "backup")
        assert backup_keys <= list_object_keys(cluster.directory / "store")
        index.deny_ids([53])

        output = run_runbook_commands(cluster, ADOPTION_COMMANDS)
        assert "Index ads was dropped after the backup" in output
        assert index.get_served_version() == 1
        index.live_ids = backed_up_ids
        revision = index.delete_row(2)
        assert revision > lost_revision
        index.check_rows(revision)

    with pytest.raises(flashvec.FlashvecError):
        dropped_index.search_all(timeout=1)
    cluster.run("publish", "ads", 1)
    dropped_index.check_rows(dropped_index.delete_row(9))
    cluster.kill("node0", signal.SIGTERM)
    cluster.restart("node0")
    index.check_rows(revision)
    assert not re.search("items|ads", str(cluster.get_status()["warnings"]))


def test_backup_from_before_the_trimming_of_its_log_is_served(start_cluster):
    index = start_index(start_cluster, {"controller.write_retention_s": 1})
    cluster = index.cluster
    back_up_store(cluster)
    backed_up_ids = set(index.live_ids)
    revision = compact_index(index)
    admin = cluster.connect_admin()
    wait_until(lambda: admin.get_index("items").trimmed_revision >= revision)
    restart_processes(
        cluster, ["controller0", "worker0"], lambda: run_runbook_commands(cluster, COPY_COMMANDS)
    )

    run_runbook_commands(cluster, ADOPTION_COMMANDS)
    assert index.get_served_version() == 1
    index.live_ids = backed_up_ids
    index.check_rows(index.delete_row(2))


def restore_and_adopt_backup(cluster):
    """Returns the output of `adopt-store`."""
    processes = ["controller0", "worker0"]
    restart_processes(cluster, processes, lambda: run_runbook_commands(cluster, COPY_COMMANDS))
    return run_runbook_commands(cluster, ADOPTION_COMMANDS)


def test_adoption_does_not_publish_a_version_of_another_space(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, settings=SETTINGS)
    build_export(cluster, "items", IDS, embed(1, IDS))
    back_up_store(cluster)
    build_export(cluster, "items", IDS, embed(2, IDS), allow_space_change=True)
    assert "only running nodes can serve" in restore_and_adopt_backup(cluster)
    assert cluster.get_versions_by_state("items")["serving"]["version"] == 2


def test_adoption_does_not_publish_a_version_from_before_an_uncompared_publication(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, settings=SETTINGS)
    publish_two_spaces_with_one_id(cluster)
    back_up_store(cluster, ignore=shutil.ignore_patterns("2-*"))
    assert "only running nodes can serve" in restore_and_adopt_backup(cluster)


@pytest.mark.parametrize("later_command", ["rebuild", "build"])
def test_adoption_does_not_undo_a_rollback(start_cluster, later_command):
    index = start_index(start_cluster)
    cluster = index.cluster
    index.live_ids.remove(7)
    index.build_export(k_range="100:1000")
    index.live_ids.add(7)
    back_up_store(cluster)
    cluster.run("rollback", "items")
    cluster.run("release", "items")
    if later_command == "rebuild":
        cluster.run("rebuild", "items")
    else:
        index.build_export()
    assert "version 3 of index items, which version 1 replaces" in restore_and_adopt_backup(cluster)
    index.check_rows(index.delete_row(2))


@pytest.mark.xfail(
    reason="no record shows that `publish` has withdrawn an export",
    raises=AssertionError,
    strict=True,
)
def test_adoption_does_not_undo_the_publication_of_an_earlier_version(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, settings=SETTINGS)
    for _ in range(2):
        build_export(cluster, "items", IDS, embed(1, IDS))
    back_up_store(cluster)
    cluster.run("publish", "items", 1)
    for _ in range(2):
        build_export(cluster, "items", IDS, embed(1, IDS))
    assert "which version 2 replaces" not in restore_and_adopt_backup(cluster)


@pytest.mark.parametrize("later_command", ["rebuild", "recalibrate"])
def test_adoption_does_not_undo_the_rollback_of_a_rebuild(start_cluster, later_command):
    index = start_index(start_cluster)
    cluster = index.cluster
    cluster.run("rebuild", "items", retrain=True)
    back_up_store(cluster)
    cluster.run("rollback", "items")
    np.save(cluster.directory / "queries.npy", embed(1, IDS, dimension=DIMENSION))
    cluster.run(later_command, "items", queries=cluster.directory / "queries.npy")
    assert "version 3 of index items, which version 1 replaces" in restore_and_adopt_backup(cluster)


def test_restore_without_etcd_after_an_earlier_adoption_serves_the_backup(start_cluster):
    index = start_index(start_cluster, {"controller.stored_versions": 1})
    cluster = index.cluster
    back_up_store(cluster)
    # The term must have begun in an earlier second.
    time.sleep(1)
    cluster.run("adopt-store")
    for _ in range(3):
        index.build_export()
    admin = cluster.connect_admin()
    wait_until(lambda: all(each.version != 1 for each in admin.get_index("items").versions))

    def restore_store():
        run_runbook_commands(cluster, COPY_COMMANDS)
        restart_etcd_empty(cluster)

    restart_processes(cluster, ["controller0", "worker0"], restore_store)
    assert "which version 1 replaces" in run_runbook_commands(cluster, ADOPTION_COMMANDS)
    index.check_rows(index.delete_row(2))


def test_backup_that_is_being_copied_under_a_running_leader_is_kept(start_cluster):
    index = start_index(start_cluster)
    cluster = index.cluster
    back_up_store(cluster)
    cluster.run("drop", "items")
    wait_until_collected(cluster, "items")
    numbers = itertools.count()

    def wait_for_collections():
        """Each drop takes a collection and a trimming, which pass over all indexes."""
        name = f"ads{next(numbers)}"
        SmallIndex(cluster, name).delete_row(8)
        cluster.run("drop", name)
        wait_until_collected(cluster, name)

    wait_for_collections()
    paths = [cluster.directory / name for name in ("backup", "store")]
    shutil.copytree(*paths, dirs_exist_ok=True, ignore=shutil.ignore_patterns("indexes", "cluster"))
    for _ in range(2):
        wait_for_collections()
    copy_backup_catalog = shutil.ignore_patterns("builds", "log", "denylists")
    shutil.copytree(*paths, dirs_exist_ok=True, ignore=copy_backup_catalog)
    run_runbook_commands(cluster, ADOPTION_COMMANDS)
    cluster.run("publish", "items", 1)
    index.check_rows(index.delete_row(2))


def test_adoption_unpublishes_an_index_that_the_backup_lacks(start_cluster):
    index = start_index(start_cluster)
    cluster = index.cluster
    back_up_store(cluster)
    later_index = SmallIndex(cluster, "ads")
    later_index.deny_ids(pad_denial(7))
    later_index.delete_row(8)
    restart_processes(
        cluster,
        ["controller0", "worker0", "node0"],
        lambda: run_runbook_commands(cluster, COPY_COMMANDS),
    )
    wait_until(lambda: "adopt-store" in cluster.run("status", check=False).stdout)

    assert "its model tag is unpublished" in run_runbook_commands(cluster, ADOPTION_COMMANDS)
    wait_until(lambda: cluster.get_status()["nodes"][0]["state"] == "ready")
    later_index.build_export(k_range="100:1000")
    later_index.check_rows(later_index.delete_row(9))


@pytest.mark.parametrize("later_ids", [[60], pad_denial(60)], ids=["record", "object"])
def test_adoption_keeps_the_denials_of_an_index_that_was_created_again(start_cluster, later_ids):
    index = start_index(start_cluster)
    cluster = index.cluster
    index.deny_ids([51])
    back_up_store(cluster)
    cluster.run("drop", "items")
    index.build_export(k_range="100:1000")
    index.deny_ids(later_ids)
    restart_processes(
        cluster, ["controller0", "worker0"], lambda: run_runbook_commands(cluster, COPY_COMMANDS)
    )

    assert "was dropped after the backup" in run_runbook_commands(cluster, ADOPTION_COMMANDS)
    cluster.run("publish", "items", 1)
    index.check_rows(index.delete_row(2))


def wait_until_collected(cluster, name):
    for pattern in (f"store/builds/{name}/*", f"store/log/{name}/segments/*"):
        wait_until(lambda pattern=pattern: not list(cluster.directory.glob(pattern)))


def copy_backup_over_store(cluster):
    shutil.copytree(cluster.directory / "backup", cluster.directory / "store", dirs_exist_ok=True)


@pytest.mark.parametrize("other_fault", ["none", "lost_etcd", "created_again"])
def test_backup_that_is_copied_over_the_store_is_kept_until_it_is_adopted(
    start_cluster, other_fault
):
    index = start_index(start_cluster)
    cluster = index.cluster
    back_up_store(cluster)
    backed_up_ids = set(index.live_ids)
    index.delete_row(3)
    cluster.run("drop", "items")
    wait_until_collected(cluster, "items")
    if other_fault == "created_again":
        index = SmallIndex(cluster)
        backed_up_ids = set(index.live_ids)

    def restore_store():
        copy_backup_over_store(cluster)
        if other_fault == "lost_etcd":
            restart_etcd_empty(cluster)

    restart_processes(cluster, ["controller0", "worker0"], restore_store)
    wait_until(lambda: "adopt-store" in cluster.run("status", check=False).stderr)
    wait_for_log_message(cluster, "garbage collection is incomplete")
    assert "adopt-store" in cluster.run_failing("status")
    backup_keys = list_object_keys(cluster.directory / "backup")
    assert backup_keys <= list_object_keys(cluster.directory / "store")

    output = run_runbook_commands(cluster, ADOPTION_COMMANDS)
    if other_fault == "created_again":
        assert "Index items was created again" in output
        # A build replays no write of the dropped index.
        index.build_export(k_range="100:1000")
    else:
        cluster.run("publish", "items", 1)
    index.live_ids = backed_up_ids
    index.check_rows(index.delete_row(2))
    wait_until(lambda: cluster.run("status", check=False).returncode == 0)


@pytest.mark.parametrize("is_restored_twice", [False, True])
def test_copied_backup_is_preferred_to_a_dropped_index_that_is_not_collected_yet(
    start_cluster, is_restored_twice
):
    index = start_index(start_cluster, {"controller.garbage_collection_interval_s": 3600})
    cluster = index.cluster
    back_up_store(cluster)
    cluster.run("drop", "items")
    successor = SmallIndex(cluster)
    successor.delete_row(7)
    successor.upsert_rows([600])
    processes = ["controller0", "worker0"]
    if is_restored_twice:
        restart_processes(cluster, processes, lambda: copy_backup_over_store(cluster))
        assert "drop it and restore" in run_runbook_commands(cluster, ADOPTION_COMMANDS)
    # A copy of the objects stands for a collection that has not run since the drop.
    builds_directory = cluster.directory / "store" / "builds"
    cluster.pause("controller0")
    shutil.copytree(builds_directory, cluster.directory / "uncollected")
    cluster.resume("controller0")
    cluster.run("drop", "items")

    def restore_store():
        shutil.copytree(cluster.directory / "uncollected", builds_directory, dirs_exist_ok=True)
        copy_backup_over_store(cluster)

    restart_processes(cluster, processes, restore_store)
    assert "was dropped after the backup" in run_runbook_commands(cluster, ADOPTION_COMMANDS)
    cluster.run("publish", "items", 1)
    index.check_rows(index.delete_row(2))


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


def test_restore_of_only_the_catalog_objects_needs_no_step(start_cluster):
    index = start_index(start_cluster)
    cluster = index.cluster
    back_up_store(cluster)
    revision = compact_index(index)

    def restore_catalog():
        shutil.rmtree(cluster.directory / "store/catalog/indexes")
        paths = [cluster.directory / name / "catalog/indexes" for name in ("backup", "store")]
        shutil.copytree(*paths)

    restart_processes(cluster, ["controller0"], restore_catalog)
    assert index.delete_row(2) == revision + 1
    cluster.run("rebuild", "items")
    index.check_rows(revision + 1)


@pytest.mark.parametrize("command", ["flashvec publish items 1", ADOPTION_COMMANDS], ids=len)
def test_backup_that_spans_a_compaction_serves_its_intact_version(start_cluster, command):
    index = start_index(start_cluster)
    cluster = index.cluster
    back_up_store(cluster)
    revision = compact_index(index)
    back_up_store(cluster, dirs_exist_ok=True, ignore=shutil.ignore_patterns("builds"))
    restart_processes(
        cluster,
        ["controller0", "worker0", "node0"],
        lambda: run_runbook_commands(cluster, COPY_COMMANDS),
    )
    wait_until(lambda: "served version 2" in cluster.run("status", check=False).stdout)

    # The compaction is otherwise repeated at once.
    cluster.kill("worker0")
    run_runbook_commands(cluster, command)
    index.check_rows(revision)
    assert index.get_served_version() == 1
    wait_until(lambda: cluster.get_status()["nodes"][0]["state"] == "ready")


def test_adoption_advances_the_counters_of_restored_state_directories(start_cluster, tmp_path):
    index = start_index(start_cluster)
    cluster = index.cluster
    directories = ("etcd0/data", "store", "node0/state")
    cluster.stop()
    for directory in directories:
        shutil.copytree(cluster.directory / directory, tmp_path / "hosts" / directory)
    cluster.start()
    lost_revision = index.delete_row(2)
    lost_epoch = cluster.connect_admin().deny_ids("items", [3]).epoch
    cluster.stop()
    for directory in directories[:2]:
        shutil.rmtree(cluster.directory / directory)
    shutil.copytree(tmp_path / "hosts", cluster.directory, dirs_exist_ok=True)
    cluster.start()

    run_runbook_commands(cluster, ADOPTION_COMMANDS)
    index.live_ids.add(2)
    revision = index.delete_row(4)
    assert revision > lost_revision
    assert cluster.connect_admin().get_index("items").epoch > lost_epoch
    index.check_rows(revision)


def test_replacing_the_store_keeps_writes_and_denials(start_cluster):
    index = start_index(start_cluster)
    cluster = index.cluster
    dropped_index = SmallIndex(cluster, "ads")
    dropped_index.delete_row(8)
    cluster.run("drop", "ads")
    wait_until(lambda: not dropped_index.list_segment_paths())
    index.deny_ids([51])
    lost_revision = index.delete_row(2)

    with expect_no_denied_id(index):
        (cluster.directory / "store").rename(cluster.directory / "lost-store")
        (cluster.directory / "store").mkdir(exist_ok=True)
        pattern = r"with the text (\w+)"
        cluster_id = wait_until(lambda: re.search(pattern, cluster.read_log("controller0")))[1]
        run_runbook_commands(cluster, CLAIM_COMMANDS, CLUSTER_ID=cluster_id)
        index.write_export()
        run_runbook_commands(cluster, BUILD_COMMANDS, REVISION=lost_revision)
        revision = index.delete_with_new_id(3)
        assert revision > lost_revision
        cluster.kill("node0", signal.SIGTERM)
        cluster.restart("node0")
        index.check_rows(revision)
    new_index = SmallIndex(cluster, "ads")
    new_index.check_rows(new_index.delete_row(9))
