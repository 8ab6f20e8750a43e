"""Open bugs of the checks that protect acknowledged writes; see the README."""

import contextlib
import shutil

import pytest

from harness import wait_until
from harness.runbook import restart_processes
from test_lost_log_objects import overwrite_file, start_index
from test_runbooks import back_up_store, wait_until_collected
from test_stale_exports import ROW_COUNT, Source


@pytest.mark.xfail(
    reason="the export equals one whose source has undone both inserts",
    raises=AssertionError,
    strict=True,
)
def test_lost_write_is_found_although_the_source_has_undone_an_older_one(start_cluster):
    cluster = start_cluster(nodes=1, workers=1)
    source = Source(cluster, "items")
    for row in range(4):
        source.insert_row(row)
    del source.rows[ROW_COUNT + 1]
    options = source.export_rows()
    options["as_of_revision"] = source.insert_row(4)
    cluster.run("build", "items", check=False, **options)
    assert source.client.get("items", [ROW_COUNT + 4], timeout=60).found[0]


@pytest.mark.xfail(
    reason="a build from files gives up the ids of a damaged segment",
    raises=AssertionError,
    strict=True,
)
def test_retry_with_an_own_id_applies_once_beside_damage_that_a_build_has_replaced(start_cluster):
    index = start_index(start_cluster)
    cluster = index.cluster
    revision = index.delete_row(20)
    index.delete_row(21)
    # The second of these segments has a copy of the id.
    paths = index.list_segment_paths()[-2:]
    index.build_export(as_of_revision=index.upsert_rows([20]))
    restart_processes(cluster, ["controller0"], lambda: list(map(overwrite_file, paths)))
    retry = cluster.run(
        "delete", "items", 20, check=False, request_id="delete-20", timeout_ms=60_000
    )
    assert retry.returncode != 0 or f"revision {revision}." in retry.stdout


@pytest.mark.xfail(
    reason="a new leader collects every build once", raises=AssertionError, strict=True
)
def test_backup_that_is_being_copied_during_a_change_of_leader_is_kept(start_cluster):
    cluster = start_index(start_cluster).cluster
    back_up_store(cluster)
    cluster.run("drop", "items")
    wait_until_collected(cluster, "items")
    paths = [cluster.directory / name / "builds" for name in ("backup", "store")]
    restart_processes(cluster, ["controller0"], lambda: shutil.copytree(*paths, dirs_exist_ok=True))
    with contextlib.suppress(AssertionError):
        wait_until(lambda: not list(paths[1].glob("items/*")), timeout=60)
    assert list(paths[1].glob("items/*"))
