"""Open bugs of the checks that protect acknowledged writes; see the README."""

import time

import pytest

from harness.runbook import restart_processes
from test_lost_log_objects import overwrite_file, start_index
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
    reason="the id states a time after the damaged write", raises=AssertionError, strict=True
)
def test_retry_of_a_client_whose_clock_is_ahead_applies_once_beside_damage(start_cluster):
    index = start_index(start_cluster)
    cluster = index.cluster
    options = {"request_id": f"fv-{int(time.time()) + 290}-{'0' * 32}", "timeout_ms": 60_000}
    revision = cluster.run_json("delete", "items", 20, **options)["revision"]
    index.delete_row(21)
    # The second of these segments has a copy of the id.
    paths = index.list_segment_paths()[-2:]
    index.check_rows(index.delete_row(20))
    restart_processes(cluster, ["controller0"], lambda: list(map(overwrite_file, paths)))
    retry = cluster.run("delete", "items", 20, check=False, **options)
    assert retry.returncode != 0 or f"revision {revision}." in retry.stdout
