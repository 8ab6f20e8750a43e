"""Open bugs of the checks that protect acknowledged writes; see the README."""

import pytest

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
