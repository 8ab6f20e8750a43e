"""Open bugs of the checks that protect acknowledged writes; see the README."""

import shutil

import pytest

from test_lost_log_objects import start_index
from test_runbooks import back_up_store, list_object_keys, wait_until_collected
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
    reason="a copy that skips existing objects leaves no trace", raises=AssertionError, strict=True
)
def test_backup_that_is_being_copied_while_its_version_is_deleted_is_kept(start_cluster):
    cluster = start_index(start_cluster).cluster
    back_up_store(cluster)
    backup_keys = list_object_keys(cluster.directory / "backup")
    # The copy has passed the objects of the version, and skipped each of them.
    cluster.run("drop", "items")
    wait_until_collected(cluster, "items")
    paths = [cluster.directory / name / "catalog" for name in ("backup", "store")]
    shutil.copytree(*paths, dirs_exist_ok=True)
    assert backup_keys <= list_object_keys(cluster.directory / "store")
